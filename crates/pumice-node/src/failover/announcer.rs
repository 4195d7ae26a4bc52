//! The gateway's side of `[announce]`: it runs a [watchdog](super::watchdog), and reports its rank to it.

use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use ipnet::IpNet;
use pumice_io::{read_clock, wait_readable};
use pumice_wire::Instant;

use super::channel::Channel;
use super::liveness::{INTERVALS_PER_TIMEOUT, Publisher};
use super::rank::Rank;
use super::watchdog::{Reply, Request, WATCHDOG_COMMAND, WatchdogSettings};
use super::{Inputs, PublisherStatus};
use crate::config::AnnounceConfig;

/// A watchdog that is silent for so long is replaced, since it could withdraw nothing.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
/// The most that one turn adds to that silence, so that a pause of this process does not count.
const MAX_TURN_SILENCE: Duration = Duration::from_millis(200);
/// The least time between the starts of two watchdogs.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(1);

pub(super) struct Announcer {
    settings: WatchdogSettings,
    watchdog: Option<WatchdogProcess>,
    next_start_time: Instant,
    failure: Option<String>,
}

impl Announcer {
    /// Starts the watchdog, and waits until it has created its device.
    pub fn start(config: &AnnounceConfig) -> io::Result<Self> {
        let settings = WatchdogSettings::new(config, Vec::new());
        let mut watchdog = WatchdogProcess::spawn(&settings)?;
        watchdog.channel.flush_output()?;
        wait_readable([watchdog.channel.as_fd()], Some(REPLY_TIMEOUT))?;
        if let Some(Some(failure)) = watchdog.channel.receive_messages::<Reply>()?.pop() {
            return Err(io::Error::other(failure));
        }
        Ok(Self {
            settings,
            watchdog: Some(watchdog),
            next_start_time: Instant::ZERO,
            failure: None,
        })
    }

    fn exchange_messages(&mut self, rank: Rank) -> io::Result<()> {
        if self.watchdog.is_none() && read_clock() >= self.next_start_time {
            self.next_start_time = read_clock() + RESTART_INTERVAL;
            self.watchdog = Some(WatchdogProcess::spawn(&self.settings)?);
        }
        let Some(watchdog) = &mut self.watchdog else {
            return Ok(());
        };
        if let Some(reply) = watchdog.channel.receive_messages::<Reply>()?.pop() {
            (self.failure, watchdog.silence) = (reply, Duration::ZERO);
        }
        let elapsed = read_clock() - std::mem::replace(&mut watchdog.turn_time, read_clock());
        watchdog.silence += elapsed.min(MAX_TURN_SILENCE);
        if watchdog.silence > REPLY_TIMEOUT {
            return Err(io::ErrorKind::TimedOut.into());
        }
        watchdog.channel.queue_message(&Request::Rank(rank));
        watchdog.channel.flush_output()
    }
}

impl Publisher for Announcer {
    fn apply_inputs(&mut self, inputs: &Inputs) {
        let Some(config) = &inputs.config.announce else {
            return;
        };
        let anycast = (inputs.config.anycast).map(|address| IpNet::from(address.ip()));
        let prefixes = match &config.prefixes {
            Some(prefixes) => Vec::from_iter(prefixes.iter().map(|prefix| prefix.to_canonical())),
            None => Vec::from_iter(inputs.plain_prefixes.iter().copied().chain(anycast)),
        };
        let settings = WatchdogSettings::new(config, prefixes);
        if settings != self.settings {
            self.settings = settings.clone();
            if let Some(watchdog) = &mut self.watchdog {
                watchdog.channel.queue_message(&Request::Settings(settings));
            }
        }
    }

    fn run_turn(&mut self, rank: Rank) -> Duration {
        if let Err(error) = self.exchange_messages(rank) {
            tracing::error!(%error, "the watchdog has failed, and is restarted");
            self.watchdog = None;
            (self.failure).get_or_insert_with(|| format!("the watchdog has failed: {error}"));
        }
        self.settings.timeout / INTERVALS_PER_TIMEOUT
    }

    fn get_status(&self) -> PublisherStatus {
        PublisherStatus {
            failure: (self.failure.as_ref())
                .map(|cause| format!("cannot announce routes: {cause}")),
            ..PublisherStatus::default()
        }
    }
}

/// It ends on drop, which withdraws its routes.
struct WatchdogProcess {
    child: Child,
    channel: Channel,
    silence: Duration,
    turn_time: Instant,
}

impl WatchdogProcess {
    fn spawn(settings: &WatchdogSettings) -> io::Result<Self> {
        let (stream, child_stream) = UnixStream::pair()?;
        let mut channel = Channel::new(stream)?;
        channel.queue_message(&Request::Settings(settings.clone()));
        // The link names this program even after an upgrade has replaced its file.
        let child = Command::new("/proc/self/exe")
            .arg0("pumice")
            .arg(WATCHDOG_COMMAND)
            .stdin(OwnedFd::from(child_stream))
            .stdout(Stdio::null())
            // A terminal's Ctrl-Z must stop only the gateway.
            .process_group(0)
            .spawn()?;
        Ok(Self {
            child,
            channel,
            silence: Duration::ZERO,
            turn_time: read_clock(),
        })
    }
}

impl Drop for WatchdogProcess {
    /// A watchdog deletes its routes when its channel closes. Those of a killed one end with its device, which
    /// Linux does not report for IPv4, so only one that stays silent for [`REPLY_TIMEOUT`] is killed.
    fn drop(&mut self) {
        self.channel.close();
        let deadline = read_clock() + REPLY_TIMEOUT.saturating_sub(self.silence);
        while matches!(self.child.try_wait(), Ok(None)) && read_clock() < deadline {
            std::thread::sleep(EXIT_POLL_INTERVAL);
        }
        // Both fail only if the process is gone.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs the shell command `script` as a watchdog that has been silent for `silence`, and drops it.
    fn drop_watchdog(script: &str, silence: Duration) {
        let (stream, child_stream) = UnixStream::pair().unwrap();
        let child = (Command::new("sh").args(["-c", script]))
            .stdin(OwnedFd::from(child_stream))
            .spawn();
        drop(WatchdogProcess {
            child: child.unwrap(),
            channel: Channel::new(stream).unwrap(),
            silence,
            turn_time: read_clock(),
        });
    }

    #[test]
    fn watchdog_finishes_its_cleanup_unless_it_is_silent() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("finished");
        let script = format!("read line; : > '{}'", path.display());
        drop_watchdog(&format!("kill -s STOP $$; {script}"), REPLY_TIMEOUT);
        assert!(!path.exists());
        drop_watchdog(&script, Duration::ZERO);
        assert!(path.exists(), "the watchdog was killed before its cleanup");
    }
}

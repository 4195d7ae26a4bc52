//! One socket, and the successive hosts that hold it.

use std::time::{Duration, SystemTime};

use pumice_check::{Endpoint, Micros, NEVER, Outcome, Record, Role, to_micros};
use pumice_gateway::issue_credential;
use pumice_io::read_clock;
use pumice_wire::{EndpointId, Instant};
use pumice_workload::{Host, HostId, Lifetime, Notice, Progress, SocketId, StrayDetector, Traffic};

use super::recorder::Recorder;
use super::socket::{HostSocket, ThreadIo};
use super::{Process, send_update};
use crate::group_credential::{self, Enrollment};
use crate::message::Update;

/// The most `recvmmsg` calls on one socket in one turn.
const MAX_RECEIVE_COUNT: usize = 32;
/// How long a draining endpoint runs, beyond its link's delay, to send its resets and goodbyes.
const LEAVE_TIME: Micros = 150_000;

const ENROLLMENT_POLL_INTERVAL: Micros = 1000;

/// The buffers that all slots of a thread share.
pub(super) struct Buffers {
    pub io: ThreadIo,
    pub recorder: Recorder,
}

struct RunningHost<'a> {
    lifetime: Lifetime,
    host: Host<'a>,
    /// Set once it drains: when it is gone.
    leave_end: Option<Micros>,
    /// When it next gets a credential from a new cluster secret.
    renewal_time: Option<Micros>,
}

/// Between lifetimes the socket stays bound and silent, and what arrives is checked for P6.
pub(super) struct HostSlot<'a> {
    process: &'a Process,
    id: SocketId,
    pub socket: HostSocket,
    /// The lifetimes that have yet to start here, the next one last.
    future_lifetimes: Vec<Lifetime>,
    running: Option<RunningHost<'a>>,
    /// That of the next lifetime, in a group.
    enrollment: Option<Enrollment>,
    detector: StrayDetector<'a>,
    load_start: Option<Instant>,
    /// When a lifetime next starts, ends, pauses or resumes.
    transition_time: Micros,
    /// While it is paused nothing reads the socket, as under SIGSTOP.
    pub is_paused: bool,
    /// The totals of earlier lifetimes.
    progress: Progress,
    traffic: Traffic,
}

impl<'a> HostSlot<'a> {
    /// Binds `id` for `lifetimes`, which are in order.
    pub fn new(
        process: &'a Process,
        id: SocketId,
        mut lifetimes: Vec<Lifetime>,
    ) -> anyhow::Result<Self> {
        lifetimes.reverse();
        Ok(Self {
            process,
            id,
            socket: HostSocket::bind(&process.placement, id)?,
            future_lifetimes: lifetimes,
            running: None,
            enrollment: None,
            detector: StrayDetector::new(&process.placement.plan, id),
            load_start: None,
            transition_time: 0,
            is_paused: false,
            progress: Progress::default(),
            traffic: Traffic::default(),
        })
    }

    /// Returns the only lifetime of the device shard in `id`.
    pub fn create_device_lifetime(id: SocketId) -> Lifetime {
        Lifetime {
            endpoint: Endpoint {
                target: id.target,
                generation: 0,
            },
            start_event: None,
            start: 0,
            end_event: None,
            end: NEVER,
            is_drained: false,
            address_index: 0,
            endpoint_id: EndpointId::OUTSIDE,
        }
    }

    pub fn start_load(&mut self, load_start: Instant) {
        self.load_start = Some(load_start);
        if let Some(running) = &mut self.running {
            running.host.start_load(load_start);
        }
    }

    /// Reads the socket if `is_readable`, and does what is due. Returns whether input may remain.
    pub fn run_turn(&mut self, is_readable: bool, buffers: &mut Buffers) -> anyhow::Result<bool> {
        let mut has_input = is_readable;
        for _ in 0..MAX_RECEIVE_COUNT {
            self.apply_transitions(buffers)?;
            if self.is_paused {
                return Ok(false);
            }
            has_input = has_input && self.receive_batch(buffers)?;
            if !has_input {
                break;
            }
            self.flush_host(buffers);
        }
        let Some(RunningHost { host, .. }) = &mut self.running else {
            return Ok(has_input);
        };
        let now = read_clock();
        if host.get_deadline().is_some_and(|deadline| deadline <= now) {
            host.handle_timeout(now);
        }
        self.flush_host(buffers);
        if let Some(RunningHost { host, .. }) = &mut self.running {
            host.drain_records()
                .for_each(|record| buffers.recorder.write_record(record));
            host.drain_notices()
                .try_for_each(|notice| send_update(&Update::Applied(notice)))?;
        }
        Ok(has_input)
    }

    /// Returns when the next turn is due even if nothing arrives.
    pub fn get_deadline(&self) -> Instant {
        let transition = (self.load_start).map_or(Instant::MAX, |start| {
            start + Duration::from_micros(self.transition_time)
        });
        let running = self.running.as_ref().filter(|_| !self.is_paused);
        (running.and_then(|running| running.host.get_deadline()))
            .map_or(transition, |deadline| deadline.min(transition))
    }

    /// Whether every lifetime here has ended.
    pub fn has_ended(&self) -> bool {
        self.running.is_none() && self.future_lifetimes.is_empty()
    }

    pub fn is_registered(&self, now: Instant) -> bool {
        (self.running.as_ref()).is_none_or(|running| running.host.is_registered(now))
    }

    /// Whether nothing more will happen here unless a datagram arrives.
    pub fn check_settled(&mut self, now: Instant) -> bool {
        self.transition_time == NEVER
            && (self.is_paused
                || (self.running.as_mut()).is_none_or(|running| running.host.check_settled(now)))
    }

    pub fn get_progress(&self) -> Progress {
        let mut progress = self.progress;
        if let Some(running) = &self.running {
            progress += running.host.get_progress();
        }
        progress
    }

    /// Returns the number of segments and probes that all hosts here have sent.
    pub fn get_sent_count(&self) -> u64 {
        let running = self.running.as_ref();
        running.map_or(0, |running| running.host.get_sent_count())
            + self.traffic.packet_count
            + self.traffic.probe_count
    }

    /// Records the flows that are still open, and returns the traffic of all lifetimes.
    pub fn finish(mut self, recorder: &mut Recorder) -> anyhow::Result<Traffic> {
        if let Some(RunningHost { host, .. }) = &mut self.running {
            host.finish(read_clock(), Outcome::Open, |record| {
                recorder.write_record(record)
            });
        }
        self.remove_host();
        // The queue of a paused endpoint overflows because the scenario says so.
        if self
            .process
            .placement
            .plan
            .timeline
            .get_pauses(self.id.target)
            .is_empty()
        {
            self.traffic.overflow_count += self.socket.get_dropped_count()?;
        }
        Ok(self.traffic)
    }

    /// Returns the schedule's time, once the load has started.
    fn get_time(&self, now: Instant) -> Option<Micros> {
        now.as_micros().checked_sub(self.load_start?.as_micros())
    }

    /// Returns whether more input may be queued.
    fn receive_batch(&mut self, buffers: &mut Buffers) -> std::io::Result<bool> {
        let load_start = self.load_start.unwrap_or(Instant::MAX);
        self.socket.receive(&mut buffers.io, |datagrams| {
            let now = read_clock();
            if let Some(running) = &self.running {
                (running.host).prefetch_flows(datagrams.iter().map(|datagram| datagram.bytes));
            }
            for &datagram in datagrams {
                match &mut self.running {
                    Some(running) => running.host.handle_datagram(now, datagram),
                    None => (self.detector.find_strays(
                        to_micros(now - load_start),
                        datagram.bytes,
                        None,
                        |_| false,
                    ))
                    .for_each(|stray| buffers.recorder.write_record(Record::Stray(stray))),
                }
            }
        })
    }

    fn flush_host(&mut self, buffers: &mut Buffers) {
        let Some(running) = &mut self.running else {
            return;
        };
        let is_device = self.id.target.role == Role::Device;
        running.host.flush(read_clock(), |transmits| {
            self.traffic.overflow_count +=
                self.socket.send(&mut buffers.io, transmits, is_device) as u64;
        });
    }

    /// Starts, ends, pauses and resumes lifetimes as the timeline says.
    fn apply_transitions(&mut self, buffers: &mut Buffers) -> anyhow::Result<()> {
        let Some(time) = self.get_time(read_clock()) else {
            let is_initial = |lifetime: &mut Lifetime| lifetime.start_event.is_none();
            if let Some(lifetime) = self.future_lifetimes.pop_if(is_initial) {
                self.start_lifetime(lifetime, buffers)?;
            }
            return Ok(());
        };
        while self.transition_time <= time {
            self.end_due_lifetime(time, buffers)?;
            let is_due = (self.future_lifetimes.last()).is_some_and(|next| next.start <= time);
            if is_due
                && self.running.is_none()
                && self
                    .start_enrollment(time)
                    .is_some_and(|task| !task.is_finished())
            {
                self.transition_time = time + ENROLLMENT_POLL_INTERVAL;
                break;
            }
            if self.running.is_none()
                && let Some(lifetime) = self
                    .future_lifetimes
                    .pop_if(|lifetime| lifetime.start <= time)
            {
                self.start_lifetime(lifetime, buffers)?;
            }
            let timeline = &self.process.placement.plan.timeline;
            self.is_paused = self.running.is_some() && timeline.is_paused(self.id.target, time);
            let renewal_time = self.renew_due_credential(time);
            let pauses = timeline.get_pauses(self.id.target).iter();
            let pause_edge =
                (pauses.flat_map(|pause| [pause.start, pause.end])).find(|&edge| edge > time);
            let end = (self.running.as_ref())
                .map(|running| running.leave_end.unwrap_or(running.lifetime.end));
            let start = self.future_lifetimes.last().map(|lifetime| lifetime.start);
            self.transition_time = [pause_edge, end, start, renewal_time]
                .into_iter()
                .flatten()
                .fold(NEVER, Micros::min);
        }
        Ok(())
    }

    /// Returns when the running host's next renewal is due. A paused host renews when it resumes.
    fn renew_due_credential(&mut self, time: Micros) -> Option<Micros> {
        let running = self.running.as_mut().filter(|_| !self.is_paused)?;
        if running.renewal_time? <= time {
            let secret;
            (secret, running.renewal_time) = self.process.secrets.get_secret(time);
            if let Some(claims) = self
                .process
                .placement
                .plan
                .get_claims(running.lifetime.endpoint)
            {
                (running.host.get_stack_mut())
                    .replace_keys(read_clock(), &issue_credential(secret, claims));
            }
        }
        running.renewal_time
    }

    /// Returns the enrollment of the next lifetime if this is a host of a group.
    fn start_enrollment(&mut self, time: Micros) -> Option<&Enrollment> {
        let Process {
            placement,
            run_directory,
            ..
        } = self.process;
        let start = || {
            let (address, seeds) = (placement.sockets[&self.id], placement.plan.get_seeds(time));
            group_credential::start_enrollment(run_directory, address, seeds)
        };
        group_credential::is_member(&placement.plan, self.id.target)
            .then(|| &*self.enrollment.get_or_insert_with(start))
    }

    fn start_lifetime(&mut self, lifetime: Lifetime, buffers: &mut Buffers) -> anyhow::Result<()> {
        self.start_enrollment(lifetime.start);
        // A new process would not get what was queued for its predecessor.
        while self.socket.receive(&mut buffers.io, |_| ())? {}
        let Process {
            placement,
            tally,
            secrets,
            ..
        } = self.process;
        let (cluster_secret, renewal_time) = secrets.get_secret(lifetime.start);
        let claims = placement.plan.get_claims(lifetime.endpoint);
        let credential = match self.enrollment.take() {
            Some(enrollment) => enrollment.join().expect("a panic aborts the process")?,
            None => claims.map(|claims| issue_credential(cluster_secret, claims)),
        };
        let mut host = Host::new(
            (&placement.plan, tally),
            HostId {
                endpoint: lifetime.endpoint,
                profile: self.id.profile,
            },
            credential,
            rand::random(),
            SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64,
            read_clock(),
        );
        if let Some(load_start) = self.load_start {
            host.start_load(load_start);
        }
        self.running = Some(RunningHost {
            lifetime,
            host,
            leave_end: None,
            renewal_time,
        });
        Ok(())
    }

    fn end_due_lifetime(&mut self, time: Micros, buffers: &mut Buffers) -> anyhow::Result<()> {
        let Some(RunningHost {
            lifetime,
            host,
            leave_end,
            ..
        }) = &mut self.running
        else {
            return Ok(());
        };
        if time < lifetime.end {
            return Ok(());
        }
        let now = read_clock();
        if leave_end.is_none() {
            host.finish(now, Outcome::Died, |record| {
                buffers.recorder.write_record(record)
            });
        }
        if lifetime.is_drained {
            let leave_end = *leave_end.get_or_insert_with(|| {
                host.leave(now);
                let id = HostId {
                    endpoint: lifetime.endpoint,
                    profile: self.id.profile,
                };
                let link = self.process.placement.plan.get_link(id);
                time + LEAVE_TIME + to_micros(link.get_max_rtt() + link.jitter)
            });
            if time < leave_end
                && self
                    .future_lifetimes
                    .last()
                    .is_none_or(|next| time < next.start)
            {
                return Ok(());
            }
        }
        if let Some(event) = lifetime.end_event {
            send_update(&Update::Stopped(Notice { event, at: time }))?;
        }
        self.remove_host();
        Ok(())
    }

    fn remove_host(&mut self) {
        if let Some(RunningHost { host, .. }) = self.running.take() {
            self.progress += host.get_progress();
            self.traffic += host.get_traffic();
        }
    }
}

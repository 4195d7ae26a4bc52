//! The kernel's settings that keep a closed socket's data while no agent runs.
//!
//! An agent raises each that has Linux's default, and names it in its device's alias, which outlives a
//! kill. The deletion of the last such device restores the default, unless the administrator has set
//! another value since.

use std::time::Duration;
use std::{fs, io};

use pumice_io::tun::Device;

use crate::orphan_limit::OrphanLimit;

/// Where Linux has the settings. A container can read them there, but not write them.
pub const SYSCTL_DIRECTORY: &str = "/proc/sys";
/// The start of a device's alias. Each raised setting follows, as ` name=value`.
const ALIAS_PREFIX: &str = "pumice has raised";
/// It exceeds the longest interval between two retransmissions.
const RAISED_TRACKING_SECONDS: u8 = 150;

/// A setting of this thread's network namespace.
pub(crate) struct Sysctl {
    /// The path below `/proc/sys`.
    name: &'static str,
    default_value: u8,
}

pub(crate) const ORPHAN_RETRIES: Sysctl = Sysctl {
    name: "net/ipv4/tcp_orphan_retries",
    default_value: 0,
};
/// Connection tracking takes a retransmitted FIN for the peer's, and then keeps the translation this long.
const LAST_ACK_TIMEOUT: Sysctl = Sysctl {
    name: "net/netfilter/nf_conntrack_tcp_timeout_last_ack",
    default_value: 30,
};
/// Each packet of a half-closed connection sets this timeout, which only a running agent extends.
const CLOSE_WAIT_TIMEOUT: Sysctl = Sysctl {
    name: "net/netfilter/nf_conntrack_tcp_timeout_close_wait",
    default_value: 60,
};

impl Sysctl {
    pub fn read_value<T: std::str::FromStr>(&self) -> io::Result<T> {
        let text = fs::read_to_string(format!("{SYSCTL_DIRECTORY}/{}", self.name))?;
        (text.trim().parse()).map_err(|_| io::ErrorKind::InvalidData.into())
    }

    fn write_value(&self, directory: &str, value: u8) -> io::Result<()> {
        fs::write(format!("{directory}/{}", self.name), value.to_string())
    }

    /// The value that the device with `alias` needs, if its agent has raised the setting.
    fn find_raised_value(&self, alias: &str) -> Option<u8> {
        let mut entries = alias.strip_prefix(ALIAS_PREFIX)?.split(' ');
        entries.find_map(|entry| {
            entry
                .strip_prefix(self.name)?
                .strip_prefix('=')?
                .parse()
                .ok()
        })
    }

    /// The value that the agents' devices need, or the default. Any other is the administrator's.
    fn compute_needed_value(&self) -> io::Result<u8> {
        let aliases = Device::list_aliases()?;
        let values = (aliases.iter()).filter_map(|alias| self.find_raised_value(alias));
        Ok(values.max().unwrap_or(self.default_value))
    }

    /// Raises the setting to at least `value` for `device_name`, unless the administrator has changed it.
    fn raise_value(&self, directory: &str, device_name: &str, value: u8) -> io::Result<()> {
        let old_value: u32 = self.read_value()?;
        if old_value != u32::from(self.default_value)
            && old_value != u32::from(self.compute_needed_value()?)
        {
            return Ok(());
        }
        if old_value < u32::from(value) {
            self.write_value(directory, value.max(self.compute_needed_value()?))?;
        }
        let mut device = Device::find(device_name)?.ok_or(io::ErrorKind::NotFound)?;
        let alias = (device.get_alias())
            .filter(|alias| alias.starts_with(ALIAS_PREFIX))
            .unwrap_or(ALIAS_PREFIX);
        let format_entry = |value| format!(" {}={value}", self.name);
        let alias = match self.find_raised_value(alias) {
            Some(old) => alias.replace(&format_entry(old), &format_entry(old.max(value))),
            None => alias.to_owned() + &format_entry(value),
        };
        device.set_alias(&alias)
    }

    /// Lowers the setting from `raised_value` to what the remaining devices need, unless it has another value.
    fn restore_value(&self, raised_value: u8) -> io::Result<()> {
        match self.read_value::<u32>()? == u32::from(raised_value) {
            true => self.write_value(SYSCTL_DIRECTORY, self.compute_needed_value()?),
            false => Ok(()),
        }
    }
}

/// Makes closed sockets outlast `user_timeout` without the agent of `device_name`. A failure is logged.
/// `directory` is [`SYSCTL_DIRECTORY`], or a writable mount of it.
pub fn raise_sysctls(directory: &str, device_name: &str, user_timeout: Duration) {
    let values = [
        (
            ORPHAN_RETRIES,
            OrphanLimit::compute_raised_setting(user_timeout),
        ),
        (LAST_ACK_TIMEOUT, Some(RAISED_TRACKING_SECONDS)),
        (CLOSE_WAIT_TIMEOUT, Some(RAISED_TRACKING_SECONDS)),
    ];
    for (sysctl, value) in values {
        // A host without connection tracking lacks its setting.
        if let Some(value) = value
            && let Err(error) = sysctl.raise_value(directory, device_name, value)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, sysctl = sysctl.name, value, "cannot raise a setting that keeps the data of closed sockets while no agent runs");
        }
    }
}

/// Makes the closed sockets of this thread's network namespace outlast `user_timeout`, unless its administrator has
/// set a limit. It is for a container behind an agent's host, so nothing restores the default.
pub fn raise_orphan_limit(directory: &str, user_timeout: Duration) -> io::Result<()> {
    let is_default = ORPHAN_RETRIES.read_value::<u8>()? == ORPHAN_RETRIES.default_value;
    match OrphanLimit::compute_raised_setting(user_timeout) {
        Some(value) if is_default => ORPHAN_RETRIES.write_value(directory, value),
        _ => Ok(()),
    }
}

/// Deletes `device`, and undoes [`raise_sysctls`] for it.
pub(crate) fn delete_device_and_restore_sysctls(device: Device) -> io::Result<()> {
    let alias = device.get_alias().unwrap_or_default().to_owned();
    device.delete()?;
    for sysctl in [ORPHAN_RETRIES, LAST_ACK_TIMEOUT, CLOSE_WAIT_TIMEOUT] {
        if let Some(value) = sysctl.find_raised_value(&alias)
            && let Err(error) = sysctl.restore_value(value)
        {
            tracing::warn!(%error, sysctl = sysctl.name, "cannot restore a setting's default");
        }
    }
    Ok(())
}

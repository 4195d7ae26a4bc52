//! The kernel's settings that keep a closed socket's data while no agent runs.
//!
//! An agent raises each that has Linux's default, and names it in its device's alias, which outlives a
//! kill. The deletion of the last such device restores the default.

use std::time::Duration;
use std::{fs, io};

use pumice_io::tun::Device;

use crate::orphan_limit::OrphanLimit;

/// The start of a device's alias. The names of the raised settings follow.
const ALIAS_PREFIX: &str = "pumice has raised";
/// It exceeds the longest interval between two retransmissions.
const RAISED_LAST_ACK_SECONDS: u8 = 150;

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

impl Sysctl {
    pub fn read_value<T: std::str::FromStr>(&self) -> io::Result<T> {
        let text = fs::read_to_string(format!("/proc/sys/{}", self.name))?;
        (text.trim().parse()).map_err(|_| io::ErrorKind::InvalidData.into())
    }

    fn write_value(&self, value: u8) -> io::Result<()> {
        fs::write(format!("/proc/sys/{}", self.name), value.to_string())
    }

    fn is_named_in(&self, alias: &str) -> bool {
        alias.starts_with(ALIAS_PREFIX) && alias.contains(self.name)
    }

    /// Whether any agent's device needs the raised value.
    fn is_raised(&self) -> io::Result<bool> {
        Ok((Device::list_aliases()?.iter()).any(|alias| self.is_named_in(alias)))
    }

    /// Raises the setting to at least `value` for `device_name`, unless the administrator has changed it.
    fn raise_value(&self, device_name: &str, value: u8) -> io::Result<()> {
        let old_value: u32 = self.read_value()?;
        if old_value != u32::from(self.default_value) && !self.is_raised()? {
            return Ok(());
        }
        if old_value < u32::from(value) {
            self.write_value(value)?;
        }
        let mut device = Device::find(device_name)?.ok_or(io::ErrorKind::NotFound)?;
        match device
            .get_alias()
            .filter(|alias| alias.starts_with(ALIAS_PREFIX))
        {
            Some(alias) if self.is_named_in(alias) => Ok(()),
            alias => device.set_alias(&format!("{} {}", alias.unwrap_or(ALIAS_PREFIX), self.name)),
        }
    }

    /// Restores the default, unless an agent's device needs the raised value.
    fn restore_default(&self) -> io::Result<()> {
        match self.is_raised()? {
            true => Ok(()),
            false => self.write_value(self.default_value),
        }
    }
}

/// Makes closed sockets outlast `user_timeout` without the agent of `device_name`. A failure is logged.
pub(crate) fn raise_sysctls(device_name: &str, user_timeout: Duration) {
    let values = [
        (
            ORPHAN_RETRIES,
            OrphanLimit::compute_raised_setting(user_timeout),
        ),
        (LAST_ACK_TIMEOUT, Some(RAISED_LAST_ACK_SECONDS)),
    ];
    for (sysctl, value) in values {
        // A host without connection tracking lacks its setting.
        if let Some(value) = value
            && let Err(error) = sysctl.raise_value(device_name, value)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(%error, sysctl = sysctl.name, value, "cannot raise a setting that keeps the data of closed sockets while no agent runs");
        }
    }
}

/// Deletes `device`, and undoes [`raise_sysctls`] for it.
pub(crate) fn delete_device_and_restore_sysctls(device: Device) -> io::Result<()> {
    let alias = device.get_alias().unwrap_or_default().to_owned();
    device.delete()?;
    for sysctl in [ORPHAN_RETRIES, LAST_ACK_TIMEOUT] {
        if sysctl.is_named_in(&alias)
            && let Err(error) = sysctl.restore_default()
        {
            tracing::warn!(%error, sysctl = sysctl.name, "cannot restore a setting's default");
        }
    }
    Ok(())
}

//! Two conntrackd daemons in FT-FW mode, on a link of their own.
//!
//! They do the least that still lets a standby take over. The kernel reports only that a
//! connection is established or destroyed, and the standby keeps its copies in user space.

use std::fs;
use std::path::{Path, PathBuf};

use pumice_testbed::{Namespace, Process, wait_until};

const EVENT_RULES: &str = "table inet events {
    chain prerouting {
        type nat hook prerouting priority dstnat - 1;
        ct event set assured,destroy
    }
}";

/// The daemons of the gateway and of its standby.
pub struct Replication {
    /// The gateway's, then the standby's.
    pub daemons: [Process; 2],
    standby: Namespace,
    directory: PathBuf,
}

impl Replication {
    pub(super) fn start(gateway: &Namespace, directory: &Path) -> Self {
        let standby = Namespace::create("standby");
        let daemons = start_conntrackd(gateway, &standby, directory, false);
        Self {
            daemons,
            standby,
            directory: directory.into(),
        }
    }

    /// The number of connections that the standby has received so far.
    pub fn read_replicated_count(&self) -> u64 {
        read_external_count(&self.standby, &self.directory)
    }
}

/// The command line that passes `option` to the standby's daemon, whose files are in `directory`.
pub fn format_standby_command(directory: &Path, option: &str) -> String {
    format!(
        "conntrackd -C {}/conntrackd2.conf {option}",
        directory.display()
    )
}

/// The number of connections that the daemon of `standby` has added to its external cache.
pub fn read_external_count(standby: &Namespace, directory: &Path) -> u64 {
    let text = standby.run(&format_standby_command(directory, "-s"));
    let count = (text.split_once("cache external:"))
        .and_then(|(_, rest)| rest.split_once("connections created:"))
        .and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
    count.unwrap_or_else(|| panic!("no count of external connections in {text}"))
}

/// Links the two gateways and starts their daemons. With `is_injected`, each writes the other's
/// connections to its kernel as they arrive.
pub fn start_conntrackd(
    gateway: &Namespace,
    standby: &Namespace,
    directory: &Path,
    is_injected: bool,
) -> [Process; 2] {
    gateway.connect("sync", &["10.3.0.1/24"], standby, "sync", &["10.3.0.2/24"]);
    let rules_path = directory.join("events.nft");
    fs::write(&rules_path, EVENT_RULES).unwrap();
    gateway.run(&format!("nft --file {}", rules_path.display()));
    gateway.set_sysctl("net/netfilter/nf_conntrack_events", "1");
    [(gateway, 1), (standby, 2)].map(|(namespace, host)| {
        let base_path = directory.join(format!("conntrackd{host}"));
        fs::write(
            base_path.with_extension("conf"),
            format_config(&base_path, host, is_injected),
        )
        .unwrap();
        let daemon = namespace.start(&format!("conntrackd -C {}.conf", base_path.display()));
        wait_until("conntrackd listens", || {
            base_path.with_extension("socket").exists()
        });
        daemon
    })
}

fn format_config(base_path: &Path, host: u8, is_injected: bool) -> String {
    let disable_cache = if is_injected { "yes" } else { "no" };
    let (base_path, peer_host) = (base_path.display(), 3 - host);
    format!(
        "Sync {{
            Mode FTFW {{
                DisableExternalCache {disable_cache}
            }}
            UDP {{
                IPv4_address 10.3.0.{host}
                IPv4_Destination_Address 10.3.0.{peer_host}
                Port 3780
                Interface sync
                SndSocketBuffer 16777216
                RcvSocketBuffer 16777216
                Checksum off
            }}
        }}
        General {{
            HashSize 262144
            HashLimit 1048576
            LockFile {base_path}.lock
            UNIX {{
                Path {base_path}.socket
            }}
            NetlinkBufferSize 67108864
            NetlinkBufferSizeMaxGrowth 67108864
            Systemd off
            Filter From Kernelspace {{
                Protocol Accept {{
                    TCP
                }}
            }}
        }}
        "
    )
}

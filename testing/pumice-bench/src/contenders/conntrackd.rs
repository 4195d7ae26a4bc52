//! Two conntrackd daemons in FT-FW mode, on a link of their own.
//!
//! They do the least that still lets a standby take over. The kernel reports only that a
//! connection is established or destroyed, and the standby keeps its copies in user space.

use std::fs;
use std::path::{Path, PathBuf};

use pumice_testbed::{Namespace, Process, wait_until};

const EVENT_RULES: &str = "table ip events {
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
    standby_config_path: PathBuf,
}

impl Replication {
    pub(super) fn start(gateway: &Namespace, directory: &Path) -> Self {
        let standby = Namespace::create("standby");
        gateway.connect("sync", &["10.3.0.1/24"], &standby, "sync", &["10.3.0.2/24"]);
        let rules_path = directory.join("events.nft");
        fs::write(&rules_path, EVENT_RULES).unwrap();
        gateway.run(&format!("nft --file {}", rules_path.display()));
        gateway.set_sysctl("net/netfilter/nf_conntrack_events", "1");
        let daemons = [(gateway, 1), (&standby, 2)].map(|(namespace, host)| {
            let base_path = directory.join(format!("conntrackd{host}"));
            fs::write(
                base_path.with_extension("conf"),
                format_config(&base_path, host),
            )
            .unwrap();
            let daemon = namespace.start(&format!("conntrackd -C {}.conf", base_path.display()));
            wait_until("conntrackd listens", || {
                base_path.with_extension("socket").exists()
            });
            daemon
        });
        Self {
            daemons,
            standby,
            standby_config_path: directory.join("conntrackd2.conf"),
        }
    }

    /// The number of connections that the standby has received so far.
    pub fn read_replicated_count(&self) -> u64 {
        let text = self.standby.run(&format!(
            "conntrackd -C {} -s",
            self.standby_config_path.display()
        ));
        let count = (text.split_once("cache external:"))
            .and_then(|(_, rest)| rest.split_once("connections created:"))
            .and_then(|(_, rest)| rest.split_whitespace().next()?.parse().ok());
        count.unwrap_or_else(|| panic!("no count of external connections in {text}"))
    }
}

fn format_config(base_path: &Path, host: u8) -> String {
    let (base_path, peer_host) = (base_path.display(), 3 - host);
    format!(
        "Sync {{
            Mode FTFW {{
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

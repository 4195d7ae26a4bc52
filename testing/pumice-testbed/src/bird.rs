//! BIRD 2 with the files of `packaging/bird`.

use std::path::{Path, PathBuf};
use std::process::Command;

use pumice_io::set_realtime_priority;

use crate::{Namespace, Process, wait_until};

const GATEWAY_FILE: &str = include_str!("../../../packaging/bird/gateway.conf");
const ROUTER_FILE: &str = include_str!("../../../packaging/bird/router.conf");
const ROUTER_SYSCTL_FILE: &str = include_str!("../../../packaging/bird/router-sysctl.conf");

/// A running BIRD, which is killed on drop.
#[derive(Debug)]
pub struct Bird {
    /// Its process.
    pub process: Process,
    config_path: PathBuf,
    socket_path: PathBuf,
}

impl Bird {
    /// Runs `router.conf`. Its files go to `directory`.
    pub fn start_router(host: &Namespace, directory: &Path) -> Self {
        Self::start(host, directory, ROUTER_FILE)
    }

    /// Runs `gateway.conf` with the two addresses changed.
    pub fn start_gateway(host: &Namespace, directory: &Path, [ip, router_ip]: [&str; 2]) -> Self {
        let text = (GATEWAY_FILE.replace("= 10.1.1.2;", &format!("= {ip};")))
            .replace("= 10.1.1.1;", &format!("= {router_ip};"));
        Self::start(host, directory, &text)
    }

    /// Runs the words of `command` in `birdc`, and returns the output.
    pub fn run_command(&self, command: &str) -> String {
        let mut birdc = Command::new("birdc");
        birdc.arg("-s").arg(&self.socket_path).arg(command);
        Process::spawn_without_fork(&mut birdc).wait_for_success()
    }

    /// Replaces `old` with `new` in its file, and reloads that.
    pub fn edit_config(&self, old: &str, new: &str) {
        let text = std::fs::read_to_string(&self.config_path).unwrap();
        assert!(text.contains(old), "the file lacks {old:?}");
        std::fs::write(&self.config_path, text.replace(old, new)).unwrap();
        let output = self.run_command("configure");
        assert!(output.contains("Reconfigur"), "{output}");
    }

    /// The number of BFD sessions that are up.
    pub fn count_bfd_sessions(&self) -> usize {
        self.run_command("show bfd sessions")
            .matches(" Up ")
            .count()
    }

    fn start(host: &Namespace, directory: &Path, text: &str) -> Self {
        let path = directory.join(host.get_name());
        let socket_path = path.with_extension("ctl");
        std::fs::write(&path, text).unwrap();
        let _ = std::fs::remove_file(&socket_path);
        let mut command = Command::new("bird");
        let process = host.spawn(command.arg("-fc").arg(&path).arg("-s").arg(&socket_path));
        let task_directory = format!("/proc/{}/task", process.get_id());
        let list_threads = || Vec::from_iter(std::fs::read_dir(&task_directory).unwrap().flatten());
        wait_until("BIRD has its BFD thread", || list_threads().len() > 1);
        for thread in list_threads() {
            // As `bird-priority.conf` does. A container may refuse it.
            let _ = set_realtime_priority(thread.file_name().to_str().unwrap().parse().unwrap());
        }
        Self {
            process,
            config_path: path,
            socket_path,
        }
    }
}

/// Applies `router-sysctl.conf` to the present interfaces of `router`.
pub fn apply_router_sysctls(router: &Namespace) {
    let lines = ROUTER_SYSCTL_FILE
        .lines()
        .filter(|line| line.starts_with("net."));
    for (key, value) in lines.filter_map(|line| line.split_once(" = ")) {
        let key = key.replace('.', "/");
        let Some((directory, name)) = key.split_once("/*/") else {
            router.set_sysctl(&key, value);
            continue;
        };
        let list_entries =
            || Vec::from_iter(std::fs::read_dir(format!("/proc/sys/{directory}")).unwrap());
        for entry in router.call(list_entries) {
            let interface = entry.unwrap().file_name();
            router.set_sysctl(
                &format!("{directory}/{}/{name}", interface.display()),
                value,
            );
        }
    }
}

//! `pumice-kubernetes tuner`, which raises the kernel settings that keep a closed socket's data while no agent runs.
//!
//! Each network namespace has its own `tcp_orphan_retries`, and entering a pod's needs `CAP_SYS_ADMIN`.
//! So this is a pod of its own, which has no credential and reads no packet.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::IpAddr;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use pumice::EndpointConfig;
use pumice_io::tun::{Device, PeerNamespace, list_host_addresses};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use crate::agent::{StateArguments, format_device_name};
use crate::settings::SERVICE_GROUP;

/// The chart's writable mount of the settings, which shows each thread those of its own network namespace.
const MOUNTED_SYSCTL_DIRECTORY: &str = "/host/proc/sys";
/// Linux applies the setting only once a segment has been unacknowledged for 102 s.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the container runtime mounts the pods' network namespaces
    #[arg(long, value_name = "DIRECTORY", default_value = "/run/netns")]
    namespace_directory: PathBuf,
    /// The file to create after the first complete pass, for the readiness probe
    #[arg(long, value_name = "FILE")]
    ready_file: PathBuf,
    #[command(flatten)]
    state: StateArguments,
}

pub fn run(arguments: &Arguments) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let mut terminate = {
        let _guard = runtime.enter();
        // The first process of a container ignores a signal without a handler.
        tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate())?
    };
    let (device_name, mut device_index) = (format_device_name(SERVICE_GROUP), None);
    let user_timeout = EndpointConfig::default().user_timeout.0;
    // Outside a container, the kernel's own directory is writable.
    let sysctl_directory = match Path::new(MOUNTED_SYSCTL_DIRECTORY).exists() {
        true => MOUNTED_SYSCTL_DIRECTORY,
        false => pumice_tun::SYSCTL_DIRECTORY,
    };
    let raise_limit = || pumice_tun::raise_orphan_limit(sysctl_directory, user_timeout);
    loop {
        // The device records the node's former values, so that `cleanup` restores them.
        let index = Device::find(&device_name)?.map(|device| device.get_index());
        if std::mem::replace(&mut device_index, index) != index && index.is_some() {
            pumice_tun::raise_sysctls(sysctl_directory, &device_name, user_timeout);
        }
        let addresses = arguments.state.load_plan()?.list_pod_addresses();
        let directory = &arguments.namespace_directory;
        let build_context = || format!("cannot list {}", directory.display());
        for entry in std::fs::read_dir(directory).with_context(build_context)? {
            tune_namespace(&entry?.path(), &addresses, raise_limit)?;
        }
        if !arguments.ready_file.exists() {
            crate::files::save_file(&arguments.ready_file, "")?;
        }
        let signal = async { tokio::time::timeout(POLL_INTERVAL, terminate.recv()).await };
        if runtime.block_on(signal).is_ok() {
            return Ok(());
        }
    }
}

/// Makes the namespace at `path` visible to the agent, and calls `raise_limit` in it if it has one of `addresses`.
fn tune_namespace(
    path: &Path,
    addresses: &BTreeSet<IpAddr>,
    raise_limit: impl Fn() -> std::io::Result<()> + Sync,
) -> anyhow::Result<()> {
    // The runtime may have deleted the file, or not yet mounted a namespace on it.
    let Some(file) =
        (File::open(path).ok()).filter(|file| PeerNamespace::assign_id(file.as_fd()).is_ok())
    else {
        return Ok(());
    };
    let enter_and_raise = || {
        move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network))?;
        if (list_host_addresses()?.iter()).any(|own| addresses.contains(&own.prefix.addr())) {
            raise_limit()?;
        }
        std::io::Result::Ok(())
    };
    (std::thread::scope(|scope| scope.spawn(enter_and_raise).join()))
        .unwrap_or_else(|cause| std::panic::resume_unwind(cause))
        .with_context(|| format!("cannot raise tcp_orphan_retries in {}", path.display()))
}

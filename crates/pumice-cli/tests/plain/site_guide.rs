//! Runs the commands of `docs/site.md`, on hosts that each have their own network, files and processes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};
use std::process::Command;

use pumice_testbed::{Namespace, Process, TIMEOUT, check_requirements, wait_until};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{CWD, Mode, OFlags, mkfifoat};
use tempfile::TempDir;

const GUIDE: &str = include_str!("../../../../docs/site.md");
const XDP_HEADING: &str = "## 3. Turn on XDP";
const BGP_HEADING: &str = "### With BGP and BFD";
const FLOATING_HEADING: &str = "### With floating addresses";
const GATEWAYS: [&str; 2] = ["gateway1", "gateway2"];
/// The guide limits the rate so that a person has time to act. Here the reader of the output paces curl.
const RATE_OPTION: &str = "--limit-rate 500K";
/// The rest of the file exceeds what the sockets buffer, so it crosses the network after the power loss.
const BYTES_BEFORE_POWER_LOSS: usize = 4 << 20;

/// A shell block of the guide.
struct Step {
    heading: &'static str,
    hosts: Vec<&'static str>,
    /// A check is repeated until it succeeds.
    is_check: bool,
    script: &'static str,
}

struct Host {
    /// Its end kills every process of the host.
    init: Process,
    network: Namespace,
    address: &'static str,
}

struct Site {
    hosts: BTreeMap<&'static str, Host>,
    switch: Namespace,
    directory: TempDir,
}

fn list_steps() -> Vec<Step> {
    let (mut heading, mut steps) = ("", Vec::new());
    for (index, part) in GUIDE.split("```").enumerate() {
        if index % 2 == 0 {
            heading = part
                .lines()
                .rfind(|line| line.starts_with('#'))
                .unwrap_or(heading);
        } else if let Some(script) = part.strip_prefix("sh\n") {
            let first_line = script.lines().next().unwrap();
            let hosts = match first_line
                .trim_start_matches("# On ")
                .trim_start_matches("# Check on ")
            {
                "each gateway" => GATEWAYS.into(),
                "each backend" => vec!["backend1", "backend2"],
                "the router" => vec!["router"],
                "the outside host" => vec!["outside"],
                name => vec![name],
            };
            steps.push(Step {
                heading,
                hosts,
                is_check: first_line.starts_with("# Check"),
                script,
            });
        }
    }
    steps
}

fn get_crate_path(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(path)
}

impl Site {
    /// Builds the network of "Before you start".
    fn create() -> Self {
        let mut site = Self {
            hosts: BTreeMap::new(),
            switch: Namespace::create("switch"),
            directory: tempfile::tempdir().unwrap(),
        };
        let links = [
            (
                "10.1.1.1",
                &[("gateway1", "10.1.1.2"), ("gateway2", "10.1.1.3")][..],
            ),
            (
                "10.2.0.1",
                &[("backend1", "10.2.0.2"), ("backend2", "10.2.0.3")],
            ),
            ("198.51.100.1", &[("outside", "198.51.100.7")]),
        ];
        site.boot_host("router", links[0].0);
        for (index, (router_address, hosts)) in links.into_iter().enumerate() {
            let (bridge, device) = (format!("link{index}"), format!("eth{index}"));
            site.switch
                .run(&format!("ip link add {bridge} up type bridge"));
            site.connect_host("router", &device, router_address, &bridge);
            for &(name, address) in hosts {
                site.boot_host(name, address);
                site.connect_host(name, "eth0", address, &bridge);
                site.hosts[name]
                    .network
                    .run(&format!("ip route add default via {router_address}"));
            }
        }
        site
    }

    fn boot_host(&mut self, name: &'static str, address: &'static str) {
        let (network, directory) = (Namespace::create(name), self.get_path(name, ""));
        fs::create_dir(&directory).unwrap();
        let mut command = Command::new("unshare");
        (command.args(["--mount", "--pid", "--kill-child", "--mount-proc", "bash"]))
            .args([
                get_crate_path("tests/plain/site_guide/boot.sh"),
                directory,
                get_crate_path("../../packaging"),
            ])
            .arg(env!("CARGO_BIN_EXE_pumice"));
        let mut init = network.spawn(&mut command);
        init.wait_for_output("booted");
        self.hosts.insert(
            name,
            Host {
                init,
                network,
                address,
            },
        );
    }

    fn connect_host(&self, name: &str, device: &str, address: &str, bridge: &str) {
        let (port, prefix) = (format!("{name}-{device}"), format!("{address}/24"));
        (self.switch).connect(&port, &[], &self.hosts[name].network, device, &[&prefix]);
        self.switch
            .run(&format!("ip link set {port} master {bridge}"));
        // Unlike a card, a veth would drop the frames of XDP, and pass on checksums unfinished.
        self.switch
            .run(&format!("ethtool --offload {port} gro on tx off"));
    }

    fn get_path(&self, host_name: &str, path: &str) -> PathBuf {
        self.directory.path().join(host_name).join(path)
    }

    fn start_script(&self, host_name: &str, script: &str) -> Process {
        let host = &self.hosts[host_name];
        let namespaces = format!("/proc/{}/ns", host.init.get_id());
        let prelude = r#"source "$0"; cd "$SITE_DIRECTORY/$HOST_NAME/home""#;
        let mut command = Command::new("nsenter");
        (command.args([
            format!("--mount={namespaces}/mnt"),
            format!("--pid={namespaces}/pid_for_children"),
        ]))
        .args(["bash", "-ec", &format!("{prelude}\n{script}")])
        .arg(get_crate_path("tests/plain/site_guide/stand_ins.sh"))
        .env_clear()
        .envs(std::env::vars_os().filter(|(name, _)| name == "PATH" || name == "HOME"))
        .env("SITE_DIRECTORY", self.directory.path())
        .envs([("HOST_NAME", host_name), ("ADDRESS", host.address)]);
        host.network.spawn(&mut command)
    }

    fn run_step(&self, step: &Step) {
        for name in &step.hosts {
            if step.is_check {
                wait_until(
                    &format!("this succeeds on {name}:\n{}", step.script),
                    || {
                        self.start_script(name, step.script)
                            .wait_for_exit()
                            .success()
                    },
                );
            } else {
                self.start_script(name, step.script).wait_for_success();
            }
        }
    }

    fn fetch_metric(&self, gateway_name: &str, metric_name: &str) -> u64 {
        let script = "curl --silent --fail http://127.0.0.1:7402/metrics";
        let text = self.start_script(gateway_name, script).wait_for_success();
        let value = text.lines().find_map(|line| line.strip_prefix(metric_name));
        value.unwrap().trim().parse::<f64>().unwrap() as u64
    }

    /// Silences the host while its link stays up, and then ends its processes.
    fn cut_power(&mut self, name: &str) {
        self.switch
            .run(&format!("ip link set {name}-eth0 nomaster"));
        self.hosts.get_mut(name).unwrap().init.kill();
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        for name in self.hosts.keys().filter(|_| std::thread::panicking()) {
            let log = fs::read_to_string(self.get_path(name, "units.log"));
            eprintln!("--- the units of {name}\n{}", log.unwrap_or_default());
        }
    }
}

/// Appends what the non-blocking `pipe` has to `bytes`, up to `length` in all.
fn read_until_length(pipe: &mut File, bytes: &mut Vec<u8>, length: usize) {
    while bytes.len() < length {
        let ready_count = poll(
            &mut [PollFd::new(pipe, PollFlags::IN)],
            Some(&TIMEOUT.try_into().unwrap()),
        );
        assert_ne!(
            ready_count,
            Ok(0),
            "the download stalls after {} bytes",
            bytes.len()
        );
        match pipe.take((length - bytes.len()) as u64).read_to_end(bytes) {
            Ok(_) => assert_eq!(bytes.len(), length, "the download is truncated"),
            Err(error) => assert_eq!(error.kind(), ErrorKind::WouldBlock),
        }
    }
}

fn run_guide(skipped_heading: &str) {
    let programs = [
        "bird", "birdc", "curl", "ethtool", "nsenter", "python3", "setpriv", "sysctl", "unshare",
    ];
    if !check_requirements(&programs) {
        return;
    }
    let mut steps = list_steps();
    for heading in [XDP_HEADING, BGP_HEADING, FLOATING_HEADING] {
        assert!(
            steps.iter().any(|step| step.heading == heading),
            "the guide lacks {heading:?}"
        );
    }
    steps.retain(|step| {
        step.heading != skipped_heading && (cfg!(feature = "xdp") || step.heading != XDP_HEADING)
    });
    let download_script = steps.pop().unwrap().script;
    assert!(download_script.contains(RATE_OPTION));
    let mut site = Site::create();
    // Linux could otherwise grow the client's buffer to the size of the file.
    (site.hosts["outside"].network).set_sysctl("net/ipv4/tcp_rmem", "4096 131072 1048576");
    steps.iter().for_each(|step| site.run_step(step));

    let expected = fs::read(site.get_path("backend1", "home/www/file")).unwrap();
    let pipe_path = site.get_path("outside", "home/download");
    mkfifoat(CWD, &pipe_path, Mode::RWXU).unwrap();
    let pipe = rustix::fs::open(
        &pipe_path,
        OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC,
        Mode::empty(),
    );
    let (mut pipe, mut downloaded) = (File::from(pipe.unwrap()), Vec::new());
    let mut curl = site.start_script("outside", &download_script.replace(RATE_OPTION, ""));
    read_until_length(&mut pipe, &mut downloaded, BYTES_BEFORE_POWER_LOSS);

    let mut gateways = GATEWAYS;
    gateways.sort_by_cached_key(|name| site.fetch_metric(name, "pumice_packets_forwarded_total"));
    let [survivor, carrier] = gateways;
    site.cut_power(carrier);
    let earlier_count = site.fetch_metric(survivor, "pumice_packets_forwarded_total");
    read_until_length(&mut pipe, &mut downloaded, expected.len());
    assert_eq!(curl.wait_for_success(), "connections: 1\n");
    assert!(downloaded == expected, "the download differs from the file");
    assert!(site.fetch_metric(survivor, "pumice_packets_forwarded_total") > earlier_count + 1000);
    if cfg!(feature = "xdp") {
        assert!(site.fetch_metric(survivor, "pumice_xdp_forwarded_total") > 0);
    }
    let logs = ["backend1", "backend2"]
        .map(|name| fs::read_to_string(site.get_path(name, "home/web.log")).unwrap());
    assert!(logs.concat().contains("198.51.100.7 "), "{logs:?}");
}

#[test]
fn site_guide_runs_with_bgp() {
    run_guide(FLOATING_HEADING);
}

#[test]
fn site_guide_runs_with_floating_addresses() {
    run_guide(BGP_HEADING);
}

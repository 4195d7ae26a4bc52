//! Backends that enroll from one credential file, as the hosts of an autoscaling group do.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::Path;
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use pumice::{EndpointConfig, StartError};
use pumice_check::{Endpoint, Role, Target};
use pumice_config::{CredentialFile, CredentialKind, ExistingFile};
use pumice_gateway::{Secret, issue_group_credential};
use pumice_wire::{Credential, EndpointId, GroupClaims};
use pumice_workload::{Plan, SocketId};

use crate::{HostList, Placement};

const ENROLLMENT_TIMEOUT: Duration = Duration::from_secs(30);
const FILE_NAME: &str = "group.toml";
const GROUP_ID: EndpointId = EndpointId(1);
const PREFIX_LENGTH: u8 = 16;
/// A run at `127.x.y.0/24` has the prefix `127.x.0.0/16`, and this port plus `y` keeps it apart from other runs.
const FIRST_PORT: u16 = 2000;
const FIRST_HOST: Endpoint = Endpoint {
    target: Target {
        role: Role::Backend,
        index: 0,
    },
    generation: 0,
};

/// An enrollment in progress. It has a thread, so that a dead gateway delays no other endpoint.
pub(crate) type Enrollment = JoinHandle<Result<Option<Credential>, StartError>>;

pub(crate) fn is_member(plan: &Plan, target: Target) -> bool {
    plan.schedule.scenario().cluster.group_credential && target.role == Role::Backend
}

/// Returns the address whose offset in the prefix selects the identifier that `plan` gives `socket`.
pub(crate) fn get_member_address(
    plan: &Plan,
    hosts: &HostList,
    socket: SocketId,
) -> anyhow::Result<SocketAddr> {
    let ip = match (
        &hosts.machines[..],
        hosts.machines[0].address.ip(),
        hosts.trunk,
    ) {
        ([_], IpAddr::V4(ip), None) if ip.is_loopback() => ip,
        _ => bail!("`cluster.group_credential` needs one machine and no trunk"),
    };
    let lifetimes = plan.timeline.get_lifetimes(socket.target);
    let endpoint_id = lifetimes[0].endpoint_id;
    let offset = u16::try_from(endpoint_id.0 - GROUP_ID.0 - 1)
        .context("a group has at most 65,536 hosts")?;
    let cluster = &plan.schedule.scenario().cluster;
    ensure!(
        (cluster.services == 1 && cluster.backends > 0)
            && (lifetimes.iter())
                .all(|lifetime| (lifetime.endpoint_id, lifetime.address_index) == (endpoint_id, 0)),
        "`cluster.group_credential` needs one service with a backend, and no `move` or `replace` of a backend"
    );
    let ([_, x, y, _], [high_byte, low_byte]) = (ip.octets(), offset.to_be_bytes());
    Ok((
        Ipv4Addr::new(127, x, high_byte, low_byte),
        FIRST_PORT + u16::from(y),
    )
        .into())
}

/// Writes the group's credential into `run_directory`, if the scenario has a group.
pub(crate) fn write_credential(
    placement: &Placement,
    cluster_secret: &Secret,
    run_directory: &Path,
) -> anyhow::Result<()> {
    let plan = &placement.plan;
    let Some(mut base) =
        (plan.get_claims(FIRST_HOST)).filter(|_| is_member(plan, FIRST_HOST.target))
    else {
        return Ok(());
    };
    base.endpoint_id = GROUP_ID;
    let socket =
        (plan.iter_sockets(FIRST_HOST.target).next()).context("the first backend has no socket")?;
    let claims = GroupClaims {
        base,
        network: placement.sockets[&socket].ip(),
        prefix_length: PREFIX_LENGTH,
    };
    let file = CredentialFile {
        credential: CredentialKind::Group(issue_group_credential(cluster_secret, claims)),
        service_names: plan.iter_services().map(|(name, _)| name).collect(),
    };
    Ok(file.save(&run_directory.join(FILE_NAME), ExistingFile::Refuse)?)
}

/// Asks `seeds` for the credential of the host at `address`, with the library's own code.
pub(crate) fn start_enrollment(
    run_directory: &Path,
    address: SocketAddr,
    seeds: Vec<SocketAddr>,
) -> Enrollment {
    let config = EndpointConfig {
        gateways: seeds.into_iter().map(Into::into).collect(),
        credential: Some(run_directory.join(FILE_NAME)),
        bind: Some(address),
        ..EndpointConfig::default()
    };
    std::thread::spawn(move || config.load_credential(ENROLLMENT_TIMEOUT))
}

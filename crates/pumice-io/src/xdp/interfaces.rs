//! Keeps the program attached to the gateway's interfaces, and tells it which frames are theirs.

use std::collections::BTreeMap;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;

use aya::maps::{Array, Map, MapData};
use aya::programs::{ProgramFd, Xdp};
use netlink_packet_route::link::XdpFlags;
use pumice_xdp::{MAC_SLOT_COUNT, pack_mac_address};

use super::ethtool::{VlanStripping, disable_vlan_stripping};
use super::link::{Link, MacAddress, lock_interface};
use super::{XdpOptions, convert_map};

/// The result of [`InterfaceSet::refresh`].
#[derive(Debug, Default)]
pub struct InterfaceReport {
    /// The address and the MTU of each interface on which the program runs, by index.
    pub(super) usable: BTreeMap<u32, (MacAddress, u32)>,
    /// The indexes of all interfaces that exist.
    pub(super) indexes: Vec<u32>,
    /// For each other interface, why the program does not run on it.
    pub errors: Vec<io::Error>,
    /// The interfaces to which the call has attached the program.
    pub attached: Vec<String>,
    /// The interfaces and members on which it has turned off the stripping of VLAN tags.
    pub stripping_disabled: Vec<String>,
    /// Those whose drivers cannot, and that carry no VLAN device.
    pub stripping_fixed: Vec<String>,
}

/// The interfaces of [`XdpOptions::interfaces`].
pub struct InterfaceSet {
    /// Each name with its lock.
    names: Vec<(String, UnixDatagram)>,
    program: ProgramFd,
    program_id: u32,
    mode: XdpFlags,
    mac_map: Array<MapData, u64>,
    /// The values of `mac_map` other than 0.
    mac_slots: BTreeMap<u32, u64>,
}

impl InterfaceSet {
    pub(super) fn new(program: &Xdp, mac_map: Map, options: &XdpOptions<'_>) -> io::Result<Self> {
        let names = options.interfaces.iter();
        let names = names.map(|name| Ok((name.clone(), lock_interface(name)?)));
        Ok(Self {
            names: names.collect::<io::Result<_>>()?,
            program: program.fd().map_err(io::Error::other)?.try_clone()?,
            program_id: program.info().map_err(io::Error::other)?.id(),
            mode: match options.is_generic {
                true => XdpFlags::SkbMode,
                false => XdpFlags::DrvMode,
            },
            mac_map: convert_map(mac_map)?,
            mac_slots: BTreeMap::new(),
        })
    }

    /// Attaches the program where it is missing, and applies the kernel's changes since the last call.
    pub fn refresh(&mut self) -> io::Result<InterfaceReport> {
        let (links, mut mac_slots) = (Link::list_all()?, BTreeMap::new());
        let mut report = InterfaceReport::default();
        for (name, _) in &self.names {
            let link = links.iter().find(|link| link.name == *name);
            let result = (link.ok_or_else(|| io::Error::other("it does not exist")))
                .and_then(|link| self.prepare_link(link, &links, &mut report));
            match result {
                Ok(slots) => mac_slots.extend(slots),
                Err(error) => report.errors.push(io::Error::new(
                    error.kind(),
                    format!("cannot attach to interface `{name}`: {error}"),
                )),
            }
        }
        for &index in self.mac_slots.keys().chain(mac_slots.keys()) {
            let value = mac_slots.get(&index);
            if self.mac_slots.get(&index) != value {
                (self.mac_map.set(index, value.unwrap_or(&0), 0)).map_err(io::Error::other)?;
            }
        }
        self.mac_slots = mac_slots;
        Ok(report)
    }

    /// Returns the entries of `mac_map` for `link`, which is one of `links`.
    fn prepare_link(
        &self,
        link: &Link,
        links: &[Link],
        report: &mut InterfaceReport,
    ) -> io::Result<Vec<(u32, u64)>> {
        report.indexes.push(link.index);
        let mac_address =
            (link.mac_address).ok_or_else(|| io::Error::other("it is not Ethernet"))?;
        let receivers = list_receivers(link, links);
        for receiver in &receivers {
            match disable_vlan_stripping(&receiver.name)? {
                VlanStripping::Off => {}
                VlanStripping::TurnedOff => report.stripping_disabled.push(receiver.name.clone()),
                VlanStripping::Fixed => {
                    refuse_vlan_devices(receiver, &receivers, links)?;
                    report.stripping_fixed.push(receiver.name.clone());
                }
            }
        }
        if link.attach_program((self.program.as_fd(), self.program_id), self.mode)? {
            report.attached.push(link.name.clone());
        }
        report.usable.insert(link.index, (mac_address, link.mtu));
        let value = pack_mac_address(mac_address);
        Ok(Vec::from_iter(
            (receivers.iter()).map(|receiver| (receiver.index % MAC_SLOT_COUNT, value)),
        ))
    }
}

/// `link` and its members. A bond runs the program in its members' drivers, under their indexes.
fn list_receivers<'a>(link: &'a Link, links: &'a [Link]) -> Vec<&'a Link> {
    let members = (links.iter()).filter(|other| other.controller_index == Some(link.index));
    [link].into_iter().chain(members).collect()
}

/// The program would take the frames of a VLAN device on `receivers`, since `stripper` removes their tags.
fn refuse_vlan_devices(stripper: &Link, receivers: &[&Link], links: &[Link]) -> io::Result<()> {
    let is_on_receiver = |link: &&Link| {
        (receivers.iter()).any(|receiver| link.vlan_parent_index == Some(receiver.index))
    };
    match links.iter().find(is_on_receiver) {
        Some(vlan) => Err(io::Error::other(format!(
            "the driver of `{}` cannot turn off `rx-vlan-offload`, so XDP cannot tell the frames of `{}` from untagged ones",
            stripper.name, vlan.name
        ))),
        None => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fixed_stripping_is_refused_only_under_a_vlan_device_of_the_bond_or_a_member() {
        let create_link = |index: u32, controller_index, vlan_parent_index| {
            let mut link = Link::default();
            (link.index, link.name) = (index, format!("link{index}"));
            (link.controller_index, link.vlan_parent_index) = (controller_index, vlan_parent_index);
            link
        };
        for (parent_index, is_refused) in [(2, true), (3, true), (5, false)] {
            let links = [
                create_link(2, None, None),
                create_link(3, Some(2), None),
                create_link(4, Some(2), None),
                create_link(5, None, None),
                create_link(6, None, Some(parent_index)),
            ];
            let receivers = list_receivers(&links[0], &links);
            assert!(receivers.iter().map(|link| link.index).eq([2, 3, 4]));
            let result = refuse_vlan_devices(&links[2], &receivers, &links);
            assert_eq!(result.is_err(), is_refused, "{result:?}");
        }
    }
}

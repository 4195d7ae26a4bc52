//! The device, the mark and the routing table of each group.

use pumice_io::tun::Device;

use crate::programs::run_program;
use crate::settings::{Settings, is_ipv4};

/// The bits of packet and connection marks that hold the group. kube-proxy uses 0xc000.
pub const MARK_MASK: u32 = 0x3f;
/// Above the tables of the TUN devices.
const FIRST_TABLE: u32 = 0x5155_0000;
/// Ahead of the rules that route by a pod's address.
const RULE_PRIORITY: u32 = 101;

pub fn format_device_name(group: u8) -> String {
    format!("pumice-k{group}")
}

pub fn get_mark(group: u8) -> u32 {
    u32::from(group) + 1
}

fn get_table(group: u8) -> u32 {
    FIRST_TABLE + u32::from(group)
}

/// systemd-networkd deletes foreign rules unless their protocol is `kernel`.
fn format_rule(group: u8) -> String {
    let (mark, table) = (get_mark(group), get_table(group));
    format!("priority {RULE_PRIORITY} fwmark {mark}/{MARK_MASK} table {table} protocol kernel")
}

/// Routes the marked packets of `group` to its device. While there is none they are dropped, since they would
/// otherwise leave with the node's address.
pub fn install_routes(settings: &Settings, group: u8) -> anyhow::Result<()> {
    let (table, device) = (get_table(group), format_device_name(group));
    for &prefix in &settings.inner_prefixes {
        let program = if is_ipv4(prefix) { "ip -4" } else { "ip -6" };
        let mut script =
            format!("route replace blackhole default table {table} metric 2 proto kernel\n");
        if !run_program(&format!("{program} rule list priority {RULE_PRIORITY}"), "")?
            .contains(&table.to_string())
        {
            script += &format!("rule add {}\n", format_rule(group));
        }
        if Device::find(&device)?.is_some_and(|device| device.has_carrier()) {
            script += &format!(
                "route replace default dev {device} table {table} metric 1 proto kernel\n"
            );
        }
        run_program(&format!("{program} -batch -"), &script)?;
    }
    Ok(())
}

pub fn remove_routes(group: u8) {
    let script = format!(
        "rule delete {}\nroute flush table {}\n",
        format_rule(group),
        get_table(group)
    );
    for program in ["ip -4", "ip -6"] {
        // It fails for an IP version that is not in use.
        _ = run_program(&format!("{program} -force -batch -"), &script);
    }
}

//! Edits of a Service that the controller cannot apply.

use std::process::Command;

use pumice_testbed::wait_until;
use serde_json::json;

use crate::site::Site;
use crate::wait_for_addresses;

/// Runs `pumice` on the node with `index`, with that node's gateway, and returns its output whatever its status.
fn run_pumice_on_node(site: &Site, index: usize, arguments: &str) -> String {
    let name = &site.list_pods("pumice-gateway")[index];
    let mut command = Command::new("pumice");
    (command.args(arguments.split(' ')).arg("--config"))
        .arg(format!("pods/{name}/output/gateway.toml"))
        .current_dir(&site.directory);
    let mut process = site.nodes[index].namespace.spawn(&mut command);
    process.wait_for_exit();
    process.read_output()
}

#[test]
fn only_an_edited_service_shows_why_the_gateways_take_no_change() {
    let Some(site) = Site::start() else {
        return;
    };
    site.install_chart(json!({"pool": ["10.1.0.128/29"]}));
    for name in ["constant", "first", "second"] {
        site.run_kubectl(&format!("create service loadbalancer {name} --tcp 80"));
        wait_for_addresses(&site, name);
    }
    let fetch_events = |name| site.run_kubectl(&format!("events --for service/{name}"));
    let check_cause = |name, cause| {
        let patch = json!({"spec": {"loadBalancerSourceRanges": ["192.0.2.0/24"]}});
        site.run_kubectl(&format!("patch service {name} --patch {patch}"));
        wait_until("the Service shows the cause", || {
            fetch_events(name).contains(cause)
        });
        assert!(!fetch_events("constant").contains(cause));
    };

    let run_on_nodes = |command| (site.nodes.iter()).for_each(|own| _ = own.namespace.run(command));
    run_on_nodes(
        "nft table inet outage { chain input { type filter hook input priority 0; \
         iifname != lo tcp dport 7402 reject with tcp reset; }; }",
    );
    check_cause("first", "no gateway answers");

    // Only the gateways are partitioned, and the controller still reaches none.
    let node = &site.nodes[2].namespace;
    for hook in ["input", "output"] {
        node.run(&format!(
            "nft table inet partition {{ chain {hook} {{ type filter hook {hook} priority 0; udp dport 7400-7401 drop; }}; }}"
        ));
    }
    for index in [2, 0] {
        let text = run_pumice_on_node(&site, index, "config show")
            + &format!(
                "[[services]]\nname = 'foreign'\naddress = '10.1.0.16{index}:80'\naccess = 'public'\n"
            );
        std::fs::write(site.directory.path().join("edited.toml"), text).unwrap();
        run_pumice_on_node(&site, index, "config apply edited.toml");
    }
    node.run("nft delete table inet partition");
    for index in 0..site.nodes.len() {
        wait_until("the gateway has the conflict", || {
            run_pumice_on_node(&site, index, "status").contains("conflict")
        });
    }
    run_on_nodes("nft delete table inet outage");
    check_cause("second", "config apply --resolve");
}

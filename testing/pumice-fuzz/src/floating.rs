//! The frames on a link with floating addresses: heartbeats, ARP and neighbour discovery.

use pumice_gateway::ClusterKeys;
use pumice_node::run_election_without_link;

/// The lengths of a reply of ARP and of neighbour discovery.
const REPLY_LENGTHS: [usize; 2] = [28, 72];

/// Each frame arrives as it is, and then as the body of a heartbeat with a valid tag.
pub fn run_link_frames(input: &[u8]) {
    let keys = ClusterKeys::from_seed([1; 32]);
    let key = blake3::derive_key("pumice v3 floating heartbeat", &keys.cluster_secret.0);
    let mut frames = Vec::new();
    for body in crate::datagrams::list_packets(input) {
        let tag = blake3::keyed_hash(&key, &body);
        let heartbeat = [tag.as_bytes(), &prefix_length(&body)[..]].concat();
        frames.extend([body, heartbeat]);
    }
    for reply in run_election_without_link(&keys, &frames) {
        assert!(REPLY_LENGTHS.contains(&reply.len()));
    }
}

fn prefix_length(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u16).to_be_bytes(), body].concat()
}

pub fn create_corpus() -> Vec<Vec<u8>> {
    let heartbeat = include_bytes!("../../../golden/v3/floating-heartbeat.bin");
    let heartbeat = &heartbeat[blake3::OUT_LEN..];
    let arp_request = "0001080006040001040404040404c0000209000000000000c0000201";
    let solicitation = "6000000000183aff20010db8000000000000000000000009ff0200000000000000000001ff000001\
                        870000000000000020010db8000000000000000000000001";
    let requests = [arp_request, solicitation]
        .map(|text| prefix_length(&hex::decode(text).expect("the text is hexadecimal")));
    vec![
        heartbeat.repeat(4),
        [heartbeat, &requests.concat(), heartbeat].concat(),
    ]
}

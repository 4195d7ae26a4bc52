//! The TUN agent's state file, and the flows that an agent restores from it.

use std::fs;
use std::time::Duration;

use pumice_agent::AgentConfig;
use pumice_gateway::{ClusterKeys, issue_credential};
use pumice_sim::TestCluster;
use pumice_tun::restore_without_device;
use tempfile::NamedTempFile;

const GOLDEN_FILE: &[u8] = include_bytes!("../../../golden/v1/agent-state.bin");
const SLOT_LENGTH: usize = 512;
/// The magic number, the version and the length of the body.
const SLOT_HEADER_LENGTH: usize = 8;
const FIRST_FLOW_SLOT: usize = 2;
const COOKIE_MAGIC: &[u8] = b"PUMC";
/// The bits of an input's first byte.
const REPAIR_CHECKSUMS: u8 = 1;
const RUN_AS_INSIDE: u8 = 2;
/// These reach the resends, the socket checks, the keepalives and the timeouts that follow.
const DELAYS_SECONDS: [u64; 11] = [0, 1, 1, 130, 130, 7200, 7200, 1, 130, 130, 130];

/// An error must name the file and leave it unchanged. Otherwise each used slot is restored or
/// cleared, and the file is empty once no restored flow has a socket.
pub fn restore_flows(input: &[u8]) {
    let Some((options, contents)) = input.split_first() else {
        return;
    };
    let mut contents = contents.to_vec();
    if options & REPAIR_CHECKSUMS != 0 {
        for slot in contents.chunks_exact_mut(SLOT_LENGTH) {
            repair_checksum(slot);
        }
    }
    // The counts below are those of TCP flows.
    if count_slots(&contents, |slot| {
        list_udp_slots().iter().any(|own| slot[..4] == own[..4])
    }) > 0
    {
        return;
    }
    let config = create_agent_config(options & RUN_AS_INSIDE != 0);
    let file = NamedTempFile::new().expect("the temporary directory is writable");
    let path = file.path();
    fs::write(path, &contents).expect("the file is writable");
    let read_file = || fs::read(path).expect("the file exists");

    let first = match restore_without_device(path, config.clone(), &[]) {
        Ok(Some(counters)) => counters,
        result => {
            let names_file = |text: String| text.contains(&*path.to_string_lossy());
            assert!(
                result
                    .err()
                    .is_none_or(|error| names_file(error.to_string()))
            );
            return assert_eq!(read_file(), contents);
        }
    };
    let used_count = count_used_slots(&contents);
    // A slot of SYN cookies counts as lost only if it is damaged.
    let is_cookie = |slot: &[u8]| slot.starts_with(COOKIE_MAGIC);
    let damaged_count = count_slots(&contents, |slot| {
        is_cookie(slot) && has_wrong_checksum(slot)
    });
    let cookie_count = count_slots(&contents, is_cookie);
    let expected_counts = used_count + damaged_count..=used_count + cookie_count;
    assert!(expected_counts.contains(&(first.restored_flows + first.lost_slots)));
    assert_eq!(count_used_slots(&read_file()), first.restored_flows);

    let second = restore_without_device(path, config, &DELAYS_SECONDS.map(Duration::from_secs));
    let second = second.ok().flatten().expect("the identity is still intact");
    let counts = (second.restored_flows, second.lost_slots);
    assert_eq!(counts, (first.restored_flows, 0));
    assert_eq!(count_used_slots(&read_file()), 0);
}

/// The input is a number of slots, those slots, and the `.config` file without its checksum. They join the golden
/// state file. A restart must clear each slot that it cannot use, so that the next one loses none.
pub fn restore_udp_flows(input: &[u8]) {
    let Some((slots, copy)) = (input.split_first())
        .and_then(|(count, rest)| rest.split_at_checked(usize::from(count % 8) * SLOT_LENGTH))
    else {
        return;
    };
    let mut contents = [GOLDEN_FILE, slots].concat();
    (contents.chunks_exact_mut(SLOT_LENGTH)).for_each(repair_checksum);
    let directory = tempfile::tempdir().expect("the temporary directory is writable");
    let path = directory.path().join("state");
    let copy = [&crc32fast::hash(copy).to_be_bytes(), copy].concat();
    for (path, bytes) in [
        (path.with_extension("config"), copy),
        (path.clone(), contents),
    ] {
        // An agent trusts only a file that no other user can write, as a temporary file is.
        let file = NamedTempFile::new_in(&directory).expect("the directory is writable");
        fs::write(&file, bytes).expect("the file is writable");
        file.persist(path).expect("the directory is writable");
    }
    let [_, second] = [&[][..], &DELAYS_SECONDS.map(Duration::from_secs)].map(|delays| {
        let counters = restore_without_device(&path, create_agent_config(true), delays);
        counters.ok().flatten().expect("the identity is intact")
    });
    assert_eq!(second.lost_slots, 0);
}

fn create_agent_config(is_inside: bool) -> AgentConfig {
    let secret = ClusterKeys::from_seed([1; 32]).cluster_secret;
    AgentConfig {
        seeds: vec![([10, 0, 0, 1], 7000).into()],
        credential: is_inside.then(|| issue_credential(&secret, TestCluster::create_claims(3))),
        ..AgentConfig::default()
    }
}

fn list_udp_slots() -> [&'static [u8]; 6] {
    [
        include_bytes!("../../../golden/v3/mapping-slot.bin"),
        include_bytes!("../../../golden/v3/udp-record-slot.bin"),
        include_bytes!("../../../golden/v3/reply-slot.bin"),
        include_bytes!("../../../golden/v3/reply-batch-slot.bin"),
        include_bytes!("../../../golden/v3/connection-id-slot.bin"),
        include_bytes!("../../../golden/v3/timed-connection-id-slot.bin"),
    ]
}

/// Each kind of slot twice, and all kinds together.
pub fn create_udp_corpus() -> Vec<Vec<u8>> {
    let (slots, copy) = (list_udp_slots(), crate::cluster_state::GOLDEN_COPY);
    let mut corpus = Vec::from(slots.map(|slot| [&[2], slot, slot, copy].concat()));
    corpus.push([&[slots.len() as u8], &slots.concat()[..], copy].concat());
    corpus
}

/// Those of flows.
fn count_used_slots(contents: &[u8]) -> u64 {
    count_slots(contents, |slot| {
        slot != [0; SLOT_LENGTH] && !slot.starts_with(COOKIE_MAGIC)
    })
}

fn count_slots(contents: &[u8], is_counted: impl Fn(&[u8]) -> bool) -> u64 {
    let slots = contents.chunks_exact(SLOT_LENGTH).skip(FIRST_FLOW_SLOT);
    slots.filter(|slot| is_counted(slot)).count() as u64
}

fn has_wrong_checksum(slot: &[u8]) -> bool {
    let mut repaired = slot.to_vec();
    repair_checksum(&mut repaired);
    repaired != slot
}

fn repair_checksum(slot: &mut [u8]) {
    let body_length = u16::from_be_bytes([slot[6], slot[7]]);
    if let Some((covered, rest)) =
        slot.split_at_mut_checked(SLOT_HEADER_LENGTH + usize::from(body_length))
        && let Some(checksum) = rest.first_chunk_mut()
    {
        *checksum = crc32fast::hash(covered).to_be_bytes();
    }
}

/// The golden file under each combination of options.
pub fn create_corpus() -> Vec<Vec<u8>> {
    (0..=REPAIR_CHECKSUMS | RUN_AS_INSIDE)
        .map(|options| [&[options], GOLDEN_FILE].concat())
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damaged_slot_of_cookies_counts_as_lost() {
        let mut slot = [0; SLOT_LENGTH];
        slot[..COOKIE_MAGIC.len()].copy_from_slice(COOKIE_MAGIC);
        assert!(has_wrong_checksum(&slot));
        for input in create_corpus() {
            restore_flows(&[&input[..], &slot].concat());
        }
    }

    /// Otherwise every edited input would stop at its checksum.
    #[test]
    fn repair_reproduces_the_checksums_of_the_golden_file() {
        for slot in create_corpus()[0][1..].chunks(SLOT_LENGTH) {
            let mut repaired = slot.to_vec();
            repair_checksum(&mut repaired);
            assert_eq!(repaired, slot);
        }
    }
}

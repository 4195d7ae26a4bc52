//! The file from which a restarted agent continues its flows.
//!
//! It is an array of slots, each `magic (4) | version (2) | length (2) | body | CRC-32 (4)` or all
//! zeros. Nothing is synchronized to disk, because the kernel's sockets end with its page cache.

use std::collections::BTreeSet;
use std::fs::{self, File, OpenOptions, Permissions, TryLockError};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pumice_agent::SavedEntry;
use pumice_wire::codec::{Field, read_bytes};
use pumice_wire::{Backup, MAX_CONFIG_COPY_LENGTH};
use rustix::fs::OFlags;
use rustix::io::Errno;

use super::TunError;
use super::records::{
    AccessRecord, ClusterRecord, CookieRecord, FlowRecord, FlowTrailer, IdentityRecord,
};

const SLOT_LENGTH: usize = 512;
/// Few system calls, and still within a core's cache.
const READ_BUFFER_LENGTH: usize = 128 << 10;
const MAGIC: [u8; 4] = *b"PUMA";
/// That of a [`CookieRecord`]. An earlier release takes such a slot for a damaged one, and frees it.
const COOKIE_MAGIC: [u8; 4] = *b"PUMC";
/// That of a [`SavedEntry::Mapping`], which an earlier release frees too.
const MAPPING_MAGIC: [u8; 4] = *b"PUMM";
/// The same for the other kinds of [`SavedEntry`].
const UDP_RECORD_MAGIC: [u8; 4] = *b"PUMU";
const REPLY_MAGIC: [u8; 4] = *b"PUMR";
const REPLY_BATCH_MAGIC: [u8; 4] = *b"PUMB";
const CONNECTION_ID_MAGIC: [u8; 4] = *b"PUMI";
const VERSION: u16 = 1;
const IDENTITY_SLOT: u32 = 0;
/// Every flow needs the identity, so its slot has a copy here, with another checksum.
const IDENTITY_COPY_OFFSET: usize = 400;
const CLUSTER_SLOT: u32 = 1;
const FIRST_FLOW_SLOT: u32 = 2;
/// The file has each flow's session id and migration key.
const FILE_MODE: u32 = 0o600;
/// Linux's `MAXSYMLINKS`.
const MAX_LINK_COUNT: usize = 40;
const COPY_RETRY_INTERVAL: Duration = Duration::from_secs(1);

type SlotBytes = [u8; SLOT_LENGTH];

/// An open state file, which no other process can open. Free slots are reused, so its length
/// follows the largest number of simultaneous flows.
#[derive(Debug)]
pub(super) struct StateFile {
    file: File,
    path: PathBuf,
    slot_count: u32,
    free_slots: Vec<u32>,
    /// Those that [`Self::read_flows`] has passed, with their slots.
    cookie_records: Vec<(u32, CookieRecord)>,
    udp_entries: Vec<(u32, SavedEntry)>,
    /// The copy of the cluster configuration has a file of its own: `CRC-32 (4) | copy`. As the query
    /// socket, it is beside the configured path, not beside a symbolic link's target.
    copy_path: PathBuf,
    /// The `copy` of the latest [`Self::write_config_copy`].
    config_copy: Arc<[u8]>,
    /// When that write is repeated, if it has failed.
    copy_retry_at: Option<Instant>,
    /// The ids of the health checks that pass have another such file, unless there is none.
    checks_path: PathBuf,
    /// What that file has, if this process has written it.
    passing_checks: Option<BTreeSet<u64>>,
}

impl StateFile {
    /// Opens or creates the file at `path`, and locks it.
    pub fn open(path: &Path) -> Result<Self, TunError> {
        let describe = || TunError::describe(format!("open the state file {}", path.display()));
        if let Some(directory) = path.parent() {
            fs::create_dir_all(directory).map_err(describe())?;
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(FILE_MODE);
        let (file, target_path) = open_trusted_file(path, options).map_err(describe())?;
        match file.try_lock() {
            Err(TryLockError::Error(error)) => return Err(describe()(error)),
            // An `nlink` of 0 means that the lock's previous owner has deleted the file since it was opened.
            Ok(()) if file.metadata().map_err(describe())?.nlink() > 0 => {}
            _ => return Err(TunError::StateFileLocked(path.to_owned())),
        }
        let mut prefix = Vec::new();
        (&file)
            .take(6)
            .read_to_end(&mut prefix)
            .map_err(describe())?;
        match Field::read(&mut prefix.as_slice()) {
            _ if prefix.is_empty() => {}
            Ok((MAGIC, VERSION)) => {}
            _ => return Err(TunError::UnknownStateFile(path.to_owned(), VERSION)),
        }
        // Only its owner can change the mode, and a refusal would end the flows.
        if file.metadata().map_err(describe())?.mode() & 0o077 != 0
            && let Err(error) = file.set_permissions(Permissions::from_mode(FILE_MODE))
        {
            tracing::warn!(path = %path.display(), %error, "cannot reduce the state file's mode to 0600");
        }
        Ok(Self {
            file,
            path: target_path,
            slot_count: FIRST_FLOW_SLOT,
            free_slots: Vec::new(),
            cookie_records: Vec::new(),
            udp_entries: Vec::new(),
            copy_path: path.with_added_extension("config"),
            config_copy: Arc::default(),
            copy_retry_at: None,
            checks_path: path.with_added_extension("health"),
            passing_checks: None,
        })
    }

    /// The gateways in the file at `path`, or none if it is unreadable. A predecessor may hold its lock.
    pub fn read_gateways(path: &Path) -> Vec<std::net::SocketAddr> {
        let mut bytes = [0; SLOT_LENGTH];
        let read = |(file, _): (File, _)| file.read_exact_at(&mut bytes, get_offset(CLUSTER_SLOT));
        let opened = open_trusted_file(path, File::options().read(true).clone());
        let cluster = (opened.and_then(read).ok()).and_then(|()| decode_slot(MAGIC, &mut bytes));
        cluster.map_or(Vec::new(), |cluster: ClusterRecord| {
            cluster.gateways.to_vec()
        })
    }

    pub fn read_identity(&self) -> Option<IdentityRecord> {
        self.read_record(IDENTITY_SLOT).or_else(|| {
            let mut bytes = [0; SLOT_LENGTH];
            let copy = &mut bytes[..SLOT_LENGTH - IDENTITY_COPY_OFFSET];
            (self.file.read_exact_at(copy, IDENTITY_COPY_OFFSET as u64)).ok()?;
            decode_slot(MAGIC, &mut bytes)
        })
    }

    pub fn read_access(&self) -> Option<AccessRecord> {
        self.read_record(IDENTITY_SLOT)
            .map(|(_, access): (IdentityRecord, _)| access)
    }

    pub fn read_cluster(&self) -> Option<ClusterRecord> {
        self.read_record(CLUSTER_SLOT)
    }

    /// Passes each intact flow and its slot to `restore`, which returns whether it keeps the flow.
    /// Returns the number of slots that were damaged or not kept, and frees them.
    pub fn read_flows(
        &mut self,
        mut restore: impl FnMut(u32, FlowRecord, Backup<'_>, FlowTrailer) -> bool,
    ) -> io::Result<usize> {
        let mut file = self.file.try_clone()?;
        let slot_count = u32::try_from(file.metadata()?.len() / SLOT_LENGTH as u64);
        self.slot_count = slot_count.map_err(io::Error::other)?.max(FIRST_FLOW_SLOT);
        io::Seek::seek(&mut file, io::SeekFrom::Start(get_offset(FIRST_FLOW_SLOT)))?;
        let (mut reader, mut bytes) = (
            BufReader::with_capacity(READ_BUFFER_LENGTH, file),
            [0; SLOT_LENGTH],
        );
        let mut lost_count = 0;
        self.free_slots.clear();
        self.cookie_records.clear();
        self.udp_entries.clear();
        for slot in FIRST_FLOW_SLOT..self.slot_count {
            reader.read_exact(&mut bytes)?;
            if bytes == [0; SLOT_LENGTH] {
                self.free_slots.push(slot);
            } else if let Some(record) = decode_slot(COOKIE_MAGIC, &mut bytes) {
                self.cookie_records.push((slot, record));
            } else if let Some(entry) = decode_udp_entry(&mut bytes) {
                self.udp_entries.push((slot, entry));
            } else if !decode_slot(MAGIC, &mut bytes)
                .filter(|((flow, _), _): &((FlowRecord, _), _)| flow.tuple.has_one_family())
                .is_some_and(|((flow, backup), trailer)| restore(slot, flow, backup, trailer))
            {
                lost_count += 1;
                self.clear_flow(slot)?;
            }
        }
        Ok(lost_count)
    }

    /// Discards the contents.
    pub fn clear_all(&mut self) -> io::Result<()> {
        (self.slot_count, self.free_slots) = (FIRST_FLOW_SLOT, Vec::new());
        self.file.set_len(0)
    }

    pub fn write_identity(&self, identity: IdentityRecord, access: AccessRecord) -> io::Result<()> {
        let mut bytes = encode_slot(MAGIC, &(identity, access));
        let copy = encode_slot(MAGIC, &identity);
        bytes[IDENTITY_COPY_OFFSET..].copy_from_slice(&copy[..SLOT_LENGTH - IDENTITY_COPY_OFFSET]);
        self.file.write_all_at(&bytes, get_offset(IDENTITY_SLOT))
    }

    pub fn write_cluster(&self, record: &ClusterRecord) -> io::Result<()> {
        self.write_record(CLUSTER_SLOT, record)
    }

    /// Writes a flow to its `slot`, which is allocated if it is `None`.
    pub fn write_flow(
        &mut self,
        slot: &mut Option<u32>,
        record: FlowRecord,
        backup: Backup<'_>,
        trailer: FlowTrailer,
    ) -> io::Result<()> {
        let slot = *slot.get_or_insert_with(|| self.allocate_slot());
        self.write_record(slot, &((record, backup), trailer))
    }

    pub fn allocate_slot(&mut self) -> u32 {
        self.free_slots.pop().unwrap_or_else(|| {
            self.slot_count += 1;
            self.slot_count - 1
        })
    }

    /// The records that the last [`Self::read_flows`] has found, with their slots.
    pub fn take_cookie_records(&mut self) -> Vec<(u32, CookieRecord)> {
        std::mem::take(&mut self.cookie_records)
    }

    pub fn write_cookies(&self, slot: u32, record: &CookieRecord) -> io::Result<()> {
        self.write_slot(COOKIE_MAGIC, slot, record)
    }

    /// The flows of UDP and ping that the last [`Self::read_flows`] has found, with their slots.
    pub fn take_udp_entries(&mut self) -> Vec<(u32, SavedEntry)> {
        std::mem::take(&mut self.udp_entries)
    }

    pub fn write_udp_entry(&self, slot: u32, entry: &SavedEntry) -> io::Result<()> {
        (self.file).write_all_at(&encode_udp_entry(entry), get_offset(slot))
    }

    pub fn clear_flow(&mut self, slot: u32) -> io::Result<()> {
        self.free_slots.push(slot);
        self.file.write_all_at(&[0; SLOT_LENGTH], get_offset(slot))
    }

    /// The saved copy of the cluster configuration, if it is intact and the cluster has not run version 0.3.1 since.
    pub fn read_config_copy(&self) -> Option<Vec<u8>> {
        let plan_path = self.copy_path.with_extension("plan");
        // Each write of the copy deletes the plan file, so one that exists is newer.
        if open_trusted_file(&plan_path, File::options().read(true).clone()).is_ok() {
            return None;
        }
        read_checked_file(&self.copy_path)
    }

    /// Those of `check_ids` that passed when the previous process ended. Call it before [`Self::write_identity`].
    pub fn read_passing_checks(&self, mut check_ids: BTreeSet<u64>) -> BTreeSet<u64> {
        if self.read_access().is_some_and(|own| !own.saves_checks.0) {
            let is_healthy = self.read_cluster().is_some_and(|own| own.is_healthy);
            check_ids.retain(|_| is_healthy);
            return check_ids;
        }
        let bytes = read_checked_file(&self.checks_path).unwrap_or_default();
        let saved_ids = bytes.as_chunks().0.iter().copied().map(u64::from_be_bytes);
        saved_ids.filter(|id| check_ids.contains(id)).collect()
    }

    /// Saves `check_ids`, unless they are saved already. After a failure no check passes for a successor.
    pub fn write_passing_checks(&mut self, check_ids: BTreeSet<u64>) -> io::Result<()> {
        if self.passing_checks.as_ref() == Some(&check_ids) {
            return Ok(());
        }
        self.passing_checks = None;
        match fs::remove_file(&self.checks_path) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
        if !check_ids.is_empty() {
            let bytes = Vec::from_iter(check_ids.iter().flat_map(|id| id.to_be_bytes()));
            self.write_checked_file(&self.checks_path, &bytes)?;
        }
        self.passing_checks = Some(check_ids);
        Ok(())
    }

    /// Saves `copy`, unless it is saved already. Only its first failure is returned, and later calls retry.
    pub fn write_config_copy(&mut self, copy: &Arc<[u8]>) -> io::Result<()> {
        let is_new = !Arc::ptr_eq(&self.config_copy, copy);
        if !is_new && self.copy_retry_at.is_none_or(|time| Instant::now() < time) {
            return Ok(());
        }
        self.config_copy = Arc::clone(copy);
        let result = self.write_checked_file(&self.copy_path, copy);
        if result.is_ok() {
            self.remove_plan_file();
        }
        self.copy_retry_at = (result.is_err()).then(|| Instant::now() + COPY_RETRY_INTERVAL);
        if is_new { result } else { Ok(()) }
    }

    /// Writes `CRC-32 (4) | bytes` to `path`.
    fn write_checked_file(&self, path: &Path, bytes: &[u8]) -> io::Result<()> {
        // A cleanup runs an agent after `delete`.
        if self.file.metadata()?.nlink() == 0 {
            return Ok(());
        }
        let mut options = File::options();
        options.write(true).create(true).mode(FILE_MODE);
        let (file, _) = open_trusted_file(path, options)?;
        file.set_len(0)?;
        file.write_all_at(&[&crc32fast::hash(bytes).to_be_bytes(), bytes].concat(), 0)
    }

    /// Version 0.3.1 kept an extract of the gateways' file there, which a configuration copy includes.
    fn remove_plan_file(&self) {
        let _ = fs::remove_file(self.copy_path.with_extension("plan"));
    }

    /// Deletes the file, so that the next agent starts a new incarnation.
    pub fn delete(&self) -> io::Result<()> {
        // It may not exist, and no agent reads it without restored flows.
        let _ = fs::remove_file(&self.copy_path);
        let _ = fs::remove_file(&self.checks_path);
        self.remove_plan_file();
        fs::remove_file(&self.path)
    }

    fn read_record<T: for<'a> Field<'a>>(&self, slot: u32) -> Option<T> {
        let mut bytes = [0; SLOT_LENGTH];
        self.file.read_exact_at(&mut bytes, get_offset(slot)).ok()?;
        decode_slot(MAGIC, &mut bytes)
    }

    fn write_record<'a>(&self, slot: u32, record: &impl Field<'a>) -> io::Result<()> {
        self.write_slot(MAGIC, slot, record)
    }

    fn write_slot<'a>(&self, magic: [u8; 4], slot: u32, record: &impl Field<'a>) -> io::Result<()> {
        (self.file).write_all_at(&encode_slot(magic, record), get_offset(slot))
    }
}

/// The bytes that [`StateFile::write_checked_file`] has written to `path`, if they are intact.
fn read_checked_file(path: &Path) -> Option<Vec<u8>> {
    let (file, _) = open_trusted_file(path, File::options().read(true).clone()).ok()?;
    let mut bytes = Vec::new();
    let mut reader = file.take(4 + MAX_CONFIG_COPY_LENGTH as u64);
    reader.read_to_end(&mut bytes).ok()?;
    let input = &mut bytes.as_slice();
    (u32::read(input).ok()? == crc32fast::hash(input)).then(|| input.to_vec())
}

fn encode_udp_entry(entry: &SavedEntry) -> SlotBytes {
    match entry {
        SavedEntry::Mapping(mapping) => encode_slot(MAPPING_MAGIC, mapping),
        SavedEntry::Record(record) => encode_slot(UDP_RECORD_MAGIC, record),
        SavedEntry::Reply(reply) => encode_slot(REPLY_MAGIC, reply),
        SavedEntry::ReplyBatch(batch) => encode_slot(REPLY_BATCH_MAGIC, batch),
        SavedEntry::ConnectionId(id) => encode_slot(CONNECTION_ID_MAGIC, id),
    }
}

fn decode_udp_entry(bytes: &mut SlotBytes) -> Option<SavedEntry> {
    (decode_slot(MAPPING_MAGIC, bytes).map(SavedEntry::Mapping))
        .or_else(|| decode_slot(UDP_RECORD_MAGIC, bytes).map(SavedEntry::Record))
        .or_else(|| decode_slot(REPLY_MAGIC, bytes).map(SavedEntry::Reply))
        .or_else(|| decode_slot(REPLY_BATCH_MAGIC, bytes).map(SavedEntry::ReplyBatch))
        .or_else(|| decode_slot(CONNECTION_ID_MAGIC, bytes).map(SavedEntry::ConnectionId))
}

fn encode_slot<'a>(magic: [u8; 4], record: &impl Field<'a>) -> SlotBytes {
    let mut bytes = [0; SLOT_LENGTH];
    let output = &mut bytes.as_mut_slice();
    (magic, (VERSION, record.get_length() as u16)).write(output);
    record.write(output);
    let length = SLOT_LENGTH - output.len();
    crc32fast::hash(&bytes[..length]).write(&mut &mut bytes[length..]);
    bytes
}

/// Opens the regular file at `path`, and returns it with its path after symbolic links. Only this user
/// or root may own a link. The file may also belong to its directory's owner, such as a service's user.
fn open_trusted_file(path: &Path, mut options: OpenOptions) -> io::Result<(File, PathBuf)> {
    let trusted_ids = [rustix::process::geteuid().as_raw(), 0];
    let build_owner_error = |kind: &str, path: &Path, owner_id: u32| {
        let (path, user_id) = (path.display(), trusted_ids[0]);
        let cause =
            format!("the {kind} {path} belongs to user {owner_id}; expected user {user_id}");
        io::Error::new(io::ErrorKind::PermissionDenied, cause)
    };
    // Opening a FIFO would block.
    options.custom_flags((OFlags::NOFOLLOW | OFlags::NONBLOCK).bits().cast_signed());
    let mut path = std::path::absolute(path)?;
    for _ in 0..MAX_LINK_COUNT {
        let directory = path.parent().unwrap_or(&path);
        if let Ok(link) = fs::symlink_metadata(&path)
            && link.is_symlink()
        {
            if !trusted_ids.contains(&link.uid()) {
                return Err(build_owner_error("symbolic link", &path, link.uid()));
            }
            path = directory.join(fs::read_link(&path)?);
            continue;
        }
        let file = options.open(&path)?;
        let metadata = file.metadata()?;
        let owner_id = metadata.uid();
        return if !metadata.is_file() {
            Err(io::Error::other("it is not a regular file"))
        } else if trusted_ids.contains(&owner_id) || owner_id == fs::metadata(directory)?.uid() {
            Ok((file, path))
        } else {
            Err(build_owner_error("file", &path, owner_id))
        };
    }
    Err(Errno::LOOP.into())
}

fn get_offset(slot: u32) -> u64 {
    u64::from(slot) * SLOT_LENGTH as u64
}

/// Clears the bytes after the body, so that the fields that it lacks are read as zeros.
fn decode_slot<'a, T: Field<'a>>(magic: [u8; 4], bytes: &'a mut SlotBytes) -> Option<T> {
    let input = &mut bytes.strip_prefix(&magic)?;
    let (VERSION, length): (_, u16) = Field::read(input).ok()? else {
        return None;
    };
    let body_start = SLOT_LENGTH - input.len();
    let body_end = body_start + read_bytes(input, length.into()).ok()?.len();
    if u32::read(input) != Ok(crc32fast::hash(&bytes[..body_end])) {
        return None;
    }
    bytes[body_end..].fill(0);
    T::read(&mut &bytes[body_start..]).ok()
}

#[cfg(test)]
mod tests {
    use std::net::SocketAddr;

    use pumice_agent::{SavedMapping, SavedRecord, SavedReply};
    use pumice_wire::{EndpointId, Incarnation, MAX_BACKUP_LENGTH, Origin, SessionId, Tuple};

    use super::super::records::{Handshake, KernelId, MAX_SAVED_GATEWAYS, SynFields};
    use super::*;
    use crate::records::MAX_PINNED_BYTE_COUNT;

    const BACKUP: Backup<'_> = Backup(&[7; MAX_BACKUP_LENGTH]);

    /// A trailer of the greatest length.
    fn build_trailer() -> FlowTrailer {
        FlowTrailer {
            migration_key: Some(pumice_wire::Nonce(7)),
            syn_timestamp: Some(8),
            syn_ack_timestamp: Some(9),
            has_delivered_data: true,
            added_timestamps: Some((10, 11)),
            replayed_window_scale: Some(Some(12)),
            is_opener_answered: true,
            pinned_bytes: Some((13, [14; MAX_PINNED_BYTE_COUNT].into())),
            undiscarded_length: 15,
            has_pinned_fin: true,
            is_translated: true,
            may_have_deferral_ack: true,
            device_seed: Some([16; 32]),
            device_binding: Field::read(&mut &[1; 25][..]).unwrap(),
            first_bytes: pumice_wire::codec::Suffix(pumice_agent::SavedFirstBytes {
                replay_deadline_micros: 17,
                handshake_millis: 18,
            }),
        }
    }

    fn get_address() -> SocketAddr {
        "[2001:db8::1]:80".parse().unwrap()
    }

    /// A record of the greatest length.
    fn build_flow(number: u64) -> FlowRecord {
        let (underlay, client) = (get_address(), get_address().into());
        let syn = SynFields {
            max_segment_size: Some(1169),
            window_scale: Some(7),
            ..SynFields::default()
        };
        FlowRecord {
            tuple: Tuple {
                source: client,
                destination: client,
            },
            session_id: SessionId(number),
            peer_id: EndpointId(1),
            handshake: Handshake {
                syn,
                syn_ack: syn,
                ..Handshake::default()
            },
            is_confirmed: true,
            origin: Some(Origin {
                client,
                service: client,
                underlay,
            }),
        }
    }

    fn create_file(path: &Path, flow_count: u64) -> StateFile {
        let mut file = StateFile::open(path).unwrap();
        let identity = IdentityRecord {
            kernel_id: KernelId {
                boot_id: [1; 36],
                namespace_cookie: 2,
            },
            endpoint_id: EndpointId(3),
            incarnation: Incarnation(4),
            start_micros: 5,
            underlay_address: get_address(),
        };
        file.write_identity(identity, AccessRecord::default())
            .unwrap();
        assert_eq!(file.read_identity(), Some(identity));
        for number in 0..flow_count {
            file.write_flow(&mut None, build_flow(number), BACKUP, build_trailer())
                .unwrap();
        }
        file
    }

    fn read_session_numbers(path: &Path, expected_trailer: FlowTrailer) -> Vec<u64> {
        let mut numbers = Vec::new();
        let restore = |_, flow: FlowRecord, backup: Backup<'_>, trailer| {
            assert_eq!(trailer, expected_trailer);
            assert_eq!((flow, backup), (build_flow(flow.session_id.0), BACKUP));
            numbers.push(flow.session_id.0);
            true
        };
        StateFile::open(path).unwrap().read_flows(restore).unwrap();
        numbers
    }

    #[test]
    fn file_of_version_1_is_restored() {
        let directory = tempfile::tempdir().unwrap();
        let [path, new_path] = ["golden", "new"].map(|name| directory.path().join(name));
        let cluster = ClusterRecord {
            server_ip: None,
            is_healthy: false,
            epoch: Some(6),
            takeover_count: None,
            gateways: [get_address()].into_iter().collect(),
            ..Default::default()
        };
        let new_file = create_file(&new_path, 2);
        let contents = include_bytes!("../../../golden/v1/agent-state.bin");
        fs::write(&path, contents).unwrap();
        assert_eq!(read_session_numbers(&path, FlowTrailer::default()), [0, 1]);
        let file = StateFile::open(&path).unwrap();
        assert_eq!(file.read_identity(), new_file.read_identity());
        assert_eq!(file.read_cluster(), Some(cluster));
    }

    #[test]
    fn flow_slot_with_a_replay_deadline_is_restored() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let slot_bytes = include_bytes!("../../../golden/v3/flow-slot.bin");
        (create_file(&path, 0).file)
            .write_all_at(slot_bytes, get_offset(FIRST_FLOW_SLOT))
            .unwrap();
        assert_eq!(read_session_numbers(&path, build_trailer()), [0]);
    }

    #[test]
    fn cluster_slot_with_a_list_key_is_read_and_written_unchanged() {
        let directory = tempfile::tempdir().unwrap();
        let signature = pumice_wire::ListSignature::sign_list(&[1; 32], 1, &[]);
        let cluster = ClusterRecord {
            gateways: [get_address()].into_iter().collect(),
            list_key_id: pumice_wire::codec::Suffix(signature.compute_key_id()),
            ..Default::default()
        };
        let slot_bytes = include_bytes!("../../../golden/v3/cluster-slot.bin");
        assert_eq!(&encode_slot(MAGIC, &cluster), slot_bytes);
        let file = create_file(&directory.path().join("state"), 0);
        (file.file.write_all_at(slot_bytes, get_offset(CLUSTER_SLOT))).unwrap();
        assert_eq!(file.read_cluster(), Some(cluster));
    }

    fn assert_golden_slot(slot_bytes: &SlotBytes, entry: SavedEntry) {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(&encode_udp_entry(&entry), slot_bytes);
        let mut file = create_file(&directory.path().join("state"), 0);
        (file
            .file
            .write_all_at(slot_bytes, get_offset(FIRST_FLOW_SLOT)))
        .unwrap();
        assert_eq!(file.read_flows(|_, _, _, _| true).unwrap(), 0);
        assert_eq!(file.take_udp_entries(), [(FIRST_FLOW_SLOT, entry)]);
    }

    #[test]
    fn released_reply_and_connection_id_slots_are_read_and_written_unchanged() {
        let create_tuple = |text: &str| Tuple {
            source: text.parse::<SocketAddr>().unwrap().into(),
            destination: SocketAddr::from(([198, 51, 100, 1], 5000)).into(),
        };
        let reply = SavedReply {
            inner_tuple: create_tuple("10.0.0.7:5300"),
            outer_tuple: create_tuple("192.0.2.1:53"),
            reply_seconds: 5,
            is_internal: true,
        };
        let slot_bytes = include_bytes!("../../../golden/v3/reply-slot.bin");
        assert_golden_slot(slot_bytes, SavedEntry::Reply(reply));
        let batch = pumice_agent::SavedReplyBatch {
            id: 3,
            replies: pumice_wire::codec::List(vec![reply; 2]),
        };
        let slot_bytes = include_bytes!("../../../golden/v3/reply-batch-slot.bin");
        assert_golden_slot(slot_bytes, SavedEntry::ReplyBatch(batch));
        let mut id = pumice_agent::SavedConnectionId {
            service_id: pumice_wire::ServiceId(5),
            id: [7; 16],
            tuple: reply.outer_tuple.reverse(),
            idle_seconds: 300,
            claim_micros: Default::default(),
            is_provisional: Default::default(),
        };
        let slot_bytes = include_bytes!("../../../golden/v3/connection-id-slot.bin");
        assert_golden_slot(slot_bytes, SavedEntry::ConnectionId(id));
        id.claim_micros.0 = 9_000_000;
        let slot_bytes = include_bytes!("../../../golden/v3/timed-connection-id-slot.bin");
        assert_golden_slot(slot_bytes, SavedEntry::ConnectionId(id));
        id.is_provisional.0 = true;
        let slot_bytes = include_bytes!("../../../golden/v3/provisional-connection-id-slot.bin");
        assert_golden_slot(slot_bytes, SavedEntry::ConnectionId(id));
    }

    #[test]
    fn released_mapping_slot_is_read_and_written_unchanged() {
        let parse_address = |text: &str| text.parse::<std::net::SocketAddr>().unwrap().into();
        let tuple = pumice_wire::Tuple {
            source: parse_address("10.0.0.7:5000"),
            destination: parse_address("198.51.100.1:5684"),
        };
        let mapping = SavedMapping {
            flow: pumice_wire::FlowKey {
                protocol: pumice_wire::Protocol::Udp,
                tuple,
            },
            public: parse_address("203.0.113.1:1024"),
            generation: 3,
        };
        let slot_bytes = include_bytes!("../../../golden/v3/mapping-slot.bin");
        assert_golden_slot(slot_bytes, SavedEntry::Mapping(mapping));
    }

    #[test]
    fn released_udp_record_slot_is_read_and_written_unchanged() {
        let create_tuple = |text: &str| pumice_wire::Tuple {
            source: std::net::SocketAddr::from(([198, 51, 100, 1], 5000)).into(),
            destination: text.parse::<std::net::SocketAddr>().unwrap().into(),
        };
        let record = SavedRecord {
            tuple: create_tuple("192.0.2.1:5684"),
            inner_tuple: create_tuple("10.0.0.7:5685"),
            offer: pumice_wire::FlowOffer {
                port: 5685,
                idle_seconds: 300,
                threshold: pumice_wire::Threshold {
                    service_id: pumice_wire::ServiceId(5),
                    kind: pumice_wire::FlowHashKind::Tuple,
                    max_draw: 1000,
                },
                quota: None,
            },
            is_confirmed: true,
            is_internal: false,
        };
        let slot_bytes = include_bytes!("../../../golden/v3/udp-record-slot.bin");
        assert_golden_slot(slot_bytes, SavedEntry::Record(record));
    }

    #[test]
    fn damaged_byte_of_the_first_slot_keeps_the_identity() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let file = create_file(&path, 0);
        let identity = IdentityRecord {
            underlay_address: get_address(),
            ..file.read_identity().unwrap()
        };
        let access = AccessRecord {
            saves_checks: pumice_wire::codec::Suffix(true),
            anycast: Some(get_address()),
            credential_path: [b'a'; 255].into(),
        };
        file.write_identity(identity, access.clone()).unwrap();
        assert_eq!(file.read_access(), Some(access));
        let intact = fs::read(&path).unwrap();
        for offset in 0..SLOT_LENGTH {
            let mut damaged = intact.clone();
            damaged[offset] ^= 0x10;
            fs::write(&path, damaged).unwrap();
            assert_eq!(file.read_identity(), Some(identity), "offset {offset}");
        }
    }

    #[test]
    fn torn_or_damaged_slot_loses_no_other_flow() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        drop(create_file(&path, 3));
        let intact = fs::read(&path).unwrap();
        let start = get_offset(FIRST_FLOW_SLOT + 1) as usize;
        for offset in start..start + 12 + ((build_flow(1), BACKUP), build_trailer()).get_length() {
            let mut damaged = intact.clone();
            damaged[offset] ^= 0x10;
            fs::write(&path, damaged).unwrap();
            assert_eq!(
                read_session_numbers(&path, build_trailer()),
                [0, 2],
                "offset {offset}"
            );
            fs::write(&path, &intact[..offset]).unwrap();
            assert_eq!(
                read_session_numbers(&path, build_trailer()),
                [0],
                "length {offset}"
            );
        }
    }

    #[test]
    fn slot_whose_tuple_mixes_ip_versions_is_discarded() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let mut flow = build_flow(1);
        flow.tuple.destination.ip = [192, 0, 2, 1].into();
        create_file(&path, 1)
            .write_flow(&mut None, flow, BACKUP, build_trailer())
            .unwrap();
        assert_eq!(read_session_numbers(&path, build_trailer()), [0]);
    }

    #[test]
    fn length_follows_the_simultaneous_flows() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let mut file = create_file(&path, 1);
        for number in 1..100 {
            let mut slot = None;
            file.write_flow(&mut slot, build_flow(number), BACKUP, build_trailer())
                .unwrap();
            file.clear_flow(slot.unwrap()).unwrap();
        }
        let longest_address: SocketAddr = "[2001:db8::1]:7420".parse().unwrap();
        let cluster = ClusterRecord {
            server_ip: Some(longest_address.ip()),
            is_healthy: true,
            epoch: Some(1),
            takeover_count: Some(2),
            zone: pumice_wire::ZoneId(3),
            zone_changed_at_millis: 4,
            gateways: (1..MAX_SAVED_GATEWAYS).map(|_| longest_address).collect(),
            list_key_id: Default::default(),
        };
        let outside_cluster = ClusterRecord {
            epoch: None,
            takeover_count: None,
            list_key_id: pumice_wire::codec::Suffix(pumice_wire::ListKeyId { digest: [5; 16] }),
            ..cluster.clone()
        };
        for cluster in [cluster, outside_cluster] {
            file.write_cluster(&cluster).unwrap();
            assert_eq!(file.read_cluster(), Some(cluster));
        }
        drop(file);
        assert_eq!(fs::metadata(&path).unwrap().len(), 4 * SLOT_LENGTH as u64);
        assert_eq!(read_session_numbers(&path, build_trailer()), [0]);
    }

    #[test]
    fn failed_write_of_the_config_copy_is_retried_and_then_replaces_the_plan_file() {
        let directory = tempfile::tempdir().unwrap();
        let plan_path = directory.path().join("agent.state.plan");
        fs::write(&plan_path, b"plan").unwrap();
        let mut file = StateFile::open(&directory.path().join("agent.state")).unwrap();
        let copy = Arc::from(*b"copy");
        fs::create_dir(&file.copy_path).unwrap();
        file.write_config_copy(&copy).unwrap_err();
        assert!(plan_path.exists());
        fs::remove_dir(&file.copy_path).unwrap();
        std::thread::sleep(COPY_RETRY_INTERVAL);
        file.write_config_copy(&copy).unwrap();
        assert_eq!(file.read_config_copy(), Some(b"copy".to_vec()));
        assert!(!plan_path.exists());
    }

    #[test]
    fn config_copy_from_before_a_rollback_is_not_restored() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = StateFile::open(&directory.path().join("agent.state")).unwrap();
        file.write_config_copy(&Arc::from(*b"old")).unwrap();
        fs::write(directory.path().join("agent.state.plan"), b"plan").unwrap();
        assert_eq!(file.read_config_copy(), None);
        file.write_config_copy(&Arc::from(*b"new")).unwrap();
        assert_eq!(file.read_config_copy(), Some(b"new".to_vec()));
    }

    #[test]
    fn passing_checks_are_restored_unless_a_writer_without_them_has_run_since() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = create_file(&directory.path().join("state"), 0);
        let check = pumice::health::HealthCheck {
            address: "127.0.0.1:8008".parse().unwrap(),
            http_path: Some("/primary".parse().unwrap()),
            preamble: Vec::new(),
            interval: Duration::ZERO,
            timeout: Duration::ZERO,
            rise_count: std::num::NonZeroU32::MIN,
            fall_count: std::num::NonZeroU32::MIN,
        };
        let check_id = check.compute_id();
        file.write_passing_checks([1, check_id].into()).unwrap();
        let contents = include_bytes!("../../../golden/v3/agent-health.bin");
        assert_eq!(fs::read(&file.checks_path).unwrap(), contents);
        for (saves_checks, is_healthy, expected) in [
            (true, true, &[check_id][..]),
            (true, false, &[check_id]),
            (false, true, &[2, check_id]),
            (false, false, &[]),
        ] {
            let access = AccessRecord {
                saves_checks: pumice_wire::codec::Suffix(saves_checks),
                ..Default::default()
            };
            (file.write_identity(file.read_identity().unwrap(), access)).unwrap();
            let cluster = ClusterRecord {
                is_healthy,
                ..Default::default()
            };
            file.write_cluster(&cluster).unwrap();
            let check_ids = file.read_passing_checks([2, check_id].into());
            assert_eq!(Vec::from_iter(check_ids), expected);
        }
        file.delete().unwrap();
        assert!(!file.checks_path.exists());
    }

    /// Version 0.4.0 has saved that all of its checks pass, but not which ones it had.
    #[test]
    #[should_panic(expected = "a check that has never run passes")]
    fn known_issue_check_that_an_upgrade_adds_is_not_restored_as_passing() {
        let directory = tempfile::tempdir().unwrap();
        let file = create_file(&directory.path().join("state"), 0);
        (file.write_identity(file.read_identity().unwrap(), AccessRecord::default())).unwrap();
        let cluster = ClusterRecord {
            is_healthy: true,
            ..Default::default()
        };
        file.write_cluster(&cluster).unwrap();
        let check_ids = file.read_passing_checks([1].into());
        assert!(check_ids.is_empty(), "a check that has never run passes");
    }

    #[test]
    fn deleted_state_file_gets_no_config_copy() {
        let directory = tempfile::tempdir().unwrap();
        let mut file = StateFile::open(&directory.path().join("state")).unwrap();
        file.delete().unwrap();
        file.write_config_copy(&Arc::from(*b"copy")).unwrap();
        assert!(!file.copy_path.exists());
    }

    #[test]
    fn own_link_is_followed_to_a_file_that_becomes_private() {
        let directory = tempfile::tempdir().unwrap();
        let [link, target] = ["link", "target"].map(|name| directory.path().join(name));
        drop(create_file(&target, 1));
        fs::set_permissions(&target, Permissions::from_mode(0o666)).unwrap();
        std::os::unix::fs::symlink("target", &link).unwrap();
        assert_eq!(read_session_numbers(&link, build_trailer()), [0]);
        assert_eq!(fs::metadata(&target).unwrap().mode() & 0o777, FILE_MODE);
        StateFile::open(&link).unwrap().delete().unwrap();
        assert!(link.is_symlink() && !target.exists());
    }

    #[test]
    fn locked_foreign_or_newer_file_is_refused_and_kept() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("state");
        let file = create_file(&path, 0);
        let result = StateFile::open(&path);
        assert!(matches!(result, Err(TunError::StateFileLocked(_))));
        drop(file);
        for contents in [&b"notes"[..], b"PUMA\0\x02"] {
            fs::write(&path, contents).unwrap();
            let result = StateFile::open(&path);
            assert!(matches!(result, Err(TunError::UnknownStateFile(..))));
            assert_eq!(fs::read(&path).unwrap(), contents);
        }
    }
}

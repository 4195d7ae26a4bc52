//! Names, seals and opens session records.

use aes_gcm_siv::{AeadInPlace, Aes128GcmSiv, KeyInit};
use pumice_wire::codec::Field;
use pumice_wire::{
    BACKUP_VERSION, Backup, BackupContents, BackupKey, DERIVED_KEY_ID, EndpointId, KeyId,
    MAX_BACKUP_LENGTH, MacKey, SealError, SealingKey, SessionId,
};

use crate::keys::KeyedHasher;
use crate::record::{Record, Side};
use crate::{ClusterKeys, DropReason, Secret};

/// The position of each end's group in a session id, indexed by [`Side`].
const GROUP_SHIFTS: [u32; 2] = [32, 16];

/// Room for any backup.
pub(crate) type BackupBuffer = [u8; MAX_BACKUP_LENGTH];

/// Why a backup gave no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OpenError {
    /// The seal is damaged. No gateway can open it.
    Unverifiable,
    /// The key file shows that a retirement has removed the key.
    Retired,
    /// The version is newer than this gateway's, or it has never had the key. That is no evidence of loss.
    NotKnownYet,
}

impl From<OpenError> for DropReason {
    fn from(error: OpenError) -> Self {
        match error {
            OpenError::Unverifiable | OpenError::Retired => Self::InvalidBackup,
            OpenError::NotKnownYet => Self::UnknownKey,
        }
    }
}

impl From<SealError> for OpenError {
    fn from(error: SealError) -> Self {
        match error {
            SealError::Damaged => Self::Unverifiable,
            SealError::OtherKey => Self::NotKnownYet,
        }
    }
}

impl Secret {
    /// The key of [`SessionId::attach_check`], if this is the hash secret.
    pub fn derive_session_check_key(&self) -> MacKey {
        MacKey(self.derive_key("pumice v1 session check"))
    }

    /// Expands this numbered key, or this result of [`Self::derive_backup_secret`].
    pub fn derive_sealing_key(&self) -> SealingKey {
        SealingKey {
            cipher_key: self.derive_secret("pumice v2 backup cipher").0,
            mac_key: MacKey(self.derive_key("pumice v2 backup tag")),
            check: self.derive_key("pumice v2 backup check").as_chunks().0[0],
        }
    }
}

/// One key that opens backups.
pub(crate) struct ExpandedKey {
    pub name: BackupKey,
    key: SealingKey,
    /// Opens the version 1 backups of a numbered key.
    old_cipher: Option<Box<Aes128GcmSiv>>,
}

impl ExpandedKey {
    fn new((key_id, secret): (KeyId, Secret)) -> Self {
        let key = secret.derive_sealing_key();
        let create_cipher = || Aes128GcmSiv::new(&secret.derive_key("pumice v1 backup").into());
        Self {
            name: BackupKey::new(key_id, key.check),
            key,
            old_cipher: (key_id != DERIVED_KEY_ID).then(|| Box::new(create_cipher())),
        }
    }

    #[inline]
    pub fn seal<'a>(&self, record: &Record, buffer: &'a mut BackupBuffer) -> Backup<'a> {
        let mut plaintext = [0; MAX_BACKUP_LENGTH];
        record.write(&mut plaintext.as_mut_slice());
        let contents = BackupContents {
            version: BACKUP_VERSION,
            key_id: self.name.key_id,
            session_id: record.session.session_id,
            address_counter: record.session.address_counter,
            sealed_record: &plaintext[..record.get_length()],
        };
        self.key.seal_backup(&contents, buffer)
    }

    #[inline]
    fn open(&self, contents: &BackupContents<'_>) -> Result<Record, OpenError> {
        let mut buffer = [0; MAX_BACKUP_LENGTH];
        let body = contents.write_body(&mut buffer);
        let plaintext = match contents.version {
            1 => (self.old_cipher.as_deref())
                .and_then(|cipher| open_version_1(cipher, body))
                .ok_or(OpenError::Unverifiable)?,
            _ => self.key.open_backup(body)?,
        };
        read_record(contents, plaintext).ok_or(OpenError::Unverifiable)
    }

    /// Whether `contents` names this key. A version 1 backup has no key check.
    fn is_named_by(&self, contents: &BackupContents<'_>) -> bool {
        self.name == contents.get_key()
            || contents.version == 1 && self.name.key_id == contents.key_id
    }
}

/// The expanded keys of a [`ClusterKeys`].
pub(crate) struct Sealer {
    record_hasher: KeyedHasher,
    check_key: MacKey,
    /// In the order of [`ClusterKeys::iter_opening_keys`].
    keys: Vec<ExpandedKey>,
    /// The fingerprint of the cluster secret of each leading entry of `keys`.
    secret_fingerprints: Vec<u64>,
    reset_only_keys: Vec<ExpandedKey>,
}

impl Sealer {
    pub fn new(keys: &ClusterKeys) -> Self {
        Self {
            record_hasher: keys.hash_secret.derive_hasher("pumice v1 session id"),
            check_key: keys.hash_secret.derive_session_check_key(),
            keys: keys.iter_opening_keys().map(ExpandedKey::new).collect(),
            secret_fingerprints: keys.iter_secrets().map(Secret::get_fingerprint).collect(),
            reset_only_keys: (keys.reset_only_keys.iter().cloned())
                .map(ExpandedKey::new)
                .collect(),
        }
    }

    /// The keys that open backups, first that of the cluster secret.
    pub fn iter_key_names(&self) -> impl Iterator<Item = BackupKey> + Clone {
        self.keys.iter().map(|key| key.name)
    }

    /// The key that derives from the secret with `secret_fingerprint`, if that is accepted.
    #[inline]
    pub fn find_derived_key(&self, secret_fingerprint: u64) -> Option<&ExpandedKey> {
        let mut keys = self.secret_fingerprints.iter().zip(&self.keys);
        keys.find_map(|(&fingerprint, key)| (fingerprint == secret_fingerprint).then_some(key))
    }

    /// `group_ids` has the group of each end, indexed by [`Side`]. A record has no room for those, so the
    /// hash of the record encrypts them in the id.
    pub fn compute_session_id(
        &self,
        record: &Record,
        group_ids: [Option<EndpointId>; 2],
    ) -> SessionId {
        let groups =
            pack_group(Side::Opener, group_ids[0]) ^ pack_group(Side::Acceptor, group_ids[1]);
        SessionId(self.record_hasher.hash(record) ^ groups).attach_check(&self.check_key)
    }

    /// The group of the end `side`, given that of the other end. `record` must be as the SYN made it: for
    /// any other, the result is a given group once in 2^48.
    pub fn find_group(
        &self,
        record: &Record,
        side: Side,
        other_group_id: Option<EndpointId>,
    ) -> Option<EndpointId> {
        let groups = (self.record_hasher.hash(record) ^ record.session.session_id.0) & !0xffff;
        let own_bits = groups ^ pack_group(side.get_opposite(), other_group_id);
        let group_id = Some(EndpointId((own_bits >> GROUP_SHIFTS[side as usize]) as u32));
        // An id of an earlier release has no groups.
        group_id.filter(|_| groups != 0 && own_bits != 0 && pack_group(side, group_id) == own_bits)
    }

    /// Opens a backup under a retired key. The key may have leaked, so the record must authorize nothing.
    pub fn open_retired(&self, contents: &BackupContents<'_>) -> Option<Record> {
        let mut keys = (self.reset_only_keys.iter()).filter(|key| key.is_named_by(contents));
        keys.find_map(|key| key.open(contents).ok())
    }

    /// Whether a gateway may have issued `session_id`. One guess in 65,536 passes.
    pub fn is_plausible(&self, session_id: SessionId) -> bool {
        session_id.attach_check(&self.check_key) == session_id
    }

    #[inline]
    pub fn open(&self, contents: &BackupContents<'_>) -> Result<Record, OpenError> {
        if contents.version > BACKUP_VERSION {
            return Err(OpenError::NotKnownYet);
        }
        let mut keys = self.keys.iter().filter(|key| key.is_named_by(contents));
        (keys.find_map(|key| key.open(contents).ok()))
            .ok_or_else(|| self.classify_failure(contents))
    }

    /// Why no key opens `contents`.
    #[cold]
    fn classify_failure(&self, contents: &BackupContents<'_>) -> OpenError {
        let key_id = contents.key_id;
        let is_sealer = |key: &ExpandedKey| {
            key.name.key_id == key_id && key.open(contents).err() != Some(OpenError::NotKnownYet)
        };
        // Version 0.3 has kept no retired key, but its ids ascend.
        let is_retired_id = key_id != DERIVED_KEY_ID
            && self.keys.iter().all(|key| key.name.key_id != key_id)
            && (self.keys.iter().chain(&self.reset_only_keys)).any(|key| key.name.key_id > key_id);
        if contents.sealed_record.is_empty() || self.keys.iter().any(is_sealer) {
            OpenError::Unverifiable
        } else if is_retired_id || self.reset_only_keys.iter().any(is_sealer) {
            OpenError::Retired
        } else {
            OpenError::NotKnownYet
        }
    }
}

fn pack_group(side: Side, group_id: Option<EndpointId>) -> u64 {
    group_id.map_or(0, |id| u64::from(id.0) << GROUP_SHIFTS[side as usize])
}

#[inline]
fn read_record(contents: &BackupContents<'_>, mut plaintext: &[u8]) -> Option<Record> {
    let mut record = Record::read(&mut plaintext).ok()?;
    record.session.session_id = contents.session_id;
    record.session.address_counter = contents.address_counter;
    Some(record)
}

/// Like [`SealingKey::open_backup`]. The version and the key id are the associated data, and the
/// session id is the nonce.
fn open_version_1<'a>(cipher: &Aes128GcmSiv, body: &'a mut [u8]) -> Option<&'a [u8]> {
    let (associated_data, rest) = body.split_first_chunk_mut::<3>()?;
    let (session_id, rest) = rest.split_first_chunk_mut::<8>()?;
    let (text, tag) = rest.split_last_chunk_mut::<16>()?;
    let mut nonce = [0; 12];
    nonce[..8].copy_from_slice(session_id);
    (cipher.decrypt_in_place_detached(&nonce.into(), associated_data, text, (&*tag).into()))
        .ok()?;
    Some(text)
}

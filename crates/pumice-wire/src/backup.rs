//! The envelope of a backup: the part that an endpoint can check without a key.

use crate::codec::{Field, read_bytes, write_bytes};
use crate::{AddressCounter, KeyId, ParseError, SessionId};

/// The format version that this release writes.
pub const BACKUP_VERSION: u8 = 2;
/// The envelope's bytes: version, key id, session id, address counter and CRC-32.
pub const BACKUP_OVERHEAD: usize = HEADER_LENGTH + 4;
pub(crate) const HEADER_LENGTH: usize = 1 + 2 + 8 + 2;
/// The longest backup of any version. Endpoints reserve this much for each flow.
pub const MAX_BACKUP_LENGTH: usize = 159;

bitflags::bitflags! {
    /// The flags byte of a sealed record.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    #[repr(transparent)]
    pub struct SessionFlags: u8 {
        /// The opener gets one packet a datagram.
        const UNBUNDLED = 0x01;
        /// The outside opener sends to the anycast address, and gets its packets from there.
        const ANYCAST = 0x04;
        /// The service had `allowed_sources` when the outside opener connected.
        const RESTRICTED = 0x08;
    }
}

/// The bytes of a backup, not yet checked. In a frame, a length byte precedes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backup<'a>(pub &'a [u8]);

/// The fields of a backup's envelope.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BackupContents<'a> {
    /// The format version of `sealed_record`.
    pub version: u8,
    /// The key that sealed the record.
    pub key_id: KeyId,
    /// The session that the record describes.
    pub session_id: SessionId,
    /// The version of the record's return address. Version 1 has no such field, and reads as 0.
    pub address_counter: AddressCounter,
    /// The ciphertext and its authentication tag.
    pub sealed_record: &'a [u8],
}

impl Backup<'_> {
    /// The session id in the envelope, without verifying the checksum.
    #[inline]
    pub(crate) fn peek_session_id(self) -> Option<SessionId> {
        let (_, session_id) = <((u8, KeyId), SessionId)>::read(&mut &*self.0).ok()?;
        Some(session_id)
    }
}

#[cfg(feature = "std")]
impl<'a> Backup<'a> {
    /// Verifies the checksum and splits the envelope. This proves integrity, not authenticity.
    pub fn parse(self) -> Result<BackupContents<'a>, ParseError> {
        let (mut input, checksum) = self.0.split_last_chunk().ok_or(ParseError::Truncated)?;
        if crc32fast::hash(input) != u32::from_be_bytes(*checksum) {
            return Err(ParseError::BadChecksum);
        }
        let version = u8::read(&mut input)?;
        Ok(BackupContents {
            version,
            key_id: Field::read(&mut input)?,
            session_id: Field::read(&mut input)?,
            address_counter: match version {
                1 => AddressCounter::INITIAL,
                _ => Field::read(&mut input)?,
            },
            sealed_record: input,
        })
    }
}

#[cfg(feature = "std")]
impl BackupContents<'_> {
    /// The key that the envelope and the key check name. A record that is too short has the check 1.
    pub fn get_key(&self) -> crate::BackupKey {
        let check = self.sealed_record.last_chunk().copied();
        crate::BackupKey::new(self.key_id, check.unwrap_or_default())
    }

    /// Writes the envelope to `buffer`. Panics if `sealed_record` does not fit.
    pub fn write<'b>(&self, buffer: &'b mut [u8; MAX_BACKUP_LENGTH]) -> Backup<'b> {
        let body_length = self.write_body(buffer).len();
        append_checksum(buffer, body_length)
    }

    /// Like [`Self::write`], without the CRC.
    pub fn write_body<'b>(&self, buffer: &'b mut [u8; MAX_BACKUP_LENGTH]) -> &'b mut [u8] {
        let output = &mut buffer.as_mut_slice();
        ((self.version, self.key_id), self.session_id).write(output);
        if self.version != 1 {
            self.address_counter.write(output);
        }
        write_bytes(output, self.sealed_record);
        let body_length = MAX_BACKUP_LENGTH - output.len();
        &mut buffer[..body_length]
    }
}

#[cfg(feature = "std")]
pub(crate) fn append_checksum(
    buffer: &mut [u8; MAX_BACKUP_LENGTH],
    body_length: usize,
) -> Backup<'_> {
    let backup = &mut buffer[..body_length + size_of::<u32>()];
    let (body, checksum) = backup.split_at_mut(body_length);
    checksum.copy_from_slice(&crc32fast::hash(body).to_be_bytes());
    Backup(backup)
}

impl<'a> Field<'a> for Backup<'a> {
    fn get_length(&self) -> usize {
        1 + self.0.len()
    }

    fn write(&self, output: &mut &mut [u8]) {
        (self.0.len() as u8).write(output);
        write_bytes(output, self.0);
    }

    fn read(input: &mut &'a [u8]) -> Result<Self, ParseError> {
        let length = usize::from(u8::read(input)?);
        if length > MAX_BACKUP_LENGTH {
            return Err(ParseError::InvalidField);
        }
        read_bytes(input, length).map(Self)
    }
}

//! The seal of a version 2 backup, for workers and for the XDP program.
//!
//! It is SIV (Rogaway and Shrimpton, 2006) with SipHash-2-4-128 as the pseudorandom function and
//! ChaCha20 as the cipher. The tag of the envelope and the record is the cipher's IV, so no nonce
//! has to be unique. Both primitives need only additions, rotations and XORs, which BPF has.

use chacha20::cipher::StreamCipherCore;
use chacha20::variants::Ietf;
use chacha20::{ChaChaCore, KeyIvInit, R20};

use crate::MacKey;
use crate::authentication::TAG_LENGTH;
use crate::backup::HEADER_LENGTH;
#[cfg(feature = "std")]
use crate::{Backup, BackupContents, MAX_BACKUP_LENGTH};

/// The bytes that follow the encrypted record: the tag and the key check.
pub const SEAL_OVERHEAD: usize = TAG_LENGTH + 2;

/// What one sealing key expands to.
#[derive(Clone, Copy, PartialEq, Eq)]
#[repr(C)]
pub struct SealingKey {
    /// The ChaCha20 key.
    pub cipher_key: [u8; 32],
    /// The SipHash key.
    pub mac_key: MacKey,
    /// A public hash of the key, which distinguishes another key from a damaged backup.
    pub check: [u8; 2],
}

/// Why a backup does not open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealError {
    /// The tag or the key check shows that this key sealed it, and it has changed since.
    Damaged,
    /// Neither matches.
    OtherKey,
}

impl SealingKey {
    /// Writes the backup of `contents`, whose `sealed_record` is still the plaintext.
    #[cfg(feature = "std")]
    pub fn seal_backup<'a>(
        &self,
        contents: &BackupContents<'_>,
        buffer: &'a mut [u8; MAX_BACKUP_LENGTH],
    ) -> Backup<'a> {
        let length = contents.write_body(buffer).len();
        let (message, rest) = buffer.split_at_mut(length);
        let tag = self.mac_key.compute_tag(message);
        self.apply_keystream(&tag, &mut message[HEADER_LENGTH..]);
        crate::codec::Field::write(&(tag, self.check), &mut &mut *rest);
        crate::backup::append_checksum(buffer, length + SEAL_OVERHEAD)
    }

    /// Decrypts `body`, which is a backup without its CRC, in place, and returns the record.
    #[inline(always)]
    pub fn open_backup<'a>(&self, body: &'a mut [u8]) -> Result<&'a [u8], SealError> {
        let (sealed, check) = body.split_last_chunk_mut::<2>().ok_or(SealError::Damaged)?;
        let (message, tag) = sealed.split_last_chunk_mut().ok_or(SealError::Damaged)?;
        self.apply_keystream(
            tag,
            message.get_mut(HEADER_LENGTH..).ok_or(SealError::Damaged)?,
        );
        match (self.mac_key.verify_tag(message, tag), *check == self.check) {
            (true, true) => Ok(&message[HEADER_LENGTH..]),
            (false, false) => Err(SealError::OtherKey),
            _ => Err(SealError::Damaged),
        }
    }

    /// The tag is the nonce and the first block counter, whose top bit is cleared against overflow.
    #[inline(always)]
    fn apply_keystream(&self, tag: &[u8; TAG_LENGTH], text: &mut [u8]) {
        let [nonce @ .., a, b, c, d] = tag;
        let mut cipher = ChaChaCore::<R20, Ietf>::new((&self.cipher_key).into(), nonce.into());
        cipher.set_block_pos(u32::from_le_bytes([*a, *b, *c, d & 0x7f]));
        for chunk in text.chunks_mut(64) {
            let mut block = [0; 64];
            cipher.write_keystream_block((&mut block).into());
            // The BPF compiler does not merge a loop over bytes into words.
            let (words, rest) = chunk.as_chunks_mut();
            for (word, mask) in words.iter_mut().zip(block.as_chunks().0) {
                *word = (u64::from_ne_bytes(*word) ^ u64::from_ne_bytes(*mask)).to_ne_bytes();
            }
            (rest.iter_mut().zip(&block[8 * words.len()..])).for_each(|(byte, mask)| *byte ^= mask);
        }
    }
}

#[cfg(test)]
mod tests {
    use chacha20::ChaCha20;
    use chacha20::cipher::{StreamCipher, StreamCipherSeek};
    use siphasher::sip128::SipHasher24;

    use super::*;
    use crate::{AddressCounter, BACKUP_OVERHEAD, BACKUP_VERSION, KeyId, SessionId};

    const MAX_RECORD_LENGTH: usize = MAX_BACKUP_LENGTH - BACKUP_OVERHEAD - SEAL_OVERHEAD;

    fn create_key(byte: u8) -> SealingKey {
        SealingKey {
            cipher_key: [byte; 32],
            mac_key: MacKey([!byte; 16]),
            check: [byte; 2],
        }
    }

    /// The backup of `record` under key 1, without its CRC.
    fn seal_record(record: &[u8]) -> Vec<u8> {
        let contents = BackupContents {
            version: BACKUP_VERSION,
            key_id: KeyId(1),
            session_id: SessionId(2),
            address_counter: AddressCounter(3),
            sealed_record: record,
        };
        let mut buffer = [0; MAX_BACKUP_LENGTH];
        let backup = create_key(1).seal_backup(&contents, &mut buffer);
        backup.parse().unwrap().write_body(&mut [0; _]).to_vec()
    }

    #[test]
    fn record_of_any_length_is_sealed_as_specified_and_opens() {
        for length in 0..=MAX_RECORD_LENGTH {
            let record: Vec<u8> = (1..).take(length).collect();
            let mut body = seal_record(&record);
            let mut expected = [&body[..HEADER_LENGTH], &record].concat();
            let tag = SipHasher24::new_with_key(&[!1; 16])
                .hash(&expected)
                .as_bytes();
            let mut cipher = ChaCha20::new_from_slices(&[1; 32], &tag[..12]).unwrap();
            cipher.seek(64 * (u128::from_le_bytes(tag) >> 96 & 0x7fff_ffff));
            cipher.apply_keystream(&mut expected[HEADER_LENGTH..]);
            assert_eq!(body, [&expected[..], &tag, &[1; 2]].concat());
            assert_eq!(create_key(1).open_backup(&mut body), Ok(&record[..]));
        }
    }

    #[test]
    fn changed_backup_is_damaged_and_another_key_is_not() {
        let mut body = seal_record(&[7; 69]);
        for bit in 0..8 * body.len() {
            let mut changed = body.clone();
            changed[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(
                create_key(1).open_backup(&mut changed),
                Err(SealError::Damaged)
            );
            assert!(
                create_key(1)
                    .open_backup(&mut body.clone()[..bit / 8])
                    .is_err()
            );
        }
        assert_eq!(
            create_key(2).open_backup(&mut body),
            Err(SealError::OtherKey)
        );
    }
}

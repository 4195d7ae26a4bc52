//! Edits of a genuine frame that keep its checksums and its seal valid, so that they get past the
//! parsers and reach the state machines.

use arbitrary::Arbitrary;
use pumice_gateway::{ClusterKeys, Secret};
use pumice_wire::{
    BACKUP_OVERHEAD, Backup, EndpointId, Frame, MAX_BACKUP_LENGTH, Packet, PacketBuilder,
    SEAL_OVERHEAD, SackBlock, SegmentHeader, SequenceNumber, TcpFlags,
};

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum SegmentEdit {
    /// Adds the first value times 2 to the power of the second.
    Sequence(i8, u8),
    Acknowledgment(i8, u8),
    Flags(u8),
    Window(u16),
    Length(u16),
    Sack(i16, i16),
    SynOptions(Option<u16>, Option<u8>, bool),
}

impl SegmentEdit {
    pub fn apply(self, header: &mut SegmentHeader, payload: &mut Vec<u8>) {
        let add =
            |base: SequenceNumber, offset: i32, log2: u8| base + (offset << (log2 % 32)) as u32;
        match self {
            Self::Sequence(offset, log2) => {
                header.sequence = add(header.sequence, offset.into(), log2)
            }
            Self::Acknowledgment(offset, log2) => {
                header.acknowledgment = add(header.acknowledgment, offset.into(), log2);
            }
            Self::Flags(bits) => header.flags = TcpFlags::from_bits_truncate(bits),
            Self::Window(window) => header.window = window,
            Self::Length(length) => payload.resize(usize::from(length) % 3000, 0),
            Self::Sack(start, end) => {
                let [start, end] =
                    [start, end].map(|offset| add(header.acknowledgment, offset.into(), 0));
                let _ = header.sack_blocks.try_push(SackBlock { start, end });
            }
            Self::SynOptions(size, scale, is_permitted) => {
                (header.max_segment_size, header.window_scale) = (size, scale);
                header.sack_permitted = is_permitted;
            }
        }
    }
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum ByteEdit {
    Add(u8, u8),
    /// Sets up to eight bytes to 0 or to 255, which gives the extremes of an integer.
    Fill(u8, u8, bool),
    Resize(u8),
}

impl ByteEdit {
    pub fn apply(self, bytes: &mut Vec<u8>) {
        let length = bytes.len().max(1);
        let get_start = |index: u8| usize::from(index) % length;
        match self {
            Self::Add(index, value) => {
                if let Some(byte) = bytes.get_mut(get_start(index)) {
                    *byte = byte.wrapping_add(value);
                }
            }
            Self::Fill(index, count, is_set) => {
                let selected = bytes
                    .iter_mut()
                    .skip(get_start(index))
                    .take(1 << (count % 4));
                selected.for_each(|byte| *byte = if is_set { u8::MAX } else { 0 });
            }
            Self::Resize(length) => bytes.resize(length.into(), 0),
        }
    }
}

#[derive(Arbitrary, Clone, Copy, Debug)]
pub enum FrameEdit {
    None,
    Type(u8),
    Body(ByteEdit),
    Segment(SegmentEdit),
    PeerId(u8),
    /// Edits the plaintext of the frame's backup. It needs the sealing key.
    Record(ByteEdit),
}

impl FrameEdit {
    /// Edits the frame with `frame_type` and `body`. Returns `None` if the edit does not apply.
    pub fn apply(self, keys: &ClusterKeys, frame_type: &mut u8, body: &mut Vec<u8>) -> Option<()> {
        let original_body = body.clone();
        let mut frame = Frame::parse(*frame_type, &original_body).ok()?;
        let replacement;
        match (self, &mut frame) {
            (Self::Type(value), _) => {
                *frame_type = value % 32;
                return Some(());
            }
            (Self::Body(edit), _) => {
                edit.apply(body);
                return Some(());
            }
            (
                Self::Segment(_) | Self::PeerId(_),
                Frame::Packet { packet }
                | Frame::Open { packet, .. }
                | Frame::Syn { packet, .. }
                | Frame::Accept { packet, .. }
                | Frame::Reject { packet, .. },
            ) => {
                replacement = self.edit_packet(packet)?;
                *packet = &replacement;
            }
            (
                Self::Record(edit),
                Frame::Backup { backup }
                | Frame::Reseal { backup }
                | Frame::Accept { backup, .. }
                | Frame::Reject { backup, .. },
            ) => {
                replacement = edit_record(keys, *backup, edit)?;
                *backup = Backup(&replacement);
            }
            _ => return None,
        }
        body.resize(frame.get_body_length(), 0);
        frame.write_body(body);
        Some(())
    }

    fn edit_packet(self, bytes: &[u8]) -> Option<Vec<u8>> {
        let packet = Packet::parse(bytes).ok()?;
        let (mut header, mut payload) = (packet.parse_header().ok()?, packet.payload.to_vec());
        let mut option = packet.get_session_option().ok()?;
        match self {
            Self::Segment(edit) => edit.apply(&mut header, &mut payload),
            Self::PeerId(value) => option.endpoint_id = EndpointId(u32::from(value % 5)),
            _ => return None,
        }
        // The options of a SYN and SACK blocks do not fit one header together.
        if header.flags.contains(TcpFlags::SYN) {
            header.sack_blocks.clear();
        } else {
            SegmentEdit::SynOptions(None, None, false).apply(&mut header, &mut payload);
        }
        let builder = PacketBuilder {
            tuple: packet.tuple,
            session: Some(option),
            header: &header,
            payload: [&payload, &[]],
        };
        let mut edited = vec![0; builder.get_length()];
        builder.write(&mut edited);
        Some(edited)
    }
}

/// The key that gateways derive from `secret` for the purpose that `context` names.
pub fn derive_key(secret: &Secret, context: &str) -> [u8; 16] {
    blake3::derive_key(context, &secret.0).as_chunks().0[0]
}

/// Opens a genuine `backup`, edits its record, and seals that. Panics if it does not open, since
/// no edit would then reach the record parser.
fn edit_record(keys: &ClusterKeys, backup: Backup<'_>, edit: ByteEdit) -> Option<Vec<u8>> {
    let (mut contents, mut buffer) = (backup.parse().ok()?, [0; _]);
    let mut keys = (keys.iter_opening_keys()).map(|(id, secret)| (id, secret.derive_sealing_key()));
    let (_, key) =
        keys.find(|(id, key)| pumice_wire::BackupKey::new(*id, key.check) == contents.get_key())?;
    let record = key.open_backup(contents.write_body(&mut buffer));
    let mut record = record.expect("a genuine backup opens").to_vec();
    edit.apply(&mut record);
    record.truncate(MAX_BACKUP_LENGTH - BACKUP_OVERHEAD - SEAL_OVERHEAD);
    contents.sealed_record = &record;
    Some(key.seal_backup(&contents, &mut buffer).0.to_vec())
}

//! The standard TCP options that Pumice carries. Endpoints drop all others.

use crate::codec::{Field, read_bytes};
use crate::{
    MAX_SACK_BLOCKS, ParseError, SackBlock, SegmentHeader, SequenceNumber,
    TIMESTAMPS_OPTION_LENGTH, TcpFlags, Timestamps,
};

const END: u8 = 0;
const NO_OPERATION: u8 = 1;
const MAX_SEGMENT_SIZE: u8 = 2;
const WINDOW_SCALE: u8 = 3;
const SACK_PERMITTED: u8 = 4;
const SACK: u8 = 5;
const TIMESTAMPS: u8 = 8;

/// Stores the known options of `input` in `header`. SACK blocks after the first two are dropped.
pub(crate) fn read_options(mut input: &[u8], header: &mut SegmentHeader) -> Result<(), ParseError> {
    while let Ok(kind) = u8::read(&mut input) {
        match kind {
            END => break,
            NO_OPERATION => {}
            _ => read_option(kind, &mut input, header).or(Err(ParseError::InvalidTcpOption))?,
        }
    }
    Ok(())
}

fn read_option(kind: u8, input: &mut &[u8], header: &mut SegmentHeader) -> Result<(), ParseError> {
    let value_length = u8::read(input)?
        .checked_sub(2)
        .ok_or(ParseError::InvalidTcpOption)?;
    let mut value = read_bytes(input, value_length.into())?;
    match (kind, header.flags.contains(TcpFlags::SYN)) {
        (MAX_SEGMENT_SIZE, true) => header.max_segment_size = Some(u16::read(&mut value)?),
        (WINDOW_SCALE, true) => header.window_scale = Some(u8::read(&mut value)?),
        (SACK_PERMITTED, true) => header.sack_permitted = true,
        (TIMESTAMPS, _) => {
            let (value, echo) = Field::read(&mut value)?;
            header.timestamps = Some(Timestamps { value, echo });
        }
        (SACK, false) => {
            while !value.is_empty() && !header.sack_blocks.is_full() {
                header.sack_blocks.push(SackBlock {
                    start: SequenceNumber(u32::read(&mut value)?),
                    end: SequenceNumber(u32::read(&mut value)?),
                });
            }
        }
        _ => {}
    }
    Ok(())
}

/// The SACK blocks of `header` that fit beside its other options.
#[inline]
fn get_written_blocks(header: &SegmentHeader, has_session: bool) -> &[SackBlock] {
    let max_count = match header.timestamps {
        _ if header.flags.contains(TcpFlags::SYN) => 0,
        Some(_) if has_session => 1,
        _ => MAX_SACK_BLOCKS,
    };
    &header.sack_blocks[..header.sack_blocks.len().min(max_count)]
}

/// The number of bytes that [`write_options`] writes: a multiple of 4, at most 24 with `has_session`.
#[inline]
pub(crate) fn get_options_length(header: &SegmentHeader, has_session: bool) -> usize {
    let timestamps_length = header.timestamps.map_or(0, |_| TIMESTAMPS_OPTION_LENGTH);
    if !header.flags.contains(TcpFlags::SYN) {
        let block_count = get_written_blocks(header, has_session).len();
        return timestamps_length + 4 * block_count.min(1) + 8 * block_count;
    }
    timestamps_length
        + 4 * (usize::from(header.max_segment_size.is_some())
            + usize::from(header.window_scale.is_some())
            + usize::from(header.sack_permitted))
}

#[inline]
pub(crate) fn write_options(header: &SegmentHeader, has_session: bool, output: &mut &mut [u8]) {
    // Linux's header prediction needs this layout, as the first option (RFC 7323, appendix A).
    if let Some(Timestamps { value, echo }) = header.timestamps {
        ([NO_OPERATION, NO_OPERATION, TIMESTAMPS, 10], (value, echo)).write(output);
    }
    if header.flags.contains(TcpFlags::SYN) {
        if let Some(size) = header.max_segment_size {
            ([MAX_SEGMENT_SIZE, 4], size).write(output);
        }
        if let Some(shift) = header.window_scale {
            [NO_OPERATION, WINDOW_SCALE, 3, shift].write(output);
        }
        if header.sack_permitted {
            [NO_OPERATION, NO_OPERATION, SACK_PERMITTED, 2].write(output);
        }
    } else if !header.sack_blocks.is_empty() {
        let blocks = get_written_blocks(header, has_session);
        let length = 2 + 8 * blocks.len() as u8;
        [NO_OPERATION, NO_OPERATION, SACK, length].write(output);
        for block in blocks {
            (block.start.0, block.end.0).write(output);
        }
    }
}

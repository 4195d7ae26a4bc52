//! The standard TCP options that Pumice carries. Endpoints drop all others.

use crate::codec::{Field, read_bytes};
use crate::{ParseError, SackBlock, SegmentHeader, SequenceNumber, TcpFlags};

const END: u8 = 0;
const NO_OPERATION: u8 = 1;
const MAX_SEGMENT_SIZE: u8 = 2;
const WINDOW_SCALE: u8 = 3;
const SACK_PERMITTED: u8 = 4;
const SACK: u8 = 5;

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

/// The number of bytes that [`write_options`] writes: a multiple of 4, at most 20.
#[inline]
pub(crate) fn get_options_length(header: &SegmentHeader) -> usize {
    if !header.flags.contains(TcpFlags::SYN) {
        return header.get_sack_option_length();
    }
    4 * (usize::from(header.max_segment_size.is_some())
        + usize::from(header.window_scale.is_some())
        + usize::from(header.sack_permitted))
}

#[inline]
pub(crate) fn write_options(header: &SegmentHeader, output: &mut &mut [u8]) {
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
        let length = 2 + 8 * header.sack_blocks.len() as u8;
        [NO_OPERATION, NO_OPERATION, SACK, length].write(output);
        for block in &header.sack_blocks {
            (block.start.0, block.end.0).write(output);
        }
    }
}

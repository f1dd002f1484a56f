//! Compressing the entries in a message, for links between machines.
//!
//! A replica sends the same entries to several peers, under different headings. So only a
//! message's longest field is compressed, and the result is kept for the next peer.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use bytes::Bytes;
use daybook_lock::Mutex;
use serde::{Deserialize, Serialize};
use zstd::bulk::{Compressor, Decompressor};

/// A shorter field gains too little. A longer one would hold up the thread for too long.
pub(super) const WORTH_PACKING: Range<usize> = 8 << 10..2 << 20;
const LEVEL: i32 = 1;
/// Enough for the batches that one step sends to every peer.
const REMEMBERED: usize = 4;

/// A frame's content, with one stretch of it compressed.
#[derive(Serialize, Deserialize)]
pub(super) struct Packed {
    before: Bytes,
    field: Bytes,
    after: Bytes,
}

/// Shared by all of a node's links.
#[derive(Default)]
pub(super) struct Packer {
    compressor: Mutex<Compressor<'static>>,
    decompressor: Mutex<Decompressor<'static>>,
    /// Plain and compressed, the newest first.
    recent: Mutex<VecDeque<(Vec<u8>, Bytes)>>,
}

impl Packer {
    pub fn pack(&self, content: &[u8], field: Range<usize>) -> io::Result<Packed> {
        Ok(Packed {
            before: Bytes::copy_from_slice(&content[..field.start]),
            after: Bytes::copy_from_slice(&content[field.end..]),
            field: self.compress(&content[field])?,
        })
    }

    fn compress(&self, plain: &[u8]) -> io::Result<Bytes> {
        let mut recent = self.recent.lock();
        if let Some((_, packed)) = recent.iter().find(|(known, _)| known == plain) {
            return Ok(packed.clone());
        }
        let mut compressor = self.compressor.lock();
        compressor.set_compression_level(LEVEL)?;
        let packed = Bytes::from(compressor.compress(plain)?);
        recent.truncate(REMEMBERED - 1);
        recent.push_front((plain.to_vec(), packed.clone()));
        Ok(packed)
    }

    pub fn unpack(&self, Packed { before, field, after }: Packed) -> io::Result<Bytes> {
        let length = zstd::zstd_safe::get_frame_content_size(&field).ok().flatten();
        let length = length.filter(|&length| length < WORTH_PACKING.end as u64);
        let length = length.ok_or(io::ErrorKind::InvalidData)? as usize;
        let mut content = vec![0; before.len() + length + after.len()];
        let (start, rest) = content.split_at_mut(before.len());
        let (middle, end) = rest.split_at_mut(length);
        start.copy_from_slice(&before);
        self.decompressor.lock().decompress_to_buffer(&field, middle)?;
        end.copy_from_slice(&after);
        Ok(content.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_field_is_compressed_once_for_all_who_get_it() {
        let (packer, entries) = (Packer::default(), "an entry, ".repeat(1000));
        let packed = ["to one", "to another"].map(|heading| {
            let content = format!("{heading}{entries}, the end");
            let field = heading.len()..heading.len() + entries.len();
            (packer.pack(content.as_bytes(), field).unwrap(), content)
        });
        assert_eq!(packed[0].0.field.as_ptr(), packed[1].0.field.as_ptr());
        for (packed, content) in packed {
            assert!(packed.field.len() < 100);
            assert_eq!(packer.unpack(packed).unwrap(), content);
        }
    }

    #[test]
    fn a_damaged_or_overlong_field_is_refused() {
        let packer = Packer::default();
        let zeros = |length| packer.pack(&vec![0; length], 0..length).unwrap();
        assert!(packer.unpack(zeros(WORTH_PACKING.end)).is_err());
        let mut cut = zeros(WORTH_PACKING.start);
        cut.field.truncate(cut.field.len() - 1);
        assert!(packer.unpack(cut).is_err());
    }
}

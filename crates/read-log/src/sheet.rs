//! The file that holds one uncommitted batch. `docs/read-log.md` specifies the bytes.
//!
//! It is only ever appended to, so a power cut cannot harm what an earlier sync covered.

use std::io;
use std::sync::Arc;

use daybook_disk::{Disk, File};
use daybook_evidence::read_log::VOID;

const PREFIX: &str = "read-log-";
/// A chunk's length, and the checksum of the batch up to its end. A chunk left by the file's
/// last use fails that checksum, since no two batches start alike.
const HEADER_BYTES: usize = 8;
/// Holds a full batch, unless its last record is long or it came in very many chunks.
const USUAL_BYTES: usize = super::BATCH_BYTES + (16 << 10);

pub struct Sheet {
    pub name: String,
    pub file: Arc<dyn File>,
    end: usize,
    checksum: crc32fast::Hasher,
}

impl Sheet {
    /// Fills it with zeros, so that later syncs have no size or blocks to record, and a full
    /// disk does not refuse its chunks.
    pub fn create(disk: &dyn Disk) -> io::Result<Self> {
        let name = format!("{PREFIX}{:016x}", rand::random::<u64>());
        let file = disk.create(&name)?;
        file.write_at(0, &vec![0; USUAL_BYTES]).inspect_err(|_| _ = disk.remove(&name))?;
        Ok(Self { name, file, end: 0, checksum: Default::default() })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.checksum.update(bytes);
        let header = [bytes.len() as u32, self.checksum.clone().finalize()].map(u32::to_le_bytes);
        self.file.write_at(self.end as u64, &[header.as_flattened(), bytes].concat())?;
        self.end += HEADER_BYTES + bytes.len();
        Ok(())
    }

    /// Makes it ready for another batch, if it is worth keeping.
    pub fn clear(&mut self) -> bool {
        let is_usual = std::mem::take(&mut self.end) <= 2 * USUAL_BYTES;
        self.checksum.reset();
        is_usual && self.file.write_at(0, &[0; HEADER_BYTES]).is_ok()
    }
}

/// Makes the record at `offset` in the batch void. No other chunk starts with that byte.
pub fn void_chunk(offset: usize) -> Vec<u8> {
    [&[VOID][..], &(offset as u32).to_le_bytes()].concat()
}

pub fn voided_by(chunk: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(chunk.strip_prefix(&[VOID])?.try_into().ok()?) as usize)
}

/// The name and batch of each file that earlier processes left. Empty ones are removed.
pub fn inherited(disk: &dyn Disk) -> Vec<(String, Vec<u8>)> {
    let names = disk.list().unwrap_or_default().into_iter();
    let with_batch = |name: String| match disk.read(&name) {
        Ok(file) => match whole_chunks(&file.unwrap_or_default()) {
            batch if batch.is_empty() => disk.remove(&name).ok().and(None),
            batch => Some((name, batch)),
        },
        Err(error) => {
            tracing::error!(%error, file = name, "records of reads cannot be read");
            None
        }
    };
    names.filter(|name| name.starts_with(PREFIX)).filter_map(with_batch).collect()
}

fn whole_chunks(mut file: &[u8]) -> Vec<u8> {
    let (mut batch, mut checksum) = (Vec::new(), crc32fast::Hasher::new());
    while let Some((header, rest)) = file.split_first_chunk::<HEADER_BYTES>() {
        let header = u64::from_le_bytes(*header);
        let Some((chunk, rest)) = rest.split_at_checked(header as u32 as usize) else { break };
        checksum.update(chunk);
        if chunk.is_empty() || checksum.clone().finalize() != (header >> 32) as u32 {
            break;
        }
        match voided_by(chunk) {
            Some(offset) => batch.get_mut(offset).into_iter().for_each(|kind| *kind = VOID),
            None => batch.extend_from_slice(chunk),
        }
        file = rest;
    }
    batch
}

#[cfg(test)]
mod tests {
    use daybook_disk::SimDisk;

    use super::*;

    fn batches(disk: &SimDisk) -> Vec<Vec<u8>> {
        inherited(disk).into_iter().map(|(_, batch)| batch).collect()
    }

    #[test]
    fn a_file_used_again_gives_only_its_latest_batch() {
        let disk = SimDisk::new(0);
        let mut sheet = Sheet::create(&disk).unwrap();
        [b"old", b"one"].into_iter().for_each(|chunk| sheet.append(chunk).unwrap());
        assert_eq!(batches(&disk), [b"oldone"]);
        assert!(sheet.clear());
        sheet.append(b"new").unwrap();
        assert_eq!(batches(&disk), [b"new"]);
        assert!(sheet.clear());
        assert!(batches(&disk).is_empty() && disk.list().unwrap().is_empty());
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_only_whole_chunks_after_it() {
        let long = vec![b'x'; USUAL_BYTES];
        for seed in 0..50 {
            let disk = SimDisk::new(seed);
            let mut sheet = Sheet::create(&disk).unwrap();
            sheet.append(b"synced").unwrap();
            sheet.file.sync().and(disk.sync()).unwrap();
            sheet.append(&long).unwrap();
            disk.lose_power();
            let found = batches(&disk).concat();
            assert!(found == b"synced" || found == [b"synced", &long[..]].concat(), "seed {seed}");
        }
    }

    #[test]
    fn a_file_of_one_chunk_and_stale_bytes_is_read_as_version_2_wrote_it() {
        let disk = SimDisk::new(0);
        let checksum = crc32fast::hash(b"a batch").to_le_bytes();
        let file = [&7u32.to_le_bytes()[..], &checksum, b"a batch", b"\x02\0\0\0 of before"];
        disk.replace("read-log-0000000000000001", &file.concat()).unwrap();
        assert_eq!(batches(&disk), [b"a batch"]);
    }
}

//! The file that holds one uncommitted batch. `docs/formats.md` specifies the bytes.
//!
//! It is only ever appended to, so a power cut cannot harm what an earlier sync covered. Its chunks
//! lie in [`Sectors`]. Before cluster version 7 they lie in the bare file: zeros follow the last, so
//! anything else there is damage, and the file never starts with zeros, even while it is free.

use std::io;
use std::sync::Arc;

use daybook_disk::{Disk, File};
use daybook_evidence::read_log::VOID;
use daybook_runtime::random;

use crate::sectors::{self, Sectors};

const PREFIX: &str = "read-log-";
/// A file has this name until it has its size. One is made at a time.
const DRAFT: &str = "read-log.new";
/// A chunk's length, and the checksum of the batch up to its end.
const HEADER_BYTES: usize = 8;
/// Holds a full batch, unless its last record is long or it came in very many chunks.
const USUAL_BYTES: usize = super::BATCH_BYTES + (16 << 10);
/// The same, with what the sectors take for themselves.
const SECTORED_BYTES: usize = USUAL_BYTES + (8 << 10);
/// A kill can stop a write where it crosses from one of these to the next.
const PAGE_BYTES: usize = 4096;

pub struct Sheet {
    pub id: u64,
    pub file: Arc<dyn File>,
    end: usize,
    checksum: crc32fast::Hasher,
    sectors: Option<Sectors>,
}

impl Sheet {
    /// Fills it, so that later syncs have no size or blocks to record, and a full
    /// disk does not refuse its chunks.
    pub fn create(disk: &dyn Disk, has_sectors: bool) -> io::Result<Self> {
        let id = random();
        let (sectors, free) = has_sectors.then(|| Sectors::new(SECTORED_BYTES)).unzip();
        let bare = || [&UNFINISHED[..], &vec![0; USUAL_BYTES - HEADER_BYTES]].concat();
        let (file, free) = (disk.create(DRAFT)?, free.unwrap_or_else(bare));
        let made = file.write_at(0, &free).and_then(|()| disk.rename(DRAFT, &name_of(id)));
        made.inspect_err(|_| _ = disk.remove(DRAFT))?;
        Ok(Self { id, file, end: 0, checksum: Default::default(), sectors })
    }

    pub fn has_sectors(&self) -> bool {
        self.sectors.is_some()
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.checksum.update(bytes);
        let header = header(bytes.len(), self.checksum.clone().finalize());
        match &mut self.sectors {
            Some(sectors) => sectors.append(&*self.file, &[&header, bytes].concat())?,
            None => self.write(self.end, header, bytes)?,
        }
        self.end += HEADER_BYTES + bytes.len();
        Ok(())
    }

    /// Makes it ready for another batch, if it is worth keeping.
    pub fn clear(&mut self) -> bool {
        let used = std::mem::take(&mut self.end).saturating_sub(HEADER_BYTES);
        self.checksum.reset();
        used <= 2 * USUAL_BYTES
            && match &mut self.sectors {
                Some(sectors) => sectors.clear(&*self.file).is_ok(),
                None => self.write(0, UNFINISHED, &vec![0; used]).is_ok(),
            }
    }

    /// A write that could be left half done says so in its header, until it is whole.
    fn write(&self, at: usize, header: [u8; HEADER_BYTES], body: &[u8]) -> io::Result<()> {
        if at % PAGE_BYTES + HEADER_BYTES + body.len() <= PAGE_BYTES {
            return self.file.write_at(at as u64, &[&header, body].concat());
        }
        self.file.write_at(at as u64, &[&UNFINISHED, body].concat())?;
        self.file.write_at(at as u64, &header)
    }
}

pub fn name_of(id: u64) -> String {
    format!("{PREFIX}{id:016x}")
}

const UNFINISHED: [u8; HEADER_BYTES] = *b"\0\0\0\0more";

fn header(length: usize, checksum: u32) -> [u8; HEADER_BYTES] {
    (u64::from(checksum) << 32 | length as u64).to_le_bytes()
}

/// Makes the record at `offset` in the batch void. No other chunk starts with that byte.
pub fn void_chunk(offset: usize) -> Vec<u8> {
    [&[VOID][..], &(offset as u32).to_le_bytes()].concat()
}

pub fn voided_by(chunk: &[u8]) -> Option<usize> {
    Some(u32::from_le_bytes(chunk.strip_prefix(&[VOID])?.try_into().ok()?) as usize)
}

/// What an earlier process left in one file.
pub struct Inherited {
    /// `None` if it cannot be read, and so must stay.
    pub id: Option<u64>,
    /// As much as can be trusted, which may be nothing.
    pub batch: Vec<u8>,
    pub is_whole: bool,
    /// Its first chunk is unreadable or damaged, which no version leaves in a free file.
    pub has_lost_batch: bool,
}

impl Inherited {
    /// Stands for a file that gave nothing.
    pub fn lost(id: Option<u64>) -> Self {
        Self { id, batch: Vec::new(), is_whole: false, has_lost_batch: true }
    }
}

pub fn inherited(disk: &dyn Disk) -> Vec<Inherited> {
    let unreadable = |error: io::Error| {
        tracing::error!(%error, "records of reads cannot be read");
        Inherited::lost(None)
    };
    let names = match disk.list() {
        Ok(names) => names.into_iter(),
        Err(error) => return vec![unreadable(error)],
    };
    let id_in = |name: String| u64::from_str_radix(name.strip_prefix(PREFIX)?, 16).ok();
    let with_batch = |id| match disk.read(&name_of(id)) {
        Ok(None) => None,
        Ok(Some(file)) => {
            let (batch, is_whole) = match sectors::read(&file) {
                Some((chunks, is_whole)) => (whole_chunks(&chunks).0, is_whole),
                None => whole_chunks(&file),
            };
            let has_lost_batch =
                !is_whole && batch.is_empty() && file.iter().take(4).any(|&byte| byte != 0);
            Some(Inherited { id: Some(id), batch, is_whole, has_lost_batch })
        }
        Err(error) => Some(unreadable(error)),
    };
    names.filter_map(id_in).filter_map(with_batch).collect()
}

/// Also says whether they end as a writer leaves them.
fn whole_chunks(mut file: &[u8]) -> (Vec<u8>, bool) {
    let (mut batch, mut checksum) = (Vec::new(), crc32fast::Hasher::new());
    let is_cut_short = file.len() < USUAL_BYTES;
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
    let has_ended =
        file.starts_with(&UNFINISHED) || (!batch.is_empty() && file.iter().all(|&byte| byte == 0));
    (batch, has_ended && !is_cut_short)
}

#[cfg(test)]
mod tests {
    use daybook_disk::SimDisk;

    use super::*;

    fn batches(disk: &SimDisk) -> Vec<Vec<u8>> {
        inherited(disk).into_iter().map(|file| file.batch).collect()
    }

    #[test]
    fn a_file_used_again_gives_only_its_latest_batch() {
        let disk = SimDisk::new(0);
        let mut sheet = Sheet::create(&disk, false).unwrap();
        [b"old", b"one"].into_iter().for_each(|chunk| sheet.append(chunk).unwrap());
        assert_eq!(batches(&disk), [b"oldone"]);
        assert!(sheet.clear());
        sheet.append(b"new").unwrap();
        assert_eq!(batches(&disk), [b"new"]);
        assert!(sheet.clear());
        assert_eq!(batches(&disk), [b""]);
    }

    #[test]
    fn any_flipped_bit_is_damage_and_a_write_that_was_stopped_is_not() {
        let disk = SimDisk::new(0);
        let mut sheet = Sheet::create(&disk, false).unwrap();
        sheet.append(&[b'x'; 2 * PAGE_BYTES]).unwrap();
        assert!(sheet.clear());
        [b"one", b"two"].into_iter().for_each(|chunk| sheet.append(chunk).unwrap());
        let mut file = disk.read(&name_of(sheet.id)).unwrap().unwrap();
        assert_eq!(whole_chunks(&file), (b"onetwo".into(), true));
        for bit in 0..sheet.end * 8 {
            file[bit / 8] ^= 1 << (bit % 8);
            assert!(!whole_chunks(&file).1, "bit {bit}");
            file[bit / 8] ^= 1 << (bit % 8);
        }
        assert!(!whole_chunks(&file[..sheet.end / 2]).1);
        file[sheet.end..PAGE_BYTES].fill(b'x');
        file[sheet.end..][..HEADER_BYTES].copy_from_slice(&UNFINISHED);
        assert_eq!(whole_chunks(&file), (b"onetwo".into(), true));
    }

    #[test]
    fn a_power_cut_keeps_what_was_synced_and_only_whole_chunks_after_it() {
        let long = vec![b'x'; USUAL_BYTES];
        for seed in 0..50 {
            let disk = SimDisk::new(seed);
            let mut sheet = Sheet::create(&disk, false).unwrap();
            sheet.append(b"synced").unwrap();
            sheet.file.sync().and(disk.sync()).unwrap();
            sheet.append(&long).unwrap();
            disk.lose_power();
            let found = batches(&disk).concat();
            assert!(found == b"synced" || found == [b"synced", &long[..]].concat(), "seed {seed}");
        }
    }

    #[test]
    fn in_sectors_no_power_cut_is_damage_and_no_damage_hides_a_synced_chunk() {
        for seed in 0..300 {
            let (disk, size) = (SimDisk::new(seed), 1 + seed as usize * 13 % 1100);
            let mut sheet = Sheet::create(&disk, true).unwrap();
            let (old, synced) = (vec![b'o'; 3000], vec![b's'; size]);
            sheet.append(&old).and(sheet.file.sync()).and(disk.sync()).unwrap();
            assert!(sheet.clear());
            sheet.append(&synced).unwrap();
            let is_synced = seed % 3 > 0;
            is_synced.then(|| sheet.file.sync().unwrap());
            let later = vec![b'x'; if seed % 5 == 0 { SECTORED_BYTES } else { size }];
            sheet.append(&later).unwrap();
            disk.lose_power();
            let found = inherited(&disk).remove(0);
            let allowed = [[&synced[..], &later].concat(), synced, old, Vec::new()];
            let allowed = &allowed[..if is_synced { 2 } else { 4 }];
            assert!(found.is_whole && allowed.contains(&found.batch), "seed {seed}");
            disk.flip_bit(&name_of(sheet.id), seed * 7 % size.next_multiple_of(512) as u64, 0);
            assert!(!is_synced || !inherited(&disk)[0].is_whole, "seed {seed}");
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

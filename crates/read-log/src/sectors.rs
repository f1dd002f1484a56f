//! A file of records in which a write that a power cut tore never looks like damage.
//!
//! A disk writes each sector whole or not at all. Each one here has its own checksum, and the number
//! of the file's *use*. So a sector that was not written is sound but stale, and ends the bytes.

use std::io;

use daybook_disk::File;

const SECTOR_BYTES: usize = 512;
/// The rest is the use's number, how many of these are in use, and the checksum.
const ROOM_BYTES: usize = SECTOR_BYTES - 4 - 2 - 4;

pub struct Sectors {
    /// Rises whenever the file is emptied. A sector that has had no use has 0.
    use_number: u32,
    full: usize,
    /// Invariant: shorter than a sector's room, and its sector is in the file.
    last: Vec<u8>,
    count: usize,
}

impl Sectors {
    /// With the bytes of a free file of this size.
    pub fn new(file_bytes: usize) -> (Self, Vec<u8>) {
        let count = file_bytes / SECTOR_BYTES;
        (Self { use_number: 1, full: 0, last: Vec::new(), count }, sector(0, &[]).repeat(count))
    }

    pub fn append(&mut self, file: &dyn File, bytes: &[u8]) -> io::Result<()> {
        self.last.extend_from_slice(bytes);
        let (full, rest) = self.last.as_chunks::<ROOM_BYTES>();
        if let Some(missing @ 1..) = (self.full + full.len() + 1).checked_sub(self.count) {
            // Zeros are damage, so no sector may lead to one that a power cut could leave so.
            let added = missing.max(self.count / 4);
            file.write_at((self.count * SECTOR_BYTES) as u64, &sector(0, &[]).repeat(added))?;
            file.sync()?;
            self.count += added;
        }
        let pieces = full.iter().map(|it| &it[..]).chain([rest]);
        let written = Vec::from_iter(pieces.map(|it| sector(self.use_number, it)));
        file.write_at((self.full * SECTOR_BYTES) as u64, written.as_flattened())?;
        (self.full, self.last) = (self.full + full.len(), rest.to_vec());
        Ok(())
    }

    pub fn clear(&mut self, file: &dyn File) -> io::Result<()> {
        self.use_number = self.use_number.checked_add(1).ok_or(io::ErrorKind::QuotaExceeded)?;
        (self.full, self.last) = (0, Vec::new());
        self.append(file, &[])
    }
}

fn sector(use_number: u32, bytes: &[u8]) -> [u8; SECTOR_BYTES] {
    let mut sector = [0; SECTOR_BYTES];
    sector[..bytes.len()].copy_from_slice(bytes);
    sector[ROOM_BYTES..][..4].copy_from_slice(&use_number.to_le_bytes());
    sector[ROOM_BYTES + 4..][..2].copy_from_slice(&(bytes.len() as u16).to_le_bytes());
    let (body, checksum) = sector.split_last_chunk_mut().expect("a sector is longer");
    *checksum = crc32fast::hash(body).to_le_bytes();
    sector
}

/// The bytes of the file's latest use, and whether no damage ends them. `None` unless its first
/// sector is sound.
pub fn read(file: &[u8]) -> Option<(Vec<u8>, bool)> {
    let mut sectors = file.as_chunks::<SECTOR_BYTES>().0.iter().map_while(open).peekable();
    let (latest, mut all) = (sectors.peek()?.0, Vec::new());
    for (use_number, bytes) in sectors {
        let bytes = if use_number == latest { bytes } else { &[] };
        all.extend_from_slice(bytes);
        if bytes.len() < ROOM_BYTES {
            return Some((all, true));
        }
    }
    Some((all, false))
}

fn open(sector: &[u8; SECTOR_BYTES]) -> Option<(u32, &[u8])> {
    let (body, checksum) = sector.split_last_chunk()?;
    let (rest, length) = body.split_last_chunk()?;
    let (room, use_number) = rest.split_last_chunk()?;
    let bytes = room.get(..u16::from_le_bytes(*length).into())?;
    (crc32fast::hash(body).to_le_bytes() == *checksum)
        .then_some((u32::from_le_bytes(*use_number), bytes))
}

//! Keeping the model between runs, so that loaded tables can be used again.
//!
//! Each round has a random id. It is written to `bench_marker` before the round's first write, and
//! names a file, written after its last, that holds its acknowledgements and the previous id. So
//! the tables say which files describe them, even if they were copied or restored, and a run that
//! died leaves an id without a file.
//!
//! Between rounds the model is only in these files. Each round's check reads back the prescriptions
//! that it needs, so neither the time to start nor memory grows much with the history.

use std::fs;
use std::io::Write;
use std::path::PathBuf;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use crate::engine::Ack;
use crate::error::{Error, Result};
use crate::load::{Marks, Rx};
use crate::pg::{Cell, Connection};

/// Starts every file. The number changes with the layout, and with the rows that a seed gives.
const HEADER: &[u8] = b"daybook-bench round 1\n";

/// The id in `bench_marker` before the preload has finished.
const NO_ROUND: u64 = 0;

/// A file's contents. With `usize` for its acknowledgements, it is the part before the first.
#[derive(Serialize, Deserialize)]
struct Page<Acks> {
    previous: u64,
    marks: Marks,
    acks: Acks,
}

pub struct Ledger {
    folder: PathBuf,
    /// The rounds that were saved, oldest first.
    saved: Vec<u64>,
    /// The id that the next round takes.
    pub next: u64,
}

impl Ledger {
    pub fn new(folder: PathBuf) -> Result<Self> {
        fs::create_dir_all(&folder).map_err(|error| Error::file(&folder, error))?;
        Ok(Self { folder, saved: Vec::new(), next: new_id() })
    }

    /// The last round that began on these tables.
    pub fn last_round(connection: &mut Connection) -> Result<u64> {
        connection.query("SELECT round FROM bench_marker WHERE id = 1", &[])?.integer()
    }

    /// Carries on from round `last`, once every file up to it has been found whole.
    pub fn restore(&mut self, last: u64) -> Result<Marks> {
        if last == NO_ROUND {
            return Err(Error::NoModel("its preload did not finish".into()));
        }
        let (mut id, mut marks) = (last, None);
        self.saved.clear();
        while id != NO_ROUND {
            let page = self.read(id, |page, _| Ok(page));
            let page = page.map_err(|error| Error::NoModel(error.to_string()))?;
            self.saved.insert(0, id);
            (id, marks) = (page.previous, marks.or(Some(page.marks)));
        }
        Ok(marks.expect("there was a round"))
    }

    /// The saved writes to the prescriptions that are `wanted`.
    pub fn writes(&self, wanted: impl Fn(Rx) -> bool + Sync) -> Result<Vec<Ack>> {
        let select = |page: Page<usize>, mut rest: &[u8]| {
            let mut acks = Vec::new();
            for _ in 0..page.acks {
                let ack: Ack;
                (ack, rest) = postcard::take_from_bytes(rest)?;
                acks.extend(wanted(ack.write.rx).then_some(ack));
            }
            Ok(acks)
        };
        let pages = self.saved.par_iter().map(|id| self.read(*id, select));
        Ok(pages.collect::<Result<Vec<_>>>()?.concat())
    }

    fn last_saved(&self) -> u64 {
        self.saved.last().copied().unwrap_or(NO_ROUND)
    }

    /// Marks the tables as changing. Safe to repeat.
    pub fn begin_round(&self, connection: &mut Connection) -> Result<()> {
        let sql = "UPDATE bench_marker SET round = $1 WHERE id = 1 AND (round = $1 OR round = $2)";
        let ids = [self.next, self.last_saved()].map(|id| Cell::Bigint(id as i64));
        if connection.query(sql, &ids)?.affected == 1 { Ok(()) } else { Err(Error::TablesInUse) }
    }

    /// Saves the round that has begun, and returns its id.
    pub fn end_round(&mut self, marks: Marks, acks: &[Ack]) -> Result<u64> {
        let path = self.path(self.next);
        let page = Page { previous: self.last_saved(), marks, acks };
        let mut bytes =
            postcard::to_extend(&page, HEADER.to_vec()).map_err(|e| Error::file(&path, e))?;
        bytes.extend(checksum(&bytes));
        // Unsynced, it would go to the disk in the middle of the next round.
        let write = |mut file: fs::File| file.write_all(&bytes).and_then(|()| file.sync_all());
        fs::File::create(&path).and_then(write).map_err(|error| Error::file(&path, error))?;
        self.saved.push(std::mem::replace(&mut self.next, new_id()));
        Ok(self.last_saved())
    }

    /// Hands `take` the head of a round's file, and the encoded acknowledgements after it.
    fn read<T>(
        &self,
        id: u64,
        take: impl FnOnce(Page<usize>, &[u8]) -> postcard::Result<T>,
    ) -> Result<T> {
        let path = self.path(id);
        let bytes = fs::read(&path).map_err(|error| Error::file(&path, error))?;
        let intact = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
        let (body, _) = intact.ok_or_else(|| Error::file(&path, "it is damaged"))?;
        let page = body
            .strip_prefix(HEADER)
            .ok_or_else(|| Error::file(&path, "another version wrote it"))?;
        postcard::take_from_bytes(page)
            .and_then(|(head, acks)| take(head, acks))
            .map_err(|error| Error::file(&path, error))
    }

    pub(super) fn path(&self, id: u64) -> PathBuf {
        self.folder.join(format!("{id:016x}.round"))
    }
}

fn new_id() -> u64 {
    rand::random_range(NO_ROUND + 1..i64::MAX as u64)
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    xxhash_rust::xxh3::xxh3_64(bytes).to_le_bytes()
}

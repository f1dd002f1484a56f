//! Keeping the model between runs, so that loaded tables can be used again.
//!
//! Each round has a random id. It is written to `bench_marker` before the round's first write, and
//! names a file, written after its last, that holds its acknowledgements and the previous id. So
//! the tables say which files describe them, even if they were copied or restored, and a run that
//! died leaves an id without a file.

use std::fs;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

use super::Model;
use crate::engine::Ack;
use crate::error::{Error, Result};
use crate::load::Marks;
use crate::pg::{Cell, Connection};

/// Starts every file. The number changes with the layout, and with the rows that a seed gives.
const HEADER: &[u8] = b"daybook-bench round 1\n";

/// The id in `bench_marker` before the preload has finished.
const NO_ROUND: u64 = 0;

#[derive(Serialize, Deserialize)]
struct Page<Acks> {
    previous: u64,
    marks: Marks,
    acks: Acks,
}

pub struct Ledger {
    folder: PathBuf,
    /// The last round that was saved.
    saved: u64,
    /// The id that the next round takes.
    next: u64,
}

impl Ledger {
    pub fn new(folder: PathBuf) -> Result<Self> {
        fs::create_dir_all(&folder).map_err(|error| Error::file(&folder, error))?;
        Ok(Self { folder, saved: NO_ROUND, next: new_id() })
    }

    /// The last round that began on these tables.
    pub fn last_round(connection: &mut Connection) -> Result<u64> {
        connection.query("SELECT round FROM bench_marker WHERE id = 1", &[])?.integer()
    }

    /// Rebuilds the model as round `last` left it.
    pub fn restore(&mut self, last: u64) -> Result<(Model, Marks)> {
        if last == NO_ROUND {
            return Err(Error::NoModel("its preload did not finish".into()));
        }
        let mut pages = Vec::new();
        let mut id = last;
        while id != NO_ROUND {
            let page = self.read(id).map_err(|error| Error::NoModel(error.to_string()))?;
            id = page.previous;
            pages.push(page);
        }
        let (mut model, marks) = (Model::default(), pages[0].marks);
        for mut page in pages.into_iter().rev() {
            // Impossible writes were reported by the round that made them.
            model.add(&mut page.acks);
        }
        self.saved = last;
        Ok((model, marks))
    }

    /// Marks the tables as changing. Safe to repeat.
    pub fn begin_round(&self, connection: &mut Connection) -> Result<()> {
        let sql = "UPDATE bench_marker SET round = $1 WHERE id = 1 AND (round = $1 OR round = $2)";
        let ids = [self.next, self.saved].map(|id| Cell::Bigint(id as i64));
        if connection.query(sql, &ids)?.affected == 1 { Ok(()) } else { Err(Error::TablesInUse) }
    }

    /// Saves the round that has begun, and returns its id.
    pub fn end_round(&mut self, marks: Marks, acks: &[Ack]) -> Result<u64> {
        let path = self.path(self.next);
        let page = Page { previous: self.saved, marks, acks };
        let mut bytes =
            postcard::to_extend(&page, HEADER.to_vec()).map_err(|e| Error::file(&path, e))?;
        bytes.extend(checksum(&bytes));
        fs::write(&path, bytes).map_err(|error| Error::file(&path, error))?;
        (self.saved, self.next) = (self.next, new_id());
        Ok(self.saved)
    }

    fn read(&self, id: u64) -> Result<Page<Vec<Ack>>> {
        let path = self.path(id);
        let bytes = fs::read(&path).map_err(|error| Error::file(&path, error))?;
        let intact = bytes.split_last_chunk().filter(|(body, sum)| checksum(body) == **sum);
        let (body, _) = intact.ok_or_else(|| Error::file(&path, "it is damaged"))?;
        let page = body
            .strip_prefix(HEADER)
            .ok_or_else(|| Error::file(&path, "another version wrote it"))?;
        postcard::from_bytes(page).map_err(|error| Error::file(&path, error))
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

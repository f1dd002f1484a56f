//! Reading a backup. Nothing leaves a part before the whole of it has been checked.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_evidence::LogCopy;
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Position};
use daybook_proof::{Entries, EntriesError, PublicKeys};
use parking_lot::Mutex;

use crate::audit::Audit;
use crate::file::{self, HEAD, Head, part_after, part_name};
use crate::part::Part;
use crate::{BackupError, Damage, Place};

/// The parts that were there when it was opened. A writer may add more meanwhile.
pub(crate) struct Parts {
    pub place: Place,
    pub head: Head,
    /// Each listed part's size, by the position that it follows.
    listed: BTreeMap<Position, u64>,
    /// The part read last.
    recent: Mutex<Option<Arc<Part>>>,
    /// Moves on whenever the next part is read, so that reading in order is checking too.
    audit: Mutex<Audit>,
}

impl Parts {
    pub fn open(place: Place) -> Result<Self, BackupError> {
        // Read before the listing, so that the head never speaks of a part too new to be listed.
        let head = read_head(&place)?;
        let files = place.list()?.into_iter();
        let listed: BTreeMap<_, _> =
            files.filter_map(|(name, size)| Some((part_after(&name)?, size))).collect();
        match head {
            Some(head) => {
                Ok(Self { place, head, listed, recent: Mutex::default(), audit: Mutex::default() })
            }
            None if listed.is_empty() => Err(BackupError::NoBackup(place.to_string())),
            None => Err(Damage::Missing.of(HEAD)),
        }
    }

    /// The part whose entries follow `after`.
    pub fn load(&self, after: Position) -> Result<Arc<Part>, BackupError> {
        let mut recent = self.recent.lock();
        let part = match recent.take().filter(|part| part.header.before.position == after) {
            Some(part) => part,
            None => {
                let name = part_name(after);
                let bytes = self.place.get(&name)?.ok_or_else(|| Damage::Missing.of(name))?;
                Arc::new(Part::decode(self.head.cluster, after, &bytes)?)
            }
        };
        let mut audit = self.audit.lock();
        if audit.tip.position == after {
            self.check_bounds(&part)?;
            audit.pass(&part)?;
        }
        Ok(recent.insert(part).clone())
    }

    /// No other part starts inside this one, and the head points nowhere in it but to its end.
    fn check_bounds(&self, part: &Part) -> Result<(), BackupError> {
        let (first, end) = (part.header.before.position.next(), part.header.after);
        if let Some((&stray, _)) = self.listed.range(first..end.position).next() {
            return Err(Damage::Stray.of(part_name(stray)));
        }
        if (first..=end.position).contains(&self.head.reached.position) && self.head.reached != end
        {
            return Err(Damage::Unjoined.of(HEAD));
        }
        Ok(())
    }

    /// `None` if no part has been written yet.
    pub fn last(&self) -> Result<Option<Arc<Part>>, BackupError> {
        let last = self.listed.keys().next_back().map(|&after| self.load(after)).transpose()?;
        let end = last.as_ref().map_or(Position::ORIGIN, |part| part.header.after.position);
        if end < self.head.reached.position {
            return Err(Damage::Missing.of(part_name(end)));
        }
        Ok(last)
    }

    /// The size of the listed parts.
    pub fn file_bytes(&self) -> u64 {
        self.listed.values().sum()
    }

    /// Checks, in order, every part that is still unchecked up to `last`.
    pub fn audit_to(&self, last: Position) -> Result<(), BackupError> {
        let audited = || self.audit.lock().tip.position;
        while audited() < last {
            self.load(audited())?;
        }
        Ok(())
    }

    /// The part that holds `position`, which must be from 1 to the last.
    fn holding(&self, position: Position) -> Result<Arc<Part>, BackupError> {
        let listed = self.listed.range(..position).next_back();
        let mut part = self.load(listed.map_or(Position::ORIGIN, |(&after, _)| after))?;
        while part.header.after.position < position {
            part = self.load(part.header.after.position)?;
        }
        Ok(part)
    }
}

pub(crate) fn read_head(place: &Place) -> Result<Option<Head>, BackupError> {
    place.get(HEAD)?.map(|bytes| Ok(file::decode(HEAD, &bytes)?.0)).transpose()
}

/// A backup as a copy of the log, for `verify` and for replaying a receipt.
pub struct Backup {
    parts: Parts,
    last: Position,
}

impl Backup {
    /// With `keys`, the last checkpoint must be signed by them. It covers every earlier entry.
    pub fn open(place: Place, keys: Option<&PublicKeys>) -> Result<Self, BackupError> {
        let parts = Parts::open(place)?;
        let last = parts.last()?.ok_or_else(|| BackupError::NoBackup(parts.place.to_string()))?;
        keys.map_or(Ok(()), |keys| last.header.check_signature(keys))?;
        Ok(Self { last: last.header.after.position, parts })
    }

    pub fn cluster(&self) -> ClusterId {
        self.parts.head.cluster
    }

    /// Reads and checks whatever has not been yet.
    pub fn check(&self) -> Result<(), BackupError> {
        self.parts.audit_to(self.last)
    }
}

fn unreadable(error: BackupError) -> EntriesError {
    EntriesError::Unreadable(error.to_string())
}

impl Entries for Backup {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        if after.max(last) > self.last {
            let requested = after.max(last);
            return Err(unreadable(BackupError::Outside { requested, last: self.last }));
        }
        let part = self.parts.holding(after.next().min(self.last)).map_err(unreadable)?;
        Ok(part.read(after, last))
    }
}

impl LogCopy for Backup {
    fn last(&self) -> Position {
        self.last
    }

    fn check_files(&self) -> Result<(), EntriesError> {
        self.check().map_err(unreadable)
    }
}

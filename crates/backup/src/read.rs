//! Reading a backup. Nothing leaves a part before the whole of it has been checked.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use bytes::Bytes;
use daybook_evidence::LogCopy;
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Position, Tip};
use daybook_proof::{Entries, EntriesError, PublicKeys};
use parking_lot::Mutex;

use crate::audit::Audit;
use crate::file::{self, HEAD, Head, SAMPLED, part_after, part_name};
use crate::part::{Header, Part};
use crate::place::Listed;
use crate::{BackupError, Damage, PART_BYTES, Place};

/// In a restore, each takes about 150 MiB.
const MAX_READERS: usize = 12;
/// A backup that is run often has millions of small parts.
const GROUP_BYTES: u64 = 8 << 20;
/// Each run of a backup reads older parts until it has passed one of these.
const SAMPLE_BYTES: u64 = 32 << 20;
const SAMPLE_PARTS: usize = 100;

/// The parts that were there when it was opened. A writer may add more meanwhile.
pub(crate) struct Parts {
    pub place: Place,
    pub head: Head,
    /// Each listed part, by the position that it follows.
    listed: BTreeMap<Position, Listed>,
    /// The part read last.
    recent: Mutex<Option<Arc<Part>>>,
    /// Moves on whenever the next part is read, so that reading in order is checking too.
    audit: Mutex<Audit>,
}

impl Parts {
    pub fn open(place: Place) -> Result<Self, BackupError> {
        // Read before the listing, so that the head never speaks of a part too new to be listed.
        let head = read_head(&place)?;
        Self::list(place, head)
    }

    /// As [`Parts::open`], but a lost or damaged head is made up from the first part, and the
    /// fault is returned too. Nothing then shows whether later parts have been lost.
    pub fn open_headless(place: Place) -> Result<(Self, Option<Damage>), BackupError> {
        let damage = match read_head(&place) {
            Ok(None) => Damage::Missing,
            Err(BackupError::Damaged { damage, .. }) => damage,
            head => return Ok((Self::list(place, head?)?, None)),
        };
        let name = part_name(Position::ORIGIN);
        let first = place.get(&name)?.map(|it| file::decode::<Header>(&name, &it).map(|it| it.0));
        let head = first.transpose()?.map(|it| Head { cluster: it.cluster, reached: Tip::ORIGIN });
        Ok((Self::list(place, head)?, Some(damage)))
    }

    fn list(place: Place, head: Option<Head>) -> Result<Self, BackupError> {
        let files = place.list()?.into_iter();
        let listed: BTreeMap<_, _> =
            files.filter_map(|(name, file)| Some((part_after(&name)?, file))).collect();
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
            None => self.fetch(after)?,
        };
        self.admit(&part)?;
        Ok(recent.insert(part).clone())
    }

    fn bytes(&self, after: Position) -> Result<Bytes, BackupError> {
        self.place.get(&part_name(after))?.ok_or_else(|| Damage::Missing.of(part_name(after)))
    }

    fn fetch(&self, after: Position) -> Result<Arc<Part>, BackupError> {
        Part::decode(self.head.cluster, after, &self.bytes(after)?).map(Arc::new)
    }

    /// What a part says of itself, for a caller that will go on to read it.
    pub fn header(&self, after: Position) -> Result<Header, BackupError> {
        Ok(Header::decode(self.head.cluster, after, &self.bytes(after)?)?.0)
    }

    /// Checks a part against those before it, if it is the next to be checked.
    fn admit(&self, part: &Part) -> Result<(), BackupError> {
        let mut audit = self.audit.lock();
        if audit.tip.position == part.header.before.position {
            self.check_bounds(part)?;
            audit.pass(part)?;
        }
        Ok(())
    }

    /// Goes through the parts that hold `after + 1..=last`, some megabytes of them at a time.
    /// Several threads read such groups ahead and `prepare` them. `visit` then gets the results in
    /// order, once the parts have been checked as by [`Parts::load`].
    pub fn for_each<T: Send>(
        &self,
        mut after: Position,
        last: Position,
        prepare: impl Fn(&[Arc<Part>]) -> Result<T, BackupError> + Sync,
        mut visit: impl FnMut(T) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let groups = self.groups(after..last.max(after));
        let read = |starts: &Vec<Position>| {
            let (mut parts, mut bytes) = (Vec::new(), 0);
            for &start in starts {
                let part = self.fetch(start).ok()?;
                bytes += part.entries_bytes();
                parts.push(part);
                // Entries may compress a thousandfold.
                if bytes > 2 * PART_BYTES {
                    break;
                }
            }
            let is_whole = parts.is_sorted_by(|a, b| a.header.after == b.header.before);
            is_whole.then(|| (prepare(&parts), parts))
        };
        let readers = std::thread::available_parallelism().map_or(1, usize::from).min(MAX_READERS);
        std::thread::scope(|scope| {
            let start_reader = |first| {
                let ((done, queue), read) = (sync_channel(0), &read);
                let mut own = groups.iter().skip(first).step_by(readers);
                scope.spawn(move || own.all(|group| done.send(read(group)).is_ok()));
                queue
            };
            let queues: Vec<_> = (0..readers).map(start_reader).collect();
            let mut ahead = groups.iter().zip(queues.iter().cycle()).peekable();
            while after < last {
                let group = ahead.next_if(|(starts, _)| starts[0] <= after);
                let ready = group.and_then(|(_, queue)| queue.recv().expect("a reader goes on"));
                // Whatever is amiss is read part by part, which names the first fault.
                let (prepared, parts) = match ready {
                    Some((prepared, parts)) if parts[0].header.before.position == after => {
                        (prepared, parts)
                    }
                    _ => self.fetch(after).map(|part| vec![part]).map(|it| (prepare(&it), it))?,
                };
                for part in parts {
                    self.admit(&part)?;
                    after = part.header.after.position;
                }
                visit(prepared?)?;
            }
            Ok(())
        })
    }

    /// The listed parts that start in a range, by the positions that they follow.
    fn groups(&self, range: Range<Position>) -> Vec<Vec<Position>> {
        let (mut groups, mut bytes) = (Vec::<Vec<_>>::new(), GROUP_BYTES);
        for (&start, &Listed { bytes: size, .. }) in self.listed.range(range) {
            bytes = bytes.saturating_add(size);
            match groups.last_mut() {
                Some(group) if bytes <= GROUP_BYTES => group.push(start),
                _ => {
                    groups.push(vec![start]);
                    bytes = size;
                }
            }
        }
        groups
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
        self.check_end(last.as_ref().map(|part| &part.header)).map(|()| last)
    }

    pub fn last_header(&self) -> Result<Option<Header>, BackupError> {
        let last = self.listed.keys().next_back().map(|&after| self.header(after)).transpose()?;
        self.check_end(last.as_ref()).map(|()| last)
    }

    fn check_end(&self, last: Option<&Header>) -> Result<(), BackupError> {
        let end = last.map_or(Position::ORIGIN, |header| header.after.position);
        if end < self.head.reached.position {
            return Err(Damage::Missing.of(part_name(end)));
        }
        Ok(())
    }

    /// Tests the checksums of the parts that have been touched since the last was written, and of
    /// some others. Returns the size of the rest.
    ///
    /// Runs take the others in turn, going backward, so that new parts cannot keep a round from
    /// ending. One that finds damage leaves the turn where it was, so the next finds it too.
    pub fn check_some(&self) -> Result<u64, BackupError> {
        let Some((&last, newest)) = self.listed.last_key_value() else { return Ok(0) };
        let noted = self.place.get(SAMPLED)?;
        let turn = noted.and_then(|it| file::decode(SAMPLED, &it).ok().map(|it| it.0));
        let turn = turn.unwrap_or(last).min(last);
        let round = self.listed.range(..turn).rev().chain(self.listed.range(turn..last).rev());
        let (mut reached, mut bytes, mut unread) = (turn, 0, 0);
        for (count, (&after, file)) in round.enumerate() {
            if count < SAMPLE_PARTS && bytes < SAMPLE_BYTES {
                (reached, bytes) = (after, bytes + file.bytes);
            } else if file.modified <= newest.modified {
                unread += file.bytes;
                continue;
            }
            self.header(after)?;
        }
        if unread > 0 {
            self.place.replace(SAMPLED, file::encode(&reached, &[]).into())?;
        }
        Ok(unread)
    }

    /// The size of the listed parts.
    pub fn file_bytes(&self) -> u64 {
        self.listed.values().map(|file| file.bytes).sum()
    }

    /// Checks, in order, every part that is still unchecked up to `last`.
    pub fn audit_to(&self, last: Position) -> Result<(), BackupError> {
        let audited = self.audit.lock().tip.position;
        self.for_each(audited, last, |_| Ok(()), Ok)
    }

    /// The part that holds `position`, which must be from 1 to the last.
    pub fn holding(&self, position: Position) -> Result<Arc<Part>, BackupError> {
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

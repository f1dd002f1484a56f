//! Reading an archive. Nothing leaves a part before the whole of it has been checked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Position, Tip};
use daybook_proof::{Entries, EntriesError, PublicKeys};
use parking_lot::Mutex;

use crate::file::{HEAD, part_name};
use crate::head::Head;
use crate::objects::{if_there, list_parts};
use crate::stored::{Header, Stored};
use crate::{
    ArchiveError, Damage, End, Keyring, Objects, PART_BYTES, Part, Place, blocking, objects,
};

/// In a restore, each takes about 150 MiB.
const MAX_READERS: usize = 12;
/// A backup that is run often has millions of small parts.
const GROUP_BYTES: u64 = 8 << 20;

/// The entries that were there when it was opened. A writer may add more meanwhile.
pub struct Archive<O = Place> {
    objects: O,
    keys: Keyring,
    head: Head,
    /// If so, `head` is made up, and nothing shows whether later parts have been lost.
    lost_head: Option<Damage>,
    /// Each listed part's size, by the position that it follows. A listing may leave some out.
    listed: BTreeMap<Position, u64>,
    /// The part read last.
    recent: Mutex<Option<Arc<Part>>>,
    /// Moves on whenever the next part is read, so that reading in order is checking too.
    audited: Mutex<End>,
    /// The files that have been read by their parity.
    decayed: Mutex<BTreeSet<String>>,
}

impl<O: Objects + Sync> Archive<O> {
    /// Its `objects` must block. It opens without a head too: see [`Archive::lost_head`].
    pub fn open(objects: O, keys: Keyring) -> Result<Self, ArchiveError> {
        // Read before the listing, so that the head never speaks of a part too new to be listed.
        let (head, is_decayed, lost_head) = match blocking(Head::read(&objects)) {
            Ok((head, is_decayed)) => (head, is_decayed, None),
            Err(ArchiveError::Damaged { damage, .. }) => {
                let head = blocking(Head::make_up(&objects))?;
                let empty = || ArchiveError::Empty(objects.to_string());
                (head.ok_or_else(empty)?, false, Some(damage))
            }
            Err(error) => return Err(error),
        };
        let listed = blocking(list_parts(&objects, Position::ORIGIN, usize::MAX))?;
        Ok(Self {
            listed: listed.into_iter().map(|(after, file)| (after, file.bytes)).collect(),
            decayed: Mutex::new(is_decayed.then(|| HEAD.into()).into_iter().collect()),
            recent: Mutex::default(),
            audited: Mutex::default(),
            objects,
            keys,
            head,
            lost_head,
        })
    }

    pub fn cluster(&self) -> ClusterId {
        self.head.cluster
    }

    /// What is wrong with the head, if it cannot be read. Later parts may then be lost unnoticed.
    pub fn lost_head(&self) -> Option<Damage> {
        self.lost_head
    }

    /// The files read so far that were damaged, and that their parity gave whole.
    pub fn decayed(&self) -> Vec<String> {
        self.decayed.lock().iter().cloned().collect()
    }

    /// The last part's header. It goes at least as far as the head says.
    pub fn last(&self) -> Result<Header, ArchiveError> {
        let newest = self.listed.keys().next_back().copied().max(self.head.last_part);
        let mut last = newest.map(|after| self.stored(after)).transpose()?.map(|it| it.header);
        loop {
            let end = last.as_ref().map_or(Position::ORIGIN, |last| last.after.position);
            match if_there(self.stored(end))? {
                Some(next) => last = Some(next.header),
                None if end < self.head.reached.position => {
                    return Err(Damage::Missing.of(part_name(end)));
                }
                None => return last.ok_or_else(|| ArchiveError::Empty(self.objects.to_string())),
            }
        }
    }

    /// Whether the keys open the part that follows `after`.
    pub fn opens(&self, after: Position) -> Result<bool, ArchiveError> {
        Ok(self.stored(after)?.opens_with(&self.keys))
    }

    /// Reads the part that follows `after`, and then asks again if `open` finds fault with it.
    fn read_part<T>(
        &self,
        after: Position,
        open: impl Fn(Stored) -> Result<T, ArchiveError>,
    ) -> Result<T, ArchiveError> {
        let name = part_name(after);
        let (is_decayed, part) = blocking(objects::read(&self.objects, &name, |file| {
            Ok((file.is_decayed, open(Stored::decode(file, Some(self.cluster()), after)?)?))
        }))?;
        self.decayed.lock().extend(is_decayed.then_some(name));
        Ok(part)
    }

    fn stored(&self, after: Position) -> Result<Stored, ArchiveError> {
        self.read_part(after, Ok)
    }

    fn fetch(&self, after: Position) -> Result<Arc<Part>, ArchiveError> {
        self.read_part(after, |stored| Part::open(stored, &self.keys)).map(Arc::new)
    }

    /// The part whose entries follow `after`.
    pub fn load(&self, after: Position) -> Result<Arc<Part>, ArchiveError> {
        let mut recent = self.recent.lock();
        let part = match recent.take().filter(|part| part.header.before.position == after) {
            Some(part) => part,
            None => self.fetch(after)?,
        };
        self.admit(&part)?;
        Ok(recent.insert(part).clone())
    }

    /// Checks a part against those before it, if it is the next to be checked.
    fn admit(&self, part: &Part) -> Result<(), ArchiveError> {
        let mut audited = self.audited.lock();
        if audited.tip.position == part.header.before.position {
            self.check_no_stray(&part.header)?;
            let reached = self.head.reached.position;
            if part.spans(reached) && part.read(reached, reached).after != self.head.reached {
                return Err(Damage::Unjoined.of(HEAD));
            }
            audited.pass(part)?;
        }
        Ok(())
    }

    /// Goes through the parts that hold `after + 1..=last`, some megabytes of them at a time.
    /// Several threads read such groups ahead and `prepare` them. `visit` then gets the results in
    /// order, once the parts have been checked as by [`Archive::load`].
    pub fn for_each<T: Send, E: From<ArchiveError> + Send>(
        &self,
        mut after: Position,
        last: Position,
        prepare: impl Fn(&[Arc<Part>]) -> Result<T, E> + Sync,
        mut visit: impl FnMut(T) -> Result<(), E>,
    ) -> Result<(), E> {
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
        for (&start, &size) in self.listed.range(range) {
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

    fn check_no_stray(&self, header: &Header) -> Result<(), ArchiveError> {
        let stray = self.listed.range(header.before.position.next()..header.after.position).next();
        stray.map_or(Ok(()), |(&after, _)| Err(Damage::Stray.of(part_name(after))))
    }

    /// Checks, in order, every part that is still unchecked up to `last`.
    pub fn check_to(&self, last: Position) -> Result<(), ArchiveError> {
        let audited = self.audited.lock().tip.position;
        self.for_each(audited, last, |_| Ok(()), Ok)
    }

    /// All that can be checked without opening a part: that each file up to `last` is whole, starts
    /// where the one before ends, and has a checkpoint for its end, signed by `keys` if given.
    pub fn check_unopened(
        &self,
        last: Position,
        keys: Option<&PublicKeys>,
    ) -> Result<(), ArchiveError> {
        let mut tip = Tip::ORIGIN;
        while tip.position < last {
            let Stored { header, file, .. } = self.stored(tip.position)?;
            if header.before != tip {
                return Err(Damage::Unjoined.of(file.name));
            }
            self.check_no_stray(&header)?;
            keys.map_or(Ok(()), |keys| header.check_signature(keys))?;
            tip = header.after;
        }
        Ok(())
    }

    /// The part that holds `position`, which must be from 1 to the last.
    pub fn holding(&self, position: Position) -> Result<Arc<Part>, ArchiveError> {
        let listed = self.listed.range(..position).next_back().map(|(&after, _)| after);
        let recent = self.recent.lock().as_ref().map(|part| part.header.before.position);
        let mut part =
            self.load(listed.max(recent.filter(|&it| it < position)).unwrap_or_default())?;
        while part.header.after.position < position {
            part = self.load(part.header.after.position)?;
        }
        Ok(part)
    }
}

impl<O: Objects + Sync> Entries for Archive<O> {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let part = self.holding(after.next().min(last).max(Position::ORIGIN.next()));
        Ok(part.map_err(|error| EntriesError::Unreadable(error.to_string()))?.read(after, last))
    }
}

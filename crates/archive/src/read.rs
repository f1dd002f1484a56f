//! Reading an archive. Nothing leaves a part before the whole of it has been checked.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::sync_channel;

use daybook_format::protocol::Stretch;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, Position, Tip};
use daybook_proof::{Entries, EntriesError, PublicKeys};
use parking_lot::Mutex;

use crate::file::{File, HEAD, Kind, part_name};
use crate::head::Head;
use crate::objects::{if_there, list_parts};
use crate::small::Small;
use crate::stored::{Header, Stored};
use crate::{
    ArchiveError, Damage, End, Keyring, Objects, PART_BYTES, Part, Place, Settings, blocking,
    objects, overlap,
};

/// In a restore, each takes about 150 MiB.
const MAX_READERS: usize = 12;
/// A backup that is run often has millions of small parts.
const GROUP_BYTES: u64 = 8 << 20;
/// A writer may join small parts and delete them, between a listing and the reads.
const END_TRIES: usize = 6;

/// The entries that were there when it was opened. A writer may add more meanwhile.
pub struct Archive<O = Place> {
    objects: O,
    keys: Keyring,
    head: Head,
    /// If so, `head` is made up, and nothing shows whether later parts have been lost.
    lost_head: Option<Damage>,
    /// Each listed part's size, by the position that it follows. A listing may leave some out.
    listed: BTreeMap<Position, u64>,
    /// The small parts that go on from the last part, each by the position from which it is used.
    /// They may be deleted at any time, so [`Archive::last`] reads them all.
    small: Mutex<BTreeMap<Position, Stored>>,
    /// The part read last.
    recent: Mutex<Option<Arc<Part>>>,
    /// Moves on whenever the next part is read, so that reading in order is checking too.
    audited: Mutex<End>,
    /// The listed parts that start inside those which have been checked.
    strays: Mutex<BTreeSet<Position>>,
    /// The files that have been read by their parity.
    decayed: Mutex<BTreeSet<String>>,
    /// The cut that it has been found to rest on.
    cut: Mutex<Option<LoggedCut>>,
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
            small: Mutex::default(),
            strays: Mutex::default(),
            recent: Mutex::default(),
            audited: Mutex::default(),
            cut: Mutex::default(),
            objects,
            keys,
            head,
            lost_head,
        })
    }

    pub fn cluster(&self) -> ClusterId {
        self.head.cluster
    }

    pub(crate) fn objects(&self) -> &O {
        &self.objects
    }

    pub(crate) fn keys(&self) -> &Keyring {
        &self.keys
    }

    pub(crate) fn known_cut(&self) -> &Mutex<Option<LoggedCut>> {
        &self.cut
    }

    /// What is wrong with the head, if it cannot be read. Later parts may then be lost unnoticed.
    pub fn lost_head(&self) -> Option<Damage> {
        self.lost_head
    }

    /// The files read so far that were damaged, and that their parity gave whole.
    pub fn decayed(&self) -> Vec<String> {
        self.decayed.lock().iter().cloned().collect()
    }

    pub(crate) fn note_decay(&self, file: &File) {
        self.decayed.lock().extend(file.is_decayed.then(|| file.name.clone()));
    }

    /// Finds the archive's end, and returns the header that states it. That goes at least as far as
    /// the head says. Call it before reading: even if it fails, it has found what can be.
    pub fn last(&self) -> Result<Header, ArchiveError> {
        let end_of =
            |it: &Option<Header>| it.as_ref().map_or(Position::ORIGIN, |it| it.after.position);
        let starts = self.listed.keys().next_back().into_iter().chain(&self.head.last_part);
        let mut part = None;
        for after in starts.copied().collect::<BTreeSet<_>>() {
            let found = match self.stored(after) {
                // It starts inside a sound part, so only `check_strays` minds.
                Err(ArchiveError::Damaged { .. }) if after < end_of(&part) => continue,
                stored => Some(stored?.header),
            };
            part = if end_of(&found) > end_of(&part) { found } else { part };
        }
        let mut fault = None;
        for _ in 0..END_TRIES {
            self.small.lock().clear();
            while let Some(next) = if_there(self.stored(end_of(&part)))? {
                part = Some(next.header);
            }
            let (small, damage) = self.read_small(end_of(&part))?;
            let last = small.values().next_back().map(|it| it.header.clone()).or(part.clone());
            *self.small.lock() = small;
            if end_of(&last) >= self.head.reached.position {
                return last.ok_or_else(|| ArchiveError::Empty(self.objects.to_string()));
            }
            let lost = match end_of(&last) < self.head.joined {
                true => Damage::Missing.of(part_name(end_of(&last))),
                false => Small::missing(end_of(&last).next()),
            };
            fault = Some(damage.unwrap_or(lost));
        }
        Err(fault.expect("it has tried"))
    }

    /// Makes the entries up to `position` readable. It looks for small parts only if it must.
    pub fn reach(&self, position: Position) -> Result<(), ArchiveError> {
        let last =
            if self.head.joined >= position { position } else { self.last()?.after.position };
        (last >= position).then_some(()).ok_or(ArchiveError::Outside { requested: position, last })
    }

    /// The small parts that go on from `end` with no gap, and the first damage among the others.
    fn read_small(
        &self,
        mut end: Position,
    ) -> Result<(BTreeMap<Position, Stored>, Option<ArchiveError>), ArchiveError> {
        let listed = blocking(Small::list(&self.objects, end, usize::MAX))?;
        let read = |small: &Small| blocking(small.read(&self.objects, self.cluster()));
        let all: Vec<_> = std::thread::scope(|scope| {
            let shares = listed.chunks(listed.len().div_ceil(MAX_READERS).max(1));
            let start = |share| scope.spawn(move || Vec::from_iter(<[_]>::iter(share).map(read)));
            let readers: Vec<_> = shares.map(start).collect();
            readers.into_iter().flat_map(|it| it.join().expect("reading does not panic")).collect()
        });
        let (mut sound, mut damage, mut used) = (Vec::new(), None, BTreeMap::new());
        for outcome in all {
            match outcome {
                Ok(stored) => sound.push(stored),
                Err(error @ ArchiveError::Damaged { .. }) => damage = damage.or(Some(error)),
                Err(error) => return Err(error),
            }
        }
        sound.sort_by_key(|it| it.header.before.position);
        for stored in sound {
            if (stored.header.before.position..stored.header.after.position).contains(&end) {
                self.note_decay(&stored.file);
                used.insert(std::mem::replace(&mut end, stored.header.after.position), stored);
            }
        }
        Ok((used, damage))
    }

    /// Whether the keys open the part whose header [`Archive::last`] gave.
    pub fn opens(&self, last: &Header) -> Result<bool, ArchiveError> {
        let small = self.small.lock().keys().next_back().copied();
        Ok(self.stored(small.unwrap_or(last.before.position))?.opens_with(&self.keys))
    }

    /// Reads the part that follows `after`, and then asks again if `open` finds fault with it.
    fn read_part<T>(
        &self,
        after: Position,
        open: impl Fn(Stored) -> Result<T, ArchiveError>,
    ) -> Result<T, ArchiveError> {
        let (name, small) = (part_name(after), self.small.lock().get(&after).cloned());
        if let Some(small) = small {
            return open(small);
        }
        let (is_decayed, part) = blocking(objects::read(&self.objects, &name, |file| {
            Ok((
                file.is_decayed,
                open(Stored::decode(file, Kind::Part, Some(self.cluster()), after)?)?,
            ))
        }))?;
        self.decayed.lock().extend(is_decayed.then_some(name));
        Ok(part)
    }

    fn stored(&self, after: Position) -> Result<Stored, ArchiveError> {
        self.read_part(after, Ok)
    }

    /// The part that follows `after`, or failing that, one that overlaps there.
    fn covering<T>(
        &self,
        after: Position,
        open: impl Fn(Stored) -> Result<T, ArchiveError>,
    ) -> Result<T, ArchiveError> {
        let error = match self.read_part(after, &open) {
            Err(error) if error.is_loss() => error,
            outcome => return outcome,
        };
        // Past the head's last part no earlier one is needed, so a look beyond the end is cheap.
        let earliest = self.head.last_part.filter(|_| after >= self.head.joined);
        let listed = self.listed.range(..after).rev().map(|it| *it.0);
        let small = self.small.lock().range(..after).next_back().map(|it| *it.0);
        let starts: Vec<_> =
            small.into_iter().chain(listed.take_while(|&it| Some(it) >= earliest)).collect();
        let load = |start| self.stored(start);
        open(
            overlap::find(&self.objects, (&starts, after.next()), load, |it| &it.header)?
                .ok_or(error)?,
        )
    }

    fn fetch(&self, after: Position) -> Result<Arc<Part>, ArchiveError> {
        let mut part = self.covering(after, |stored| {
            let cut = match stored.hollow_to() {
                Position::ORIGIN => None,
                hollow_to => self.cut_reaching(hollow_to)?,
            };
            Part::open(stored, &self.keys, LoggedCut::reach(cut))
        })?;
        part.skip_to(after);
        Ok(Arc::new(part))
    }

    /// Where the last known part that begins by `position` starts.
    fn likely_start(&self, position: Position) -> Option<Position> {
        let listed = self.listed.range(..position).next_back().map(|(&after, _)| after);
        listed.max(self.small.lock().range(..position).next_back().map(|it| *it.0))
    }

    /// The part that holds `position`, out of turn, and on the assumption of a cut at `cut`. `None` if
    /// the archive ends before it.
    pub(crate) fn seek(
        &self,
        position: Position,
        cut: Position,
    ) -> Result<Option<Part>, ArchiveError> {
        let mut after = self.likely_start(position).unwrap_or_default();
        loop {
            match self.covering(after, |stored| Part::open(stored, &self.keys, cut)) {
                Ok(part) if part.header.after.position >= position => return Ok(Some(part)),
                Ok(part) => after = part.header.after.position,
                Err(error) if error.is_loss() && position > self.head.reached.position => {
                    return Ok(None);
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// The part that holds `position`, once a checkpoint that `keys` signed has vouched for its entries.
    /// It reads only the parts around that, and is no part of the checking in order.
    pub fn seek_signed(
        &self,
        position: Position,
        keys: &PublicKeys,
    ) -> Result<Arc<Part>, ArchiveError> {
        let audited = std::mem::take(&mut *self.audited.lock());
        let check = || {
            self.skip_to(position.previous(), keys)?;
            self.check_to(position)?;
            let part = self.holding(position)?;
            part.header.check_signature(keys).map(|()| part)
        };
        let outcome = check();
        *self.audited.lock() = audited;
        outcome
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

    /// Takes the signed word of the last part that ends by `position` for all before it, so that
    /// reading can begin there. Small parts do not count, since they may be deleted.
    pub fn skip_to(
        &self,
        position: Position,
        keys: &PublicKeys,
    ) -> Result<Option<Arc<Part>>, ArchiveError> {
        let mut within = position.min(self.head.joined);
        while within > Position::ORIGIN {
            let part = self.holding(within)?;
            if part.header.after.position <= position {
                part.header.check_signature(keys)?;
                *self.audited.lock() = End::trusting(&part.header);
                return Ok(Some(part));
            }
            within = part.header.before.position;
        }
        Ok(None)
    }

    /// Checks a part against those before it, if it is the next to be checked.
    fn admit(&self, part: &Part) -> Result<(), ArchiveError> {
        let mut audited = self.audited.lock();
        if audited.tip.position == part.header.before.position {
            self.note_strays(part.header.before.position, &part.header);
            if part.contradicts(self.head.reached) {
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
        let small = self.small.lock();
        let small =
            small.range(range.clone()).map(|(&start, it)| (start, it.file.bytes.len() as u64));
        for (start, size) in
            self.listed.range(range).map(|(&start, &size)| (start, size)).chain(small)
        {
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

    fn note_strays(&self, after: Position, header: &Header) {
        let inside = self.listed.range(after.next()..header.after.position);
        self.strays.lock().extend(inside.map(|(&after, _)| after));
    }

    /// Checks the files that start inside the parts read so far. No restore needs them.
    pub fn check_strays(&self) -> Result<(), ArchiveError> {
        let strays = self.strays.lock().clone();
        strays.into_iter().try_for_each(|after| match self.stored(after) {
            Err(ArchiveError::Damaged { file, .. }) => Err(Damage::Stray.of(file)),
            stored => stored.map(drop),
        })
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
        let (mut tip, mut cut) = (Tip::ORIGIN, Position::ORIGIN);
        while tip.position < last {
            let stored = self.covering(tip.position, Ok)?;
            if stored.hollow_to() > cut {
                cut = LoggedCut::reach(self.claimed_cut()?);
            }
            stored.check_covered(cut)?;
            let Stored { header, file, .. } = stored;
            if header.before.position == tip.position && header.before != tip {
                return Err(Damage::Unjoined.of(file.name));
            }
            self.note_strays(tip.position, &header);
            keys.map_or(Ok(()), |keys| header.check_signature(keys))?;
            tip = header.after;
        }
        Ok(())
    }

    /// The part that holds `position`, which must be from 1 to the last.
    pub fn holding(&self, position: Position) -> Result<Arc<Part>, ArchiveError> {
        let listed = self.likely_start(position);
        let start = match self.recent.lock().as_ref().map(|part| &part.header) {
            Some(it) if it.after.position < position => listed.max(Some(it.after.position)),
            Some(it) if it.before.position < position => Some(it.before.position),
            _ => listed,
        };
        let mut part = self.load(start.unwrap_or_default())?;
        while part.header.after.position < position {
            part = self.load(part.header.after.position)?;
        }
        Ok(part)
    }
}

impl Archive {
    /// Where it is, with its keys wrapped for the holders of this public key.
    pub fn settings_for(&self, holders: [u8; 32]) -> Result<Settings, ArchiveError> {
        let places = vec![self.objects.full_name()?];
        Ok(Settings::new(self.cluster(), places, &self.keys, (0, [holders])))
    }
}

fn unreadable(error: ArchiveError) -> EntriesError {
    EntriesError::Unreadable(error.to_string())
}

impl<O: Objects + Sync> Entries for Archive<O> {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let part = self.holding(after.next().min(last).max(Position::ORIGIN.next()));
        part.map_err(unreadable)?.kept(after, last).into_entries()
    }

    fn cut(&self) -> Result<Option<LoggedCut>, EntriesError> {
        Archive::cut(self).map_err(unreadable)
    }

    fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, EntriesError> {
        Archive::base_piece(self, (cut, None), number).map_err(unreadable)
    }
}

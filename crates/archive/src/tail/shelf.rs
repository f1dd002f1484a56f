//! One archive, read a part at a time and without listing all of it.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use daybook_format::probe::planted;
use daybook_format::protocol::cut::LoggedCut;
use daybook_format::{ClusterId, Position, Tip};
use daybook_proof::PublicKeys;
use parking_lot::Mutex;

use super::excerpt::{Excerpt, read_block};
use crate::cut::{marker_name, read_index, read_marker, read_piece};
use crate::file::{File, Kind, part_name};
use crate::head::Head;
use crate::objects::{self, Listed, list_parts};
use crate::part::within;
use crate::stored::{Header, Stored};
use crate::{ArchiveError, Damage, End, Keyring, Objects, Part, blocking, overlap};

/// A listing starts this many entries back, and then this many times as far, until it finds parts.
const FIRST_REACH: u64 = 1 << 20;
const REACH_FACTOR: u64 = 16;
const PAGE: usize = 1000;
/// How many earlier parts are searched for a lost one's entry, before another archive is asked.
const STARTS: usize = 1000;
/// Readers of single blocks share one listing for each span of this many entries.
const LISTED_TOGETHER: u64 = 1 << 20;
const KEPT_LISTINGS: usize = 1024;
/// A request for a part of this size takes far longer than its bytes do. A quiet cluster has many.
const SHORT_BYTES: usize = 64 << 10;
/// The most short parts that are read ahead at once.
pub(super) const RUN_PARTS: usize = 64;

/// A failure is shared too, or each reader would wait for a silent archive in turn. A shelf that has
/// failed is opened anew.
type Listing = Arc<OnceLock<Result<Vec<Position>, String>>>;

/// Its `objects` must block.
pub struct Shelf<O> {
    pub objects: O,
    pub cluster: ClusterId,
    pub keys: Keyring,
    /// `None` if the caller checks the entries itself.
    pub signers: Option<PublicKeys>,
    /// The latest in the reader's own log. A part may be hollow only that far.
    pub cut: Option<LoggedCut>,
    /// By the position that each span follows. They are only hints: a block's header says what it holds.
    listings: Mutex<BTreeMap<u64, Listing>>,
    /// Held while a whole part is in memory for the sake of one tip.
    whole: Mutex<()>,
}

impl<O: Objects> Shelf<O> {
    pub fn new(objects: O, cluster: ClusterId, keys: Keyring, signers: Option<PublicKeys>) -> Self {
        Self {
            objects,
            cluster,
            keys,
            signers,
            cut: None,
            listings: Mutex::default(),
            whole: Mutex::default(),
        }
    }

    /// How far its head says that it goes.
    pub(super) fn reached(&self) -> Result<Head, ArchiveError> {
        let (head, _) = blocking(Head::read(&self.objects))?;
        head.check_cluster(&self.objects, self.cluster).map(|()| head)
    }

    fn open(&self, file: File, after: Position) -> Result<Part, ArchiveError> {
        // Anyone could have made one, since it takes no key.
        if file.is_plain() {
            return Err(Damage::Altered.of(file.name));
        }
        let stored = Stored::decode(file, Kind::Part, Some(self.cluster), after)?;
        self.signers.iter().try_for_each(|keys| stored.header.check_signature(keys))?;
        Part::open(stored, &self.keys, LoggedCut::reach(self.cut))
    }

    fn load(&self, after: Position) -> Result<Part, ArchiveError> {
        blocking(objects::read(&self.objects, &part_name(after), |file| self.open(file, after)))
    }

    /// The short parts that follow a short one, as far as `last`, fetched several at a time. Each is
    /// chained to the one before. They end at anything amiss, which is left to [`Self::holding`].
    pub(super) fn run_after(&self, first: &Part, last: Position) -> Vec<Part> {
        let (mut run, mut end) = (Vec::new(), first.header.after);
        if end.position >= last || !is_short(first) {
            return run;
        }
        let listed = blocking(list_parts(&self.objects, end.position, RUN_PARTS));
        let wanted = (listed.into_iter().flatten())
            .take_while(|(after, file)| *after < last && file.bytes <= SHORT_BYTES as u64);
        let mut wanted = wanted.peekable();
        while wanted.peek().is_some_and(|(after, _)| *after == end.position) {
            let group = Vec::from_iter(wanted.by_ref().take(self.objects.width()));
            let get = async |objects: &O, (_, file): &(_, Listed)| objects.get(&file.name).await;
            for ((after, listed), read) in
                group.iter().zip(blocking(self.objects.at_once(&group, get)))
            {
                let file = read.ok().flatten().and_then(|it| File::check(&listed.name, it).ok());
                match file.and_then(|it| self.open(it, *after).ok()) {
                    Some(part) if part.header.before == end && is_short(&part) => {
                        end = part.header.after;
                        run.push(part);
                    }
                    _ => return run,
                }
            }
        }
        run
    }

    /// The positions that the last parts which begin by `last` follow, rising. The earliest of
    /// them begins by `first`.
    fn starts(&self, first: Position, last: Position) -> Result<Vec<Position>, ArchiveError> {
        let mut reach = FIRST_REACH;
        loop {
            let earliest = Position::new(first.get().saturating_sub(reach));
            let (mut from, mut starts) = (Some(earliest), Vec::new());
            while let Some(start) = from {
                let page = blocking(list_parts(&self.objects, start, PAGE))?;
                from = page.get(PAGE - 1).map(|it| it.0.next()).filter(|&next| next < last);
                starts.extend(page.into_iter().map(|it| it.0).filter(|&after| after < last));
            }
            if starts.first().is_some_and(|&after| after < first) {
                return Ok(starts);
            }
            if earliest <= Position::ORIGIN {
                return Ok([vec![Position::ORIGIN], starts].concat());
            }
            reach = reach.saturating_mul(REACH_FACTOR);
        }
    }

    /// The position that the part with this entry most likely follows.
    fn likely_start(&self, position: Position) -> Result<Position, ArchiveError> {
        let before = position.previous().get() / LISTED_TOGETHER * LISTED_TOGETHER;
        let mut listings = self.listings.lock();
        if listings.len() > KEPT_LISTINGS {
            listings.clear();
        }
        let listing = listings.entry(before).or_default().clone();
        drop(listings);
        let [first, last] = [1, LISTED_TOGETHER].map(|it| Position::new(before + it));
        let starts = listing.get_or_init(|| self.starts(first, last).map_err(|it| it.to_string()));
        let starts = starts.as_ref().map_err(|it| ArchiveError::failed("find", "a part")(it))?;
        Ok(*starts.iter().rfind(|&&after| after < position).expect("one is before the span"))
    }

    /// The block that has the entry at `position`, if it can be read by itself.
    pub fn block(&self, position: Position) -> Result<Option<Excerpt>, ArchiveError> {
        let name = part_name(self.likely_start(position)?);
        let found = blocking(read_block((&self.objects, &self.keys), &name, position))?;
        Ok(found.filter(|Excerpt { header, .. }| {
            header.cluster == self.cluster
                && header.is_vouched_for()
                && self.signers.iter().all(|keys| header.check_signature(keys).is_ok())
        }))
    }

    /// The header of a part that has the entry at `position`, and that part's tip there.
    pub(super) fn tip_at(&self, position: Position) -> Result<(Header, Tip), ArchiveError> {
        if let Some(Excerpt { header, block }) = self.block(position)? {
            return Ok((header, within(&block, position, position).after));
        }
        let _whole = self.whole.lock();
        let part = self.holding(position, false)?;
        let tip = part.tip_at(position);
        Ok((part.header, tip))
    }

    /// The tip at `position`, or the nearest after it, of a part that has `known`.
    pub(super) fn tip_before(&self, known: Tip, position: Position) -> Result<Tip, ArchiveError> {
        let _whole = self.whole.lock();
        let part = self.holding(known.position, false)?;
        let position = position.max(part.header.before.position);
        join(&part, known).map(|()| part.tip_at(position))
    }

    /// The part that has the entry at `position`. `is_first` hints that one begins with it.
    pub fn holding(&self, position: Position, is_first: bool) -> Result<Part, ArchiveError> {
        let go_on_from = |start| {
            let mut part = self.load(start)?;
            while part.header.after.position < position {
                part = self.load(part.header.after.position)?;
            }
            Ok::<_, ArchiveError>(part)
        };
        match is_first.then(|| self.load(position.previous())) {
            Some(Err(error)) if error.is_loss() => {}
            Some(outcome) => return outcome,
            None => {}
        }
        // A listing may leave some out, so it goes on by their names.
        let starts = self.starts(position, position)?.into_iter();
        let starts = Vec::from_iter(starts.rev().take(STARTS));
        let error = match go_on_from(starts[0]) {
            Err(error) if error.is_loss() => error,
            outcome => return outcome,
        };
        let load = |start| self.load(start);
        overlap::find(&self.objects, (&starts[1..], position), load, |it| &it.header)?.ok_or(error)
    }

    /// Reads `after + 1..=tip` in whole parts, as a restore would, and checks that they lead to `tip`.
    /// From the first entry, that includes the base which stands for any hollow parts.
    pub fn read_back(&self, after: Position, tip: Tip) -> Result<(), ArchiveError> {
        let after =
            if planted("trim-reads-last-part-only") { tip.position.previous() } else { after };
        let mut part = self.holding(after.next(), after == Position::ORIGIN)?;
        let (mut end, mut hollow_to) = (End::trusting(&part.header), Position::ORIGIN);
        loop {
            hollow_to = hollow_to.max(part.hollow_to);
            if part.file.is_decayed {
                return Err(Damage::Decayed.of(part.file.name));
            }
            if end.tip.position >= tip.position {
                join(&part, tip)?;
                let needs_base = after == Position::ORIGIN && hollow_to > Position::ORIGIN;
                return if needs_base { self.read_base_back(hollow_to) } else { Ok(()) };
            }
            part = self.holding(end.tip.position.next(), true)?;
            part.skip_to(end.tip.position);
            end.pass(&part)?;
        }
    }

    fn read_base_back(&self, hollow_to: Position) -> Result<(), ArchiveError> {
        let sound =
            |file: File| (!file.is_decayed).then_some(()).ok_or(Damage::Decayed.of(file.name));
        let marker = blocking(read_marker(&self.objects))?;
        let marker = marker.filter(|(it, _)| it.cut.position() >= hollow_to);
        let missing = || Damage::Missing.of(marker_name(LoggedCut::reach(self.cut)));
        let (LoggedCut { cut, .. }, file) = marker.ok_or_else(missing)?;
        let place = (&self.objects, &self.keys);
        let (index, index_file) = blocking(read_index(place, &cut))?;
        sound(file).and_then(|()| sound(index_file))?;
        index
            .numbers()
            .try_for_each(|it| sound(blocking(read_piece(place, (&cut, Some(&index)), it))?.1))
    }
}

fn is_short(part: &Part) -> bool {
    part.file.bytes.len().max(part.entries_bytes()) <= SHORT_BYTES
}

/// Checks a part that spans a tip of the log against it.
pub fn join(part: &Part, tip: Tip) -> Result<(), ArchiveError> {
    match part.contradicts(tip) && !planted("trim-joins-nothing") {
        true => Err(ArchiveError::OtherHistory(tip.position)),
        false => Ok(()),
    }
}

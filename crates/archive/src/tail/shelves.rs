//! The entries below a replica's floor, from any archive that gives them.
//!
//! An entry is given only from a part that is [proved](super::descent) to lead to the floor. Of one that
//! the log's cut has destroyed only the leaf is given, whether or not its part has been hollowed yet.

use std::collections::VecDeque;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use daybook_format::probe::{planted, reached};
use daybook_format::protocol::cut::{Cut, Leaves, LoggedCut};
use daybook_format::protocol::{Answer, Stretch};
use daybook_format::{ClusterId, Hash, Position, Tip};
use daybook_log::ArchivedLog;
use daybook_proof::{Frontier, Kept, Name, PublicKeys};
use parking_lot::Mutex;

use super::descent::{Proved, header_at, step_down};
use super::excerpt::Excerpt;
use super::shelf::{RUN_PARTS, Shelf, join};
use super::{Access, TrimError, Watch};
use crate::blocks::is_destroyed;
use crate::cut::read_piece;
use crate::part::within;
use crate::{ArchiveError, End, Keyring, Part, blocking};

/// Each takes about 50 MiB.
const KEPT_PARTS: usize = 4;
/// Short parts that no reader has come to yet. That is a run for each of several readers.
const PARTS_AHEAD: usize = 4 * RUN_PARTS;
/// Once this many of the last twice as many single entries were in one part, it is loaded whole.
const PICKS_BEFORE_WHOLE: usize = 64;
/// While an archive has kept anyone waiting for this long, the others are asked first.
const OVERDUE: Duration = Duration::from_secs(1);

pub struct Shelves<A: Access> {
    access: A,
    pub(super) cluster: ClusterId,
    checkpoint_key: Option<[u8; 32]>,
    /// Which archive it asks first. Replicas differ in that, so one silent archive holds up only some.
    turn: usize,
    sources: Mutex<Vec<Arc<Source<A::Objects>>>>,
    /// The one used last comes first. Each has the floor under which it was loaded.
    parts: Mutex<VecDeque<(Arc<Part>, Position)>>,
    /// The same for those that were read ahead, until a reader comes to them.
    ahead: Mutex<VecDeque<(Arc<Part>, Position)>>,
    /// The part of each entry that was lately read by itself, the latest first.
    picked: Mutex<VecDeque<RangeInclusive<Position>>>,
    proved: Proved,
    cut: Mutex<Option<LoggedCut>>,
}

struct Source<O> {
    url: String,
    /// This one, or the one that it was restored from.
    cluster: ClusterId,
    keys: Option<Keyring>,
    /// With the floor under which it was opened, since its listings end about there.
    shelf: Mutex<Option<(Arc<Shelf<O>>, Tip)>>,
    /// Locked while a part is loaded, so that many readers of one part load it once.
    loading: Mutex<()>,
    has_failed: AtomicBool,
    /// When each visit that is under way began.
    visits: Mutex<Vec<Instant>>,
}

impl<O> Source<O> {
    /// After a failure its shelf is opened anew.
    fn visit<T>(&self, work: impl FnOnce() -> Result<T, TrimError>) -> Result<T, TrimError> {
        let began = Instant::now();
        self.visits.lock().push(began);
        let outcome = work();
        self.has_failed.store(outcome.is_err(), Relaxed);
        self.visits.lock().extract_if(.., |it| *it == began).next();
        outcome.inspect_err(|_| *self.shelf.lock() = None)
    }

    fn is_overdue(&self) -> bool {
        self.visits.lock().iter().any(|it| it.elapsed() >= OVERDUE)
    }
}

impl<A: Access> Shelves<A> {
    /// Parts must be signed by `checkpoint_key`, if it is given.
    pub fn new(
        access: A,
        cluster: ClusterId,
        checkpoint_key: Option<[u8; 32]>,
        turn: usize,
    ) -> Self {
        Self {
            access,
            cluster,
            checkpoint_key,
            turn,
            sources: Mutex::default(),
            parts: Mutex::default(),
            ahead: Mutex::default(),
            picked: Mutex::default(),
            proved: Proved::default(),
            cut: Mutex::default(),
        }
    }

    /// Reads its archives from now on.
    pub fn follow(&self, watch: &Watch) {
        let mut sources = Vec::new();
        for settings in watch.parent.iter().chain(&watch.settings) {
            let (cluster, keys) = (settings.cluster, self.access.keys(settings));
            sources.extend(settings.places.iter().map(|url| {
                let (url, keys) = (url.clone(), keys.clone());
                let (shelf, loading, has_failed, visits) = Default::default();
                Arc::new(Source { url, cluster, keys, shelf, loading, has_failed, visits })
            }));
        }
        // Its own archives may still be filling from the parent's, so that stays first.
        let turn = self.turn.checked_rem(sources.len()).filter(|_| watch.parent.is_none());
        sources.rotate_left(turn.unwrap_or(0));
        *self.cut.lock() = watch.cut;
        *self.sources.lock() = sources;
    }

    /// Opens anew each of its own archives that `is_meant`, and stops at the first with which `check` finds fault.
    /// They must also be apart, since a name can come to lead anywhere.
    pub(super) fn check_each(
        &self,
        is_meant: impl Fn(&String) -> bool,
        mut check: impl FnMut(&Shelf<A::Objects>) -> Result<(), ArchiveError>,
    ) -> Result<(), TrimError> {
        let sources = self.sources.lock().clone();
        let meant = sources.iter().filter(|it| it.cluster == self.cluster && is_meant(&it.url));
        meant.clone().try_for_each(|it| {
            it.visit(|| check(&self.open(it)?).map_err(TrimError::at(&it.url)))
        })?;
        let urls: Vec<_> = meant.map(|it| it.url.as_str()).collect();
        self.access.check_apart(&urls).map_err(TrimError::NotApart)
    }

    fn open(&self, source: &Source<A::Objects>) -> Result<Shelf<A::Objects>, TrimError> {
        let keys = source.keys.clone().ok_or(TrimError::NoKey)?;
        let objects = self.access.open(&source.url).map_err(TrimError::at(&source.url))?;
        let signers = self.checkpoint_key.map(|key| {
            let mut signers = PublicKeys::default();
            signers.add(Name::of_log(source.cluster), key);
            signers
        });
        let mut shelf = Shelf::new(objects, source.cluster, keys, signers);
        shelf.cut = self.cut();
        Ok(shelf)
    }

    /// What a part has beyond the floor was joined to nothing, so a higher floor cannot use it.
    fn kept(&self, floor: Tip, position: Position) -> Option<Arc<Part>> {
        let mut parts = self.parts.lock();
        let holds = |(it, then): &(Arc<Part>, Position)| {
            it.header.before.position < position
                && it.spans(position)
                && *then >= floor.position.min(it.header.after.position)
        };
        let take = |from: &mut VecDeque<_>| from.remove(from.iter().position(holds)?);
        let part = take(&mut parts).or_else(|| take(&mut self.ahead.lock()))?;
        parts.push_front(part.clone());
        parts.truncate(KEPT_PARTS);
        Some(part.0)
    }

    /// The part that has the entry at `position`, which is at most the floor. Its reader will go on
    /// to `last`.
    fn holding(&self, floor: Tip, position: Position, last: Position) -> Result<Arc<Part>, String> {
        if let Some(part) = self.kept(floor, position) {
            return Ok(part);
        }
        let (mut causes, mut tried) = (Vec::new(), Vec::new());
        while let Some(source) = self.sound_first().into_iter().find(|it| !tried.contains(&it.url))
        {
            // Only one reader at a time waits for an archive that has failed.
            let had_failed = source.has_failed.load(Relaxed);
            let loading =
                source.loading.try_lock_for(if had_failed { Duration::ZERO } else { OVERDUE });
            if let Some(part) = self.kept(floor, position) {
                return Ok(part);
            }
            if loading.is_none() && !had_failed {
                continue;
            }
            tried.push(source.url.clone());
            if loading.is_none() || (!had_failed && source.has_failed.load(Relaxed)) {
                causes.push(format!("the archive {} has just failed", source.url));
                continue;
            }
            match source.visit(|| self.load(&source, floor, position, last)) {
                Ok(part) => return Ok(part),
                Err(error) => causes.push(error.to_string()),
            }
            reached("trim-archive-passed-over");
        }
        Err(all_of(causes))
    }

    fn sound_first(&self) -> Vec<Arc<Source<A::Objects>>> {
        let mut sources = self.sources.lock().clone();
        sources.sort_by_cached_key(|it| (it.has_failed.load(Relaxed), it.is_overdue()));
        sources
    }

    /// One entry, without the rest of its part. `None` leaves it to [`Self::holding`].
    fn pick(&self, floor: Tip, position: Position) -> Option<Stretch> {
        let picks = self.picked.lock().iter().filter(|part| part.contains(&position)).count();
        (picks < PICKS_BEFORE_WHOLE && self.kept(floor, position).is_none()).then_some(())?;
        let source = self.sound_first().into_iter().find(|it| !it.has_failed.load(Relaxed))?;
        let found = source.visit(|| {
            let found =
                self.shelf(&source, floor)?.block(position).map_err(TrimError::at(&source.url))?;
            let found = found.filter(|it| it.header.after.position <= floor.position);
            found.map(|it| self.prove(&source, floor, it.header.after).map(|()| it)).transpose()
        });
        let Excerpt { header, block } = found.ok()??;
        reached("trim-block-read-alone");
        let mut picked = self.picked.lock();
        picked.push_front(header.before.position.next()..=header.after.position);
        picked.truncate(2 * PICKS_BEFORE_WHOLE);
        Some(within(&block, position.previous(), position))
    }

    fn shelf(
        &self,
        source: &Source<A::Objects>,
        floor: Tip,
    ) -> Result<Arc<Shelf<A::Objects>>, TrimError> {
        let mut kept = source.shelf.lock();
        let shelf = match kept.take() {
            Some((shelf, at)) if at == floor => shelf,
            _ => Arc::new(self.open(source)?),
        };
        Ok(kept.insert((shelf, floor)).0.clone())
    }

    /// Shows that the log which leads to `floor` has `tip`, which came from `source`.
    fn prove(&self, source: &Source<A::Objects>, floor: Tip, tip: Tip) -> Result<(), TrimError> {
        if planted("trim-joins-nothing") {
            return Ok(());
        }
        let mut known = self.proved.nearest(floor, tip.position);
        while known.position > tip.position {
            let header = self.ask_any(source, floor, |shelf| header_at(shelf, known))?;
            let step = |shelf: &_| step_down(shelf, (known, &header), tip.position);
            known = self.ask_any(source, floor, step)?;
            reached("trim-tip-proved");
            self.proved.add(known);
        }
        let is_other = || TrimError::at(&source.url)(ArchiveError::OtherHistory(tip.position));
        (known == tip).then_some(()).ok_or_else(is_other)
    }

    /// Asks `first`, and then any other archive that is not busy, since each may lack some parts.
    fn ask_any<T>(
        &self,
        first: &Source<A::Objects>,
        floor: Tip,
        question: impl Fn(&Shelf<A::Objects>) -> Result<T, ArchiveError>,
    ) -> Result<T, TrimError> {
        let ask = |source: &Source<A::Objects>| {
            question(&*self.shelf(source, floor)?).map_err(TrimError::at(&source.url))
        };
        ask(first).or_else(|error| {
            let mut others = self.sound_first().into_iter().filter(|it| it.url != first.url);
            others.find_map(|it| it.loading.try_lock().and_then(|_held| ask(&it).ok())).ok_or(error)
        })
    }

    fn load(
        &self,
        source: &Source<A::Objects>,
        floor: Tip,
        position: Position,
        last: Position,
    ) -> Result<Arc<Part>, TrimError> {
        let shelf = self.shelf(source, floor)?;
        let is_first =
            self.parts.lock().iter().any(|it| it.0.header.after.position.next() == position);
        let part = Arc::new(shelf.holding(position, is_first).map_err(TrimError::at(&source.url))?);
        let prove = |part: &Part| match part.spans(floor.position) {
            true => join(part, floor).map_err(TrimError::at(&source.url)),
            false => self.prove(source, floor, part.header.after),
        };
        // The chain carries the proof of a run's last part back to all that are before it.
        let run = shelf.run_after(&part, last.min(floor.position));
        if run.last().is_some_and(|it| prove(it).is_ok()) {
            run.iter().for_each(|it| self.proved.add(it.header.before));
            let mut ahead = self.ahead.lock();
            run.into_iter().rev().for_each(|it| ahead.push_front((it.into(), floor.position)));
            ahead.truncate(PARTS_AHEAD);
        } else {
            prove(&part)?;
        }
        let mut parts = self.parts.lock();
        parts.push_front((part.clone(), floor.position));
        parts.truncate(KEPT_PARTS);
        Ok(part)
    }

    /// As [`daybook_proof::Entries::edge`]. It goes from the signed edge at one part's end to that at
    /// the next one's, so both vouch for it.
    pub fn edge(&self, floor: Tip, size: Position) -> Result<(Tip, Frontier), String> {
        // Archives cut their parts in different places, so the earlier one may reach past `size`.
        let mut parts = vec![self.holding(floor, size, size)?];
        let mut start = End::default();
        while let Some(before) = parts.last().map(|part| part.header.before.position)
            && before > Position::ORIGIN
        {
            let earlier = self.holding(floor, before, before)?;
            if earlier.header.after.position <= size {
                start = End::trusting(&earlier.header);
                break;
            }
            parts.push(earlier);
        }
        let part = parts.pop().expect("it has one");
        let known = start.tip.position.since(part.header.before.position) as usize;
        let (early, late) = part.leaves[known..].split_at(size.since(start.tip.position) as usize);
        let grown = |mut edge: Frontier, leaves: &[_]| {
            leaves.iter().for_each(|&leaf| edge.push(leaf, |_, _| {}));
            edge
        };
        let edge = grown(start.edge, early);
        match grown(edge.clone(), late) == part.header.edge {
            true => Ok((part.tip_at(size), edge)),
            false => Err(crate::Damage::Unvouched.of(&part.file.name).to_string()),
        }
    }
}

/// Why no archive gave something.
fn all_of(causes: Vec<String>) -> String {
    if causes.is_empty() { "it knows of none yet".into() } else { causes.join("; ") }
}

impl<A: Access> ArchivedLog for Shelves<A> {
    fn read(&self, floor: Tip, after: Position, last: Position) -> Result<Answer, String> {
        // An answer is all entries or all leaves.
        let (first, cut) = (Position::ORIGIN.next(), LoggedCut::reach(self.cut()));
        let last =
            if after < cut { last.min(if after < first { first } else { cut }) } else { last };
        let picked = (last == after.next()).then(|| self.pick(floor, last)).flatten();
        let kept = match picked {
            Some(entry) => Kept::Entries(entry),
            None => self.holding(floor, after.next().min(last).max(first), last)?.kept(after, last),
        };
        Ok(match kept {
            Kept::Entries(Stretch { before, entries, after })
                if before != after && is_destroyed(last, cut) =>
            {
                let hashes = entries.entries().flatten().map(Hash::leaf).collect();
                Answer::Leaves(Leaves { before, hashes, after })
            }
            kept => kept.into_answer(),
        })
    }

    fn cut(&self) -> Option<LoggedCut> {
        *self.cut.lock()
    }

    fn base_piece(&self, cut: &Cut, number: u64) -> Result<Vec<u8>, String> {
        let mut causes = Vec::new();
        for source in self.sound_first() {
            let read = source.visit(|| {
                let Shelf { objects, keys, .. } = &self.open(&source)?;
                blocking(read_piece((objects, keys), (cut, None), number))
                    .map_err(TrimError::at(&source.url))
            });
            match read {
                Ok((piece, _)) => return Ok(piece),
                Err(error) => causes.push(error.to_string()),
            }
        }
        Err(all_of(causes))
    }
}

impl<A: Access> fmt::Debug for Shelves<A> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.sources.lock().iter().map(|source| &source.url)).finish()
    }
}

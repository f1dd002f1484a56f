//! The entries below a replica's floor, from any archive that gives them.

use std::collections::VecDeque;
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use daybook_format::probe::reached;
use daybook_format::protocol::Stretch;
use daybook_format::{ClusterId, Position, Tip};
use daybook_log::ArchivedLog;
use daybook_proof::{Frontier, Name, PublicKeys};
use parking_lot::Mutex;

use super::excerpt::Excerpt;
use super::shelf::{Shelf, join};
use super::{Access, TrimError, Watch};
use crate::part::within;
use crate::{ArchiveError, End, Keyring, Part};

/// Each takes about 50 MiB.
const KEPT_PARTS: usize = 4;
/// Once this many of the last twice as many single entries were in one part, it is loaded whole.
const PICKS_BEFORE_WHOLE: usize = 64;

pub struct Shelves<A: Access> {
    access: A,
    pub(super) cluster: ClusterId,
    checkpoint_key: Option<[u8; 32]>,
    /// Which archive it asks first. Replicas differ in that, so one silent archive holds up only some.
    turn: usize,
    sources: Mutex<Vec<Arc<Source<A::Objects>>>>,
    /// The one used last comes first. Each has the floor under which it was loaded.
    parts: Mutex<VecDeque<(Arc<Part>, Position)>>,
    /// The part of each entry that was lately read by itself, the latest first.
    picked: Mutex<VecDeque<RangeInclusive<Position>>>,
}

type Joined<O> = Option<(Arc<Shelf<O>>, Tip)>;

struct Source<O> {
    url: String,
    /// This one, or the one that it was restored from.
    cluster: ClusterId,
    keys: Option<Keyring>,
    /// `Some` once its part at that floor has joined this replica's chain, and until it next fails.
    /// It is locked while a part is loaded, so that many readers of one part load it once.
    shelf: Mutex<Joined<O>>,
    has_failed: AtomicBool,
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
            picked: Mutex::default(),
        }
    }

    /// Reads its archives from now on.
    pub fn follow(&self, watch: &Watch) {
        let mut sources = Vec::new();
        for settings in watch.parent.iter().chain(&watch.settings) {
            let (cluster, keys) = (settings.cluster, self.access.keys(settings));
            sources.extend(settings.places.iter().map(|url| {
                let (url, keys, shelf) = (url.clone(), keys.clone(), Mutex::new(None));
                Arc::new(Source { url, cluster, keys, shelf, has_failed: AtomicBool::new(false) })
            }));
        }
        // Its own archives may still be filling from the parent's, so that stays first.
        let turn = self.turn.checked_rem(sources.len()).filter(|_| watch.parent.is_none());
        sources.rotate_left(turn.unwrap_or(0));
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
            let outcome = check(&self.open(it)?).map_err(TrimError::at(&it.url));
            outcome.inspect_err(|_| it.has_failed.store(true, Relaxed))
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
        Ok(Shelf::new(objects, source.cluster, keys, signers))
    }

    /// What a part has beyond the floor was joined to nothing, so a higher floor cannot use it.
    fn kept(&self, floor: Tip, position: Position) -> Option<Arc<Part>> {
        let mut parts = self.parts.lock();
        let holds = |(it, then): &(Arc<Part>, Position)| {
            it.header.before.position < position
                && it.spans(position)
                && *then >= floor.position.min(it.header.after.position)
        };
        let part = parts.iter().position(holds).and_then(|place| parts.remove(place))?;
        parts.push_front(part.clone());
        Some(part.0)
    }

    /// The part that has the entry at `position`, which is at most the floor.
    fn holding(&self, floor: Tip, position: Position) -> Result<Arc<Part>, String> {
        if let Some(part) = self.kept(floor, position) {
            return Ok(part);
        }
        let (mut sources, mut causes) = (self.sources.lock().clone(), Vec::new());
        sources.sort_by_cached_key(|source| source.has_failed.load(Relaxed));
        for source in sources {
            // Only one reader at a time waits for an archive that has failed.
            let had_failed = source.has_failed.load(Relaxed);
            let shelf =
                if had_failed { source.shelf.try_lock() } else { Some(source.shelf.lock()) };
            if let Some(part) = self.kept(floor, position) {
                return Ok(part);
            }
            let Some(mut shelf) = shelf.filter(|_| had_failed || !source.has_failed.load(Relaxed))
            else {
                causes.push(format!("the archive {} has just failed", source.url));
                continue;
            };
            shelf.take_if(|_| had_failed);
            let loaded = self.load(&source, &mut shelf, floor, position);
            source.has_failed.store(loaded.is_err(), Relaxed);
            match loaded {
                Ok(part) => return Ok(part),
                Err(error) => causes.push(error.to_string()),
            }
            reached("trim-archive-passed-over");
        }
        Err(if causes.is_empty() { "it knows of none yet".into() } else { causes.join("; ") })
    }

    /// One entry, without the rest of its part. `None` leaves it to [`Self::holding`].
    fn pick(&self, floor: Tip, position: Position) -> Option<Stretch> {
        let picks = self.picked.lock().iter().filter(|part| part.contains(&position)).count();
        (picks < PICKS_BEFORE_WHOLE && self.kept(floor, position).is_none()).then_some(())?;
        let source = self.sources.lock().iter().find(|it| !it.has_failed.load(Relaxed))?.clone();
        let fail = |_: &TrimError| source.has_failed.store(true, Relaxed);
        let shelf = {
            let mut joined =
                Some(source.shelf.lock()).filter(|_| !source.has_failed.load(Relaxed))?;
            self.joined(&source, &mut joined, floor).inspect_err(fail).ok()?
        };
        let found = shelf.block(floor, position).map_err(TrimError::at(&source.url));
        let Excerpt { header, block } = found.inspect_err(fail).ok()??;
        reached("trim-block-read-alone");
        let mut picked = self.picked.lock();
        picked.push_front(header.before.position.next()..=header.after.position);
        picked.truncate(2 * PICKS_BEFORE_WHOLE);
        Some(within(&block, position.previous(), position))
    }

    fn joined(
        &self,
        source: &Source<A::Objects>,
        joined: &mut Joined<A::Objects>,
        floor: Tip,
    ) -> Result<Arc<Shelf<A::Objects>>, TrimError> {
        let shelf = match joined.take() {
            Some((shelf, at)) if at == floor => shelf,
            _ => {
                let shelf = self.open(source)?;
                let last = shelf.holding(floor.position, false);
                last.and_then(|part| join(&part, floor)).map_err(TrimError::at(&source.url))?;
                Arc::new(shelf)
            }
        };
        Ok(joined.insert((shelf, floor)).0.clone())
    }

    fn load(
        &self,
        source: &Source<A::Objects>,
        joined: &mut Joined<A::Objects>,
        floor: Tip,
        position: Position,
    ) -> Result<Arc<Part>, TrimError> {
        let shelf = self.joined(source, joined, floor)?;
        let is_first =
            self.parts.lock().iter().any(|it| it.0.header.after.position.next() == position);
        let part = Arc::new(shelf.holding(position, is_first).map_err(TrimError::at(&source.url))?);
        join(&part, floor).map_err(TrimError::at(&source.url))?;
        let mut parts = self.parts.lock();
        parts.push_front((part.clone(), floor.position));
        parts.truncate(KEPT_PARTS);
        Ok(part)
    }

    /// As [`daybook_proof::Entries::edge`]. It goes from the signed edge at one part's end to that at
    /// the next one's, so both vouch for it.
    pub fn edge(&self, floor: Tip, size: Position) -> Result<(Tip, Frontier), String> {
        // Archives cut their parts in different places, so the earlier one may reach past `size`.
        let mut parts = vec![self.holding(floor, size)?];
        let mut start = End::default();
        while let Some(before) = parts.last().map(|part| part.header.before.position)
            && before > Position::ORIGIN
        {
            let earlier = self.holding(floor, before)?;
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
            true => Ok((part.read(size, size).after, edge)),
            false => Err(crate::Damage::Unvouched.of(&part.file.name).to_string()),
        }
    }
}

impl<A: Access> ArchivedLog for Shelves<A> {
    fn read(&self, floor: Tip, after: Position, last: Position) -> Result<Stretch, String> {
        if last == after.next()
            && let Some(entry) = self.pick(floor, last)
        {
            return Ok(entry);
        }
        Ok(self
            .holding(floor, after.next().min(last).max(Position::ORIGIN.next()))?
            .read(after, last))
    }
}

impl<A: Access> fmt::Debug for Shelves<A> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.sources.lock().iter().map(|source| &source.url)).finish()
    }
}

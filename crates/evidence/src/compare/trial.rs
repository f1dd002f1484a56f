//! Asking the log whether this store is right about one disputed item.

mod base;

use daybook_format::protocol::cut::base_leaves_out;
use daybook_format::{Entry, KeyRange, Op, Position, Tip, reads};
use daybook_proof::{Entries, EntriesError, Walk};
use daybook_store::{Reader, Result, Stamp, StoreError, Version, View};

use self::base::{BaseSearch, unreadable};
use super::slice::Place;

/// What is said to be at the disputed place.
#[derive(Debug, PartialEq, Eq)]
enum Claim {
    Version(Option<Version>),
    Stamp(Stamp),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Right,
    Wrong(Position),
    /// A cut has destroyed what would decide it.
    Moot,
}

/// Above the horizon one entry decides. At or below it the question is which version was the
/// key's last, so every entry from there to the horizon is read. A cut's base stands for those that are gone.
#[derive(Debug)]
pub struct Trial {
    place: Place,
    horizon: Position,
    ours: Claim,
    /// By the entries up to `read`.
    logs: Claim,
    read: Option<Tip>,
    /// The cut whose base this store was made from.
    own_cut: Position,
    search: Option<BaseSearch>,
}

impl Trial {
    pub fn open(view: &View, place: Place, horizon: Position) -> Result<Self> {
        let snapshot = view.with_horizon(horizon)?.at(place.position().max(horizon))?;
        let floor = view.reads_floor();
        let ours = match &place {
            Place::Stamp(position) => Claim::Stamp(snapshot.stamp(*position)?),
            Place::Version { key, position }
                if reads::has_left(key, *position, floor)
                    || base_leaves_out(key, *position, view.cut()) =>
            {
                return Err(StoreError::ReadsLeft { floor });
            }
            Place::Version { key, position } => {
                let mut history = snapshot.history(&KeyRange::single(key))?;
                let mut found = None;
                while let Some(version) = history.next()? {
                    found = (version.position >= *position).then(|| version.to_version());
                }
                Claim::Version(found)
            }
        };
        let logs = match ours {
            Claim::Stamp(_) => Claim::Stamp(Stamp::default()),
            Claim::Version(_) => Claim::Version(None),
        };
        Ok(Self { place, horizon, ours, logs, read: None, own_cut: view.cut(), search: None })
    }

    pub fn position(&self) -> Position {
        self.place.position()
    }

    /// Reads one more stretch, or piece of a base. After an error it may be called again.
    pub fn step(&mut self, log: &dyn Entries) -> Result<Option<Verdict>, EntriesError> {
        let destroyed = match self.search.take() {
            Some(search) => return self.go_on_searching(log, search),
            // The entry may still be there, and have a label that this store rightly lacks.
            None if self.is_of_stamp_in_own_base() => self.own_cut,
            None => match self.read_entries(log) {
                Err(EntriesError::Destroyed(leaves)) => leaves.after.position,
                outcome => return outcome,
            },
        };
        self.search = Some(BaseSearch::begin(log, &self.place, destroyed)?);
        Ok(None)
    }

    fn is_of_stamp_in_own_base(&self) -> bool {
        matches!(self.place, Place::Stamp(it) if Position::ORIGIN < it && it <= self.own_cut)
    }

    fn go_on_searching(
        &mut self,
        log: &dyn Entries,
        mut search: BaseSearch,
    ) -> Result<Option<Verdict>, EntriesError> {
        if !search.step(log)? {
            self.search = Some(search);
            return Ok(None);
        }
        let BaseSearch { cut, lookup } = search;
        let Place::Version { key, position } = &self.place else {
            let mut kept = lookup.stamp().map_err(unreadable)?;
            let is_bare = kept.actor.is_empty() && kept.reason.is_empty();
            if let Claim::Stamp(ours) = &self.ours
                && is_bare
                && self.own_cut < cut.position()
            {
                kept = Stamp { time: kept.time, ..ours.clone() };
            }
            self.logs = Claim::Stamp(kept);
            return Ok(Some(self.verdict()));
        };
        if self.horizon < cut.position() || base_leaves_out(key, *position, cut.position()) {
            return Ok(Some(Verdict::Moot));
        }
        self.logs = Claim::Version(lookup.version().filter(|it| it.position >= *position));
        self.read = Some(cut.tip);
        Ok(None)
    }

    fn verdict(&self) -> Verdict {
        if self.ours == self.logs { Verdict::Right } else { Verdict::Wrong(self.position()) }
    }

    fn read_entries(&mut self, log: &dyn Entries) -> Result<Option<Verdict>, EntriesError> {
        let last = match &self.place {
            Place::Version { position, .. } => self.horizon.max(*position),
            Place::Stamp(position) => *position,
        };
        let mut walk = match self.read {
            Some(tip) => Walk::new(log, tip),
            None => Walk::from_position(log, self.position().previous()),
        };
        let stretch = walk.next(last)?.unwrap_or_default();
        for entry in stretch.entries.entries() {
            let entry = entry.and_then(Entry::decode);
            self.take(&entry.map_err(unreadable)?);
        }
        self.read = Some(walk.tip());
        Ok((walk.tip().position >= last).then(|| self.verdict()))
    }

    fn take(&mut self, Entry { header, body }: &Entry<'_>) {
        let Place::Version { key, .. } = &self.place else {
            let (actor, reason) = (body.label.actor.into(), body.label.reason.into());
            self.logs = Claim::Stamp(Stamp { time: header.time, actor, reason });
            return;
        };
        if let Some(write) = body.writes().find(|write| write.key == key) {
            let (position, op) = (header.position, write.op);
            let is_retained = op != Op::Delete || position > self.horizon;
            let version = Version { position, op, value: write.value.to_vec().into() };
            self.logs = Claim::Version(is_retained.then_some(version));
        }
    }
}

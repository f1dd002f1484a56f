//! Asking the log whether this store is right about one disputed item.

use daybook_format::{Entry, KeyRange, Op, Position, Tip, reads};
use daybook_proof::{Entries, EntriesError, Walk};
use daybook_store::{Reader, Result, Stamp, StoreError, Version, View};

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
}

/// Above the horizon one entry decides. At or below it the question is which version was the
/// key's last, so every entry from there to the horizon is read.
#[derive(Debug)]
pub struct Trial {
    place: Place,
    horizon: Position,
    ours: Claim,
    /// By the entries up to `read`.
    logs: Claim,
    read: Option<Tip>,
}

impl Trial {
    pub fn open(view: &View, place: Place, horizon: Position) -> Result<Self> {
        let snapshot = view.with_horizon(horizon)?.at(place.position().max(horizon))?;
        let floor = view.reads_floor();
        let ours = match &place {
            Place::Stamp(position) => Claim::Stamp(snapshot.stamp(*position)?),
            Place::Version { key, position } if reads::has_left(key, *position, floor) => {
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
        Ok(Self { place, horizon, ours, logs, read: None })
    }

    pub fn position(&self) -> Position {
        self.place.position()
    }

    /// Reads one more stretch. After an error it may be called again.
    pub fn step(&mut self, log: &dyn Entries) -> Result<Option<Verdict>, EntriesError> {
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
            self.take(&entry.map_err(|cause| EntriesError::Unreadable(cause.to_string()))?);
        }
        self.read = Some(walk.tip());
        let verdict =
            if self.ours == self.logs { Verdict::Right } else { Verdict::Wrong(self.position()) };
        Ok((walk.tip().position >= last).then_some(verdict))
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

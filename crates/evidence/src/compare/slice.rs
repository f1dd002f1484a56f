//! Slices: the pieces in which a store is compared.
//!
//! All that a store can be asked is put in one order: its retained versions by key and position,
//! then its stamps. A slice is a bounded stretch of that, read as a query reads, so it does not
//! depend on how far merging or cleanup has got.

use std::ops::ControlFlow::{self, Break, Continue};

use daybook_format::{Hash, KeyRange, Position, reads};
use daybook_store::{Reader, Result, View};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// A slice ends with the item that brings it to this size.
const SLICE_BYTES: usize = 1 << 20;
/// What an item counts for besides its contents.
const ITEM_BYTES: usize = 48;
const HASHED_AT_ONCE: usize = 16 << 10;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Place {
    Version { key: Vec<u8>, position: Position },
    Stamp(Position),
}

impl Place {
    /// Before every version of `key`, and so of every later key.
    pub fn before(key: Vec<u8>) -> Self {
        Self::Version { key, position: Position::ORIGIN }
    }

    pub fn position(&self) -> Position {
        let (Self::Version { position, .. } | Self::Stamp(position)) = self;
        *position
    }
}

/// The items that follow `after`, in the state at `position` with this horizon. It lacks the
/// records of reads that had left by then, and a store that has let more go refuses it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slice {
    pub position: Position,
    pub horizon: Position,
    /// If so, only what the entries after the horizon wrote.
    pub is_recent: bool,
    pub after: Place,
}

/// A version, or a stamp, which has no key.
struct Item<'a> {
    key: Option<&'a [u8]>,
    position: Position,
    /// The operation, or the time.
    number: u64,
    texts: [&'a [u8]; 2],
}

impl Item<'_> {
    fn place(&self) -> Place {
        match self.key {
            Some(key) => Place::Version { key: key.into(), position: self.position },
            None => Place::Stamp(self.position),
        }
    }

    fn write_to(&self, out: &mut Vec<u8>) {
        let [first, second] = self.texts.map(|text| text.len() as u64);
        let lengths = first << 32 | second << 1 | u64::from(self.key.is_some());
        out.extend(
            [self.position.get(), self.number, lengths].map(u64::to_le_bytes).as_flattened(),
        );
        self.texts.iter().for_each(|text| out.extend_from_slice(text));
    }
}

/// What one store holds in a slice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    pub digest: Hash,
    pub items: u64,
    /// Where the next slice starts, unless this was the last.
    pub end: Option<Place>,
}

/// Each item's place and hash.
pub type Listing = Vec<(Place, Hash)>;

impl Slice {
    pub fn summary(&self, view: &View) -> Result<Summary> {
        let (mut hasher, mut bytes, mut items) = (Sha256::new(), Vec::new(), 0);
        let end = self.visit(view, |item| {
            item.write_to(&mut bytes);
            items += 1;
            if bytes.len() >= HASHED_AT_ONCE {
                hasher.update(&bytes);
                bytes.clear();
            }
        })?;
        Ok(Summary { digest: Hash(hasher.chain_update(bytes).finalize().into()), items, end })
    }

    pub fn listing(&self, view: &View) -> Result<Listing> {
        let mut listing = Vec::new();
        self.visit(view, |item| {
            let mut bytes = Vec::new();
            item.write_to(&mut bytes);
            listing.push((item.place(), Hash(Sha256::digest(bytes).into())));
        })?;
        Ok(listing)
    }

    fn visit(&self, view: &View, mut visit: impl FnMut(&Item<'_>)) -> Result<Option<Place>> {
        let mut bytes = 0;
        let ended = self.walk(view, &mut |item| {
            visit(&item);
            bytes += ITEM_BYTES + item.texts[0].len() + item.texts[1].len();
            if bytes < SLICE_BYTES { Continue(()) } else { Break(item.place()) }
        })?;
        Ok(ended.break_value())
    }

    fn walk(
        &self,
        view: &View,
        take: &mut dyn FnMut(Item<'_>) -> ControlFlow<Place>,
    ) -> Result<ControlFlow<Place>> {
        view.with_horizon(self.horizon)?.at(self.position)?;
        let mut stamped = self.after.position();
        if let Place::Version { key, position } = &self.after {
            if *key < reads::batches().end {
                let after = if self.is_recent { self.horizon } else { Position::ORIGIN };
                view.check_reads_kept(after, self.position)?;
            }
            let rest = KeyRange { start: KeyRange::single(key).end, ..KeyRange::all() };
            // Raising the horizon jumps over the versions already done, however many they are.
            for (range, done) in [(KeyRange::single(key), *position), (rest, Position::ORIGIN)] {
                let horizon = done.min(self.position).max(self.horizon);
                let snapshot = view.with_horizon(horizon)?.at(self.position)?;
                let after = if self.is_recent { horizon } else { Position::ORIGIN };
                let mut history = snapshot.history_within(&range, after, self.position)?;
                while let Some(version) = history.next()? {
                    let (key, position) = (Some(version.key), version.position);
                    let item = Item {
                        key,
                        position,
                        number: version.op as u64,
                        texts: [version.key, version.value],
                    };
                    if position > done
                        && let end @ Break(_) = take(item)
                    {
                        return Ok(end);
                    }
                }
            }
            stamped = if self.is_recent { self.horizon } else { Position::ORIGIN };
        }
        for stamp in view.stamps(stamped).take(self.position.since(stamped) as usize) {
            let (position, stamp) = stamp?;
            let texts = [stamp.actor.as_bytes(), stamp.reason.as_bytes()];
            if let end @ Break(_) =
                take(Item { key: None, position, number: stamp.time.0 as u64, texts })
            {
                return Ok(end);
            }
        }
        Ok(Continue(()))
    }
}

/// The first place at which two listings of one slice differ.
pub fn first_difference(ours: &Listing, theirs: &Listing) -> Option<Place> {
    let same = ours.iter().zip(theirs).take_while(|(ours, theirs)| ours == theirs).count();
    [ours, theirs].into_iter().filter_map(|listing| Some(listing.get(same)?.0.clone())).min()
}

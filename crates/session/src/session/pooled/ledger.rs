//! What a projection remembers of the descriptions that it has given one client.
//!
//! A client may send any number of texts, so a ledger must drop entries. It drops only those that
//! can be worked out again, and keeps the schemas from which to do that. If too much is left, it
//! vouches for nothing more. So a full ledger never passes a described text off as a new one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use daybook_lock::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::forms::Forms;
use super::mark::Age;
use super::shapes::{Described, Shape, TextId};
use crate::Session;

const ALL_LEDGERS_BYTES: u64 = 64 << 20;
/// A ledger drops what it can each time that it has grown by so much.
const GROWTH_BYTES: usize = 128 << 10;
/// The most that a ledger keeps of what it cannot drop.
const KEPT_BYTES: usize = 1 << 20;
/// Each new text is planned once for each of a ledger's dropped origins.
const MAX_DROPPED_ORIGINS: usize = 16;

/// A text's forms and renewals are only ever forgotten together. A renewal alone would vouch for
/// a statement that its forms put in doubt.
#[derive(Default)]
pub(super) struct Entry {
    pub forms: Forms,
    /// A path and a catalog under which planning the text is known to give all that it was told.
    pub origin: Option<Age>,
    /// By [`Described`]: the shape that was told last, where the client's mark does not show it.
    renewals: [Option<Arc<[Shape]>>; 2],
}

impl Entry {
    pub fn renewal(&self, part: Described) -> Option<Arc<[Shape]>> {
        self.renewals[part as usize].clone()
    }

    pub fn renew(&mut self, part: Described, shape: Shape) {
        self.renewals[part as usize] = Some([shape].into());
    }

    fn bytes(&self) -> usize {
        let shapes = self.renewals.iter().flatten().flat_map(|shapes| shapes.iter());
        size_of::<(TextId, Self)>() + self.forms.bytes() + shapes.map(Shape::bytes).sum::<usize>()
    }
}

#[derive(Default)]
pub(super) struct Ledger {
    /// How many of the tellings that the client's mark counts are in these entries.
    pub tellings: u16,
    /// A text with no forms here may have been told those that it has under any of these.
    pub dropped_origins: BTreeSet<Age>,
    /// It has had to drop entries that cannot be worked out again, so any text may have two forms.
    pub has_overflowed: bool,
    entries: BTreeMap<TextId, Entry>,
    bytes: usize,
    /// What `bytes` was after the last shrinking.
    kept_bytes: usize,
}

impl Ledger {
    fn change(&mut self, text: TextId, change: impl FnOnce(&mut Entry, &mut u16)) {
        let found = self.entries.remove(&text);
        self.bytes -= found.as_ref().map_or(0, Entry::bytes);
        if self.bytes > self.kept_bytes + GROWTH_BYTES {
            self.shrink();
        }
        let mut entry = found.unwrap_or_default();
        change(&mut entry, &mut self.tellings);
        self.bytes += entry.bytes();
        self.entries.insert(text, entry);
    }

    fn shrink(&mut self) {
        let mut counts = BTreeMap::<Age, usize>::new();
        for origin in self.entries.values().filter_map(|entry| entry.origin) {
            *counts.entry(origin).or_default() += 1;
        }
        // Only an origin that frees much is worth one of the few places.
        let worthwhile = self.entries.len() / MAX_DROPPED_ORIGINS;
        for (origin, count) in counts {
            if count >= worthwhile && self.dropped_origins.len() < MAX_DROPPED_ORIGINS {
                self.dropped_origins.insert(origin);
            }
        }
        self.entries.retain(|_, entry| match entry.origin {
            Some(origin) => !self.dropped_origins.contains(&origin),
            None => !entry.forms.is_empty(),
        });
        self.bytes = self.entries.values().map(Entry::bytes).sum();
        if self.bytes > KEPT_BYTES {
            *self = Self { has_overflowed: true, ..Self::default() };
        }
        self.kept_bytes = self.bytes;
    }
}

pub(super) type SharedLedger = Arc<Mutex<Ledger>>;

#[derive(Clone)]
struct ByStatedBytes;

impl Weighter<u64, (SharedLedger, usize)> for ByStatedBytes {
    fn weight(&self, _: &u64, (_, bytes): &(SharedLedger, usize)) -> u64 {
        // A map's first node has room for many entries.
        (1024 + bytes) as u64
    }
}

/// By the number in each client's mark.
pub(super) struct Ledgers(Cache<u64, (SharedLedger, usize), ByStatedBytes>);

impl Default for Ledgers {
    fn default() -> Self {
        Self(Cache::with_weighter(4096, ALL_LEDGERS_BYTES, ByStatedBytes))
    }
}

impl Session {
    /// That of the present client, if this projection has one.
    pub(super) fn ledger(&self) -> Option<SharedLedger> {
        let client = self.guest.mark?.client;
        match &self.guest.ledger {
            Some((owner, ledger)) if *owner == client => Some(Arc::clone(ledger)),
            _ => Some(self.shared().descriptions.ledgers.0.get(&client)?.0),
        }
    }

    pub(super) fn read_entry<T>(&self, text: TextId, read: impl FnOnce(&Entry) -> T) -> Option<T> {
        self.ledger()?.lock().entries.get(&text).map(read)
    }

    /// `client` must be the present one. `change` is also given the ledger's count of tellings.
    pub(super) fn change_entry(
        &mut self,
        (client, text): (u64, TextId),
        change: impl FnOnce(&mut Entry, &mut u16),
    ) {
        let shared = self.ledger().unwrap_or_default();
        let bytes = {
            let mut ledger = shared.lock();
            ledger.change(text, change);
            ledger.bytes
        };
        self.shared().descriptions.ledgers.0.insert(client, (Arc::clone(&shared), bytes));
        self.guest.ledger = Some((client, shared));
    }
}

#[cfg(test)]
mod tests {
    use daybook_format::Position;
    use daybook_value::Type;

    use super::*;

    /// Each text has the origin that `origin_of` gives it. Returns the ledger and its largest size.
    fn filled(texts: u64, origin_of: impl Fn(u64) -> Option<u64>) -> (Ledger, usize) {
        let (mut ledger, mut largest) = (Ledger::default(), 0);
        let age = |path| Age { since: Position::ORIGIN, path };
        for text in 0..texts {
            ledger.change(text.into(), |entry, _| {
                entry.forms = Forms::of(&[Type::Int8], &[]);
                entry.origin = origin_of(text).map(age);
            });
            largest = largest.max(ledger.bytes);
        }
        let is_accounted_for = |text: u64| {
            ledger.entries.contains_key(&text.into())
                || origin_of(text).is_some_and(|it| ledger.dropped_origins.contains(&age(it)))
        };
        assert!(ledger.has_overflowed || (0..texts).all(is_accounted_for));
        assert!(ledger.dropped_origins.len() <= MAX_DROPPED_ORIGINS);
        (ledger, largest)
    }

    #[test]
    fn any_number_of_texts_fit_under_a_few_origins() {
        let (ledger, largest) = filled(100_000, |text| (text % 1000 != 0).then_some(text % 5));
        assert!(!ledger.has_overflowed);
        assert!(largest < 2 * GROWTH_BYTES, "{largest}");
    }

    #[test]
    fn a_text_is_kept_or_can_be_worked_out_until_the_ledger_overflows() {
        let origins: [fn(u64) -> Option<u64>; 3] = [|_| None, Some, |text| Some(text / 300)];
        for origin_of in origins {
            assert!(!filled(5_000, origin_of).0.has_overflowed);
            let (ledger, largest) = filled(40_000, origin_of);
            assert!(ledger.has_overflowed);
            assert!(largest < KEPT_BYTES + 2 * GROWTH_BYTES, "{largest}");
        }
    }
}

//! What a projection remembers of the descriptions that it has given one client.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_lock::Mutex;
use quick_cache::Weighter;
use quick_cache::sync::Cache;

use super::forms::Forms;
use super::shapes::{Described, Shape, TextId};
use crate::Session;

const ALL_LEDGERS_BYTES: u64 = 64 << 20;
/// A fuller ledger starts again, as if its projection had restarted.
const LEDGER_BYTES: usize = 128 << 10;

/// A text's forms and renewals are only ever forgotten together. A renewal alone would vouch for
/// a statement that its forms put in doubt.
#[derive(Default)]
pub(super) struct Entry {
    pub forms: Forms,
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
    entries: BTreeMap<TextId, Entry>,
    bytes: usize,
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
            let ledger = &mut *shared.lock();
            let found = ledger.entries.remove(&text);
            ledger.bytes -= found.as_ref().map_or(0, Entry::bytes);
            if ledger.bytes > LEDGER_BYTES {
                *ledger = Ledger::default();
            }
            let mut entry = found.unwrap_or_default();
            change(&mut entry, &mut ledger.tellings);
            ledger.bytes += entry.bytes();
            ledger.entries.insert(text, entry);
            ledger.bytes
        };
        self.shared().descriptions.ledgers.0.insert(client, (Arc::clone(&shared), bytes));
        self.guest.ledger = Some((client, shared));
    }
}

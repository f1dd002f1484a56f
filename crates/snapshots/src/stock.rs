//! A publisher's own copy of its last snapshots. Merges soon replace those files, and every miss of
//! every cache would then go to the archive.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::rc::Rc;

use daybook_store::{Export, Store};

/// The one that caches rest on, and the next.
const KEPT: usize = 2;

/// Cloning shares it. A store lends any file that is held.
#[derive(Clone, Default)]
pub struct Stock(Rc<RefCell<VecDeque<Export>>>);

impl Stock {
    pub(crate) fn add(&self, export: &Export) {
        let mut exports = self.0.borrow_mut();
        exports.push_front(export.clone());
        exports.truncate(KEPT);
    }

    /// Lets it all go, unless it is wanted and the disk has room for the whole store again.
    pub fn review(&self, store: &Store, is_wanted: bool) {
        let has_room = || store.free_bytes().is_none_or(|free| free >= store.stats().disk_bytes);
        if !(is_wanted && has_room()) {
            self.0.borrow_mut().clear();
        }
    }
}

//! What old views keep alive after the store is done with it, and how a snapshot lets go of that.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::layout::Head;
use crate::view::Parts;
use crate::{Reader, Snapshot, View};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Outdated {
    /// Of tails that have been flushed.
    pub memory_bytes: u64,
    /// Of files that have been merged away.
    pub disk_bytes: u64,
}

impl View {
    /// What `older` views hold together that this one does not.
    pub fn outdated_in<'a>(&self, older: impl IntoIterator<Item = &'a Self>) -> Outdated {
        let mut segments: BTreeSet<_> = self.parts.segments.iter().map(Arc::as_ptr).collect();
        let mut layouts = BTreeSet::from([Arc::as_ptr(&self.parts.layout)]);
        let mut files: BTreeSet<_> = self.parts.layout.files().into_keys().collect();
        let mut outdated = Outdated::default();
        for Parts { layout, segments: its, .. } in older.into_iter().map(|view| &*view.parts) {
            for segment in its.iter().filter(|it| segments.insert(Arc::as_ptr(it))) {
                outdated.memory_bytes += segment.memory_bytes() as u64;
            }
            if layouts.insert(Arc::as_ptr(layout)) {
                let new = layout.files().into_iter().filter(|(id, _)| files.insert(*id));
                outdated.disk_bytes += new.map(|(_, stored)| stored.file.bytes).sum::<u64>();
            }
        }
        outdated
    }
}

impl Snapshot {
    /// The same state with the same tip, read from the files and the tail of `newest`, under its
    /// horizon and those files' floor of reads. `None` if that view does not have it.
    pub fn renewed(&self, newest: &View) -> Option<Self> {
        let (own, horizon) = (self.view().head, self.horizon().max(newest.horizon()));
        let reads_floor = own.reads_floor.max(newest.parts.layout.head.reads_floor);
        let head = Head { horizon, reads_floor, ..own };
        let view = View { parts: Arc::clone(&newest.parts), head };
        let has_it = horizon <= self.position() && own.tip.position <= newest.tip().position;
        has_it.then(|| Self::new(view, self.position()))
    }

    /// One that holds nothing, and refuses every read. `None` unless the horizon of `newest` has
    /// passed it.
    pub fn expired(&self, newest: &View) -> Option<Self> {
        let expired_at = Some(newest.horizon()).filter(|&horizon| horizon > self.position())?;
        let parts =
            Parts { expired_at: Some(expired_at), ..Parts::new(Arc::default(), Vec::new()) };
        Some(Self::new(View { parts: Arc::new(parts), head: self.view().head }, self.position()))
    }
}

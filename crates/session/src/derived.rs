//! Statements' trees and plans. They can be made again from the text, so the oldest are evicted,
//! and nobody is refused for them however many statements are prepared, queued or kept.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use daybook_catalog::{Catalog, SearchPath};
use daybook_lock::{Mutex, RwLock};
use daybook_query::ast;

use crate::plans::Planned;

/// Catalog versions that one statement keeps a plan for, under each path and set of policies.
/// Auditors read several at once.
const PLANS_PER_STATEMENT: usize = 16;
/// An account may miss this much.
const UNMEASURED_BYTES: usize = 4 << 10;
/// What takes more than this part of the limit is large.
const LARGE_PART: usize = 128;

/// What is kept for one statement. It goes with the statement, if not before.
#[derive(Default)]
pub struct Derived {
    tree: Mutex<Option<Arc<ast::Statement>>>,
    /// By path, since each shop may have its own schema, and then oldest first. No list is empty.
    plans: RwLock<BTreeMap<SearchPath, Vec<Arc<Planned>>>>,
}

impl Derived {
    pub fn tree(&self) -> Option<Arc<ast::Statement>> {
        self.tree.lock().clone()
    }

    /// The newest that `fits`.
    pub fn plan(&self, path: &SearchPath, fits: impl Fn(&Planned) -> bool) -> Option<Arc<Planned>> {
        self.plans.read().get(path)?.iter().rfind(|plan| fits(plan)).cloned()
    }
}

/// Small things have `limit_bytes`, and large ones as much again, so that one long statement does
/// not evict everyone's plans. The newest of each stays, whatever its size.
pub struct Keeper {
    limit_bytes: usize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// The small and the large.
    queues: [Queue; 2],
    /// The greatest [`Catalog::age_bytes`] that a plan has been made with.
    catalog_age_bytes: u64,
}

#[derive(Default)]
struct Queue {
    entries: VecDeque<Entry>,
    /// Invariant: the sum of the entries', including those that have gone with their statements.
    bytes: usize,
}

#[derive(Default)]
struct Entry {
    owner: Weak<Derived>,
    /// `None` stands for the tree.
    plan: Option<(SearchPath, Weak<Planned>)>,
    bytes: usize,
}

impl Keeper {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, state: Mutex::default() }
    }

    pub fn keep_tree(&self, owner: &Arc<Derived>, tree: Arc<ast::Statement>, bytes: usize) {
        let _replaced = owner.tree.lock().replace(tree);
        self.add(Entry { owner: Arc::downgrade(owner), plan: None, bytes }, 0);
    }

    pub fn keep_plan(&self, owner: &Arc<Derived>, plan: &Arc<Planned>, catalog: &Catalog) {
        let mut by_path = owner.plans.write();
        let plans = by_path.entry(plan.path.clone()).or_default();
        let mut rivals = (0..plans.len()).filter(|&at| plans[at].guards().are_like(plan.guards()));
        let oldest = rivals.next().filter(|_| rivals.count() + 1 >= PLANS_PER_STATEMENT);
        let _oldest = oldest.map(|at| plans.remove(at));
        plans.push(Arc::clone(plan));
        drop(by_path);
        let bytes = plan.memory_bytes;
        let (owner, plan) =
            (Arc::downgrade(owner), Some((plan.path.clone(), Arc::downgrade(plan))));
        self.add(Entry { owner, plan, bytes }, catalog.age_bytes());
    }

    fn add(&self, mut entry: Entry, catalog_age_bytes: u64) {
        entry.bytes += UNMEASURED_BYTES;
        let (mut state, mut evicted) = (self.state.lock(), Vec::new());
        // Older plans hold on to whatever definitions have been replaced since they were made.
        if let replaced @ 1.. = catalog_age_bytes.saturating_sub(state.catalog_age_bytes) {
            state.catalog_age_bytes = catalog_age_bytes;
            for queue in &mut state.queues {
                let gap = Entry { bytes: replaced as usize, ..Entry::default() };
                queue.push(gap, self.limit_bytes, &mut evicted);
            }
        }
        let is_large = entry.bytes > self.limit_bytes / LARGE_PART;
        state.queues[usize::from(is_large)].push(entry, self.limit_bytes, &mut evicted);
        drop(state);
        daybook_memory::uncharged(|| evicted.into_iter().for_each(Entry::evict));
    }
}

impl Queue {
    fn push(&mut self, entry: Entry, limit_bytes: usize, evicted: &mut Vec<Entry>) {
        self.bytes += entry.bytes;
        while let Some(oldest) = self.entries.pop_front_if(|_| self.bytes > limit_bytes) {
            self.bytes -= oldest.bytes;
            evicted.push(oldest);
        }
        self.entries.push_back(entry);
    }
}

impl Entry {
    /// What it takes is freed after the lock is let go.
    fn evict(self) {
        let Some(owner) = self.owner.upgrade() else { return };
        if let Some((path, plan)) = self.plan {
            let is_it = |it: &mut Arc<Planned>| Arc::as_ptr(it) == plan.as_ptr();
            let mut by_path = owner.plans.write();
            let Some(plans) = by_path.get_mut(&path) else { return };
            let _plan = plans.extract_if(.., is_it).next();
            if plans.is_empty() {
                by_path.remove(&path);
            }
            drop(by_path);
        } else {
            let _tree = owner.tree.lock().take();
        }
    }
}

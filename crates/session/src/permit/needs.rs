//! What a plan reads, as far as is known before it runs.

use std::sync::{Arc, OnceLock};

use daybook_catalog::Catalog;
use daybook_evidence::read_log::ReadLogNames;
use daybook_format::Space;
use daybook_query::{Bound, RelationUse};
use daybook_system::SystemNames;

use super::grounds::{Grounds, grounds_of};
use super::monotone::only_widen;
use crate::host::is_activity;
use crate::request::Relied;

#[derive(Debug, Default)]
pub struct Needs {
    pub(super) bound: Bound,
    /// What its names stood for, as the record of a read has it.
    pub(crate) meaning: String,
    /// It may show more than the relations that it names: a log, the feed or a receipt.
    pub(super) shows_more: bool,
    /// It reads `pg_stat_activity`, which shows a superuser the sessions of other roles.
    pub(super) shows_sessions: bool,
    /// It reads the records of reads.
    pub(crate) shows_records: bool,
    pub(super) only_widens: OnceLock<bool>,
}

impl Needs {
    pub(crate) fn new((bound, meaning): (Bound, String), calls_receipt: bool) -> Arc<Self> {
        let reads = |has: fn(u32) -> bool| bound.virtual_tables.iter().any(|&(id, _)| has(id));
        let (shows_sessions, shows_records) = (reads(is_activity), reads(ReadLogNames::has));
        let shows_more = calls_receipt || shows_records || reads(SystemNames::has);
        Arc::new(Self {
            bound,
            meaning,
            shows_more,
            shows_sessions,
            shows_records,
            only_widens: OnceLock::new(),
        })
    }

    /// For an answer that has no plan at hand.
    pub(super) fn unknown() -> Arc<Self> {
        Arc::new(Self { shows_more: true, ..Self::default() })
    }

    /// Whether no new row of a lookup, and no new membership, can make its policies or views hide a row.
    pub(crate) fn only_widens(&self) -> bool {
        !self.shows_more && *self.only_widens.get_or_init(|| only_widen(&self.bound))
    }

    /// Its grounds under `then`, if it need not run to give them.
    pub(crate) fn fixed_grounds(&self, then: &Catalog) -> Option<Grounds> {
        (!self.finds_grounds() && !self.shows_sessions).then(|| grounds_of(&self.bound, Some(then)))
    }

    /// Whether some of its grounds are known only as it runs.
    pub(super) fn finds_grounds(&self) -> bool {
        self.shows_more || self.bound.guards.asks_roles || self.view_may_ask_roles()
    }

    /// A view's error keeps its value only for a role that may read the view's tables.
    pub(super) fn reads_views(&self) -> bool {
        !(self.bound.views.is_empty() && self.bound.guards.views.is_empty())
    }

    fn view_may_ask_roles(&self) -> bool {
        let Bound { views, host_calls, .. } = &self.bound;
        !views.is_empty() && host_calls.iter().any(|call| call.name == "pg_has_role")
    }

    /// Whether a new membership can make its policies or views hide a row.
    pub(crate) fn may_hide_from_members(&self) -> bool {
        self.bound.guards.asks_roles && !self.only_widens() || self.view_may_ask_roles()
    }

    /// The tables and views that it reads, those behind views too.
    pub(crate) fn relations(&self) -> impl Iterator<Item = Space> {
        self.bound.relations.iter().map(|used| used.id)
    }

    pub(crate) fn reads_rows_of(&self, table: Space) -> bool {
        self.bound.live_tables.contains(&table)
    }

    /// The tables of which it reads a column that only a commit fills.
    pub(crate) fn stamped_tables(&self) -> impl Iterator<Item = Space> {
        self.bound.stamped_tables.iter().copied()
    }

    /// Whether it reads history, the feed or a log, which have only what has committed.
    pub(crate) fn reads_committed_past(&self) -> bool {
        !self.bound.history.is_empty() || self.shows_more
    }

    pub(crate) fn reads_system_tables(&self) -> bool {
        !self.bound.virtual_tables.is_empty()
    }

    /// `None` if its relations do not account for all that it may show.
    pub(super) fn to_record(&self) -> Option<Vec<Relied>> {
        let relied =
            |used: &RelationUse| Relied { id: used.id.0, through: used.through.map(|it| it.0) };
        let is_whole = !self.shows_more && !self.shows_sessions;
        is_whole.then(|| self.bound.relations.iter().map(relied).collect())
    }
}

//! An answer that leaves after its statement began does so only while today's privileges allow it.
//!
//! Each run of a statement has a [`Permit`], which knows its [`Grounds`]. A request's record keeps those.

mod broad;
mod grounds;
mod leaving;
mod monotone;
mod needs;
mod widening;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Weak};
use std::time::Duration;

use daybook_catalog::{Catalog, Duty, RoleId, View, spaces};
use daybook_format::Position;
use daybook_lock::Mutex;
use daybook_projection::ReadAt;
use daybook_query::Bound;
use daybook_runtime::Instant;
use daybook_value::{Result, SqlError, SqlState};

pub(crate) use self::broad::{check_no_grant_lost, check_nothing_lost, check_same_roles};
pub(crate) use self::grounds::{
    Ground, Grounds, Judge, cells_of_policies, grounds_of_table, view_in,
};
use self::grounds::{ViewUse, grounds_of};
use self::leaving::Expiry;
pub use self::leaving::{Denial, OwnChange};
pub use self::needs::Needs;
use crate::caller::{Caller, Cancel};
use crate::job::Job;
use crate::request::Relied;
use crate::settings::ActingRole;

/// An answer that comes this soon leaves under the privileges that its statement began with.
pub(crate) const PROMPT_ANSWER: Duration = Duration::from_secs(1);

/// How much of a result that is kept whole may leave between two checks.
pub const UNCHECKED_BYTES: usize = 256 << 10;

/// Goes with one result.
#[derive(Clone)]
pub struct Permit {
    caller: Arc<Caller>,
    /// The one that it ran as, unless that is the caller's.
    role: Option<ActingRole>,
    pub(crate) needs: Arc<Needs>,
    /// The version of the committed catalog that it began under.
    allowed_at: Position,
    /// `None` if its plan alone gives its grounds.
    standing: Option<Arc<Standing>>,
    /// The entry of its transaction, if that changed the catalog.
    committed_by: Option<Position>,
    /// The number of its statement's job.
    job: u64,
    /// When that statement began.
    began: Instant,
    expiry: Option<Expiry>,
}

/// How things stood when a statement began, and what it has come upon since.
struct Standing {
    allowed_by: Arc<Catalog>,
    /// That catalog without its transaction's changes, if it has any.
    committed: Option<Arc<Catalog>>,
    /// `None` if nobody took note.
    found: Option<Mutex<Found>>,
}

#[derive(Clone, Default)]
pub(crate) struct Found {
    pub grounds: Grounds,
    /// The definitions that those were taken from.
    pub views: Vec<Arc<View>>,
}

/// Where a session's running statements note what they come upon, by the numbers of their jobs.
#[derive(Default)]
pub(crate) struct Finders(Mutex<BTreeMap<u64, Weak<Standing>>>);

impl Job {
    /// Call before showing what its plan does not name.
    pub(crate) fn rely_on(&self, ground: Ground) {
        self.note_found(|found| _ = found.grounds.insert(ground));
    }

    /// The same for a query that it runs.
    pub(crate) fn rely_on_query(&self, bound: &Bound, today: &Catalog) {
        self.note_found(|found| {
            found.grounds.extend(grounds_of(bound, Some(today)));
            for view in bound.views.iter().chain(&bound.guards.views) {
                found.views.extend((!found.views.contains(view)).then(|| Arc::clone(view)));
            }
        });
    }

    fn note_found(&self, note: impl FnOnce(&mut Found)) {
        let standing = self.caller.finders.0.lock().get(&self.number).and_then(Weak::upgrade);
        if let Some(found) = standing.as_ref().and_then(|it| it.found.as_ref()) {
            note(&mut found.lock());
        }
    }
}

impl Permit {
    /// Call before a job runs, with the catalog whose privileges apply, and its snapshot's.
    pub(crate) fn begin(job: &Job, needs: &Arc<Needs>, catalogs: [&Arc<Catalog>; 2]) -> Self {
        let permit = Self::new(job, needs, catalogs, Some(Found::default()));
        let takes_note = needs.finds_grounds() || needs.reads_views();
        if let Some(standing) = permit.standing.as_ref().filter(|_| takes_note) {
            let mut finders = job.caller.finders.0.lock();
            if finders.len().is_power_of_two() {
                finders.retain(|_, it| it.strong_count() > 0);
            }
            finders.insert(job.number, Arc::downgrade(standing));
        }
        permit
    }

    /// For a job that has run without one.
    pub(crate) fn belated(job: &Job, needs: &Arc<Needs>, catalogs: [&Arc<Catalog>; 2]) -> Self {
        Self::new(job, needs, catalogs, (!needs.finds_grounds()).then(Found::default))
    }

    /// For a stored answer that `today` has allowed. An older record does not say what it relied on.
    pub(crate) fn of_repeat(job: &Job, found: Option<Found>, today: &Arc<Catalog>) -> Self {
        Self::new(job, &Needs::unknown(), [today; 2], found)
    }

    /// For an error that has just been met, and may quote anything that its role could read.
    pub(crate) fn of_error(job: &Job, catalogs: [&Arc<Catalog>; 2]) -> Self {
        Self { began: Instant::now(), ..Self::new(job, &Needs::unknown(), catalogs, None) }
    }

    fn new(
        job: &Job,
        needs: &Arc<Needs>,
        [today, committed]: [&Arc<Catalog>; 2],
        found: Option<Found>,
    ) -> Self {
        let committed = (today.version() == Position::UNCOMMITTED).then_some(committed);
        let has_standing = committed.is_some()
            || needs.finds_grounds()
            || needs.shows_sessions
            || !needs.bound.views.is_empty()
            || !needs.bound.guards.is_empty();
        let standing = has_standing.then(|| {
            let (allowed_by, committed) = (Arc::clone(today), committed.cloned());
            Arc::new(Standing { allowed_by, committed, found: found.map(Mutex::new) })
        });
        Self {
            caller: Arc::clone(&job.caller),
            role: job.settings.acting_role(),
            needs: Arc::clone(needs),
            allowed_at: committed.unwrap_or(today).version(),
            standing,
            committed_by: None,
            job: job.number,
            began: job.started,
            expiry: None,
        }
    }

    /// Call once its job has run, with the catalog whose privileges applied.
    pub(crate) fn add_grounds(&mut self, grounds: Grounds, today: &Arc<Catalog>) {
        let mut found = self.found();
        found.grounds.extend(grounds);
        let committed = self.standing.as_ref().and_then(|it| it.committed.clone());
        let (allowed_by, found) = (Arc::clone(today), Some(Mutex::new(found)));
        self.standing = Some(Arc::new(Standing { allowed_by, committed, found }));
    }

    /// The catalog without its transaction's changes, if there were any.
    fn committed(&self) -> Option<&Catalog> {
        self.standing.as_ref()?.committed.as_deref()
    }

    /// Call when its transaction has committed, at `position` or before.
    pub(crate) fn note_commit(&mut self, position: Position) {
        if self.committed().is_some() {
            self.committed_by.get_or_insert(position);
        }
    }

    fn role(&self) -> RoleId {
        self.role.as_ref().map_or(self.caller.role, ActingRole::id)
    }

    /// All that it is known to have relied on so far.
    fn found(&self) -> Found {
        let (Needs { bound, .. }, standing) = (&*self.needs, self.standing.as_deref());
        let noted = standing.and_then(|it| Some(it.found.as_ref()?.lock().clone()));
        let Found { mut grounds, mut views } = noted.unwrap_or_default();
        let is_denial = |it: &Ground| matches!(it, Ground::HasRole { answer: false, .. });
        let is_asked_apart = bound.host_calls.iter().any(|call| call.name == "pg_has_role");
        grounds.retain(|it| !is_denial(it) || is_asked_apart || !self.needs.only_widens());
        grounds.extend(grounds_of(bound, standing.map(|it| &*it.allowed_by)));
        if self.needs.shows_records {
            // Under row security it was shown no statements.
            let is_guarded =
                |it: &Standing| it.allowed_by.check_never_guarded(self.role(), "").is_err();
            let ground =
                if standing.is_some_and(is_guarded) { Ground::Select } else { Ground::Log };
            grounds.insert(ground(spaces::READ_LOG));
        }
        let was_superuser = standing.is_some_and(|it| it.allowed_by.is_superuser(self.caller.role));
        grounds.extend((self.needs.shows_sessions && was_superuser).then_some(Ground::Superuser));
        let monitored = |it: &Standing| it.allowed_by.has_duty(self.role(), Duty::Monitor);
        if self.needs.shows_sessions && !was_superuser && standing.is_some_and(monitored) {
            let (group, kinds) = (Duty::Monitor.name().into(), "usage".into());
            grounds.insert(Ground::HasRole { group, kinds, answer: true });
        }
        views.extend(bound.views.iter().chain(&bound.guards.views).cloned());
        Found { grounds, views }
    }

    /// Its relations, for a request's record. `None` if they do not account for all that it may show.
    pub(crate) fn relations_to_record(&self) -> Option<Vec<Relied>> {
        self.needs.to_record().filter(|_| self.committed().is_none())
    }

    /// `kept` is its transaction's catalog, if the changes that it ran under are to be committed.
    pub(crate) fn grounds_to_record(&self, kept: Option<&Catalog>) -> Grounds {
        let grounds = self.found().grounds;
        let Some(committed) = self.committed() else { return grounds };
        grounds.into_iter().filter_map(|it| it.known_to(kept.unwrap_or(committed))).collect()
    }

    /// Like any read, it waits if this projection has not heard from the log lately.
    pub(crate) async fn check(&self) -> Result<()> {
        let (shared, floor) =
            (&self.caller.engine.0, self.committed_by.unwrap_or(Position::ORIGIN));
        let read = |left| shared.projection.read(ReadAt::AtLeast(floor), left);
        let snapshot = self.caller.ask(Cancel::Ends, read).await?;
        self.check_by(&*shared.catalogs.of(&snapshot)?)
    }

    pub(crate) fn check_by(&self, today: &Catalog) -> Result<()> {
        if today.version() <= self.allowed_at {
            return Ok(());
        }
        let (Found { grounds, views }, role) = (self.found(), self.role());
        let judge = Judge { today, role, login: self.caller.role, views: &views };
        let before = self.committed().filter(|_| self.committed_by.is_none());
        if before.is_some_and(|it| !it.may_act_as(judge.login, role)) {
            // Its transaction made the role. Until that commits, another role may get the same id.
            self.caller.check_role(today)?;
            return Ground::Superuser.check(judge);
        }
        self.caller.check_acting_as(role, today)?;
        if let Some(Standing { allowed_by, committed, found }) = self.standing.as_deref()
            && (found.is_none() || grounds.contains(&Ground::AllPrivileges))
        {
            let check = if grounds.contains(&Ground::AllPrivileges) {
                check_no_grant_lost
            } else {
                check_nothing_lost
            };
            check((committed.as_ref().unwrap_or(allowed_by), today), role)?;
        }
        let known = |ground: Ground| match self.committed() {
            Some(_) => ground.known_to(before.unwrap_or(today)),
            None => Some(ground),
        };
        for ground in grounds.into_iter().filter_map(known) {
            let Err(denial) = ground.check(judge) else { continue };
            // What its transaction's own changes allowed, no other has taken away.
            if before.is_some_and(|today| ground.check(Judge { today, ..judge }).is_err()) {
                continue;
            }
            let is_own = |id| self.needs.bound.views.iter().any(|view| view.id == id);
            if !matches!(ground, Ground::Query { id, used: ViewUse::Current, .. } if is_own(id)) {
                return Err(denial);
            }
            let message = "a view was replaced while this query was reading it";
            return Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
                .with_hint("Run the query again."));
        }
        Ok(())
    }
}

impl fmt::Debug for Permit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Permit").field("allowed_at", &self.allowed_at).finish_non_exhaustive()
    }
}

pub(crate) fn lost_privilege() -> SqlError {
    let message = "permission denied: the role has lost a privilege since this query began";
    SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message).with_hint("Run the query again.")
}

//! One client's state, and the calls that change it.
//!
//! The calls follow PostgreSQL's protocol. Statements between two [`Session::sync`]s are one
//! transaction unless BEGIN and COMMIT say otherwise. After *any* error, from a session or from
//! the code around it, call [`Session::abort`] before anything else.

mod abort;
mod barrier;
mod bind;
mod browse;
mod calls;
mod commands;
mod copy_in;
mod cursors;
mod dump;
mod early;
mod ending;
mod footprint;
mod lookups;
mod named;
mod odbc;
mod pooled;
mod prepare;
mod read;
mod reports;
mod requests;
mod running;
mod savepoints;
mod set_show;
mod simple;
mod state;
mod straight;
mod waiting;

use std::sync::Arc;
use std::time::Duration;

use daybook_format::Position;
use daybook_projection::LastWrite;
use daybook_read_log::wall_clock;
use daybook_runtime::Instant;
use daybook_value::{Context, Timestamp};
use foldhash::HashMap;

pub use self::browse::Moment;
pub use self::calls::Calls;
use self::cursors::Cursor;
pub use self::cursors::Spoilt;
pub(crate) use self::pooled::Descriptions;
pub use self::prepare::Freshness;
use self::running::Standing;
pub use self::state::TransactionStatus;
use self::state::{EarlyCommit, State};
use self::straight::Handover;
pub use self::straight::{Checkpoint, Proposed, Shape};
use crate::barrier::Barrier;
use crate::caller::{Caller, Seat};
use crate::engine::Shared;
use crate::position::Positions;
use crate::settings::{Pooling, Scopes, Settings, Usage};
use crate::transaction::Work;
use crate::untold::Untold;
use crate::witness::Refused;
use crate::{CancelKey, Interrupter, Outcome, OwnChange, Permit};

/// What the client has asked for after a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Then {
    /// The end of its request. An implicit transaction can commit at once.
    Sync,
    /// More statements, or nothing yet.
    More,
}

pub struct Session {
    seat: Seat,
    state: State,
    /// `None` until a transaction reads or writes.
    work: Option<Work>,
    /// The transaction's. `None` if there are no witnesses.
    barrier: Option<Arc<Barrier>>,
    /// What `now()` gives in the transaction, from BEGIN or once something has asked.
    began: Option<Timestamp>,
    usage: Usage,
    untold: Untold,
    /// What the next error is about, unless that is a statement whose result is held.
    at_fault: Option<Refused>,
    /// For the rows that the next error may quote, if those are a cursor's or a lone query's.
    error_permit: Option<Permit>,
    own_change: Option<Box<OwnChange>>,
    lookups: lookups::Lookups,
    /// Held results that have become final, until the connection takes them to fill their slots.
    released: Vec<Outcome>,
    /// The last statement's result has not been released.
    is_last_held: bool,
    scopes: Scopes,
    /// What RESET returns to.
    baseline: Arc<Settings>,
    /// The settings that the client was last told of.
    reported: Option<Arc<Settings>>,
    guest: pooled::Guest,
    positions: Positions,
    /// The last write, until the next transaction takes it.
    last_write: Option<LastWrite>,
    statements: named::Named,
    cursors: HashMap<String, Cursor>,
    /// Cursors and portals are numbered in the order of opening.
    next_portal: u64,
    jobs: u64,
    /// The portals from this number on have ended, and their holder has not been told.
    closed_from: Option<u64>,
    /// The transaction has run a statement, so it can no longer stop being read-only.
    has_queried: bool,
    /// The request is a script of several statements, which is a block of its own.
    is_in_script: bool,
    /// The request is a pooler's, which announces a client.
    is_changing_hands: bool,
    pooling: Pooling,
    next_review: Instant,
    early_commit: EarlyCommit,
    opening: odbc::Opening,
    /// By `SET`, since the last block ended.
    has_set_row_security: bool,
    /// What became of the request's proposal on the straight path, until the general one takes it up.
    handover: Option<Handover>,
}

impl Session {
    pub(crate) fn new(seat: Seat, settings: Settings) -> Self {
        seat.0.renew_budget(&settings);
        let scopes = Scopes::new(Arc::new(settings));
        Self {
            barrier: seat.0.engine.0.options.witnesses.is_some().then(Arc::default),
            seat,
            state: State::Idle,
            work: None,
            began: None,
            usage: Usage::default(),
            untold: Untold::default(),
            at_fault: None,
            error_permit: None,
            own_change: None,
            lookups: Default::default(),
            released: Vec::new(),
            is_last_held: false,
            baseline: scopes.baseline(),
            scopes,
            reported: None,
            positions: Positions::default(),
            last_write: None,
            statements: Default::default(),
            cursors: HashMap::default(),
            next_portal: 0,
            jobs: 0,
            closed_from: None,
            has_queried: false,
            is_in_script: false,
            is_changing_hands: false,
            pooling: Pooling::default(),
            guest: Default::default(),
            next_review: Instant::now(),
            early_commit: EarlyCommit::No,
            has_set_row_security: false,
            opening: Default::default(),
            handover: None,
        }
    }

    pub fn status(&self) -> TransactionStatus {
        self.state.status()
    }

    /// Where the last write landed, or the position that the last answer is true at.
    pub fn position(&self) -> Option<Position> {
        self.positions.last()
    }

    pub fn interrupter(&self) -> Interrupter {
        Interrupter(Arc::clone(self.caller()))
    }

    pub fn engine(&self) -> &crate::Engine {
        &self.caller().engine
    }

    pub fn cancel_key(&self) -> CancelKey {
        self.caller().key
    }

    /// What the text of an argument is read with.
    pub fn context(&mut self) -> Context {
        let now = self.now();
        self.settings().context(now)
    }

    /// How long the client may now stay silent. `None` while the session holds nothing. One in a
    /// `COPY` is not idle, so only the server's limit applies.
    pub fn idle_limit(&self, is_copying: bool) -> Option<Duration> {
        let (asked, most) =
            (self.settings().idle_timeout, self.shared().options.max_idle_in_transaction);
        let is_holding = self.status() != TransactionStatus::Idle || self.work.is_some();
        is_holding.then(|| if asked.is_zero() || is_copying { most } else { asked.min(most) })
    }

    /// How long the client may take none of its output, or stall in a long message.
    pub fn stall_limit(&self) -> Duration {
        self.shared().options.limits.time
    }

    /// Call when a request comes to a session that was idle. Any later cancel is meant for it.
    pub fn forget_cancel(&self) {
        self.caller().forget_cancel();
    }

    fn now(&mut self) -> Timestamp {
        let began = self.began.unwrap_or_else(|| self.present());
        *self.began.insert(began)
    }

    fn present(&self) -> Timestamp {
        self.shared().projection.present(wall_clock()).into()
    }

    pub(crate) fn caller(&self) -> &Arc<Caller> {
        &self.seat.0
    }

    /// The role whose privileges and policies apply.
    fn role(&self) -> daybook_catalog::RoleId {
        self.caller().role_under(self.settings())
    }

    fn shared(&self) -> &Shared {
        &self.seat.0.engine.0
    }

    pub(crate) fn settings(&self) -> &Settings {
        &self.scopes.current
    }
}

//! The one place that every login, read, commit and refusal passes, to be counted and recorded.
//!
//! A statement runs without waiting for its record: only its output waits, as `unsent` describes.
//! A read that must wait for room runs on a thread of its own, and waits there before it starts.

mod allowance;
mod repeats;
mod unsent;
mod withholding;
mod writes;

use std::borrow::Cow;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_catalog::{Catalog, ReadLogMode, Role, RoleId};
use daybook_evidence::read_log::{Kind, MAX_REFUSED_BYTES, Record, put_parameter, type_names};
use daybook_format::{Actor, Position};
use daybook_read_log::{Outlive, Provisional, ReadLog, Room, Ticket};
use daybook_runtime::{block_on, timeout};
use daybook_value::{Context, Result, SqlError, SqlState, Type, Value, quote_identifier, text};
use daybook_write::Cause;

pub(crate) use self::allowance::KnownAllowance;
pub(crate) use self::unsent::Unsent;
pub(crate) use self::writes::{Matched, is_read, may_quote_value, meaning_of_write};
use crate::caller::{Caller, Cancel};
use crate::engine::Shared;
use crate::errors::is_transient;
use crate::failure::{Case, CommitStatus};
use crate::job::{Job, Sight};
use crate::permit::Needs;
use crate::statement::Action;
use crate::{Call, Session, syntax};

/// An error that says nothing of the data waits no longer than this for its record to be written.
const MOST_TRANSIENT_WAIT: Duration = Duration::from_millis(100);

pub(crate) enum Event<'a> {
    Login { person: &'a str },
    FailedLogin { code: SqlState, why: &'a str },
    Commit { at: Position },
    RunAgain,
}

/// A statement and its arguments.
#[derive(Clone, Copy)]
pub(crate) struct Asked<'a> {
    pub sql: &'a str,
    pub types: &'a [Type],
    pub arguments: &'a [Value],
    /// Whether its transaction had changed the schema.
    pub is_of_own_schema: bool,
    /// Whether it may have seen that transaction's writes.
    pub follows_write: bool,
    /// It ran in UTC, and not in the session's zone.
    pub is_in_utc: bool,
    /// See [`daybook_evidence::read_log::meaning`]. Empty if that is not known.
    pub meaning: &'a str,
}

/// What an error is about.
pub(crate) enum Refused {
    Call(Call),
    /// Text that never became a call.
    Text(String),
    /// A request that is no statement, and what came with it.
    Request(String, String),
}

impl<'a> Asked<'a> {
    pub fn bound_by(self, needs: &'a Needs) -> Self {
        Self { meaning: &needs.meaning, ..self }
    }

    pub fn with_sight(self, sight: &Sight<'_>) -> Self {
        Self { is_of_own_schema: sight.has_own_schema, follows_write: sight.has_own_writes, ..self }
    }

    fn kind(&self) -> Kind {
        match () {
            () if self.is_of_own_schema => Kind::UnexplainedRead,
            () if self.follows_write => Kind::Read,
            () => Kind::CommittedRead,
        }
    }

    fn parameters(&self, context: &Context) -> Vec<u8> {
        let (mut packed, mut text) = (Vec::with_capacity(64), Vec::with_capacity(32));
        for (&ty, value) in self.types.iter().zip(self.arguments) {
            text.clear();
            text::write(&mut text, ty, value, context);
            put_parameter(&mut packed, (!value.is_null()).then_some(&text));
        }
        packed
    }
}

impl Refused {
    pub fn text(sql: &str) -> Self {
        Self::Text(fit_to_record(sql).into_owned())
    }

    fn statement_and_parameters(&self, context: &Context) -> (Cow<'_, str>, Vec<u8>) {
        let call = match self {
            Self::Call(call) => call,
            Self::Text(sql) => return (sql.into(), Vec::new()),
            Self::Request(name, given) => {
                let mut packed = Vec::new();
                let start = &given[..given.floor_char_boundary(MAX_REFUSED_BYTES)];
                put_parameter(&mut packed, Some(start.as_bytes()));
                return (name.into(), packed);
            }
        };
        match call.action() {
            Action::Planned(source) => {
                let is_plain = source.is_shared && !syntax::may_hold_password(&source.sql);
                let parameters = is_plain.then(|| call.asking(source).parameters(context));
                let parameters = parameters.filter(|packed| packed.len() <= MAX_REFUSED_BYTES);
                (fit_to_record(&source.sql), parameters.unwrap_or_default())
            }
            Action::Load { copy, .. } => {
                let name = Vec::from_iter(copy.table.iter().map(|it| quote_identifier(it)));
                (format!("COPY {} FROM STDIN", name.join(".")).into(), Vec::new())
            }
            Action::Command(_) => Default::default(),
        }
    }
}

fn fit_to_record(sql: &str) -> Cow<'_, str> {
    syntax::without_secrets(sql, MAX_REFUSED_BYTES)
}

/// Statements and messages can hold a patient's data, so the process's log gets neither.
impl Caller {
    pub fn witness(&self, event: Event<'_>) {
        let (counts, role, peer) = (&self.engine.0.counts, self.known_name(), self.peer);
        let count = match event {
            Event::Login { person } => {
                tracing::debug!(role, ?peer, "login");
                _ = self.check_local_allowance();
                let record = Record { actor: &self.actor(person), ..self.record(Kind::Login) };
                let ticket = self.add(&record, Outlive::PowerCut);
                self.unsent.note(ticket, Outlive::PowerCut);
                self.unsent.note_counted();
                &counts.logins
            }
            Event::FailedLogin { code, why } => {
                tracing::warn!(role, ?peer, why, "failed login");
                let sqlstate = code.as_str();
                let record = Record { sqlstate, ..self.record(Kind::FailedLogin) };
                self.read_log().add_unawaited(&record);
                &counts.failed_logins
            }
            Event::Commit { at } => {
                tracing::trace!(role, %at, "commit");
                &counts.commits
            }
            Event::RunAgain => &counts.reruns,
        };
        self.count(count);
    }

    fn count(&self, count: &AtomicU64) {
        count.fetch_add((!self.is_twin()).into(), Relaxed);
    }

    /// Returns the error that the client may be given.
    pub async fn witness_refusal(
        &self,
        error: SqlError,
        refused: Option<Refused>,
        (context, person): (Context, &str),
    ) -> SqlError {
        tracing::debug!(role = self.name, code = %error.code, "refusal");
        self.engine.0.counts.errors.fetch_add(1, Relaxed);
        self.unsent.forget_unreleased();
        let room = self.read_log().wait_for(Room::Reserve);
        if let Err(instead) = self.wait_for((Cause::Record, Cancel::EndsLate), room).await {
            // Without its own record, nothing may be told but that a write may have committed.
            let is_in_doubt = error.code == SqlState::STATEMENT_COMPLETION_UNKNOWN;
            let error = if is_in_doubt {
                Case::after(CommitStatus::InDoubt).error(instead)
            } else {
                instead
            };
            self.witness_ending(&error, person);
            self.unsent.unrecorded.get_or_init(|| error.clone());
            return error;
        }
        let is_kept = may_quote_value(&error) || !self.has_skipped_turn();
        let refused = self.check_local_allowance().ok().and(refused).filter(|_| is_kept);
        let (statement, parameters) =
            refused.as_ref().map(|r| r.statement_and_parameters(&context)).unwrap_or_default();
        let record = Record {
            actor: &self.actor(person),
            statement: &statement,
            parameters: &parameters,
            sqlstate: error.code.as_str(),
            ..self.record(Kind::Refusal)
        };
        let read_log = self.read_log();
        // The error for a damaged file names only that, and its client must go elsewhere at once.
        let may_quote = may_quote_value(&error) && error.code != SqlState::DATA_CORRUPTED;
        let (ticket, error) = if is_transient(&error) && !may_quote {
            (self.add(&record, Outlive::Process), error)
        } else {
            // Any other error may quote a row, so it is an answer too.
            let outlive = outlive_in(self.local_read_log_mode());
            let ticket = self.add(&record, outlive);
            let safe = self.wait_until_safe(ticket, self.for_answer(outlive), Cancel::Ignored);
            let Err(instead) = safe.await else {
                return error;
            };
            read_log.start_writing();
            (ticket, instead)
        };
        if !read_log.is_soon_safe(ticket, Outlive::Process).await {
            let written = read_log.wait_until_safe(ticket, Outlive::Process);
            _ = timeout(MOST_TRANSIENT_WAIT, written).await;
        }
        error
    }

    /// Records an error that ends the session, or keeps it from starting. Nothing waits for that,
    /// since a wait may be what has failed.
    ///
    /// It needs no room: a session has one such record, and a full queue admits no new sessions.
    pub fn witness_ending(&self, error: &SqlError, person: &str) {
        if self.unsent.unrecorded.get().is_none() {
            let (actor, sqlstate) = (&self.actor(person), error.code.as_str());
            let record = Record { actor, sqlstate, ..self.record(Kind::Refusal) };
            self.read_log().add_unawaited(&record);
        }
    }

    /// Whether [`Job::witness_read`] would have to block.
    pub fn must_wait_to_read(&self, today: &Catalog) -> bool {
        !self.read_log().has(Room::Usual)
            && self.read_log_mode(today) != ReadLogMode::Off
            && !self.is_twin()
    }

    fn read_log_mode(&self, today: &Catalog) -> ReadLogMode {
        let is_set = |role: &&Role| role.settings.contains_key(ReadLogMode::SETTING);
        today.role(self.role).filter(is_set).map_or(self.usual_read_log_mode(), Role::read_log_mode)
    }

    /// The default guards against the loss of a disk, so it means nothing to an engine without one.
    fn usual_read_log_mode(&self) -> ReadLogMode {
        if self.engine.0.options.disk.is_some() {
            ReadLogMode::default()
        } else {
            ReadLogMode::Synced
        }
    }

    /// A store that is being repaired may have a role's former mode, so then the strongest holds.
    fn local_read_log_mode(&self) -> ReadLogMode {
        let Shared { projection, catalogs, .. } = &*self.engine.0;
        let today = projection.serving_view().and_then(|it| catalogs.of(&it.latest()).ok());
        today.map_or(self.usual_read_log_mode(), |today| self.read_log_mode(&today))
    }

    /// Adds the record of an answer, which cannot leave until that is safe.
    /// Returns the record's ticket if its answer must wait for it to commit.
    fn add_record(&self, record: &Record<'_>, mode: ReadLogMode) -> Option<Ticket> {
        let ticket = self.add(record, outlive_in(mode));
        let outlive = self.for_answer(outlive_in(mode));
        self.unsent.note(ticket, outlive);
        (outlive == Outlive::Disk).then_some(ticket)
    }

    fn add(&self, record: &Record<'_>, outlive: Outlive) -> Ticket {
        self.keep_to_compare(record);
        if self.is_twin() {
            return Ticket(0);
        }
        self.read_log().add(record, outlive, self.allowance_for(record))
    }

    /// What a record that has just been added must outlive, if its mode asks for `wanted`.
    fn for_answer(&self, wanted: Outlive) -> Outlive {
        if wanted == Outlive::Disk || self.read_log().may_rely_on_folder() {
            wanted
        } else {
            Outlive::Disk
        }
    }

    fn read_log(&self) -> &ReadLog {
        &self.engine.0.read_log
    }

    /// A name that is no role's may be a password, typed in the wrong place.
    fn known_name(&self) -> &str {
        if self.role == RoleId::PUBLIC { "" } else { &self.name }
    }

    /// As an entry or a record stores it.
    pub fn actor<'a>(&'a self, person: &'a str) -> Cow<'a, str> {
        Actor { role: &self.name, person }.encode()
    }

    fn record(&self, kind: Kind) -> Record<'_> {
        Record {
            kind,
            actor: self.known_name(),
            address: &self.address,
            session: self.key.session,
            statement: "",
            parameters: &[],
            position: None,
            sqlstate: "",
            time_zone: "",
            types: "",
        }
    }
}

impl Session {
    /// Call before an error is sent that ends the connection.
    pub fn witness_ending(&self, error: &SqlError) {
        self.caller().witness_ending(error, &self.settings().person);
    }

    /// The same for a result that is withheld, whose error waits for its record like a statement's.
    /// Returns what the client may be given.
    pub async fn witness_withholding(&mut self, error: SqlError) -> SqlError {
        let (context, person) = (self.context(), &self.settings().person);
        self.caller().witness_refusal(error, None, (context, person)).await
    }

    /// Records an error for a request that is no statement. Returns what the client may be given.
    pub async fn refuse_request(&mut self, error: SqlError, name: &str, given: &str) -> SqlError {
        let (refused, context) = (Refused::Request(name.into(), given.into()), self.context());
        self.caller()
            .witness_refusal(error, Some(refused), (context, &self.settings().person))
            .await
    }
}

impl Job {
    /// Starts to record a short read that may turn out to be of `at`. `None` if its record needs no
    /// sync, or is not to be made so simply.
    pub fn guess_read(
        &self,
        asked: Asked<'_>,
        at: Position,
        today: &Catalog,
    ) -> Option<Provisional<'_>> {
        let caller = &*self.caller;
        if caller.read_log_mode(today) != ReadLogMode::Synced
            || caller.check_allowance(today).is_err()
            // A wrong guess would count against its rate.
            || caller.allowance.get().1.is_some()
        {
            return None;
        }
        Some(self.with_record(asked, (asked.kind(), Some(at)), |record| {
            caller.read_log().add_provisional(record, caller.allowance_for(record))
        }))
    }

    /// Makes that the read's record, unless it is too late.
    pub fn keep_guess(&self, guess: Provisional<'_>) -> bool {
        let Some(ticket) = guess.keep() else { return false };
        self.shared().counts.reads.fetch_add(1, Relaxed);
        self.caller.unsent.note(ticket, self.caller.for_answer(Outlive::PowerCut));
        true
    }

    /// Records a read. Unless `may_block`, the caller has just seen that no wait is needed.
    pub fn witness_read(
        &self,
        asked: Asked<'_>,
        at: (Position, &Catalog),
        may_block: bool,
    ) -> Result<()> {
        self.add_read(asked, at, may_block).map(drop)
    }

    /// Records a read that a function makes, and blocks until that commits if the mode asks so. A
    /// cursor calls its functions between statements, so no statement's end would wait for them.
    pub fn witness_inner_read(&self, asked: Asked<'_>, at: (Position, &Catalog)) -> Result<()> {
        let Some(ticket) = self.add_read(asked, at, true)? else { return Ok(()) };
        block_on(self.caller.wait_until_safe(ticket, Outlive::Disk, Cancel::Ends))
    }

    fn add_read(
        &self,
        asked: Asked<'_>,
        (at, today): (Position, &Catalog),
        may_block: bool,
    ) -> Result<Option<Ticket>> {
        let (caller, read_log) = (&*self.caller, self.caller.read_log());
        caller.count(&self.shared().counts.reads);
        let mode = caller.read_log_mode(today);
        if mode == ReadLogMode::Off {
            return Ok(None);
        }
        caller.check_allowance(today)?;
        self.with_record(asked, (asked.kind(), Some(at)), |record| {
            if may_block && caller.must_wait_to_read(today) {
                let room = read_log.wait_for(Room::Usual);
                block_on(caller.wait_for((Cause::Record, Cancel::Ends), room))?;
            }
            Ok(caller.add_record(record, mode))
        })
    }

    fn with_record<T>(
        &self,
        asked: Asked<'_>,
        (kind, position): (Kind, Option<Position>),
        add: impl FnOnce(&Record<'_>) -> T,
    ) -> T {
        add(&Record {
            actor: &self.caller.actor(&self.settings.person),
            statement: asked.sql,
            parameters: &asked.parameters(&self.context()),
            position,
            time_zone: if asked.is_in_utc { "UTC" } else { self.settings.zone.name() },
            types: &(type_names(asked.types) + asked.meaning),
            ..self.caller.record(kind)
        })
    }
}

fn outlive_in(mode: ReadLogMode) -> Outlive {
    match mode {
        ReadLogMode::Off | ReadLogMode::Batched => Outlive::Process,
        ReadLogMode::Synced => Outlive::PowerCut,
        ReadLogMode::Strict => Outlive::Disk,
    }
}

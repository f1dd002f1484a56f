//! The one place that every login, read, commit and refusal passes, to be counted and recorded.
//!
//! A read whose record needs a wait for room or for its commit runs on a thread of its own, and
//! waits there before it starts. The wait for a sync comes later, in [`Session::wait_for_records`],
//! which whoever passes a session's output on must call first.

use std::borrow::Cow;
use std::pin::pin;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use daybook_catalog::{Catalog, ReadLogMode, Role, RoleId};
use daybook_evidence::read_log::{Kind, Record, end_of_password_word, put_parameter};
use daybook_format::{Actor, Position};
use daybook_read_log::{Outlive, Provisional, ReadLog, Room, Ticket};
use daybook_value::{Context, Result, SqlError, SqlState, Type, Value, text};
use tokio::runtime::Handle;
use tokio::time::{Instant, timeout_at};

use crate::caller::Caller;
use crate::errors::is_transient;
use crate::job::{Job, Sight};
use crate::statement::Action;
use crate::{Call, Replaces, Session, syntax};

/// A read with a longer statement and parameters is refused, since it cannot be recorded whole.
const MAX_READ_BYTES: usize = 32 << 20;
/// Of a refused statement, and of its parameters, no more than this is kept.
const MAX_REFUSED_BYTES: usize = 16 << 10;

/// A reader that will not wait for other nodes at all must still wait for this one's disk.
const LEAST_SYNC_WAIT: Duration = Duration::from_secs(1);

pub(crate) enum Event {
    Login,
    FailedLogin,
    Commit { at: Position },
    RunAgain,
}

/// What a session has done since its output last left.
#[derive(Default)]
pub(crate) struct Unsent {
    /// The ticket of the last record that must be safe first, or 0.
    record: AtomicU64,
}

/// A statement and its arguments.
#[derive(Clone, Copy)]
pub(crate) struct Asked<'a> {
    pub sql: &'a str,
    pub types: &'a [Type],
    pub arguments: &'a [Value],
    /// Whether its transaction had changed the schema.
    pub is_of_own_schema: bool,
}

/// What an error is about.
pub(crate) enum Refused {
    Call(Call),
    /// Text that never became a call.
    Text(String),
}

impl Asked<'_> {
    pub fn with_sight(self, sight: &Sight<'_>) -> Self {
        Self { is_of_own_schema: sight.has_own_schema, ..self }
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
        };
        match call.action() {
            Action::Planned(source) => {
                let is_plain = source.is_shared && end_of_password_word(&source.sql).is_none();
                let parameters = is_plain.then(|| call.asking(source).parameters(context));
                let parameters = parameters.filter(|packed| packed.len() <= MAX_REFUSED_BYTES);
                (fit_to_record(&source.sql), parameters.unwrap_or_default())
            }
            Action::Load { copy, .. } => {
                (format!("COPY {} FROM STDIN", copy.table.join(".")).into(), Vec::new())
            }
            Action::Command(_) => Default::default(),
        }
    }
}

fn fit_to_record(sql: &str) -> Cow<'_, str> {
    syntax::without_secrets(&sql[..sql.floor_char_boundary(MAX_REFUSED_BYTES)])
}

/// Statements and messages can hold a patient's data, so the process's log gets neither.
impl Caller {
    pub fn witness(&self, event: Event) {
        let (counts, role, peer) = (&self.engine.0.counts, self.known_name(), self.peer);
        let count = match event {
            Event::Login => {
                tracing::debug!(role, ?peer, "login");
                self.add_record(&self.record(Kind::Login), ReadLogMode::Synced);
                &counts.logins
            }
            Event::FailedLogin => {
                tracing::warn!(role, ?peer, "failed login");
                let sqlstate = SqlState::INVALID_PASSWORD.as_str();
                let record = Record { sqlstate, ..self.record(Kind::FailedLogin) };
                self.read_log().add(&record, Outlive::Process);
                &counts.failed_logins
            }
            Event::Commit { at } => {
                tracing::trace!(role, %at, "commit");
                &counts.commits
            }
            Event::RunAgain => &counts.reruns,
        };
        count.fetch_add(1, Relaxed);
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
        self.read_log().wait_for(Room::Reserve).await;
        let (statement, parameters) =
            refused.as_ref().map(|r| r.statement_and_parameters(&context)).unwrap_or_default();
        let record = Record {
            actor: &self.actor(person),
            statement: &statement,
            parameters: &parameters,
            sqlstate: error.code.as_str(),
            ..self.record(Kind::Refusal)
        };
        // Any other error may quote a row, so it is an answer too.
        let mode = if is_transient(&error) { ReadLogMode::Off } else { self.local_read_log_mode() };
        let read_log = self.read_log();
        let recorded = match mode {
            ReadLogMode::Off | ReadLogMode::Batched => {
                read_log.add(&record, Outlive::Process);
                Some(())
            }
            ReadLogMode::Synced => {
                self.wait_until_safe(read_log.add(&record, Outlive::PowerCut)).await
            }
            ReadLogMode::Strict => {
                let ticket = read_log.add(&record, Outlive::Process);
                self.within_wait_limit(read_log.wait_for_commit(ticket)).await
            }
        };
        recorded.map_or_else(|| not_recorded(self.waits.limit()), |()| error)
    }

    async fn wait_until_safe(&self, ticket: Ticket) -> Option<()> {
        if self.read_log().is_soon_safe(ticket).await {
            return Some(());
        }
        let least = Instant::now() + LEAST_SYNC_WAIT;
        let mut safe = pin!(self.read_log().wait_until_safe(ticket));
        match self.within_wait_limit(&mut safe).await {
            None => timeout_at(least, safe).await.ok(),
            done => done,
        }
    }

    /// Whether [`Job::witness_read`] would have to block.
    pub fn must_wait_to_read(&self, today: &Catalog) -> bool {
        match self.read_log_mode(today) {
            ReadLogMode::Off => false,
            ReadLogMode::Batched | ReadLogMode::Synced => !self.read_log().has(Room::Usual),
            ReadLogMode::Strict => true,
        }
    }

    fn read_log_mode(&self, today: &Catalog) -> ReadLogMode {
        today.role(self.role).map(Role::read_log_mode).unwrap_or_default()
    }

    fn local_read_log_mode(&self) -> ReadLogMode {
        self.engine.0.local_catalog().map(|today| self.read_log_mode(&today)).unwrap_or_default()
    }

    /// Adds a record whose commit nobody waits for.
    fn add_record(&self, record: &Record<'_>, mode: ReadLogMode) {
        if mode < ReadLogMode::Synced {
            self.read_log().add(record, Outlive::Process);
        } else {
            let ticket = self.read_log().add(record, Outlive::PowerCut);
            self.unsent.record.fetch_max(ticket.0, Relaxed);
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
        }
    }
}

impl Session {
    /// Returns once this session's records would outlive a power cut. No output may leave before.
    /// After an error, none that was waiting may leave at all.
    pub async fn wait_for_records(&self) -> Result<()> {
        let caller = self.caller();
        let record = caller.unsent.record.swap(0, Relaxed);
        if record != 0 && Box::pin(caller.wait_until_safe(Ticket(record))).await.is_none() {
            return Err(self.qualify(not_recorded(caller.waits.limit()), Replaces::Output));
        }
        self.note_told(Replaces::Output);
        Ok(())
    }
}

impl Job {
    /// Records a write whose count of rows is leaving with no version in the log to show for it.
    pub fn witness_count(&self, at: Option<Position>) {
        let (caller, Action::Planned(source)) = (&*self.caller, self.call.action()) else { return };
        let mode = caller.local_read_log_mode();
        if source.copies_rows || !source.is_shared || mode == ReadLogMode::Off {
            return;
        }
        let parameters = &self.call.asking(source).parameters(&self.context());
        let actor = &caller.actor(&self.settings.person);
        let read = Record { actor, ..caller.record(Kind::Read) };
        let record = Record { statement: &source.sql, parameters, position: at, ..read };
        // One that is too long to record whole keeps its statement.
        let fits = source.sql.len() + parameters.len() <= MAX_READ_BYTES;
        caller.add_record(&if fits { record } else { Record { parameters: &[], ..record } }, mode);
    }

    /// Starts to record a short read that may turn out to be of `at`. `None` if its record needs no
    /// sync, or is not to be made so simply.
    pub fn guess_read(
        &self,
        asked: Asked<'_>,
        at: Position,
        today: &Catalog,
    ) -> Option<Provisional<'_>> {
        let caller = &*self.caller;
        if caller.read_log_mode(today) != ReadLogMode::Synced {
            return None;
        }
        let add = |record: &Record<'_>| Ok(caller.read_log().add_provisional(record));
        self.with_record(asked, at, add).ok()
    }

    /// Makes that the read's record, unless it is too late.
    pub fn keep_guess(&self, guess: Provisional<'_>) -> bool {
        let Some(ticket) = guess.keep() else { return false };
        self.shared().counts.reads.fetch_add(1, Relaxed);
        self.caller.unsent.record.fetch_max(ticket.0, Relaxed);
        true
    }

    /// Records a read. Unless `may_block`, the caller has just seen that no wait is needed.
    pub fn witness_read(
        &self,
        asked: Asked<'_>,
        (at, today): (Position, &Catalog),
        may_block: bool,
    ) -> Result<()> {
        let (caller, read_log) = (&*self.caller, self.caller.read_log());
        self.shared().counts.reads.fetch_add(1, Relaxed);
        let mode = caller.read_log_mode(today);
        if mode == ReadLogMode::Off {
            return Ok(());
        }
        self.with_record(asked, at, |record| {
            if !may_block || !caller.must_wait_to_read(today) {
                caller.add_record(record, mode);
                return Ok(());
            }
            let recorded = async {
                read_log.wait_for(Room::Usual).await;
                if mode == ReadLogMode::Strict {
                    read_log.wait_for_commit(read_log.add(record, Outlive::Process)).await;
                } else {
                    caller.add_record(record, mode);
                }
            };
            Handle::current().block_on(caller.unless_canceled(async {
                caller
                    .within_wait_limit(recorded)
                    .await
                    .ok_or_else(|| not_recorded(caller.waits.limit()))
            }))
        })
    }

    fn with_record<T>(
        &self,
        asked: Asked<'_>,
        at: Position,
        add: impl FnOnce(&Record<'_>) -> Result<T>,
    ) -> Result<T> {
        let caller = &*self.caller;
        let parameters = &asked.parameters(&self.context());
        if asked.sql.len() + parameters.len() > MAX_READ_BYTES {
            let limit = MAX_READ_BYTES >> 20;
            return Err(SqlError::limit(format!(
                "a query and its parameters may take {limit} MiB"
            )));
        }
        add(&Record {
            actor: &caller.actor(&self.settings.person),
            statement: asked.sql,
            parameters,
            position: Some(at),
            ..caller.record(if asked.is_of_own_schema { Kind::UnexplainedRead } else { Kind::Read })
        })
    }
}

fn not_recorded(limit: Duration) -> SqlError {
    let message = format!("waited {limit:?} for the record of this statement to be saved");
    SqlError::new(SqlState::WAIT_LIMIT, message).with_hint("Retry, or use another projection.")
}

//! A session outlives nothing that its login rested on.

use std::time::Duration;

use daybook_catalog::{Catalog, Role};
use daybook_format::Position;
use daybook_read_log::wall_clock;
use daybook_runtime::{Instant, sleep};
use daybook_value::{Result, SqlError, SqlState};

use crate::caller::Caller;
use crate::login::Person;
use crate::{Engine, Session};

const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
const TOKEN_SWEEP_INTERVAL: Duration = Duration::from_secs(10);
/// A connection ends once its token has expired and it is idle. One that never is gets this long.
const MOST_OVERSTAY: Duration = Duration::from_secs(3600);
const LOCKED_OUT: &str =
    "has been dropped, or has lost LOGIN or changed its login method since this session began";

/// What a proved login rested on.
pub(crate) struct Admission {
    /// An older catalog, such as a store has while it is rebuilt, says nothing of this login.
    version: Position,
    lockouts: u64,
    person: Option<Person>,
}

impl Caller {
    /// Fails with `53300` if the role has as many sessions here as it may.
    pub fn admit(&self, role: &Role, person: Option<&Person>) -> Result<()> {
        let version = self.engine.0.projection.view().schema_changed();
        let admission = Admission { version, lockouts: role.lockouts, person: person.cloned() };
        let admit = || _ = self.admission.set(admission);
        let Some(limit) = role.connection_limit.filter(|_| !role.superuser) else {
            admit();
            return Ok(());
        };
        if self.engine.0.callers.admit_below(role.id, limit as usize, admit) {
            return Ok(());
        }
        let message = format!("too many connections for role \"{}\"", role.name);
        Err(SqlError::new(SqlState::TOO_MANY_CONNECTIONS, message)
            .with_detail(format!("Its CONNECTION LIMIT is {limit} on each projection.")))
    }

    /// Until then its name is only what a stranger has typed.
    pub fn is_admitted(&self) -> bool {
        self.admission.get().is_some()
    }

    /// The one whom its token has proved, if it logged in with one.
    pub fn person(&self) -> Option<&Person> {
        self.admission.get()?.person.as_ref()
    }

    fn has_overstayed(&self) -> bool {
        let limit = wall_clock().0 - MOST_OVERSTAY.as_micros() as i64;
        self.person().is_some_and(|person| person.expires.0 < limit)
    }

    pub fn check_role(&self, today: &Catalog) -> Result<()> {
        let holds = |login: &Admission| {
            today.version() < login.version
                || today.role(self.role).is_some_and(|it| it.login && it.lockouts == login.lockouts)
        };
        if self.admission.get().is_none_or(holds) {
            return Ok(());
        }
        let message = format!("role \"{}\" {LOCKED_OUT}", self.name);
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    /// The same, by the newest catalog that this projection has.
    pub fn check_role_now(&self) -> Result<()> {
        self.check_role(&*self.engine.0.local_catalog()?)
    }
}

impl Session {
    /// How long its token is good for, if it logged in with one.
    pub fn token_time_left(&self) -> Option<Duration> {
        let micros = self.caller().person()?.expires.0.saturating_sub(wall_clock().0);
        Some(Duration::from_micros(micros.try_into().unwrap_or(0)))
    }
}

/// Whether [`Caller::check_role`] gave this error. No entry may record it, since the entry would
/// carry a name that may now be another role's.
pub(crate) fn is_lockout(error: &SqlError) -> bool {
    error.code == SqlState::INSUFFICIENT_PRIVILEGE && error.message.ends_with(LOCKED_OUT)
}

impl Engine {
    /// Ends such sessions even if they ask nothing more, since they may hold locks. Never returns.
    pub(crate) async fn end_locked_out_sessions(&self) {
        let (mut swept, mut tokens_swept) = (Position::ORIGIN, Instant::now());
        loop {
            sleep(SWEEP_INTERVAL).await;
            if tokens_swept.elapsed() >= TOKEN_SWEEP_INTERVAL {
                let callers = self.0.callers.all();
                callers.iter().filter(|it| it.has_overstayed()).for_each(|it| it.terminate());
                tokens_swept = Instant::now();
            }
            if self.0.projection.view().schema_changed() != swept
                && let Ok(today) = self.0.local_catalog()
            {
                let callers = self.0.callers.all();
                let ended = callers.iter().filter(|caller| caller.check_role(&today).is_err());
                ended.for_each(|caller| caller.terminate());
                swept = today.version();
            }
        }
    }
}

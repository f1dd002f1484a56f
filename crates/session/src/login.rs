//! Opening a session. The caller proves the password, against a verifier from here, or judges
//! the certificate or the token.

mod proof;

use std::fmt::Display;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::{LoginMethod, Role, RoleId, Verifier};
use daybook_format::Position;
use daybook_projection::{ReadAt, State};
use daybook_read_log::{Room, wall_clock};
use daybook_runtime::{random, sleep_until, timeout};
use daybook_store::Snapshot;
use daybook_value::{Result, SqlError, SqlState};
use ring::hmac;

pub(crate) use self::proof::Person;
use self::proof::Proof;
use crate::caller::Seat;
use crate::engine::Shared;
use crate::settings::ROLE;
use crate::witness::Event;
use crate::{Engine, Pass, Session};

/// How long a login waits to see the newest roles. After that it goes by those it has, if they are
/// as fresh as a read of the past needs.
const FRESH_ROLES_WAIT: Duration = Duration::from_millis(500);

/// A client that has named a role. Nothing about it tells a role with a password from none at all.
pub struct Login {
    seat: Seat,
    role: Option<Role>,
    verifier: Verifier,
    proof: Option<Proof>,
}

impl Engine {
    /// Fails with `57P03` unless the projection is serving, and with `54000` if it is full.
    pub async fn begin_login(&self, role: &str, peer: Option<SocketAddr>) -> Result<Login> {
        let shared = &*self.0;
        check_serving(shared)?;
        let room = timeout(FRESH_ROLES_WAIT, shared.read_log.wait_for(Room::Usual));
        room.await.map_err(|_| {
            let message = "this projection cannot record a login: its read log is full";
            SqlError::new(SqlState::CANNOT_CONNECT_NOW, message)
                .with_hint("Use another projection.")
        })?;
        // Until custody is taken, the session's answers would all wait for commits.
        let custody = timeout(FRESH_ROLES_WAIT, shared.read_log.wait_for_custody());
        _ = tokio::join!(custody, shared.projection.read(ReadAt::Fresh, FRESH_ROLES_WAIT));
        let found =
            role_in(shared, &roles_in_force(shared).await?, role)?.filter(|role| role.login);
        let decoy = decoy(shared, role);
        Ok(Login {
            seat: self.seat(found.as_ref().map_or(RoleId::PUBLIC, |role| role.id), role, peer)?,
            verifier: found.as_ref().and_then(|role| role.verifier(&shared.key)).unwrap_or(decoy),
            role: found,
            proof: None,
        })
    }

    /// Opens a session within the process, for code that has itself made sure of who is asking.
    pub async fn session(&self, role: &str) -> Result<Session> {
        self.begin_login(role, None).await?.accept(&[])
    }
}

impl Login {
    pub fn role(&self) -> &str {
        &self.seat.0.name
    }

    pub fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    pub fn method(&self) -> LoginMethod {
        self.role.as_ref().map(Role::login_method).unwrap_or_default()
    }

    fn valid_role(&mut self) -> Option<Role> {
        let is_proved = Proof::suits(self.proof.as_ref(), self.method());
        self.role.take().filter(|role| is_proved && !has_expired(&self.seat.0.engine.0, role))
    }

    /// The client has proved who it is. `asked` are the settings that it wants to start with.
    pub fn accept(self, asked: &[(String, String)]) -> Result<Session> {
        self.accept_to("", asked)
    }

    fn accept_to(mut self, database: &str, asked: &[(String, String)]) -> Result<Session> {
        let Some(role) = self.valid_role() else { return Err(self.refuse()) };
        let (caller, person) =
            (Arc::clone(&self.seat.0), self.proof.as_ref().and_then(Proof::person));
        let name = person.map_or("", |it| &it.name);
        caller.witness(Event::Login { person: name });
        check_database(&caller.engine.0, database, &role)
            .and_then(|()| open(self.seat, &role, person, asked))
            .inspect_err(|error| caller.witness_ending(error, name))
    }

    /// [`Login::accept`], once the login's record is safe. Even a refused setting confirms a password.
    pub async fn admit(self, asked: &[(String, String)]) -> Result<Session> {
        self.admit_to("", asked).await
    }

    /// The same, for a client that names a database. An empty name stands for the role's own.
    pub async fn admit_to(self, database: &str, asked: &[(String, String)]) -> Result<Session> {
        let caller = Arc::clone(&self.seat.0);
        let session = self.accept_to(database, asked);
        caller.wait_for_records().await.and(session)
    }

    /// As [`Login::accept`], for a client that will open a session for each request.
    pub async fn into_pass(mut self, lifetime: Duration) -> Result<Pass> {
        let Some(role) = self.valid_role() else { return Err(self.refuse()) };
        let (caller, person) = (&*self.seat.0, self.proof.as_ref().and_then(Proof::person));
        caller.witness(Event::Login { person: person.map_or("", |it| &it.name) });
        caller.waits.renew(caller.engine.0.default_settings.wait_limit);
        caller.wait_for_records().await?;
        Ok(Pass::new(&caller.engine.0, &role, (caller.peer, person.cloned()), lifetime))
    }

    /// Runs `proof` in its turn, and refuses after a pause if it gives `None`.
    pub async fn judge<T>(self, proof: impl FnOnce() -> Option<T>) -> Result<(Self, T)> {
        let engine = self.seat.0.engine.clone();
        let turn = engine.0.turnstiles.enter(&self.seat.0.address, self.role()).await?;
        // The exchange went at the client's pace, and the password may have changed during it.
        let today = role_in(&engine.0, &roles_in_force(&engine.0).await?, self.role())?;
        let secret = |role: &Role| (role.id, role.lockouts, role.sealed_verifier.clone());
        let is_current = |role: &Role| today.as_ref().map(secret) == Some(secret(role));
        // An expired role waits as a wrong password does, or the time would tell that it was right.
        let is_valid = self.method() == LoginMethod::Scram
            && !today.as_ref().is_some_and(|role| has_expired(&engine.0, role));
        match proof().filter(|_| is_valid && self.role.as_ref().is_none_or(is_current)) {
            Some(proved) => Ok((Self { role: self.role.and(today), ..self }, proved)),
            None => {
                let refusal = self.refuse();
                sleep_until(turn.fail()).await;
                Err(refusal)
            }
        }
    }

    /// Takes the verdict on the client's certificate.
    pub async fn by_certificate(self, verdict: Result<(), impl Display>) -> Result<Self> {
        self.vouch(verdict.map(|()| Proof::Certificate)).await
    }

    /// Takes the verdict on its token: the subject, and how long after 1970 it expires.
    pub async fn by_token(self, verdict: Result<(String, Duration), impl Display>) -> Result<Self> {
        self.vouch(verdict.map(Proof::token)).await
    }

    /// Neither proof can be guessed, so a refusal needs no pause, and holds up nobody else who
    /// shares the role.
    async fn vouch(self, verdict: Result<Proof, impl Display>) -> Result<Self> {
        let proof = match verdict {
            Ok(proof) => proof,
            Err(why) => return Err(self.reject(why)),
        };
        // The role may have changed while the client was answering.
        let shared = &self.seat.0.engine.0;
        let today = role_in(shared, &roles_in_force(shared).await?, self.role())?;
        let is_same = |it: &Role| (it.id, it.lockouts);
        let role = today.filter(|today| {
            self.role.as_ref().map(is_same) == Some(is_same(today))
                && Proof::suits(Some(&proof), today.login_method())
                && !has_expired(shared, today)
        });
        match role {
            Some(_) => Ok(Self { role, proof: Some(proof), ..self }),
            None => Err(self.reject("no role of that name may log in that way")),
        }
    }

    /// [`Login::refuse`] for a certificate or a token. `why` is logged, so it must quote neither.
    pub fn reject(self, why: impl Display) -> SqlError {
        let (code, why) = (SqlState::INVALID_AUTHORIZATION_SPECIFICATION, &why.to_string());
        self.seat.0.witness(Event::FailedLogin { code, why });
        SqlError::new(code, format!("authentication failed for user \"{}\": {why}", self.role()))
    }

    /// The client's password was wrong. Returns what to tell it.
    pub fn refuse(self) -> SqlError {
        let code = SqlState::INVALID_PASSWORD;
        self.seat.0.witness(Event::FailedLogin { code, why: "the password was not accepted" });
        let message = format!("password authentication failed for user \"{}\"", self.role());
        SqlError::new(code, message)
    }
}

/// Every name would reach the same tables. So a client that means some other database, as a
/// framework's tests do, must not get in.
fn check_database(shared: &Shared, asked: &str, role: &Role) -> Result<()> {
    let Some(own) = &shared.options.database_name else { return Ok(()) };
    if [own, "postgres", &role.name, ""].contains(&asked) {
        return Ok(());
    }
    let message = format!("database \"{asked}\" does not exist");
    Err(SqlError::new(SqlState::INVALID_CATALOG_NAME, message).with_hint(format!(
        "A cluster has one database, and this one's is \"{own}\". Give tests a cluster of their own."
    )))
}

pub(crate) fn open(
    seat: Seat,
    role: &Role,
    person: Option<&Person>,
    asked: &[(String, String)],
) -> Result<Session> {
    seat.0.admit(role, person)?;
    let mut settings = seat.0.engine.0.default_settings.clone();
    settings.fix("session_authorization", &role.name);
    settings.fix("is_superuser", if role.superuser { "on" } else { "off" });
    for (name, value) in &role.settings {
        // Refusing would lock the role out, with no way to mend the setting itself.
        if let Err(error) = settings.set_for_role(name, value) {
            tracing::warn!(role = role.name, %error, "a role's setting does not apply");
        }
    }
    person.map_or(Ok(()), |person| settings.prove_person(&person.name))?;
    asked.iter().try_for_each(|(name, value)| settings.set(name, value))?;
    if let Err(error) = settings.take_first_role(&seat.0) {
        // Only a superuser could mend its own setting. Any other must not get more than was meant.
        if !role.superuser || asked.iter().any(|(name, _)| name.eq_ignore_ascii_case(ROLE)) {
            return Err(error);
        }
        tracing::warn!(role = role.name, %error, "a role's setting does not apply");
        settings.fix(ROLE, "none");
    }
    Ok(Session::new(seat, settings))
}

/// Whether its `VALID UNTIL` has passed. This machine's clock counts unless the log's show it to be wrong.
pub(crate) fn has_expired(shared: &Shared, role: &Role) -> bool {
    let has_expired =
        role.valid_until.is_some_and(|until| until <= shared.projection.present(wall_clock()));
    if has_expired {
        tracing::warn!(role = role.name, "this role's VALID UNTIL has passed");
    }
    has_expired
}

/// The role of this name, with its password.
pub(crate) fn role_in(shared: &Shared, today: &Snapshot, name: &str) -> Result<Option<Role>> {
    let catalog = shared.catalogs.of(today)?;
    // An unknown name costs a lookup too, so that the time taken does not tell.
    let nobody = Role::new(RoleId::PUBLIC, String::new());
    let role = catalog.role_named(name).unwrap_or(&nobody).with_current_password(today)?;
    Ok(Some(role).filter(|role| role.id != nobody.id))
}

/// A snapshot with every change to a role that has been acknowledged. Those wait until a projection
/// that lacks them would be refused here.
pub(crate) async fn roles_in_force(shared: &Shared) -> Result<Snapshot> {
    match shared.projection.read(ReadAt::AtLeast(Position::ORIGIN), FRESH_ROLES_WAIT).await {
        Ok(today) => Ok(today),
        Err(_) => {
            let message = "this projection cannot reach the log, so it cannot check a login";
            Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint(
                "`daybook status` says whether the log is down, or only this link to it.",
            ))
        }
    }
}

pub(crate) fn check_serving(shared: &Shared) -> Result<()> {
    let status = shared.projection.status();
    let message = match (status.state, status.rebuild) {
        (State::Serving, _) if shared.has_seen_upgrade() => return Ok(()),
        (State::Serving, _) => match shared.read_version() {
            Ok(_) if shared.is_upgraded() => return Ok(()),
            Ok(_) => "this projection is waiting for the log to take the upgrade".into(),
            Err(error) => error.to_string(),
        },
        (State::Failed(failure), _) => format!("this projection has stopped: {failure}"),
        (State::Recovering, Some(copy)) => format!(
            "this projection is recovering: it has copied {} of {} bytes from a peer",
            copy.copied_bytes, copy.total_bytes
        ),
        (State::Recovering, None) => format!(
            "this projection is recovering: it is at position {}, and has heard of {}",
            status.replayed, status.commit
        ),
    };
    Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, message).with_hint("Use another projection."))
}

/// A verifier that no password fits. Like a real one, its salt is the same each time and on every
/// projection.
fn decoy(shared: &Shared, role: &str) -> Verifier {
    let salt = hmac::sign(&shared.secret, format!("decoy {role}").as_bytes());
    Verifier {
        salt: salt.as_ref()[..16].to_vec(),
        iterations: 4096,
        stored_key: random(),
        server_key: random(),
    }
}

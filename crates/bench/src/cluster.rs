//! The servers behind a URL: what they are, which take writes, and how far each has come.

use std::thread::sleep;
use std::time::{Duration, Instant};

use rayon::prelude::*;

use crate::error::{Error, Result, code};
use crate::load::Position;
use crate::load::sql::{Dialect, Statement};
use crate::logins::{self, Password};
use crate::pg::{Cell, Connection, Connector, Login, Url};

/// How long a request of the load, or a probe, may go unanswered.
pub const PATIENCE: Duration = Duration::from_secs(20);
/// How long a statement that sets up or checks the tables may take.
const ADMIN_PATIENCE: Duration = Duration::from_secs(1800);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Pharmacy,
    Auditor,
}

pub struct Cluster {
    connector: Connector,
    pub dialect: Dialect,
    pub encrypted: bool,
    /// Indexes into the URL's hosts. Invariant: neither is empty.
    writers: Vec<usize>,
    readers: Vec<usize>,
}

impl Cluster {
    pub fn discover(url: Url) -> Result<Self> {
        let connector = Connector::new(url)?;
        let all: Vec<_> = (0..connector.host_count()).collect();
        let mut first = first_success(&all, 0, |host| connector.connect(host, PATIENCE))?;
        let encrypted = first.is_encrypted();
        let (dialect, writers, readers) = match first.execute("SHOW daybook.position") {
            Ok(_) => (Dialect::Daybook, all.clone(), all),
            Err(error) if error.code() == Some(code::NO_SUCH_SETTING) => {
                let (primary, standbys) = postgres_roles(&connector)?;
                (
                    Dialect::Postgres,
                    vec![primary],
                    if standbys.is_empty() { vec![primary] } else { standbys },
                )
            }
            Err(error) => return Err(error),
        };
        Ok(Self { connector, dialect, encrypted, writers, readers })
    }

    pub fn hosts(&self, role: Role) -> &[usize] {
        match role {
            Role::Pharmacy => &self.writers,
            Role::Auditor => &self.readers,
        }
    }

    pub fn host_count(&self) -> usize {
        self.connector.host_count()
    }

    pub fn login(&self) -> Login {
        self.connector.login()
    }

    pub fn host_name(&self, host: usize) -> String {
        self.connector.host_name(host)
    }

    /// Those of `hosts` that accept a connection now; an error if none does.
    pub fn reachable(&self, hosts: &[usize]) -> Result<Vec<usize>> {
        let attempts: Vec<_> =
            hosts.par_iter().map(|&host| self.connect(host).map(|_| host)).collect();
        if attempts.iter().any(Result::is_ok) {
            return Ok(attempts.into_iter().flatten().collect());
        }
        attempts.into_iter().collect()
    }

    pub fn connect(&self, host: usize) -> Result<Connection> {
        self.connector.connect(host, PATIENCE)
    }

    /// Connects to the `turn`th of `hosts`, or the next that works, and prepares `role`'s statements.
    ///
    /// It logs in as `pharmacy`, or else as the URL says.
    pub fn client(
        &self,
        role: Role,
        pharmacy: Option<u32>,
        hosts: &[usize],
        turn: usize,
    ) -> Result<Connection> {
        let statements = match role {
            Role::Pharmacy => &Statement::WRITES[..],
            Role::Auditor => &Statement::READS[..],
        };
        first_success(hosts, turn, |host| {
            let connection = match pharmacy {
                Some(pharmacy) => self.connect_pharmacy(pharmacy, host)?,
                None => self.connect(host)?,
            };
            self.prepare(connection, statements)
        })
    }

    pub fn prepare(
        &self,
        mut connection: Connection,
        statements: &[Statement],
    ) -> Result<Connection> {
        for statement in statements {
            let types = statement.types().iter().copied();
            connection.queue_parse(statement.name(), &statement.sql(self.dialect), types);
        }
        connection.sync()?;
        Ok(connection)
    }

    fn connect_pharmacy(&self, pharmacy: u32, host: usize) -> Result<Connection> {
        let with = |password| {
            self.connector.connect_as(
                &logins::of_pharmacy(self, pharmacy, password),
                host,
                PATIENCE,
            )
        };
        match with(Password::Usual) {
            Err(error) if error.code() == Some(code::WRONG_PASSWORD) => with(Password::Changed),
            result => result,
        }
    }

    /// A patient connection to a host that takes writes.
    pub fn admin(&self, turn: usize) -> Result<Connection> {
        first_success(&self.writers, turn, |host| self.connector.connect(host, ADMIN_PATIENCE))
    }

    /// Runs `work`, which must be safe to repeat, on one host after another until it succeeds.
    pub fn persistently<T>(&self, mut work: impl FnMut(&mut Connection) -> Result<T>) -> Result<T> {
        let deadline = Instant::now() + 3 * PATIENCE;
        let mut turn = 0;
        loop {
            match self.admin(turn).and_then(|mut connection| work(&mut connection)) {
                Err(error) if is_transient(&error) && Instant::now() < deadline => {
                    sleep(RETRY_PAUSE)
                }
                result => return result,
            }
            turn += 1;
        }
    }

    /// Whether moving the horizon would cost someone else's tables their history.
    pub fn holds_other_tables(&self) -> Result<bool> {
        const OTHERS: &str = "SELECT count(*) FROM information_schema.tables \
            WHERE table_schema = 'public' AND table_type = 'BASE TABLE' AND table_name NOT IN \
            ('prescriptions', 'dispensings', 'bench_scratch', 'bench_marker', 'bench_staff')";
        if self.dialect == Dialect::Postgres {
            return Ok(false);
        }
        match self.persistently(|admin| admin.query(OTHERS, &[])?.integer()) {
            // The `baseline` build, which later ones are measured against, cannot list its tables.
            Err(error) if error.code() == Some(code::NO_SUCH_TABLE) => Ok(false),
            count => Ok(count? > 0),
        }
    }

    /// A position at or after every write acknowledged so far.
    pub fn position(&self, writer: &mut Connection) -> Result<Position> {
        match self.dialect {
            Dialect::Daybook => {
                writer.execute("SELECT id FROM bench_marker").map(|_| writer.position())
            }
            Dialect::Postgres => {
                writer.query("SELECT last_value FROM bench_position", &[])?.integer().map(Position)
            }
        }
    }
}

/// Times how long one reading host takes to reach what has been committed.
pub struct LagProbe {
    reader: Connection,
    /// PostgreSQL's primary, which says how much log a standby must replay.
    primary: Option<Connection>,
}

impl LagProbe {
    pub fn open(cluster: &Cluster, host: usize) -> Result<Self> {
        let primary = (cluster.dialect == Dialect::Postgres).then(|| cluster.admin(0));
        Ok(Self { reader: cluster.connect(host)?, primary: primary.transpose()? })
    }

    /// Waits for the host to show `committed`. Returns false if it did not within some seconds.
    pub fn catches_up(&mut self, committed: Position) -> Result<bool> {
        let Some(primary) = &mut self.primary else {
            let sql = "SELECT id FROM bench_marker AT LEAST POSITION $1";
            return match self.reader.query(sql, &[committed.cell()]) {
                Err(error) if error.code() == Some(code::WAITED_TOO_LONG) => Ok(false),
                result => result.map(|_| true),
            };
        };
        let flushed = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint";
        let flushed = Cell::Bigint(primary.query(flushed, &[])?.integer()? as i64);
        let replayed =
            "SELECT 1 WHERE NOT pg_is_in_recovery() OR pg_last_wal_replay_lsn() - '0/0' >= $1";
        let started = Instant::now();
        while started.elapsed() < Duration::from_secs(5) {
            if !self.reader.query(replayed, &[flushed])?.rows.is_empty() {
                return Ok(true);
            }
            sleep(Duration::from_millis(5));
        }
        Ok(false)
    }
}

/// Whether another host, or a later try, may do better.
pub fn is_transient(error: &Error) -> bool {
    matches!(error, Error::Io(_) | Error::Connect { .. })
        || matches!(error, Error::Server(refusal) if refusal.sends_away())
        || matches!(
            error.code(),
            Some(code::WAITED_TOO_LONG | code::CONFLICT | code::OUTCOME_UNKNOWN)
        )
}

fn first_success<T>(
    hosts: &[usize],
    turn: usize,
    attempt: impl Fn(usize) -> Result<T>,
) -> Result<T> {
    let nth = |step: usize| attempt(hosts[(turn + step) % hosts.len()]);
    nth(0).or_else(|error| (1..hosts.len()).find_map(|step| nth(step).ok()).ok_or(error))
}

/// The primary and the standbys. A host that is down is taken for a standby.
fn postgres_roles(connector: &Connector) -> Result<(usize, Vec<usize>)> {
    let is_primary = |host: &usize| {
        let connection = connector.connect(*host, PATIENCE);
        let reply =
            connection.and_then(|mut c| c.execute("SELECT 1 WHERE NOT pg_is_in_recovery()"));
        reply.is_ok_and(|reply| !reply.rows.is_empty())
    };
    let (primaries, standbys): (Vec<_>, _) = (0..connector.host_count()).partition(is_primary);
    match primaries[..] {
        [primary] => Ok((primary, standbys)),
        _ => Err(Error::Url(format!("it lists {} PostgreSQL primaries, not one", primaries.len()))),
    }
}

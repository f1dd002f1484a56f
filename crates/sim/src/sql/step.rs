//! The statements that clients send, and their text.
//!
//! Between transactions there are always the tables `a` and `b`, each with `id`, `n`, and then `x`
//! and `y` in either order. So every statement binds under every schema, but may mean other things.

use daybook_format::Position;

use super::views::{CHARTS, Policy, Zone, hour};

pub type Name = &'static str;
/// A whole row, in the order of its table's columns.
pub type Values = [i64; 4];

pub const ARGUMENT: char = '?';
pub const TABLES: [Name; 2] = ["a", "b"];
pub const PADDED_KEYS: i64 = 5;
/// How many charts there always are.
pub const FIRST_CHARTS: i64 = 16;
pub const CAP: i64 = 6;
/// With these rows, an index is built in steps and `TRUNCATE` moves the table.
pub const BALLAST: std::ops::RangeInclusive<i64> = 100..=1200;
/// Each of the first defaults is its column's place. Later ones are higher, and none is used twice.
pub const SCHEMA: &str = "
    CREATE TABLE a (id INT PRIMARY KEY, n INT CHECK (n >= 0), x INT DEFAULT 2, y INT DEFAULT 3);
    CREATE TABLE b (id INT PRIMARY KEY, n INT CHECK (n >= 0), x INT DEFAULT 2, y INT DEFAULT 3);
    CREATE ROLE clerk LOGIN; GRANT SELECT, INSERT, UPDATE, DELETE ON a, b TO clerk";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Admin,
    /// It may always write, and gains and loses `SELECT`.
    Clerk,
}

impl Role {
    pub fn name(self) -> Name {
        match self {
            Self::Admin => "admin",
            Self::Clerk => "clerk",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    Begin,
    Commit,
    /// Never sent. It stands for the end of a message, where an error can still come.
    End,
    Savepoint,
    Release,
    RollbackTo,
    SetLocal(Name, String),
    Select(Name, Query, When),
    /// What drivers ask of `pg_catalog` unbidden.
    LookUpType,
    Prepare,
    /// Its argument is a checkpoint, and so waits for the log replicas.
    Execute,
    /// Whether `daybook.reads` has a read by this request.
    WhoLooked(usize),
    LockRow(Name, i64),
    LockTable(Name),
    Declare {
        table: Name,
        query: Query,
        is_held: bool,
    },
    Fetch(usize),
    CopyOut(Name),
    CopyIn(Name),
    CopyData(Name, Vec<Values>),
    Write(Name, Write),
    /// Inserts the keys that the other table had then, and this one lacks.
    Restore(Name, Position),
    Alter(Name, Change),
    AdvanceHorizon(Position),
    /// Adds one to the chart with this key, or to each of the first few.
    RaiseCharts(Option<i64>),
    /// With its author's zone.
    SetPolicy(Policy, Zone),
    /// Adds one to every chart, in parts, under the request's number.
    InParts(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum When {
    Now,
    AsOf(Position),
    AtLeast(Position),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    All,
    /// The first few rows, so wide that each is a batch of a stream.
    Padded,
    Row(i64),
    /// By `n`, which may have an index.
    Matching(i64),
    Sum,
    /// With the other table.
    Join,
    History {
        start: Position,
        n: Option<i64>,
    },
    Diff(Position, Position),
    Feed(Position),
    /// Of a view or the charts: one row, or all.
    Through(Option<i64>),
    /// `n` as an hour in the session's zone, and an hour there as one in UTC.
    Hours(Zone),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Write {
    Insert(Values),
    Upsert {
        id: i64,
        n: i64,
    },
    /// This key and the next.
    InsertMissing(i64),
    Add {
        id: i64,
        amount: i64,
        returns: bool,
    },
    SetX {
        id: i64,
        x: i64,
    },
    /// Sets `x` to the hour that a midnight in UTC is in the session's zone.
    Stamp(i64, Zone),
    RaiseMatching(i64),
    ChangeKey {
        from: i64,
        to: i64,
    },
    /// Sets `y` to the sum of the other table.
    Summarize(i64),
    Delete(i64),
    AddBallast,
    Truncate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    ReplaceColumn { name: Name, default: i64 },
    RenameColumn { from: Name, to: Name },
    Rename(Name),
    CreateIndex,
    DropIndex,
    Grant,
    GrantWrites,
    Revoke,
    GiveTo(Role),
    Impose(Rule),
    Lift(Rule),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// `n` is below [`CAP`].
    Cap,
    /// Of `n`. Only one table has this at a time.
    Unique,
    /// The other table has each key.
    Parent,
}

pub fn other(table: Name) -> Name {
    TABLES[usize::from(table == TABLES[0])]
}

impl Step {
    pub fn writes(&self) -> bool {
        use Step::*;
        matches!(
            self,
            CopyIn(_) | CopyData(..) | Write(..) | Restore(..) | Alter(..) | AdvanceHorizon(_)
        ) || matches!(self, RaiseCharts(_) | SetPolicy(..) | InParts(_))
    }

    pub fn locks(&self) -> bool {
        matches!(self, Self::LockRow(..) | Self::LockTable(_))
    }

    pub fn is_under_policy(&self) -> bool {
        matches!(self, Self::Select(CHARTS, ..) | Self::RaiseCharts(_))
    }

    /// Whether its answer is rows of a table, and not a tag.
    pub fn shows_rows(&self) -> bool {
        matches!(
            self,
            Self::Select(..)
                | Self::LockRow(..)
                | Self::Fetch(_)
                | Self::CopyOut(_)
                | Self::Write(_, Write::Add { returns: true, .. })
        )
    }

    pub fn text(&self) -> String {
        self.template().replace(ARGUMENT, "")
    }

    /// Its text, with [`ARGUMENT`] before each value that a program would give as an argument.
    pub fn template(&self) -> String {
        match self {
            Self::Begin => "BEGIN".into(),
            Self::Commit => "COMMIT".into(),
            Self::End => "the end".into(),
            Self::Savepoint => "SAVEPOINT s".into(),
            Self::Release => "RELEASE s".into(),
            Self::RollbackTo => "ROLLBACK TO s".into(),
            Self::SetLocal(name, value) => format!("SET LOCAL {name} = '{value}'"),
            Self::Select(table, query, when) => query.text(table, *when),
            Self::LookUpType => "SELECT typname FROM pg_catalog.pg_type WHERE oid = 23".into(),
            Self::Prepare => "PREPARE p (TEXT) AS SELECT length($1) > 0".into(),
            Self::Execute => "EXECUTE p (daybook.checkpoint())".into(),
            Self::WhoLooked(request) => format!(
                "SELECT count(*) > 0 FROM daybook.reads WHERE person = '{request}' AND kind = 'read'"
            ),
            Self::LockRow(table, id) => {
                format!("SELECT n FROM {table} WHERE id = ?{id} FOR UPDATE")
            }
            Self::LockTable(table) => format!("LOCK TABLE {table}"),
            Self::Declare { table, query, is_held } => {
                let hold = if *is_held { "WITH" } else { "WITHOUT" };
                format!("DECLARE c CURSOR {hold} HOLD FOR {}", query.text(table, When::Now))
            }
            Self::Fetch(count) => format!("FETCH {count} c"),
            Self::CopyOut(table) => format!("COPY {table} TO STDOUT"),
            Self::CopyIn(table) => format!("COPY {table} FROM STDIN"),
            Self::CopyData(_, rows) => {
                rows.iter().map(|row| row.map(|it| it.to_string()).join("\t") + "\n").collect()
            }
            Self::Write(table, write) => write.text(table),
            Self::Restore(table, position) => format!(
                "INSERT INTO {table} (id, n) SELECT id, n FROM {} AS OF POSITION {position} \
                 WHERE id < {} ON CONFLICT (id) DO NOTHING",
                other(table),
                BALLAST.start()
            ),
            Self::Alter(table, change) => change.text(table),
            Self::AdvanceHorizon(to) => format!("CALL daybook.advance_horizon({to})"),
            Self::RaiseCharts(Some(id)) => format!("UPDATE charts SET n = n + 1 WHERE id = ?{id}"),
            Self::RaiseCharts(None) => {
                format!("UPDATE charts SET n = n + 1 WHERE id < {FIRST_CHARTS}")
            }
            Self::SetPolicy(policy, _) => {
                format!("ALTER POLICY seen ON charts USING ({})", policy.condition())
            }
            Self::InParts(request) => {
                format!("CALL daybook.in_parts('work {request}', $$UPDATE charts SET n = n + 1$$)")
            }
        }
    }
}

impl Query {
    /// The oldest position that it names.
    pub fn start(self) -> Option<Position> {
        match self {
            Self::History { start, .. } | Self::Diff(start, _) | Self::Feed(start) => Some(start),
            _ => None,
        }
    }

    fn text(self, table: Name, when: When) -> String {
        let clause = match when {
            When::Now => String::new(),
            When::AsOf(position) => format!(" AS OF POSITION ?{position}"),
            When::AtLeast(position) => format!(" AT LEAST POSITION ?{position}"),
        };
        match self {
            Self::All => format!("SELECT * FROM {table}{clause} ORDER BY id"),
            Self::Padded => format!(
                "SELECT id, n, repeat('.', 270000 + n) FROM {table}{clause} WHERE id < {PADDED_KEYS} ORDER BY id"
            ),
            Self::Row(id) => {
                format!("SELECT n, x, y, _position FROM {table}{clause} WHERE id = ?{id}")
            }
            Self::Matching(n) => {
                format!("SELECT id FROM {table}{clause} WHERE n = ?{n} ORDER BY id")
            }
            Self::Sum => format!("SELECT count(*), coalesce(sum(n), 0) FROM {table}{clause}"),
            Self::Join => format!(
                "SELECT id, l.n, r.x FROM {table}{clause} l JOIN {} r USING (id) ORDER BY id",
                other(table)
            ),
            Self::History { start, n } => format!(
                "SELECT id, n, _position, _op FROM history('{table}', {start}){clause}{} \
                 ORDER BY id, _position",
                n.map(|n| format!(" WHERE n = ?{n}")).unwrap_or_default()
            ),
            Self::Diff(from, to) => {
                format!("SELECT id, n, _op FROM diff('{table}', {from}, {to}){clause}")
            }
            Self::Through(Some(id)) => {
                format!("SELECT id, n FROM {table}{clause} WHERE id = ?{id}")
            }
            Self::Through(None) => format!("SELECT id, n FROM {table}{clause} ORDER BY id"),
            Self::Hours(_) => format!(
                "SELECT id, {}, extract(hour FROM timestamp '2027-01-01 00:00'::timestamptz \
                 AT TIME ZONE 'UTC')::int FROM {table}{clause} ORDER BY id",
                hour("n")
            ),
            Self::Feed(from) => format!(
                "SELECT position, (coalesce(new, old) ->> 'id')::int, op, old ->> 'x', new ->> 'x' \
                 FROM daybook.changes({from}, '{table}'){clause} ORDER BY 1, 2, 3"
            ),
        }
    }
}

impl Write {
    fn text(self, table: Name) -> String {
        match self {
            Self::Insert([id, n, third, fourth]) => {
                format!("INSERT INTO {table} VALUES (?{id}, ?{n}, ?{third}, ?{fourth})")
            }
            Self::Upsert { id, n } => format!(
                "INSERT INTO {table} (id, n) VALUES (?{id}, ?{n}) \
                 ON CONFLICT (id) DO UPDATE SET n = {table}.n + excluded.n"
            ),
            Self::InsertMissing(id) => format!(
                "INSERT INTO {table} (id, n) VALUES (?{id}, 1), (?{}, 1) ON CONFLICT (id) DO NOTHING",
                id + 1
            ),
            Self::Add { id, amount, returns } => {
                let returning = if returns { " RETURNING n" } else { "" };
                format!("UPDATE {table} SET n = n + ?{amount} WHERE id = ?{id}{returning}")
            }
            Self::SetX { id, x } => format!("UPDATE {table} SET x = ?{x} WHERE id = ?{id}"),
            Self::Stamp(id, _) => format!("UPDATE {table} SET x = {} WHERE id = ?{id}", hour("0")),
            Self::RaiseMatching(n) => format!("UPDATE {table} SET n = n + 1 WHERE n = ?{n}"),
            Self::ChangeKey { from, to } => {
                format!("UPDATE {table} SET id = ?{to} WHERE id = ?{from}")
            }
            Self::Summarize(id) => format!(
                "UPDATE {table} SET y = (SELECT coalesce(sum(n), 0) FROM {}) WHERE id = ?{id}",
                other(table)
            ),
            Self::Delete(id) => format!("DELETE FROM {table} WHERE id = ?{id}"),
            Self::AddBallast => format!(
                "INSERT INTO {table} (id, n) SELECT g, g - {0} FROM generate_series({0}, {1}) g \
                 ON CONFLICT (id) DO NOTHING",
                BALLAST.start(),
                BALLAST.end()
            ),
            Self::Truncate => format!("TRUNCATE {table}"),
        }
    }
}

impl Change {
    fn text(self, table: Name) -> String {
        match self {
            Self::ReplaceColumn { name, default } => {
                format!("ALTER TABLE {table} DROP {name}, ADD {name} INT DEFAULT {default}")
            }
            Self::RenameColumn { from, to } => format!("ALTER TABLE {table} RENAME {from} TO {to}"),
            Self::Rename(to) => format!("ALTER TABLE {table} RENAME TO {to}"),
            Self::CreateIndex => format!("CREATE INDEX IF NOT EXISTS by_{table} ON {table} (n)"),
            Self::DropIndex => format!("DROP INDEX IF EXISTS by_{table}"),
            Self::Impose(Rule::Cap) => {
                format!("ALTER TABLE {table} ADD CONSTRAINT cap CHECK (n < {CAP})")
            }
            Self::Impose(Rule::Unique) => format!("CREATE UNIQUE INDEX one_of_each ON {table} (n)"),
            Self::Impose(Rule::Parent) => format!(
                "ALTER TABLE {table} ADD CONSTRAINT parent FOREIGN KEY (id) REFERENCES {}",
                other(table)
            ),
            Self::Lift(Rule::Unique) => "DROP INDEX IF EXISTS one_of_each".into(),
            Self::Lift(rule) => format!("ALTER TABLE {table} DROP CONSTRAINT IF EXISTS {rule:?}"),
            Self::Grant => format!("GRANT SELECT ON {table} TO clerk"),
            Self::GrantWrites => format!("GRANT INSERT, UPDATE, DELETE ON {table} TO clerk"),
            Self::Revoke => format!("REVOKE SELECT ON {table} FROM clerk"),
            Self::GiveTo(role) => format!("ALTER TABLE {table} OWNER TO {}", role.name()),
        }
    }
}

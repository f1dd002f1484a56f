//! The SQL of the load, for Daybook and for PostgreSQL with a history trigger.

use serde::Serialize;

use super::{Position, Question, Rows, Serial, Write, WriteKind};
use crate::pg::{Cell, Type};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Dialect {
    Daybook,
    #[serde(rename = "PostgreSQL")]
    Postgres,
}

/// The tool's tables. `bench_marker` comes last: where it exists, the others are the tool's too.
pub const TABLES: [&str; 6] = [
    "CREATE TABLE prescriptions (rx_id TEXT PRIMARY KEY, patient_id BIGINT NOT NULL,
       pharmacy_id INTEGER NOT NULL, prescriber TEXT NOT NULL, drug TEXT NOT NULL,
       quantity NUMERIC(8,2) NOT NULL, fills INTEGER NOT NULL, status TEXT NOT NULL,
       directions TEXT, written_at TIMESTAMPTZ NOT NULL)",
    "CREATE INDEX ON prescriptions (patient_id)",
    "CREATE TABLE dispensings (rx_id TEXT, dispensing_id BIGINT, pharmacy_id INTEGER NOT NULL,
       pharmacist TEXT NOT NULL, lot TEXT, quantity NUMERIC(8,2) NOT NULL,
       dispensed_at TIMESTAMPTZ NOT NULL, PRIMARY KEY (rx_id, dispensing_id))",
    "CREATE TABLE bench_scratch (id BIGINT PRIMARY KEY, body TEXT)",
    "CREATE TABLE bench_marker (id INTEGER PRIMARY KEY, round BIGINT NOT NULL)",
    "INSERT INTO bench_marker VALUES (1, 0)",
];

pub const ADD_FOREIGN_KEY: &str = "ALTER TABLE dispensings ADD CONSTRAINT dispensed_prescription \
    FOREIGN KEY (rx_id) REFERENCES prescriptions (rx_id)";
pub const DROP_FOREIGN_KEY: &str = "ALTER TABLE dispensings DROP CONSTRAINT dispensed_prescription";

pub const DROP_TABLES: [&str; 4] = [
    "DROP TABLE IF EXISTS dispensings",
    "DROP TABLE IF EXISTS prescriptions",
    "DROP TABLE IF EXISTS bench_scratch",
    "DROP TABLE bench_marker",
];

/// Turns the preloaded tables into versioned ones. Preloaded rows all get position 1.
///
/// The trigger draws a position while it holds the row's lock, so one row's positions are in
/// commit order. Dispensings never change, so they are spared a history.
pub const POSTGRES_HISTORY: [&str; 11] = [
    "ALTER TABLE prescriptions ADD _position BIGINT NOT NULL DEFAULT 1",
    "CREATE SEQUENCE bench_position OWNED BY prescriptions._position",
    "SELECT nextval('bench_position')",
    "CREATE TABLE prescriptions_history AS TABLE prescriptions",
    "ALTER TABLE prescriptions_history ADD PRIMARY KEY (rx_id, _position)",
    "CREATE INDEX ON prescriptions_history (patient_id)",
    "CREATE OR REPLACE FUNCTION bench_keep_version() RETURNS trigger LANGUAGE plpgsql AS $$
     BEGIN
       NEW._position := nextval('bench_position');
       INSERT INTO prescriptions_history VALUES (NEW.*);
       RETURN NEW;
     END $$",
    "CREATE TRIGGER keep_version BEFORE INSERT OR UPDATE ON prescriptions
       FOR EACH ROW EXECUTE FUNCTION bench_keep_version()",
    "VACUUM (FREEZE, ANALYZE) prescriptions",
    "VACUUM (FREEZE, ANALYZE) prescriptions_history",
    "CHECKPOINT",
];

/// Leaves room on each page, so that updates need not touch the indexes.
pub const POSTGRES_BEFORE_PRELOAD: &str = "ALTER TABLE prescriptions SET (fillfactor = 90)";
pub const POSTGRES_DROP_HISTORY: &str = "DROP TABLE IF EXISTS prescriptions_history";
pub const POSTGRES_RETURNING: &str = " RETURNING _position";

const COLUMNS: &str = "_position, rx_id, patient_id, pharmacy_id, prescriber, drug, quantity, \
                       fills, status, directions, written_at";

pub const PRESCRIPTION_TYPES: [Type; 10] = {
    use Type::{Bigint, Integer, Numeric, Text, Timestamptz};
    [Text, Bigint, Integer, Text, Text, Numeric, Integer, Text, Text, Timestamptz]
};

/// `INSERT INTO table VALUES ($1, $2), ($3, $4), ...`
pub fn insert(table: &str, rows: usize, columns: usize) -> String {
    let row = |row| {
        let places: Vec<_> = (1..=columns).map(|n| format!("${}", row * columns + n)).collect();
        format!("({})", places.join(", "))
    };
    format!("INSERT INTO {table} VALUES {}", (0..rows).map(row).collect::<Vec<_>>().join(", "))
}

/// `sql` with each `$n` replaced by a literal.
pub fn with_literals(sql: &str, cells: &[Cell<'_>]) -> String {
    let mut pieces = sql.split('$');
    let mut text = pieces.next().unwrap_or_default().to_owned();
    for piece in pieces {
        let rest = piece.trim_start_matches(|c: char| c.is_ascii_digit());
        let number: usize = piece[..piece.len() - rest.len()].parse().expect("a number follows $");
        text.extend([&cells[number - 1].to_string(), rest]);
    }
    text
}

/// The statements that connections prepare.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    Begin,
    Commit,
    Prescribe,
    Dispense,
    Fill,
    Change,
    /// Sets the request id and the reason.
    Label,
    Prescription,
    Patient,
    History,
    /// A patient's prescriptions as they are now.
    Present,
}

impl Statement {
    /// Invariant: in the order of the variants.
    pub const WRITES: [Self; 7] = [
        Self::Begin,
        Self::Commit,
        Self::Prescribe,
        Self::Dispense,
        Self::Fill,
        Self::Change,
        Self::Label,
    ];
    pub const READS: [Self; 3] = [Self::Prescription, Self::Patient, Self::History];

    pub fn name(self) -> &'static str {
        ["s0", "s1", "s2", "s3", "s4", "s5", "s6", "s7", "s8", "s9", "s10"][self as usize]
    }

    pub fn types(self) -> &'static [Type] {
        use Type::{Bigint, Integer, Numeric, Text, Timestamptz};
        match self {
            Self::Begin | Self::Commit => &[],
            Self::Prescribe => &PRESCRIPTION_TYPES,
            Self::Dispense => &[Text, Bigint, Integer, Text, Text, Numeric, Timestamptz],
            Self::Fill | Self::History => &[Text],
            Self::Change => &[Text, Numeric, Text],
            Self::Label => &[Text, Text],
            Self::Prescription => &[Text, Bigint],
            Self::Patient => &[Bigint, Bigint],
            Self::Present => &[Bigint],
        }
    }

    pub fn sql(self, dialect: Dialect) -> String {
        let returning = if dialect == Dialect::Postgres { POSTGRES_RETURNING } else { "" };
        let history = dialect.history();
        match (self, dialect) {
            (Self::Begin, _) => "BEGIN".into(),
            (Self::Commit, _) => "COMMIT".into(),
            (Self::Prescribe, _) => insert("prescriptions", 1, self.types().len()) + returning,
            (Self::Dispense, _) => insert("dispensings", 1, self.types().len()),
            (Self::Fill, _) => {
                format!("UPDATE prescriptions SET fills = fills + 1 WHERE rx_id = $1{returning}")
            }
            (Self::Change, _) => format!(
                "UPDATE prescriptions SET quantity = $2, directions = $3 WHERE rx_id = $1{returning}"
            ),
            (Self::Label, _) => "SELECT set_config('daybook.request_id', $1, true), \
                set_config('daybook.reason', $2, true)"
                .into(),
            (Self::Prescription, Dialect::Daybook) => {
                format!("SELECT {COLUMNS} FROM prescriptions AS OF POSITION $2 WHERE rx_id = $1")
            }
            (Self::Prescription, Dialect::Postgres) => format!(
                "SELECT {COLUMNS} FROM {history} WHERE rx_id = $1 AND _position <= $2 \
                 ORDER BY _position DESC LIMIT 1"
            ),
            // Daybook promises key order, and position order in history, without being asked.
            (Self::Patient, Dialect::Daybook) => {
                format!(
                    "SELECT {COLUMNS} FROM prescriptions AS OF POSITION $2 WHERE patient_id = $1"
                )
            }
            (Self::Patient, Dialect::Postgres) => format!(
                "SELECT DISTINCT ON (rx_id) {COLUMNS} FROM {history} \
                 WHERE patient_id = $1 AND _position <= $2 ORDER BY rx_id, _position DESC"
            ),
            (Self::Present, _) => {
                let order = if dialect == Dialect::Postgres { " ORDER BY rx_id" } else { "" };
                format!("SELECT {COLUMNS} FROM prescriptions WHERE patient_id = $1{order}")
            }
            (Self::History, Dialect::Daybook) => {
                format!("SELECT {COLUMNS} FROM {history} WHERE rx_id = $1")
            }
            (Self::History, Dialect::Postgres) => {
                format!("SELECT {COLUMNS} FROM {history} WHERE rx_id = $1 ORDER BY _position")
            }
        }
    }
}

impl Dialect {
    fn history(self) -> &'static str {
        match self {
            Self::Daybook => "history('prescriptions')",
            Self::Postgres => "prescriptions_history",
        }
    }
}

impl Write {
    /// The transaction's statements. Each touches exactly one row.
    pub fn statements(&self) -> &'static [Statement] {
        match self.kind {
            WriteKind::Dispense => &[Statement::Dispense, Statement::Fill],
            WriteKind::Prescribe => &[Statement::Prescribe],
            WriteKind::Change => &[Statement::Change],
            WriteKind::Bump => &[Statement::Fill],
        }
    }

    /// Hands `take` the parameters of one of this write's statements.
    pub fn bind(&self, statement: Statement, rows: &Rows, take: impl FnOnce(&[Cell<'_>])) {
        match statement {
            Statement::Prescribe => take(&rows.prescription(self.rx, 0, Serial::ORIGINAL).cells()),
            Statement::Dispense => take(&rows.dispensing(self.rx, self.serial).cells()),
            Statement::Fill => take(&[Cell::Text(&rows.rx_id(self.rx))]),
            Statement::Change => {
                let (id, terms) = (rows.rx_id(self.rx), rows.terms(self.rx, self.serial));
                take(&[
                    Cell::Text(&id),
                    Cell::Hundredths(terms.quantity),
                    Cell::Text(&terms.directions),
                ]);
            }
            _ => take(&[]),
        }
    }

    /// A query for the versions after `floor` that show this write's traces, oldest first.
    ///
    /// If the write committed, the first is its own, except for a bump, which leaves no trace
    /// to tell it from another. A `floor` that the horizon may have passed must be left out.
    pub fn trace_query(&self, dialect: Dialect, rows: &Rows, floor: Option<Position>) -> String {
        let id = rows.rx_id(self.rx);
        let history = match (dialect, floor) {
            (Dialect::Daybook, None) => "history('prescriptions', daybook.horizon())",
            _ => dialect.history(),
        };
        let id = Cell::Text(&id);
        let later = floor.map_or_else(String::new, |floor| format!(" AND _position > {floor}"));
        let versions = |condition: String| {
            format!(
                "SELECT _position FROM {history} \
                 WHERE rx_id = {id}{later}{condition} ORDER BY _position"
            )
        };
        let dispensing = rows.dispensing_id(self.serial);
        match (self.kind, dialect) {
            (WriteKind::Prescribe | WriteKind::Bump, _) => versions(String::new()),
            (WriteKind::Change, _) => {
                let terms = rows.terms(self.rx, self.serial);
                versions(format!(" AND directions = {}", Cell::Text(&terms.directions)))
            }
            (WriteKind::Dispense, Dialect::Daybook) => format!(
                "SELECT _position FROM dispensings WHERE rx_id = {id} AND dispensing_id = {dispensing}"
            ),
            (WriteKind::Dispense, Dialect::Postgres) => versions(format!(
                " AND xmin = (SELECT xmin FROM dispensings \
                 WHERE rx_id = {id} AND dispensing_id = {dispensing})"
            )),
        }
    }
}

impl Question {
    /// Hands `take` the statement and parameters that ask this at position `at`.
    pub fn bind<T>(
        self,
        at: Position,
        rows: &Rows,
        take: impl FnOnce(Statement, &[Cell<'_>]) -> T,
    ) -> T {
        match self {
            Self::Prescription(rx) => {
                take(Statement::Prescription, &[Cell::Text(&rows.rx_id(rx)), at.cell()])
            }
            Self::Patient(rx) => {
                take(Statement::Patient, &[Cell::Bigint(rows.patient_id(rx)), at.cell()])
            }
            Self::History(rx) => take(Statement::History, &[Cell::Text(&rows.rx_id(rx))]),
        }
    }
}

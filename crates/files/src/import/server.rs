//! What an import says to the cluster.
//!
//! Each part is one transaction under a request id, so it commits at most once however often it is
//! sent. The transaction's first statement reads a setting that holds the part's digest. The server
//! keeps a request's first results, so sending that statement alone, under the same id, later tells
//! which data the part had. A try that fails uses its id up, and the next takes the one after it.
//!
//! A statement from a file goes alone, by the extended protocol, which refuses a second one.

use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_client::{Client, ClientError, Target, run};
use daybook_value::{SqlState, quote_identifier, quote_literal};
use futures_util::SinkExt;

use super::error::{ImportError, LineProblem};
use super::shape::Shape;

/// How long to go on trying while the cluster cannot answer.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);
/// A relation, another object, and a table's primary key.
const EXISTS: [&str; 3] = ["42P07", "42710", "42P16"];
const MESSAGE_BYTES: usize = 1 << 20;

pub struct Server {
    target: Target,
    client: Client,
    /// Statements for each new connection.
    settings: Vec<Piece>,
}

/// Where a part goes.
pub enum Slot {
    Taken(Receipt),
    /// With the id to send it under.
    Free(String),
}

/// An earlier load of a part.
pub struct Receipt {
    pub id: String,
    pub digest: String,
    pub position: u64,
}

/// What has become of the rows that a part put in a table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowsFate {
    /// At least one has never been deleted.
    Kept,
    /// Some row may be one of them, updated, but the history that would tell has expired.
    Expired,
    /// One was deleted by a write that added rows too, as a change of its key does.
    Replaced,
    /// The table has no rows.
    Empty,
    /// The table has been empty since. Its rows now may be the same ones, put back.
    Refilled,
    /// None is known to be left, or the table itself is gone.
    Unknown,
}

impl RowsFate {
    pub fn may_be_there(self) -> bool {
        matches!(self, Self::Kept | Self::Expired | Self::Replaced)
    }
}

/// One part, and what to send with it.
pub struct Shipment<'a> {
    pub id: &'a str,
    pub digest: &'a str,
    pub reason: &'a str,
    /// What the table must be, since binary data does not name its types.
    pub shape: Option<&'a Shape>,
    pub pieces: Vec<Piece>,
    /// The line of each row or statement. Invariant: not empty.
    pub lines: &'a [u64],
}

/// One statement of a part.
pub struct Piece {
    pub sql: String,
    /// For a `COPY`.
    pub data: Option<Bytes>,
    /// Where it is in the file, if it is there.
    pub line: Option<u64>,
}

impl Server {
    pub async fn connect(target: &Target, settings: Vec<Piece>) -> Result<Self, ImportError> {
        let (client, mut line) = (target.connect().await?, None);
        stage(&client, &settings, &mut line).await.map_err(|cause| refusal(cause, line))?;
        Ok(Self { target: target.clone(), client, settings })
    }

    /// `None` if there is no such table.
    pub async fn shape(&mut self, table: &str) -> Result<Option<Shape>, ImportError> {
        match self.persist(async |client| run(client, &Shape::query(table)).await).await {
            Ok(results) => Ok(Shape::read(table, &results)?),
            Err(error) if is(&error, SqlState::UNDEFINED_TABLE) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Tells this table from any other that has had its name.
    pub async fn identity(&mut self, table: &str) -> Result<Option<String>, ClientError> {
        self.ask(&format!("SELECT daybook.table_id({})", quote_literal(table))).await
    }

    /// Whether any row was written after a position. True, too, for a role that may not read it.
    pub async fn has_rows_after(&mut self, table: &str, after: u64) -> Result<bool, ClientError> {
        let table = quote_identifier(table);
        match self.ask(&format!("SELECT 1 FROM {table} WHERE _position > {after} LIMIT 1")).await {
            Err(error) if is(&error, SqlState::INSUFFICIENT_PRIVILEGE) => Ok(true),
            found => Ok(found?.is_some()),
        }
    }

    /// Whether any import sent a part after a position, other than the tries at `series`.
    /// True, too, for a role that may not read the log.
    pub async fn has_parts_after(&mut self, after: u64, series: &str) -> Result<bool, ClientError> {
        let sql = format!(
            "SELECT 1 FROM daybook.log WHERE position > {after} AND request_id LIKE 'import/%' \
             AND request_id NOT LIKE '%/notes/%' AND request_id NOT LIKE 'import/1/{series}/%' LIMIT 1"
        );
        match self.ask(&sql).await {
            Err(error) if is(&error, SqlState::INSUFFICIENT_PRIVILEGE) => Ok(true),
            found => Ok(found?.is_some()),
        }
    }

    /// The names of its columns.
    pub async fn primary_key(&mut self, table: &str) -> Result<Vec<String>, ClientError> {
        let sql = format!(
            "SELECT attname FROM pg_catalog.pg_constraint, pg_catalog.pg_attribute \
             WHERE conrelid = {}::regclass AND contype = 'p' \
             AND attrelid = conrelid AND attnum = ANY (conkey)",
            quote_literal(&quote_identifier(table))
        );
        self.values(&sql).await
    }

    /// A query's values, or none for a role that may not run it.
    pub async fn row_if_allowed(&mut self, sql: &str) -> Result<Vec<String>, ClientError> {
        match self.values(sql).await {
            Err(error) if is(&error, SqlState::INSUFFICIENT_PRIVILEGE) => Ok(Vec::new()),
            found => found,
        }
    }

    pub async fn create(&self, statement: &str, reason: &str) -> Result<(), ClientError> {
        let reason = quote_literal(reason);
        run(
            &self.client,
            &format!("BEGIN; SET LOCAL daybook.reason = {reason}; {statement}; COMMIT"),
        )
        .await
        .map(drop)
    }

    /// Finds the try at a part that committed, or else the id for the next try.
    pub async fn slot(&mut self, series: &str, part: usize) -> Result<Slot, ClientError> {
        // The server never forgets an id that starts so.
        let first = format!("import/1/{series}/{part}");
        let (mut id, mut failures) = (first.clone(), 0);
        loop {
            let sql = format!("SELECT daybook.request_succeeded({})", quote_literal(&id));
            match self.ask(&sql).await?.as_deref() {
                None => return Ok(Slot::Free(id)),
                Some("t") => break,
                Some(_) => failures += 1,
            }
            id = format!("{first}/{failures}");
        }
        self.persist(async |client| {
            let digest = value(client, &opening(&id, "")).await?.unwrap_or_default();
            let position = daybook_client::position(client).await?.unwrap_or_default();
            run(client, "ROLLBACK").await?;
            Ok(Slot::Taken(Receipt { id: id.clone(), digest, position }))
        })
        .await
    }

    pub async fn receipt(
        &mut self,
        series: &str,
        part: usize,
    ) -> Result<Option<Receipt>, ClientError> {
        Ok(match self.slot(series, part).await? {
            Slot::Taken(receipt) => Some(receipt),
            Slot::Free(_) => None,
        })
    }

    pub async fn fate(&mut self, part: &Receipt, table: &str) -> Result<RowsFate, ClientError> {
        let (id, table) = (quote_literal(&part.id), quote_literal(table));
        let answer = self.ask(&format!("SELECT daybook.request_rows({id}, {table})")).await?;
        Ok(match answer.as_deref() {
            Some("kept") => RowsFate::Kept,
            Some("expired") => RowsFate::Expired,
            Some("replaced") => RowsFate::Replaced,
            Some("empty") => RowsFate::Empty,
            Some("refilled") => RowsFate::Refilled,
            _ => RowsFate::Unknown,
        })
    }

    /// The texts that have been noted under a name, in order.
    pub async fn notes(&mut self, name: &str) -> Result<Vec<String>, ClientError> {
        let (series, mut notes) = (format!("{name}/notes"), Vec::new());
        while let Some(receipt) = self.receipt(&series, notes.len()).await? {
            notes.push(receipt.digest);
        }
        Ok(notes)
    }

    /// How many notes a name has, and the last `most` of them.
    pub async fn last_notes(
        &mut self,
        name: &str,
        most: usize,
    ) -> Result<(usize, Vec<Receipt>), ClientError> {
        self.last_parts(&format!("{name}/notes"), most).await
    }

    /// How many parts a series has, and the last `most` of them.
    pub async fn last_parts(
        &mut self,
        series: &str,
        most: usize,
    ) -> Result<(usize, Vec<Receipt>), ClientError> {
        let (mut start, mut step) = (0, most);
        while step > 0 {
            match self.receipt(series, start + step + most - 1).await? {
                Some(_) => (start, step) = (start + step, step * 2),
                None => step /= 2,
            }
        }
        let mut parts = Vec::new();
        while let Some(receipt) = self.receipt(series, start + parts.len()).await? {
            parts.push(receipt);
        }
        Ok((start + parts.len(), parts))
    }

    /// Adds a text to a name's notes, unless it is there, and gives its place among them.
    /// A note is a part with no rows, so it needs only the right to insert into `table`.
    pub async fn note(
        &mut self,
        note: (&str, &str),
        table: &str,
        reason: &str,
    ) -> Result<usize, ClientError> {
        self.note_from(0, note, table, reason).await
    }

    /// As [`Server::note`], but passes over the notes before `place`.
    pub async fn note_from(
        &mut self,
        mut place: usize,
        (name, text): (&str, &str),
        table: &str,
        reason: &str,
    ) -> Result<usize, ClientError> {
        let series = format!("{name}/notes");
        let sql = format!("COPY {} FROM STDIN", quote_identifier(table));
        let pieces = [Piece { sql, data: Some(Bytes::new()), line: None }];
        loop {
            match self.slot(&series, place).await? {
                Slot::Taken(receipt) if receipt.digest == text => return Ok(place),
                Slot::Taken(_) => place += 1,
                Slot::Free(id) => {
                    self.persist(async |client| {
                        begin(client, &id, text, reason).await?;
                        stage(client, &pieces, &mut None).await?;
                        run(client, "COMMIT").await
                    })
                    .await?;
                }
            }
        }
    }

    /// Loads a part, unless it has been, and gives its position.
    pub async fn load(&mut self, shipment: &Shipment<'_>) -> Result<u64, ImportError> {
        let (mut may_commit, mut line) = (false, None);
        let loaded = self.persist(async |client| {
            begin(client, shipment.id, shipment.digest, shipment.reason).await?;
            // The transaction commits only if this answer is still true then.
            if let Some(shape) = shipment.shape
                && !shape.holds_in(&run(client, &Shape::query(&shape.table)).await?)
            {
                return run(client, "ROLLBACK").await.map(|_| None);
            }
            stage(client, &shipment.pieces, &mut line).await?;
            let was_open = std::mem::replace(&mut may_commit, true);
            run(client, "COMMIT")
                .await
                .inspect_err(|error| may_commit = was_open || leaves_doubt(error))?;
            Ok(Some(daybook_client::position(client).await?.unwrap_or_default()))
        });
        let (loaded, lines) = (loaded.await, shipment.lines);
        if loaded.is_err() {
            _ = run(&self.client, "ROLLBACK").await;
        }
        let position =
            loaded.map_err(|cause| match line.or_else(|| refused_line(&cause, lines)) {
                _ if may_commit => {
                    ImportError::InDoubt { first: lines[0], last: lines[lines.len() - 1], cause }
                }
                Some(line) => LineProblem::Refused(cause).at(line),
                None if is(&cause, SqlState::PROGRAM_LIMIT_EXCEEDED) => {
                    ImportError::TooLarge(cause)
                }
                None => cause.into(),
            })?;
        position.ok_or(ImportError::Altered)
    }

    /// Runs statements, and takes them back.
    pub async fn rehearse(&mut self, pieces: &[Piece]) -> Result<(), ImportError> {
        let mut line = None;
        let rehearsed = self.persist(async |client| {
            run(client, "BEGIN").await?;
            stage(client, pieces, &mut line).await?;
            run(client, "ROLLBACK").await.map(drop)
        });
        let rehearsed = rehearsed.await;
        if rehearsed.is_err() {
            _ = run(&self.client, "ROLLBACK").await;
        }
        rehearsed.map_err(|cause| refusal(cause, line))
    }

    /// Whether a statement that makes something is refused because that exists. Nothing is kept.
    pub async fn is_made(&mut self, statement: &str) -> Result<bool, ClientError> {
        self.persist(async |client| {
            run(client, "BEGIN").await?;
            let tried = client.query_typed(statement, &[]).await.map_err(ClientError::from);
            run(client, "ROLLBACK").await?;
            match tried {
                Err(error) if error.code().is_some_and(|it| EXISTS.contains(&it)) => Ok(true),
                Err(error) if may_pass(&error) || is(&error, SqlState::INSUFFICIENT_PRIVILEGE) => {
                    Err(error)
                }
                _ => Ok(false),
            }
        })
        .await
    }

    /// Whether any of these `INSERT`s, which have no semicolon, would add a row. None does.
    pub async fn would_insert(&mut self, statements: &[&str]) -> Result<bool, ClientError> {
        self.persist(async |client| {
            run(client, "BEGIN").await?;
            let mut rows = 0;
            for statement in statements {
                rows += client.query_typed(&format!("{statement} RETURNING 1"), &[]).await?.len();
            }
            run(client, "ROLLBACK").await.map(|_| rows > 0)
        })
        .await
    }

    async fn values(&mut self, sql: &str) -> Result<Vec<String>, ClientError> {
        let results = self.persist(async |client| run(client, sql).await).await?;
        Ok(results.into_iter().flat_map(|it| it.rows).flatten().flatten().collect())
    }

    async fn ask(&mut self, sql: &str) -> Result<Option<String>, ClientError> {
        self.persist(async |client| value(client, sql).await).await
    }

    /// Repeats `work`, on a new connection each time, while it fails for a reason that may pass.
    async fn persist<T>(
        &mut self,
        mut work: impl AsyncFnMut(&Client) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (mut outcome, since) = (work(&self.client).await, Instant::now());
        while outcome.as_ref().is_err_and(may_pass) && since.elapsed() < PATIENCE {
            tokio::time::sleep(PAUSE).await;
            if let Ok(client) = self.target.connect().await
                && stage(&client, &self.settings, &mut None).await.is_ok()
            {
                self.client = client;
                outcome = work(&self.client).await;
            }
        }
        outcome
    }
}

/// Begins a part's transaction, and reads back the digest of its first successful attempt.
/// Without the subquery it would be a SHOW, which is no part of a request.
fn opening(id: &str, digest: &str) -> String {
    format!(
        "BEGIN; SET LOCAL daybook_import.digest = {}; SET LOCAL daybook.request_id = {}; \
         SELECT digest FROM (SELECT current_setting('daybook_import.digest') AS digest) AS part",
        quote_literal(digest),
        quote_literal(id)
    )
}

async fn begin(client: &Client, id: &str, digest: &str, reason: &str) -> Result<(), ClientError> {
    let (opening, reason) = (opening(id, digest), quote_literal(reason));
    run(client, &format!("{opening}; SET LOCAL daybook.reason = {reason}")).await.map(drop)
}

fn refusal(cause: ClientError, line: Option<u64>) -> ImportError {
    match line {
        Some(line) => LineProblem::Refused(cause).at(line),
        None => cause.into(),
    }
}

/// Leaves in `line` that of the piece which failed.
async fn stage(
    client: &Client,
    pieces: &[Piece],
    line: &mut Option<u64>,
) -> Result<(), ClientError> {
    for piece in pieces {
        *line = piece.line;
        let Some(data) = &piece.data else {
            client.query_typed(&piece.sql, &[]).await?;
            continue;
        };
        let mut sink = pin!(client.copy_in(&piece.sql).await?);
        for chunk in data.chunks(MESSAGE_BYTES) {
            sink.send(data.slice_ref(chunk)).await?;
        }
        sink.finish().await?;
    }
    *line = None;
    Ok(())
}

/// The first value of the last result.
async fn value(client: &Client, sql: &str) -> Result<Option<String>, ClientError> {
    let last = run(client, sql).await?.pop();
    Ok(last.and_then(|result| result.rows.into_iter().next()?.into_iter().next()?))
}

pub fn is(error: &ClientError, state: SqlState) -> bool {
    error.code() == Some(state.as_str())
}

/// A lost connection, a conflict, a projection that is stopping, or a wait that ran out.
fn may_pass(error: &ClientError) -> bool {
    error
        .code()
        .is_none_or(|code| ["08", "40", "53", "57P", "YD003"].iter().any(|c| code.starts_with(c)))
}

/// Whether a COMMIT that ended so may have taken effect.
fn leaves_doubt(error: &ClientError) -> bool {
    error
        .code()
        .is_none_or(|code| ["08", "40003", "57", "58", "XX"].iter().any(|c| code.starts_with(c)))
}

/// The file's line for the row that an error's context names, as in `COPY t, line 3`.
fn refused_line(error: &ClientError, lines: &[u64]) -> Option<u64> {
    let ClientError::Postgres(error) = error else { return None };
    let (_, after) = error.as_db_error()?.where_()?.rsplit_once(", line ")?;
    let row: usize = after.split(',').next()?.parse().ok()?;
    lines.get(row.checked_sub(1)?).copied()
}

//! What an import says to the cluster.
//!
//! Each part is one transaction under a request id, so it commits at most once however often it is
//! sent. The transaction's first statement reads a setting that holds the part's digest. The server
//! keeps a request's first results, so sending that statement alone, under the same id, later tells
//! whether the part was loaded and from which data.

use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_client::{Client, ClientError, Target, run};
use daybook_value::{SqlState, quote_identifier, quote_literal};
use futures_util::SinkExt;

use super::error::{ImportError, LineProblem};
use crate::{Column, columns_of, select_all};

/// How long to go on trying while the cluster cannot answer.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);
const MESSAGE_BYTES: usize = 1 << 20;

pub struct Server {
    target: Target,
    client: Client,
}

/// An earlier load of a part.
pub struct Receipt {
    pub digest: String,
    pub position: u64,
}

/// One part, and what to send with it.
pub struct Shipment<'a> {
    pub id: &'a str,
    pub digest: &'a str,
    /// Statements for the session, before the transaction.
    pub settings: &'a str,
    pub reason: &'a str,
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
    pub async fn connect(target: &Target) -> Result<Self, ClientError> {
        Ok(Self { target: target.clone(), client: target.connect().await? })
    }

    /// The table's columns, if it exists.
    pub async fn columns(&self, table: &str) -> Result<Option<Vec<Column>>, ImportError> {
        match self.client.prepare(&select_all(table)).await.map_err(ClientError::from) {
            Ok(statement) => Ok(Some(columns_of(&statement)?)),
            Err(error) if is(&error, SqlState::UNDEFINED_TABLE) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// The names of the columns that refuse NULL.
    pub async fn required(&self, table: &str) -> Result<Vec<String>, ImportError> {
        let sql = "SELECT attname::text FROM pg_catalog.pg_attribute \
                   WHERE attrelid = $1::text::regclass AND attnum > 0 AND attnotnull";
        let rows = self.client.query(sql, &[&quote_identifier(table)]).await?;
        Ok(rows.iter().map(|row| row.get(0)).collect())
    }

    /// Tells this table from any other that has had its name.
    pub async fn identity(&self, name: &str) -> Result<String, ClientError> {
        let sql = format!("SELECT daybook.table_id({})", quote_literal(name));
        Ok(value(&self.client, &sql).await?.unwrap_or_default())
    }

    /// False, too, for a role that may not read it.
    pub async fn is_empty(&self, table: &str) -> Result<bool, ClientError> {
        match value(&self.client, &format!("SELECT 1 FROM {} LIMIT 1", quote_identifier(table)))
            .await
        {
            Err(error) if is(&error, SqlState::INSUFFICIENT_PRIVILEGE) => Ok(false),
            found => Ok(found?.is_none()),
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

    pub async fn receipt(&mut self, id: &str) -> Result<Option<Receipt>, ClientError> {
        self.persist(async |client| {
            let digest = value(client, &opening(id, "")).await?.filter(|digest| !digest.is_empty());
            let position = daybook_client::position(client).await?.unwrap_or_default();
            run(client, "ROLLBACK").await?;
            Ok(digest.map(|digest| Receipt { digest, position }))
        })
        .await
    }

    /// Loads a part, unless it has been, and gives its position.
    pub async fn load(&mut self, shipment: &Shipment<'_>) -> Result<u64, ImportError> {
        let (mut may_commit, mut line) = (false, None);
        let loaded = self.persist(async |client| {
            let Shipment { id, digest, settings, reason, .. } = shipment;
            // An error under a savepoint is not kept as the request's outcome, so the id stays
            // free for when its cause has been put right.
            let (opening, reason) = (opening(id, digest), quote_literal(reason));
            let label = format!("SET LOCAL daybook.reason = {reason}");
            run(client, &format!("{settings}{opening}; {label}; SAVEPOINT part")).await?;
            if let Err(error) = stage(client, &shipment.pieces, &mut line).await {
                _ = run(client, "ROLLBACK TO part; ROLLBACK").await;
                return Err(error);
            }
            let was_open = std::mem::replace(&mut may_commit, true);
            run(client, "COMMIT")
                .await
                .inspect_err(|error| may_commit = was_open || leaves_doubt(error))?;
            Ok(daybook_client::position(client).await?.unwrap_or_default())
        });
        let (loaded, lines) = (loaded.await, shipment.lines);
        loaded.map_err(|cause| match line.or_else(|| refused_line(&cause, lines)) {
            _ if may_commit => {
                ImportError::InDoubt { first: lines[0], last: lines[lines.len() - 1], cause }
            }
            Some(line) => LineProblem::Refused(cause).at(line),
            None if is(&cause, SqlState::PROGRAM_LIMIT_EXCEEDED) => ImportError::TooLarge(cause),
            None => cause.into(),
        })
    }

    /// Runs statements, and takes them back.
    pub async fn rehearse(&mut self, settings: &str, pieces: &[Piece]) -> Result<(), ImportError> {
        let mut line = None;
        let rehearsed = self.persist(async |client| {
            run(client, &format!("{settings}BEGIN")).await?;
            stage(client, pieces, &mut line).await?;
            run(client, "ROLLBACK").await.map(drop)
        });
        rehearsed.await.map_err(|cause| match line {
            Some(line) => LineProblem::Refused(cause).at(line),
            None => cause.into(),
        })
    }

    /// Repeats `work`, on a new connection each time, while it fails for a reason that may pass.
    async fn persist<T>(
        &mut self,
        mut work: impl AsyncFnMut(&Client) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (mut outcome, since) = (work(&self.client).await, Instant::now());
        while outcome.as_ref().is_err_and(may_pass) && since.elapsed() < PATIENCE {
            tokio::time::sleep(PAUSE).await;
            if let Ok(client) = self.target.connect().await {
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

/// Leaves in `line` that of the piece which failed.
async fn stage(
    client: &Client,
    pieces: &[Piece],
    line: &mut Option<u64>,
) -> Result<(), ClientError> {
    for piece in pieces {
        *line = piece.line;
        let Some(data) = &piece.data else {
            run(client, &piece.sql).await?;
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

fn is(error: &ClientError, state: SqlState) -> bool {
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

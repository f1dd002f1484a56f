//! What an import says to the cluster.
//!
//! Each part is one transaction under a request id, so it commits at most once however often it is
//! sent. The transaction's first statement reads a setting that holds the part's digest. The server
//! keeps a request's first results, so `daybook.load_receipt` later tells which data the part had.
//! A try that fails, or is closed, uses its id up, and the next takes the one after it.
//!
//! A statement from a file goes alone, by the extended protocol, which refuses a second one.
//! Every setting is local to its transaction, since a pooler gives the connection to others in between.

use std::pin::pin;
use std::time::{Duration, Instant};

use bytes::Bytes;
use daybook_client::{Client, ClientError, Target, run};
use daybook_value::{SqlState, quote_literal};
use futures_util::SinkExt;
use futures_util::future::try_join_all;

use super::conditions::Condition;
use super::error::{ImportError, LineProblem};
use super::labels::Labels;
use super::shape::Shape;

/// How long to go on trying while the cluster cannot answer.
const PATIENCE: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);
/// A relation, a schema, another object, and a table's primary key.
const EXISTS: [&str; 4] = ["42P07", "42P06", "42710", "42P16"];
const CLOSED_ID: &str = "YD004";
const MESSAGE_BYTES: usize = 1 << 20;

pub struct Server {
    target: Target,
    client: Client,
    begin: String,
    /// Statements for the start of each transaction.
    settings: Vec<Piece>,
    /// Those that follow them, to take the role that it now acts as.
    role: Vec<Piece>,
    /// Stored with each entry.
    reason: String,
}

/// Where a part goes.
pub enum Slot {
    Taken(Receipt),
    Free(Vacancy),
}

/// A part that has not been loaded.
pub struct Vacancy {
    /// The id of its first try.
    pub place: String,
    /// That of the next.
    id: String,
}

/// A part that has been loaded.
#[derive(Clone)]
pub struct Receipt {
    /// The id of its first try.
    pub place: String,
    /// That of the try which committed.
    pub id: String,
    pub digest: String,
    pub position: u64,
}

/// One part, and what to send with it.
pub struct Shipment<'a> {
    pub vacancy: &'a Vacancy,
    pub digest: &'a str,
    pub conditions: &'a [Condition<'a>],
    pub pieces: Vec<Piece>,
    /// The line of each row or statement.
    pub lines: &'a [u64],
}

/// One statement of a part.
#[derive(Clone, PartialEq)]
pub struct Piece {
    pub sql: String,
    /// For a `COPY`.
    pub data: Option<Bytes>,
    /// Where it is in the file, if it is there.
    pub line: Option<u64>,
}

impl Server {
    pub async fn connect(
        target: &Target,
        (settings, access_mode): (Vec<Piece>, &str),
        reason: &str,
    ) -> Result<Self, ImportError> {
        let mut server = Self {
            target: target.clone(),
            client: target.connect().await?,
            begin: format!("BEGIN{access_mode}"),
            settings: Vec::new(),
            role: Vec::new(),
            reason: reason.into(),
        };
        server.settings = server.tried(settings).await?;
        // An earlier release fails here, before anything is written.
        server.ask("SELECT daybook.load_receipt('')").await?;
        Ok(server)
    }

    /// Takes a role for all that follows.
    pub async fn act_as(&mut self, role: Vec<Piece>) -> Result<(), ImportError> {
        if role != self.role {
            self.role = self.tried(role).await?;
        }
        Ok(())
    }

    /// Gives the settings back, or names the line of one that is refused.
    async fn tried(&mut self, settings: Vec<Piece>) -> Result<Vec<Piece>, ImportError> {
        if !settings.is_empty() {
            self.rehearse(&settings).await?;
        }
        Ok(settings)
    }

    /// `None` if there is no such table.
    pub async fn shape(&mut self, table: &str) -> Result<Option<Shape>, ImportError> {
        match self.read(async |client| run(client, &Shape::query(table)).await).await {
            Ok(results) => Ok(Shape::read(table, &results)?),
            Err(error) if is(&error, SqlState::UNDEFINED_TABLE) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    pub async fn labels(&mut self, table: &str) -> Result<Labels, ClientError> {
        Ok(Labels::read(&self.values(&Labels::query(table)).await?))
    }

    /// Tells this table from any other that has had its name.
    pub async fn identity(&mut self, table: &str) -> Result<Option<String>, ClientError> {
        self.ask(&format!("SELECT daybook.table_id({})", quote_literal(table))).await
    }

    /// Whether a table and its `WHERE` give a row. True, too, for a role that may not read it.
    pub async fn may_have_any(&mut self, rows: &str) -> Result<bool, ClientError> {
        match self.ask(&format!("SELECT 1 FROM {rows} LIMIT 1")).await {
            Err(error) if is(&error, SqlState::INSUFFICIENT_PRIVILEGE) => Ok(true),
            found => Ok(found?.is_some()),
        }
    }

    pub async fn create(&self, statement: &str) -> Result<(), ClientError> {
        let reason = quote_literal(&self.reason);
        run(
            &self.client,
            &format!("BEGIN; SET LOCAL daybook.reason = {reason}; {statement}; COMMIT"),
        )
        .await
        .map(drop)
    }

    /// Outside any part's transaction, so the answer may change.
    pub async fn check(&mut self, condition: &Condition<'_>) -> Result<(), ImportError> {
        self.read(async |client| condition.refusal(client).await).await?.map_or(Ok(()), Err)
    }

    pub async fn holds(&mut self, condition: &Condition<'_>) -> Result<bool, ClientError> {
        Ok(self.read(async |client| condition.refusal(client).await).await?.is_none())
    }

    /// Finds the try at a part that committed, or else the id for the next try.
    pub async fn slot(&mut self, series: &str, part: usize) -> Result<Slot, ClientError> {
        // The server never forgets an id that starts so.
        self.slot_at(format!("import/1/{series}/{part}")).await
    }

    async fn slot_at(&mut self, place: String) -> Result<Slot, ClientError> {
        let (mut id, mut failures) = (place.clone(), 0);
        loop {
            let quoted = quote_literal(&id);
            let sql = format!(
                "SELECT daybook.request_succeeded({quoted}), daybook.load_receipt({quoted})"
            );
            let answer = self.values(&sql).await?;
            match answer.first().map(String::as_str) {
                None => return Ok(Slot::Free(Vacancy { place, id })),
                Some("t") => {
                    // Without a receipt it is some other request, and matches no part.
                    let receipt = answer.get(1).and_then(|it| it.split_once(' '));
                    let (position, digest) = receipt.unwrap_or_default();
                    let (position, digest) = (position.parse().unwrap_or_default(), digest.into());
                    return Ok(Slot::Taken(Receipt { place, id, digest, position }));
                }
                Some(_) => failures += 1,
            }
            id = format!("{place}/{failures}");
        }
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

    /// The texts that have been noted under a name, in order.
    pub async fn notes(&mut self, name: &str) -> Result<Vec<String>, ClientError> {
        let (series, mut notes) = (format!("{name}/notes"), Vec::new());
        while let Some(receipt) = self.receipt(&series, notes.len()).await? {
            notes.push(receipt.digest);
        }
        Ok(notes)
    }

    /// Adds a text to a name's notes, unless it is there.
    pub async fn note(
        &mut self,
        (name, text): (&str, &str),
        table: &str,
    ) -> Result<(), ImportError> {
        let (series, mut number) = (format!("{name}/notes"), 0);
        while self.put((&series, number), text, table, &[]).await?.digest != text {
            number += 1;
        }
        Ok(())
    }

    /// Loads a part with no rows, which needs only the right to insert into `table`. If there is a
    /// part in that place, it gives that one.
    pub async fn put(
        &mut self,
        (series, part): (&str, usize),
        digest: &str,
        table: &str,
        conditions: &[Condition<'_>],
    ) -> Result<Receipt, ImportError> {
        loop {
            let vacancy = &match self.slot(series, part).await? {
                Slot::Taken(receipt) => return Ok(receipt),
                Slot::Free(vacancy) => vacancy,
            };
            let sql = self.allowed_copy(table).await?;
            // A dump turns it off, and a policy that the dump has made would then refuse even no rows.
            let allow = Piece { sql: "SET LOCAL row_security = on".into(), data: None, line: None };
            let pieces = vec![allow, Piece { sql, data: Some(Bytes::new()), line: None }];
            let shipment = Shipment { vacancy, digest, conditions, pieces, lines: &[] };
            let sent = self.load(&shipment).await;
            if let Some(receipt) = self.unless_overtaken(vacancy, sent).await? {
                return Ok(receipt);
            }
        }
    }

    /// A `COPY` for no rows. It names a column if the role may insert only into some.
    async fn allowed_copy(&mut self, table: &str) -> Result<String, ClientError> {
        let table = crate::table_in_sql(table);
        let sql = format!(
            "SELECT ' (' || quote_ident(attname) || ')' FROM pg_catalog.pg_attribute \
             WHERE attrelid = to_regclass({}) AND attnum > 0 AND NOT attisdropped \
             AND NOT has_table_privilege(attrelid, 'INSERT') \
             AND has_column_privilege(attrelid, attnum, 'INSERT') ORDER BY attnum LIMIT 1",
            quote_literal(&table)
        );
        Ok(format!("COPY {table}{} FROM STDIN", self.ask(&sql).await?.unwrap_or_default()))
    }

    /// `None` if the slot must be looked at again: its id was closed, or another run has filled it,
    /// and may so have caused the refusal.
    pub async fn unless_overtaken<T>(
        &mut self,
        vacancy: &Vacancy,
        sent: Result<T, ImportError>,
    ) -> Result<Option<T>, ImportError> {
        let Err(error) = sent else { return sent.map(Some) };
        let is_overtaken = error.code() == Some(CLOSED_ID)
            || (error.is_refusal() || error.is(SqlState::INVALID_PARAMETER_VALUE))
                && matches!(self.slot_at(vacancy.place.clone()).await?, Slot::Taken(_));
        if is_overtaken { Ok(None) } else { Err(error) }
    }

    /// Loads a part, unless it has been.
    pub async fn load(&mut self, shipment: &Shipment<'_>) -> Result<Receipt, ImportError> {
        let Shipment { vacancy: Vacancy { place, id }, digest, conditions, lines, .. } = *shipment;
        let (opening, mut may_commit, mut line) =
            (opening(&self.begin, id, digest, &self.reason), false, None);
        let settings = self.in_force();
        let loaded = self.persist(async |client| {
            line = None;
            if value(client, &opening).await?.as_deref() != Some(digest) {
                // The answer is that of another run's part.
                let (first, last) = span(lines).unwrap_or_default();
                return Ok(Err(ImportError::Differs { first, last }));
            }
            set(client, &settings).await?;
            for condition in conditions {
                if let Some(refusal) = condition.refusal(client).await? {
                    return Ok(Err(refusal));
                }
            }
            stage(client, &shipment.pieces, &mut line).await?;
            let was_open = std::mem::replace(&mut may_commit, true);
            let position = value(client, "COMMIT; SHOW daybook.position")
                .await
                .inspect_err(|error| may_commit = was_open || leaves_doubt(error))?;
            Ok(Ok(position.and_then(|it| it.parse().ok()).unwrap_or_default()))
        });
        let loaded = loaded.await;
        if !matches!(loaded, Ok(Ok(_))) {
            _ = run(&self.client, "ROLLBACK").await;
        }
        let position = loaded.map_err(|cause| {
            let is_in_doubt = may_commit && cause.code() != Some(CLOSED_ID);
            match (span(lines), line.or_else(|| refused_line(&cause, lines))) {
                (Some((first, last)), _) if is_in_doubt => {
                    ImportError::InDoubt { first, last, cause }
                }
                (_, Some(line)) => LineProblem::Refused(cause).at(line),
                _ if is(&cause, SqlState::PROGRAM_LIMIT_EXCEEDED) => ImportError::TooLarge(cause),
                _ => cause.into(),
            }
        })??;
        Ok(Receipt { place: place.clone(), id: id.clone(), digest: digest.into(), position })
    }

    /// Runs statements, and takes them back.
    pub async fn rehearse(&mut self, pieces: &[Piece]) -> Result<(), ImportError> {
        let mut line = None;
        let rehearsed = self.try_out(async |client| stage(client, pieces, &mut line).await).await;
        rehearsed.map_err(|cause| refusal(cause, line))
    }

    /// Whether a statement that makes something is refused because that exists. Nothing is kept.
    pub async fn is_made(&mut self, pieces: &[Piece]) -> Result<bool, ClientError> {
        self.try_out(async |client| match stage(client, pieces, &mut None).await {
            Err(error) if error.code().is_some_and(|it| EXISTS.contains(&it)) => Ok(true),
            Err(error) if may_pass(&error) || is(&error, SqlState::INSUFFICIENT_PRIVILEGE) => {
                Err(error)
            }
            _ => Ok(false),
        })
        .await
    }

    /// Whether any of these `INSERT`s, which have no semicolon, would add a row. None does.
    pub async fn would_insert(
        &mut self,
        settings: &[Piece],
        statements: &[&str],
    ) -> Result<bool, ClientError> {
        self.try_out(async |client| {
            stage(client, settings, &mut None).await?;
            let mut rows = 0;
            for statement in statements {
                rows += client.query_typed(&format!("{statement} RETURNING 1"), &[]).await?.len();
            }
            Ok(rows > 0)
        })
        .await
    }

    /// All that a query gives, but for NULLs.
    pub async fn values(&mut self, sql: &str) -> Result<Vec<String>, ClientError> {
        let results = self.read(async |client| run(client, sql).await).await?;
        Ok(results.into_iter().flat_map(|it| it.rows).flatten().flatten().collect())
    }

    pub async fn ask(&mut self, sql: &str) -> Result<Option<String>, ClientError> {
        self.read(async |client| value(client, sql).await).await
    }

    fn in_force(&self) -> Vec<Piece> {
        [&self.settings[..], &self.role].concat()
    }

    /// Runs queries under the settings.
    async fn read<T>(
        &mut self,
        work: impl AsyncFnMut(&Client) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        if self.in_force().is_empty() { self.persist(work).await } else { self.try_out(work).await }
    }

    /// Runs `work` under the settings, in a transaction that keeps nothing.
    async fn try_out<T>(
        &mut self,
        mut work: impl AsyncFnMut(&Client) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        let (begin, settings) = (self.begin.clone(), self.in_force());
        self.persist(async |client| {
            run(client, &begin).await?;
            let outcome = match set(client, &settings).await {
                Ok(()) => work(client).await,
                Err(error) => Err(error),
            };
            let ended = run(client, "ROLLBACK").await;
            outcome.and_then(|it| ended.map(|_| it))
        })
        .await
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
fn opening(begin: &str, id: &str, digest: &str, reason: &str) -> String {
    format!(
        "{begin}; SET LOCAL daybook_import.digest = {}; SET LOCAL daybook.request_id = {}; \
         SET LOCAL daybook.reason = {}; \
         SELECT digest FROM (SELECT current_setting('daybook_import.digest') AS digest) AS part",
        quote_literal(digest),
        quote_literal(id),
        quote_literal(reason)
    )
}

fn span(lines: &[u64]) -> Option<(u64, u64)> {
    Some((*lines.first()?, *lines.last()?))
}

fn refusal(cause: ClientError, line: Option<u64>) -> ImportError {
    match line {
        Some(line) => LineProblem::Refused(cause).at(line),
        None => cause.into(),
    }
}

/// Sends the settings in their order, with one wait for them all.
async fn set(client: &Client, settings: &[Piece]) -> Result<(), ClientError> {
    try_join_all(settings.iter().map(|it| client.query_typed(&it.sql, &[]))).await?;
    Ok(())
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
pub async fn value(client: &Client, sql: &str) -> Result<Option<String>, ClientError> {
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

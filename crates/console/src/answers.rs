//! The requests that read: a query's rows, and the cluster's health.
//!
//! Positions travel as text, since a browser's numbers are not exact up to `BIGINT`'s limit.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use daybook_files::export::is_name_of_oid;
use daybook_format::Position;
use daybook_session::{Engine, Layout, Pass, RowStream, Session};
use daybook_value::{Result, SqlError, SqlState, text};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Document, json};

use crate::csv_file::CsvFile;
use crate::error::Answer;
use crate::logins::Visitor;
use crate::moments::parse_position;
use crate::refusals::record;
use crate::{Console, Surroundings};

/// A page shows the first rows, up to either of these.
const MAX_SHOWN_ROWS: usize = 1000;
const MAX_SHOWN_BYTES: usize = 4 << 20;
const MAX_WHOLE_ROWS: usize = 10_000;
const MAX_WHOLE_BYTES: usize = 64 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    pub sql: String,
    #[serde(default)]
    pub parameters: Vec<Option<String>>,
    /// Where to read, unless the statement says. `None` for the present.
    pub position: Option<String>,
    /// Those of a recorded read that is asked again.
    #[serde(default)]
    pub types: Vec<String>,
    pub zone: Option<String>,
    /// The `search_path` of the link or of that read. `None` for the role's own.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub path: Option<String>,
}

impl Question {
    pub fn path_setting(&self) -> Option<(String, String)> {
        self.path.clone().map(|path| ("search_path".to_owned(), path))
    }

    /// With one of its schemas skipped, another's path could lead a name to a different table.
    async fn check_path(&self, session: &Session) -> Result<()> {
        let (Some(_), Some(position)) = (&self.path, &self.position) else { return Ok(()) };
        let (_, skipped) = session.path_at(parse_position(position)?).await?;
        let Some(schema) = skipped.first() else { return Ok(()) };
        let message =
            format!("permission denied for schema {schema}, in which this query looks for names");
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)
            .with_hint("Edit the query to run it under your own search_path."))
    }

    /// Runs it under the pass's role, and gives what `read` makes of the rows and their position.
    pub async fn ask<T, Reading: Future<Output = Result<T>>>(
        &self,
        engine: &Engine,
        pass: &Pass,
        read: impl FnOnce(RowStream, Position) -> Reading,
    ) -> Result<T> {
        let as_of = self.position.clone().map(|at| ("daybook.as_of_position".to_owned(), at));
        // A receipt is worked out in UTC, and a link must give every role the same answer.
        let zone = self.zone.clone().unwrap_or_else(|| "UTC".into());
        let settings: Vec<_> = as_of
            .into_iter()
            .chain(self.path_setting())
            .chain([("TimeZone".into(), zone)])
            .collect();
        let mut session = match engine.resume(pass, &settings).await {
            Ok(session) => session,
            Err(error) => {
                return Err(record(
                    engine,
                    pass,
                    error,
                    ("SET daybook.as_of_position", self.position.as_deref().unwrap_or_default()),
                )
                .await);
            }
        };
        let arguments: Vec<_> = self.parameters.iter().map(Option::as_deref).collect();
        let started = async {
            self.check_path(&session).await?;
            session.start_query(&self.sql, &self.types, &arguments).await
        };
        let result = match started.await {
            Ok(rows) => read(rows, session.position().unwrap_or_default()).await,
            Err(error) => Err(error),
        };
        match result {
            // A receipt's own read is recorded as its row is made.
            Ok(made) => session.wait_for_records().await.map(|()| made),
            Err(error) => Err(session.abort(error).await),
        }
    }
}

pub async fn query<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(question): Json<Question>,
) -> Answer<Json<Page>> {
    Ok(Json(question.ask(&console.engine, &pass, Page::read).await?))
}

pub type Row = Vec<Option<String>>;

/// An answer's first rows, as text.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
pub struct Page {
    columns: Vec<Document>,
    pub rows: Vec<Row>,
    pub has_more: bool,
    position: String,
}

impl Page {
    pub async fn read(stream: RowStream, position: Position) -> Result<Self> {
        Self::read_up_to((MAX_SHOWN_ROWS, MAX_SHOWN_BYTES), stream, position).await
    }

    /// Every row, for the versions of one key that cannot be divided among pages.
    pub async fn read_whole(stream: RowStream, position: Position) -> Result<Self> {
        let page = Self::read_up_to((MAX_WHOLE_ROWS, MAX_WHOLE_BYTES), stream, position).await?;
        if page.has_more {
            let message = format!(
                "a timeline can follow {MAX_WHOLE_ROWS} rows that shared its key, of {} MiB in all",
                MAX_WHOLE_BYTES >> 20
            );
            return Err(SqlError::limit(message).with_hint("Ask history() on the Query page."));
        }
        Ok(page)
    }

    async fn read_up_to(
        (most_rows, most_bytes): (usize, usize),
        mut stream: RowStream,
        position: Position,
    ) -> Result<Self> {
        let Layout { columns, context } = stream.layout().clone();
        let (mut rows, mut bytes) = (Vec::new(), 0);
        // Two rows at least, so that a timeline can compare them.
        while rows.len() < most_rows
            && (bytes < most_bytes || rows.len() < 2)
            && let Some(row) = stream.next().await?
        {
            let texts = row.iter().zip(columns.iter()).map(|(value, column)| {
                (!value.is_null()).then(|| text::to_string(column.ty, value, &context))
            });
            let texts: Row = texts.collect();
            bytes += texts.iter().flatten().map(String::len).sum::<usize>();
            rows.push(texts);
        }
        let has_more = stream.next().await?.is_some();
        let columns =
            columns.iter().map(|c| json!({ "name": c.name, "isNumber": c.ty.category() == 'N' }));
        Ok(Self { columns: columns.collect(), rows, has_more, position: position.to_string() })
    }
}

pub async fn csv<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(question): Json<Question>,
) -> Answer<Response> {
    Ok(question.ask(&console.engine, &pass, |rows, _| whole_csv(rows)).await?)
}

async fn whole_csv(mut rows: RowStream) -> Result<Response> {
    let Layout { columns, context } = rows.layout().clone();
    let columns: Vec<_> =
        columns.iter().map(|c| daybook_files::Column { name: c.name.clone(), ty: c.ty }).collect();
    let mut file = CsvFile::new(&columns);
    while let Some(row) = rows.next().await? {
        // Only the query's own context has the names.
        let named = row.iter().zip(&columns).map(|(value, column)| {
            match is_name_of_oid(column.ty) && !value.is_null() {
                true => text::to_string(column.ty, value, &context).into(),
                false => value.clone(),
            }
        });
        file.push(&named.collect::<Vec<_>>())?;
    }
    Ok(file.finish())
}

/// It needs no session, so it works when the projection can answer nothing else.
pub async fn health<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    headers: HeaderMap,
) -> Answer<Json<Document>> {
    console.engine.check_pass(&console.logins.pass(&headers, false)?)?;
    Ok(Json(console.surroundings.health().await))
}

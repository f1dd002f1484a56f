//! The requests that read: tables, positions, a query's rows, and the cluster's health.
//!
//! Positions travel as text, since a browser's numbers are not exact up to `BIGINT`'s limit.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use daybook_files::export::{Csv, Sink};
use daybook_format::Position;
use daybook_query::ReadPoint;
use daybook_session::{Engine, Layout, Pass, RowStream};
use daybook_value::{Context, Result, SqlError, Type, Value, text};
use serde::{Deserialize, Serialize};
use serde_json::{Value as Document, json};

use crate::error::Answer;
use crate::logins::Visitor;
use crate::{Console, Surroundings};

/// A page shows the first rows, up to either of these.
const MAX_SHOWN_ROWS: usize = 1000;
const MAX_SHOWN_BYTES: usize = 4 << 20;
/// A download is made whole before it is sent, so that a failure never looks like a short file.
const MAX_CSV_BYTES: usize = 64 << 20;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Question {
    pub sql: String,
    #[serde(default)]
    pub parameters: Vec<Option<String>>,
    /// Where to read, unless the statement says. `None` for the present.
    pub position: Option<String>,
}

impl Question {
    /// Runs it under the pass's role, and gives what `read` makes of the rows and their position.
    pub async fn ask<T, Reading: Future<Output = Result<T>>>(
        &self,
        engine: &Engine,
        pass: &Pass,
        read: impl FnOnce(RowStream, Position) -> Reading,
    ) -> Result<T> {
        let as_of = self.position.clone().map(|at| ("daybook.as_of_position".to_owned(), at));
        let mut session = engine.resume(pass, as_of.as_slice()).await?;
        let arguments: Vec<_> = self.parameters.iter().map(Option::as_deref).collect();
        let result = match session.start_query(&self.sql, &arguments).await {
            Ok(rows) => read(rows, session.position().unwrap_or_default()).await,
            Err(error) => Err(error),
        };
        match result {
            Ok(made) => Ok(made),
            Err(error) => Err(session.abort(error).await),
        }
    }
}

pub async fn query<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(question): Json<Question>,
) -> Answer<Json<Document>> {
    Ok(Json(question.ask(&console.engine, &pass, first_rows).await?))
}

async fn first_rows(mut rows: RowStream, position: Position) -> Result<Document> {
    let Layout { columns, context } = rows.layout().clone();
    let (mut shown, mut bytes) = (Vec::new(), 0);
    while shown.len() < MAX_SHOWN_ROWS
        && bytes < MAX_SHOWN_BYTES
        && let Some(row) = rows.next().await?
    {
        let texts = row.iter().zip(columns.iter()).map(|(value, column)| {
            (!value.is_null()).then(|| text::to_string(column.ty, value, &context))
        });
        let texts: Vec<_> = texts.collect();
        bytes += texts.iter().flatten().map(String::len).sum::<usize>();
        shown.push(texts);
    }
    let has_more = rows.next().await?.is_some();
    let columns =
        columns.iter().map(|c| json!({ "name": c.name, "isNumber": c.ty.category() == 'N' }));
    Ok(json!({
        "columns": columns.collect::<Vec<_>>(),
        "rows": shown,
        "hasMore": has_more,
        "position": position.to_string(),
    }))
}

pub async fn csv<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(question): Json<Question>,
) -> Answer<impl IntoResponse> {
    let file = question.ask(&console.engine, &pass, |rows, _| whole_csv(rows)).await?;
    Ok(([(header::CONTENT_TYPE, "text/csv; charset=utf-8")], file))
}

async fn whole_csv(mut rows: RowStream) -> Result<Vec<u8>> {
    let columns = rows.layout().columns.iter();
    let columns: Vec<_> =
        columns.map(|c| daybook_files::Column { name: c.name.clone(), ty: c.ty }).collect();
    // Spreadsheets take a file without a byte order mark to be in a local encoding.
    let mut file = Csv::new(Vec::from("\u{feff}"), &columns, true).expect("memory takes any write");
    while let Some(row) = rows.next().await? {
        file.row(row).expect("memory takes any write");
        if file.out.len() > MAX_CSV_BYTES {
            let message = format!("a download may take at most {} MiB", MAX_CSV_BYTES >> 20);
            return Err(SqlError::limit(message).with_hint("`daybook export` has no limit."));
        }
    }
    Ok(file.out)
}

pub async fn tables<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
) -> Answer<Json<Document>> {
    let mut tables = console.engine.resume(&pass, &[]).await?.readable_tables().await?;
    tables.sort_by(|a, b| a.name.cmp(&b.name));
    let described = tables.iter().map(|table| {
        let key = table.primary_key().map_or(&[][..], |(_, _, places)| places);
        let key: Vec<_> = key.iter().map(|&place| &table.columns[place].name).collect();
        let columns: Vec<_> = table.columns.iter().map(|column| &column.name).collect();
        json!({ "name": table.name, "columns": columns, "key": key })
    });
    Ok(Json(described.collect()))
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum When {
    Now,
    Position(String),
    Time(String),
}

pub async fn moment<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(when): Json<When>,
) -> Answer<Json<Document>> {
    let mut session = console.engine.resume(&pass, &[]).await?;
    let point = match when {
        When::Now => None,
        When::Position(text) => Some(ReadPoint::AsOf(parse_position(&text)?)),
        When::Time(text) => match text::parse(Type::TIMESTAMPTZ, &text, &session.context())? {
            Value::TimestampTz(time) => Some(ReadPoint::AsOfTime(time.into())),
            _ => unreachable!("parsing gives the type asked for"),
        },
    };
    let moment = session.locate(point).await?;
    Ok(Json(json!({
        "position": moment.position.to_string(),
        "time": text::to_string(Type::TIMESTAMPTZ, &moment.time.into(), &Context::default()),
        "horizon": moment.horizon.to_string(),
        "latest": moment.latest.to_string(),
    })))
}

fn parse_position(text: &str) -> Result<Position> {
    let position = text.parse().map(Position::new);
    position.map_err(|_| SqlError::invalid_parameter("a position is a whole number, from 0 up"))
}

/// It needs no session, so it works when the projection can answer nothing else.
pub async fn health<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    headers: HeaderMap,
) -> Answer<Json<Document>> {
    console.logins.pass(&headers, false)?;
    Ok(Json(console.surroundings.health().await))
}

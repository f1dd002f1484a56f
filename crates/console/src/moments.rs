//! From what was typed to a position, or to a span of time.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use daybook_format::{Position, Timestamp};
use daybook_query::ReadPoint;
use daybook_session::{Moment, Session};
use daybook_value::{Result, SqlError, SqlState};
use serde::Deserialize;
use serde_json::{Value as Document, json};

use crate::answers::Question;
use crate::error::Answer;
use crate::logins::Visitor;
use crate::{Console, Surroundings, times};

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum When {
    Now,
    /// The present, with all that this query would see of it.
    For(Question),
    Position(String),
    Time(String),
}

pub async fn moment<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(when): Json<When>,
) -> Answer<Json<Document>> {
    let path = if let When::For(question) = &when { question.path_setting() } else { None };
    let mut session = console.engine.resume(&pass, path.as_slice()).await?;
    let (point, asked) = match when {
        When::Now => (None, None),
        When::For(Question { sql, types, parameters, .. }) => {
            let arguments: Vec<_> = parameters.iter().map(Option::as_deref).collect();
            session.commit_records_for(&sql, &types, &arguments).await?;
            (None, None)
        }
        When::Position(text) => (Some(ReadPoint::AsOf(parse_position(&text)?)), None),
        When::Time(text) => {
            let time = times::read(&text, session.context().now.into())?.start;
            (Some(ReadPoint::AsOfTime(time)), Some(times::show(time)))
        }
    };
    let moment = locate(&session, point, asked.as_deref()).await?;
    Ok(Json(json!({
        "position": moment.position.to_string(),
        "time": times::show(moment.time),
        "asked": asked,
        "path": session.path_at(moment.position).await?.0.to_string(),
        "horizon": moment.horizon.to_string(),
        "latest": moment.latest.to_string(),
    })))
}

/// A point outside the records is refused with where they begin or end.
async fn locate(session: &Session, point: Option<ReadPoint>, time: Option<&str>) -> Result<Moment> {
    // A new cluster's first entry has no date, so every earlier time would lead to it.
    let undated = Timestamp(0);
    let code = match session.locate(point).await {
        Ok(moment) if time.is_some() && moment.time == undated => SqlState::BEFORE_HORIZON,
        Ok(moment) if moment.position > Position::ORIGIN => return Ok(moment),
        Ok(_) => SqlState::BEFORE_HORIZON,
        Err(error) if [SqlState::BEFORE_HORIZON, SqlState::BEYOND_COMMIT].contains(&error.code) => {
            error.code
        }
        Err(error) => return Err(error),
    };
    let (now, that) = (session.locate(None).await?, time.unwrap_or("That position"));
    let at = |position| session.locate(Some(ReadPoint::AsOf(position)));
    let (words, end) = match code {
        SqlState::BEYOND_COMMIT => ("has not come yet. The latest entry is", now),
        _ if now.horizon == Position::ORIGIN => {
            let before = session.locate(Some(ReadPoint::AsOfTime(undated))).await?.position;
            ("is too early. The records begin", at(before.next().min(now.position)).await?)
        }
        _ => ("has expired. The records that are kept begin", at(now.horizon).await?),
    };
    let message =
        format!("{that} {words} at {}, position {}.", times::show(end.time), end.position);
    Err(SqlError::new(code, message))
}

pub fn parse_position(text: &str) -> Result<Position> {
    let position = text.parse().map(Position::new);
    let rule = "A position is a whole number, from 1 up, such as 2711 or 2,711.";
    position.map_err(|_| SqlError::invalid_parameter(rule))
}

pub async fn span<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(typed): Json<String>,
) -> Answer<Json<Document>> {
    let now = console.engine.resume(&pass, &[]).await?.context().now;
    let span = times::read(&typed, now.into())?;
    let (start, end) = (times::show(span.start), times::show(span.end));
    Ok(Json(json!({ "start": start, "end": end, "day": times::show_day(span.day) })))
}

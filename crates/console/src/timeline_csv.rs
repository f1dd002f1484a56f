//! A timeline as a file, with a line for each field that an event set.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use daybook_files::Column;
use daybook_value::Type;

use crate::csv_file::CsvFile;
use crate::error::Answer;
use crate::logins::Visitor;
use crate::moments::parse_position;
use crate::timeline::{Event, Field, Record, Request};
use crate::{Console, Surroundings};

const COLUMNS: [&str; 9] =
    ["position", "time", "actor", "person", "reason", "op", "field", "old", "new"];

/// Has every page, from the one that the request names.
pub async fn csv<S: Surroundings>(
    State(console): State<Arc<Console<S>>>,
    Visitor(pass): Visitor,
    Json(request): Json<Request>,
) -> Answer<Response> {
    let (record, mut before) = Record::find(&console.engine, pass, request).await?;
    let columns = COLUMNS.map(|name| Column { name: name.into(), ty: Type::Text });
    let mut file = CsvFile::new(&columns);
    loop {
        let (events, is_cut) = record.events(before).await?;
        events.iter().flat_map(lines).try_for_each(|line| file.push_texts(&line))?;
        match events.last().filter(|_| is_cut) {
            Some(oldest) => before = parse_position(&oldest.position)?,
            None => return Ok(file.finish()),
        }
    }
}

fn lines<'e>(event: &'e Event) -> Vec<[Option<&'e str>; COLUMNS.len()]> {
    let Event { position, time, actor, person, reason, op, fields, is_of_another_row, .. } = event;
    let said = match (&**op, is_of_another_row) {
        ("update", false) if event.came_into_sight => "came into sight",
        ("insert", true) => "insert (another row)",
        ("update", true) => "update (another row)",
        ("delete", true) => "delete (another row)",
        ("initial", true) => "initial (another row)",
        (op, _) => op,
    };
    let line = |field: Option<&'e Field>| {
        let [name, old, new] = field.map_or([None; 3], |Field { name, old, new }| {
            [name.as_deref(), old.as_ref().and_then(Option::as_deref), new.as_deref()]
        });
        let (actor, person, reason) = (actor.as_deref(), person.as_deref(), reason.as_deref());
        [
            Some(position.as_str()),
            time.as_deref(),
            actor,
            person,
            reason,
            Some(said),
            name,
            old,
            new,
        ]
    };
    if op == "delete" || fields.is_empty() {
        return vec![line(None)];
    }
    fields.iter().map(Some).map(line).collect()
}

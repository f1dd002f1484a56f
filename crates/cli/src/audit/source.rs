//! The follower's queries, and the line that it makes of each row.

use std::io::Write;
use std::pin::pin;
use std::time::SystemTime;

use daybook_client::postgres::Row;
use daybook_client::postgres::types::{ToSql, Type};
use daybook_client::{Client, ClientError};
use futures_util::StreamExt;

use super::cursor::Cursor;
use super::sink::{Piece, Pieces};

/// The most entries that one query goes through. So the cursor moves even where they have no event,
/// and no query holds its snapshot for long.
const WINDOW: i64 = 100_000;
/// The most rows that are handed to the sink at once.
const PIECE_ROWS: usize = 256;

/// One statement, since each is an event. The row whose `n` is 0 is the position that it read.
const POLL: &str = r#"
    SELECT position, _hash, n, time, kind, role, person, address, object, sqlstate, detail::text
    FROM daybook.events($1, $2) WHERE position <= $3
    UNION ALL
    SELECT position, hash, 0, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL FROM daybook.applied"#;
/// Its columns from the fifth on, but for the last.
const TEXTS: [&str; 6] = ["kind", "role", "person", "address", "object", "sqlstate"];

/// Where a poll ended.
pub enum Reach {
    Backlog,
    Present,
}

/// A new cursor, at the horizon unless a position is given.
pub async fn start(client: &Client, after: Option<i64>) -> Result<Cursor, ClientError> {
    let position = match after {
        Some(position) => position,
        None => client.query_typed_one("SELECT daybook.horizon()", &[]).await?.try_get(0)?,
    };
    cursor_at(client, position).await
}

async fn cursor_at(client: &Client, position: i64) -> Result<Cursor, ClientError> {
    let sql = format!("SELECT position, hash FROM daybook.applied AS OF POSITION {position}");
    cursor_in(&client.query_typed_one(&sql, &[]).await?)
}

fn cursor_in(row: &Row) -> Result<Cursor, ClientError> {
    Ok(Cursor { position: row.try_get(0)?, hash: row.try_get(1)? })
}

/// Hands the next events to the sink. Even if it fails, `cursor` is left at the end of an entry that
/// the sink has whole.
pub async fn poll(
    client: &Client,
    cursor: &mut Cursor,
    pieces: &Pieces,
) -> Result<Reach, ClientError> {
    let last = cursor.position.saturating_add(WINDOW);
    let arguments: [(&(dyn ToSql + Sync), _); 3] =
        [(&cursor.position, Type::INT8), (&cursor.hash, Type::BYTEA), (&last, Type::INT8)];
    let mut chunks = pin!(client.query_typed_raw(POLL, arguments).await?.ready_chunks(PIECE_ROWS));
    let (mut begun, mut present) = (cursor.clone(), None);
    while let Some(rows) = chunks.next().await {
        let (mut lines, mut whole) = (Vec::new(), cursor.clone());
        for row in rows {
            let row = row?;
            if row.try_get::<_, i32>(2)? == 0 {
                present = Some(cursor_in(&row)?);
                continue;
            }
            // Only the next entry's first event shows that an entry has had its last.
            if row.try_get::<_, i64>(0)? != begun.position {
                whole = std::mem::replace(&mut begun, cursor_in(&row)?);
            }
            put_line(&row, &mut lines)?;
        }
        *cursor = whole;
        pieces.send(Piece { lines, cursor: cursor.clone() }).await;
    }
    let reach;
    (*cursor, reach) = match present {
        Some(present) if present.position <= last => (present, Reach::Present),
        _ => (cursor_at(client, last).await?, Reach::Backlog),
    };
    pieces.send(Piece { lines: Vec::new(), cursor: cursor.clone() }).await;
    Ok(reach)
}

fn put_line(row: &Row, out: &mut Vec<u8>) -> Result<(), ClientError> {
    const TAKEN: &str = "a vector takes any text";
    let (position, n): (i64, i32) = (row.try_get(0)?, row.try_get(2)?);
    write!(out, r#"{{"position":{position},"n":{n},"time":"#).expect(TAKEN);
    // A clock that was wrong by thousands of years must not stop the stream.
    match jiff::Timestamp::try_from(row.try_get::<_, SystemTime>(3)?) {
        Ok(time) => write!(out, r#""{time:.6}""#).expect(TAKEN),
        Err(_) => out.extend(b"null"),
    }
    for (name, place) in TEXTS.into_iter().zip(4..) {
        write!(out, r#","{name}":"#).expect(TAKEN);
        serde_json::to_writer(&mut *out, &row.try_get::<_, Option<&str>>(place)?).expect(TAKEN);
    }
    // The text of `JSONB` has no line break.
    writeln!(out, r#","detail":{}}}"#, row.try_get::<_, &str>(4 + TEXTS.len())?).expect(TAKEN);
    Ok(())
}

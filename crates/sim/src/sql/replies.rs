//! Reads a projection's messages, and requires each to be the one that the protocol has next.

use std::collections::{BTreeMap, VecDeque};

use bytes::BytesMut;
use daybook_format::Time;
use daybook_session::{CancelKey, POSITION, TransactionStatus};
use fallible_iterator::FallibleIterator;
use postgres_protocol::Oid;
use postgres_protocol::message::backend::{DataRowBody, ErrorResponseBody, Message};
use postgres_protocol::types;

/// How an answer shows a value of over [`LONGEST_SHOWN`] bytes.
pub const LONG: &str = "long";
pub const NULL: &str = "\\N";
/// The answer to the start of a `COPY ... FROM`.
pub const INVITED: &str = "send the data";
/// Takes the place of the code of the `0A000` that tells a driver to prepare its statement again.
pub const STALE: &str = "stale";
const LONGEST_SHOWN: usize = 1000;

const BOOL: Oid = 16;
pub const INT8: Oid = 20;
pub const INT2: Oid = 21;
pub const INT4: Oid = 23;
pub const TEXT: Oid = 25;

type Malformed = Box<dyn std::error::Error + Send + Sync>;

/// A statement's rows, with tabs between their values, or else its tag.
pub type Lines = Vec<String>;

#[derive(Debug, Default)]
pub struct Response {
    pub answers: Vec<Lines>,
    /// When the first and the last row of each left its projection, or else its tag. Empty for a
    /// client that reads slowly.
    pub left_at: Vec<[Time; 2]>,
    /// It belongs to the first statement with no answer.
    pub error: Option<Refusal>,
    /// The first rows of that statement's long result had left.
    pub is_amid_rows: bool,
    /// The value of `daybook.position`, if that was reported.
    pub position: Option<String>,
    /// `None` if the connection has ended.
    pub status: Option<TransactionStatus>,
}

#[derive(Debug, Default)]
pub struct Refusal {
    pub code: String,
    pub message: String,
    pub detail: String,
}

/// What a driver knows of a named statement.
#[derive(Clone, Default)]
pub struct Prepared {
    pub name: String,
    pub parameters: Vec<Oid>,
    /// `None` until it is described, and empty if it gives no rows.
    pub columns: Option<Vec<Oid>>,
}

/// A reply that a driver waits for. Each text is that of its statement.
#[derive(Debug)]
pub enum Due {
    Welcome,
    Parsed {
        sql: String,
        name: String,
    },
    Parameters(String),
    Description(String),
    Bound,
    /// With the type of each binary column, if it goes by an earlier request's description. The
    /// row of `set_config` must be its label.
    Answer {
        columns: Option<Vec<Option<Oid>>>,
        label: Option<String>,
    },
    /// That of a statement of a script.
    DescribedAnswer,
    Ready,
}

#[derive(Default)]
pub struct Replies {
    pub unread: BytesMut,
    pub key: Option<CancelKey>,
    /// By text.
    pub statements: BTreeMap<String, Prepared>,
    /// The projection waits for the data of a `COPY`.
    pub is_copying: bool,
    /// When the unread bytes left the projection, if that is known.
    pub left_at: Option<Time>,
    due: VecDeque<Due>,
    /// How many columns the next answer has been described with.
    width: usize,
    /// Those of the next answer, and whether it is a `COPY ... TO`.
    rows: Lines,
    is_copying_out: bool,
    /// When the first and the last of those rows left.
    rows_left_at: Option<[Time; 2]>,
    response: Response,
}

pub fn has_binary_form(ty: Oid) -> bool {
    [BOOL, INT2, INT4, INT8, TEXT].contains(&ty)
}

impl Replies {
    pub fn new() -> Self {
        Self { due: [Due::Welcome].into(), ..Self::default() }
    }

    pub fn expect(&mut self, reply: Due) {
        self.due.push_back(reply);
    }

    /// The response to the last flight, once all of it is among the unread bytes.
    pub fn take_response(&mut self) -> Option<Response> {
        while let Some(message) = Message::parse(&mut self.unread).expect("a message is whole") {
            if matches!(message, Message::DataRow(_) | Message::CopyData(_)) {
                let earlier = self.rows_left_at.filter(|_| !self.rows.is_empty());
                self.rows_left_at = self.left_at.map(|now| [earlier.map_or(now, |it| it[0]), now]);
            }
            if self.hear(message).unwrap_or_else(|it| panic!("{it}, with {:?} due", self.due)) {
                return Some(std::mem::take(&mut self.response));
            }
        }
        None
    }

    /// Returns whether it ends the response.
    fn hear(&mut self, message: Message) -> Result<bool, Malformed> {
        use Due::*;
        match (message, self.due.front()) {
            (Message::ParameterStatus(body), due) => {
                if body.name()? == POSITION && !matches!(due, Some(Welcome)) {
                    self.response.position = Some(body.value()?.into());
                }
                return Ok(false);
            }
            (Message::NoticeResponse(_), _) | (Message::AuthenticationOk, Some(Welcome)) => {
                return Ok(false);
            }
            (Message::BackendKeyData(body), Some(Welcome)) => {
                let [session, secret] = [body.process_id(), body.secret_key()].map(|it| it as u32);
                self.key = Some(CancelKey { session, secret });
                return Ok(false);
            }
            (Message::ReadyForQuery(_), Some(Welcome)) | (Message::BindComplete, Some(Bound)) => {}
            (Message::ParseComplete, Some(Parsed { sql, name })) => {
                if !name.is_empty() {
                    let statement = Prepared { name: name.clone(), ..Prepared::default() };
                    self.statements.insert(sql.clone(), statement);
                }
            }
            (Message::ParameterDescription(body), Some(Parameters(sql))) => {
                if let Some(statement) = self.statements.get_mut(sql) {
                    statement.parameters = body.parameters().collect()?;
                }
            }
            (Message::NoData, Some(Description(_))) => self.describe(Vec::new()),
            (Message::RowDescription(body), Some(Description(_))) => {
                self.describe(body.fields().map(|field| Ok(field.type_oid())).collect()?);
            }
            (Message::RowDescription(body), Some(DescribedAnswer)) if self.width == 0 => {
                self.width = body.fields().count()?;
                return Ok(false);
            }
            (Message::DataRow(body), Some(Answer { columns: Some(columns), .. })) => {
                self.rows.push(line(&body, columns)?);
                return Ok(false);
            }
            (Message::DataRow(body), Some(Answer { .. } | DescribedAnswer)) => {
                self.rows.push(line(&body, &vec![None; self.width])?);
                return Ok(false);
            }
            (Message::CopyOutResponse(_), Some(Answer { .. } | DescribedAnswer)) => {
                self.is_copying_out = true;
                return Ok(false);
            }
            (Message::CopyData(body), _) if self.is_copying_out => {
                self.rows.push(str::from_utf8(body.data())?.trim_end().into());
                return Ok(false);
            }
            (Message::CopyDone, _) if self.is_copying_out => return Ok(false),
            (Message::CopyInResponse(_), Some(Answer { .. } | DescribedAnswer)) => {
                self.response.answers.push(vec![INVITED.into()]);
                (self.is_copying, self.response.status) = (true, Some(TransactionStatus::Open));
                self.due.clear();
                return Ok(true);
            }
            (Message::CommandComplete(body), Some(Answer { .. } | DescribedAnswer)) => {
                self.complete(body.tag()?)?;
            }
            (Message::ErrorResponse(body), _) => return self.refuse(&body),
            (Message::ReadyForQuery(body), Some(Ready)) => {
                self.response.status = Some(match body.status() {
                    b'I' => TransactionStatus::Idle,
                    b'T' => TransactionStatus::Open,
                    b'E' => TransactionStatus::Failed,
                    other => Err(format!("a transaction has status {other}"))?,
                });
                (self.width, self.is_copying_out) = (0, false);
                self.due.pop_front();
                return Ok(true);
            }
            _ => Err("a message came out of turn")?,
        }
        self.due.pop_front();
        Ok(false)
    }

    fn describe(&mut self, columns: Vec<Oid>) {
        self.width = columns.len();
        if let Some(Due::Description(sql)) = self.due.front()
            && let Some(statement) = self.statements.get_mut(sql)
        {
            statement.columns = Some(columns);
        }
    }

    fn complete(&mut self, tag: &str) -> Result<(), Malformed> {
        let (rows, width) = (std::mem::take(&mut self.rows), std::mem::take(&mut self.width));
        let rows_left_at = self.rows_left_at.take().filter(|_| !rows.is_empty());
        let (width, label) = match self.due.front() {
            Some(Due::Answer { columns, label }) => {
                (columns.as_ref().map_or(width, Vec::len), label.as_ref())
            }
            _ => (width, None),
        };
        let has_rows = std::mem::take(&mut self.is_copying_out) || width > 0;
        let count = tag.rsplit(' ').next().and_then(|count| count.parse::<usize>().ok());
        self.response.answers.push(match label {
            Some(label) if rows != [label.clone()] => Err(format!("a label was set to {rows:?}"))?,
            Some(_) => vec!["SET".into()],
            None if !has_rows => vec![tag.into()],
            None if count.is_none_or(|count| count == rows.len()) => rows,
            None => Err(format!("{} rows had the tag {tag}", rows.len()))?,
        });
        self.response.left_at.extend(self.left_at.map(|now| rows_left_at.unwrap_or([now; 2])));
        if tag == "DEALLOCATE ALL" {
            self.statements.clear();
        }
        Ok(())
    }

    /// Returns whether the error ends the connection.
    fn refuse(&mut self, body: &ErrorResponseBody) -> Result<bool, Malformed> {
        let (mut error, mut is_fatal, mut fields) = (Refusal::default(), false, body.fields());
        while let Some(field) = fields.next()? {
            match (field.type_(), str::from_utf8(field.value_bytes())?) {
                (b'V', severity) => is_fatal = severity == "FATAL",
                (b'C', code) => error.code = code.into(),
                (b'M', message) => error.message = message.into(),
                (b'D', detail) => error.detail = detail.into(),
                (b'R', "RevalidateCachedQuery") => error.code = STALE.into(),
                _ => {}
            }
        }
        if error.code == STALE {
            self.statements.clear();
        }
        match &self.response.error {
            Some(first) if !is_fatal => Err(format!("{error:?} followed {first:?}"))?,
            Some(_) => {}
            None => {
                self.response.is_amid_rows = !std::mem::take(&mut self.rows).is_empty();
                self.response.error = Some(error);
            }
        }
        self.due.retain(|due| matches!(due, Due::Ready));
        Ok(is_fatal)
    }
}

fn line(row: &DataRowBody, columns: &[Option<Oid>]) -> Result<String, Malformed> {
    let cells: Vec<_> = row.ranges().collect()?;
    if cells.len() != columns.len() {
        Err(format!(
            "a row has {} columns, and was described with {}",
            cells.len(),
            columns.len()
        ))?;
    }
    let shown = cells.into_iter().zip(columns).map(|(cell, ty)| {
        let Some(bytes) = cell.map(|range| &row.buffer()[range]) else { return Ok(NULL.into()) };
        Ok(match *ty {
            Some(BOOL) => if types::bool_from_sql(bytes)? { "t" } else { "f" }.into(),
            Some(INT2) => types::int2_from_sql(bytes)?.to_string(),
            Some(INT4) => types::int4_from_sql(bytes)?.to_string(),
            Some(INT8) => types::int8_from_sql(bytes)?.to_string(),
            _ if bytes.len() > LONGEST_SHOWN => LONG.into(),
            _ => types::text_from_sql(bytes)?.into(),
        })
    });
    Ok(shown.collect::<Result<Vec<String>, Malformed>>()?.join("\t"))
}

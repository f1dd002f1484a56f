//! Writing the messages that the server sends.

use std::io;
use std::ops::Range;

use daybook_memory::Footprint;
use daybook_session::{CancelKey, Column, Layout, Notice, Session, Tag, TransactionStatus};
use daybook_value::{SqlError, SqlState, Type, Value, binary, text};
use tokio::io::{AsyncWrite, AsyncWriteExt};

use crate::frontend::{Format, Formats};

const USUAL_REPLY_BYTES: usize = 128;
/// A buffer that grew past this is given back once a reply is complete.
const KEPT_CAPACITY_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
pub enum Severity {
    Error,
    Fatal,
}

pub enum Authentication<'a> {
    /// Asks for a password as it is.
    Cleartext,
    Offer(&'a [&'a str]),
    Continue(&'a str),
    Final(&'a str),
    Done,
}

/// The messages that are only a tag.
#[derive(Clone, Copy)]
#[repr(u8)]
pub enum Signal {
    ParseComplete = b'1',
    BindComplete = b'2',
    CloseComplete = b'3',
    CopyDone = b'c',
    EmptyQuery = b'I',
    NoData = b'n',
    PortalSuspended = b's',
}

impl Signal {
    pub const BYTES: usize = 5;
}

#[derive(Clone, Copy)]
#[repr(u8)]
pub enum CopyDirection {
    In = b'G',
    Out = b'H',
}

/// Whole messages that have not been sent yet.
#[derive(Default)]
pub struct Messages(Vec<u8>);

impl Messages {
    pub fn add_to(&self, footprint: &mut Footprint) {
        footprint.add_room(&self.0, USUAL_REPLY_BYTES);
    }

    pub fn len_bytes(&self) -> usize {
        self.0.len()
    }

    pub fn bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn extend(&mut self, messages: &[u8]) {
        self.0.extend_from_slice(messages);
    }

    pub fn remove(&mut self, part: Range<usize>) {
        self.0.drain(part);
    }

    /// Where each message starts and its tag, beginning with the one at `next`.
    pub fn starts_from(&self, mut next: usize) -> impl Iterator<Item = (usize, u8)> {
        std::iter::from_fn(move || {
            let (start, (&tag, sized)) = (next, self.0[next..].split_first()?);
            next += 1 + u32::from_be_bytes(*sized.first_chunk()?) as usize;
            Some((start, tag))
        })
    }

    pub async fn send(&mut self, stream: &mut (impl AsyncWrite + Unpin)) -> io::Result<()> {
        stream.write_all(&self.0).await?;
        self.0.clear();
        stream.flush().await
    }

    pub fn shrink(&mut self) {
        self.0.shrink_to(KEPT_CAPACITY_BYTES);
    }

    fn message(&mut self, tag: u8, body: impl FnOnce(&mut Vec<u8>)) {
        self.0.push(tag);
        put_sized(&mut self.0, 4, body);
    }

    pub fn signal(&mut self, signal: Signal) {
        self.0.extend_from_slice(&[signal as u8, 0, 0, 0, 4]);
    }

    pub fn ready(&mut self, status: TransactionStatus) {
        let status = match status {
            TransactionStatus::Idle => b'I',
            TransactionStatus::Open => b'T',
            TransactionStatus::Failed => b'E',
        };
        self.0.extend_from_slice(&[b'Z', 0, 0, 0, 5, status]);
    }

    pub fn authentication(&mut self, step: Authentication<'_>) {
        self.message(b'R', |out| match step {
            Authentication::Offer(mechanisms) => {
                put_u32(out, 10);
                mechanisms.iter().for_each(|mechanism| put_text(out, mechanism));
                out.push(0);
            }
            Authentication::Continue(data) => {
                put_u32(out, 11);
                out.extend_from_slice(data.as_bytes());
            }
            Authentication::Final(data) => {
                put_u32(out, 12);
                out.extend_from_slice(data.as_bytes());
            }
            Authentication::Cleartext => put_u32(out, 3),
            Authentication::Done => put_u32(out, 0),
        });
    }

    /// Says that the server speaks 3.0, without these options.
    pub fn negotiate_version(&mut self, unknown_options: &[String]) {
        self.message(b'v', |out| {
            put_u32(out, 3 << 16);
            put_u32(out, unknown_options.len() as u32);
            unknown_options.iter().for_each(|option| put_text(out, option));
        });
    }

    /// The end of a login.
    pub fn welcome(&mut self, session: &mut Session) -> &mut Self {
        self.authentication(Authentication::Done);
        session.report_parameters(|name, value| self.parameter_status(name, value));
        self.cancel_key(session.cancel_key());
        self.ready(session.status());
        self
    }

    fn cancel_key(&mut self, key: CancelKey) {
        self.message(b'K', |out| {
            put_u32(out, key.session);
            put_u32(out, key.secret);
        });
    }

    pub fn parameter_status(&mut self, name: &str, value: &str) {
        self.message(b'S', |out| {
            put_text(out, name);
            put_text(out, value);
        });
    }

    pub fn parameter_description(&mut self, types: &[Type]) {
        self.message(b't', |out| {
            put_count(out, types.len());
            types.iter().for_each(|ty| put_u32(out, ty.oid()));
        });
    }

    /// RowDescription, or NoData for a statement that returns no rows.
    pub fn description(&mut self, columns: Option<&[Column]>, formats: &Formats) {
        let Some(columns) = columns else { return self.signal(Signal::NoData) };
        self.message(b'T', |out| {
            put_count(out, columns.len());
            for (place, column) in columns.iter().enumerate() {
                put_text(out, &column.name);
                // No source table or column is named.
                out.extend_from_slice(&[0; 6]);
                put_u32(out, column.ty.oid());
                out.extend_from_slice(&column.ty.size().to_be_bytes());
                out.extend_from_slice(&column.ty.typmod().to_be_bytes());
                put_count(out, formats.of(place) as usize);
            }
        });
    }

    pub fn data_row(&mut self, layout: &Layout, formats: &Formats, row: &[Value]) {
        self.message(b'D', |out| {
            put_count(out, row.len());
            for (place, (value, column)) in row.iter().zip(layout.columns.iter()).enumerate() {
                if value.is_null() {
                    out.extend_from_slice(&(-1i32).to_be_bytes());
                    continue;
                }
                put_sized(out, 0, |out| match formats.of(place) {
                    Format::Text => text::write_for_client(out, column.ty, value, &layout.context),
                    Format::Binary => binary::write(out, column.ty, value),
                });
            }
        });
    }

    pub fn command_complete(&mut self, tag: &Tag) {
        self.message(b'C', |out| {
            tag.write(out);
            out.push(0);
        });
    }

    pub fn copy_response(&mut self, direction: CopyDirection, is_binary: bool, columns: usize) {
        self.message(direction as u8, |out| {
            out.push(is_binary.into());
            put_count(out, columns);
            (0..columns).for_each(|_| put_count(out, is_binary.into()));
        });
    }

    pub fn copy_data(&mut self, data: impl FnOnce(&mut Vec<u8>)) {
        self.message(b'd', data);
    }

    pub fn notice(&mut self, notice: &Notice) {
        let severity = match notice {
            Notice::Note(_) => "NOTICE",
            Notice::Warning(..) => "WARNING",
        };
        let report = match notice {
            Notice::Note(message) => SqlError::new(SqlState::SUCCESSFUL_COMPLETION, message),
            Notice::Warning(code, message) => SqlError::new(*code, message),
        };
        self.report(b'N', severity, &report);
    }

    pub fn error(&mut self, severity: Severity, error: &SqlError) -> &mut Self {
        let severity = match severity {
            Severity::Error => "ERROR",
            Severity::Fatal => "FATAL",
        };
        self.report(b'E', severity, error);
        self
    }

    fn report(&mut self, tag: u8, severity: &str, error: &SqlError) {
        let position = error.position.map(|position| position.to_string());
        let fields = [
            (b'S', Some(severity)),
            (b'V', Some(severity)),
            (b'C', Some(error.code.as_str())),
            (b'M', Some(&error.message)),
            (b'D', error.detail.as_deref()),
            (b'H', error.hint.as_deref()),
            (b'P', position.as_deref()),
            (b'W', error.context.as_deref()),
            (b't', error.table.as_deref()),
            (b'c', error.column.as_deref()),
            (b'n', error.constraint.as_deref()),
            // Drivers know by PostgreSQL's routine that they must prepare their statement again.
            (b'R', daybook_session::is_stale(error).then_some("RevalidateCachedQuery")),
        ];
        self.message(tag, |out| {
            for (kind, text) in fields {
                if let Some(text) = text {
                    out.push(kind);
                    // A message may quote input, and a zero byte would end the field.
                    put_text(out, &text.replace('\0', "\\0"));
                }
            }
            out.push(0);
        });
    }
}

/// Writes `body` after its length plus `extra`.
fn put_sized(out: &mut Vec<u8>, extra: usize, body: impl FnOnce(&mut Vec<u8>)) {
    let start = out.len();
    out.extend_from_slice(&[0; 4]);
    body(out);
    let length = i32::try_from(out.len() - start - 4 + extra).expect("rows are limited in size");
    out[start..start + 4].copy_from_slice(&length.to_be_bytes());
}

fn put_u32(out: &mut Vec<u8>, value: u32) {
    out.extend_from_slice(&value.to_be_bytes());
}

fn put_count(out: &mut Vec<u8>, count: usize) {
    let count = u16::try_from(count).expect("columns and parameters are limited in number");
    out.extend_from_slice(&count.to_be_bytes());
}

fn put_text(out: &mut Vec<u8>, text: &str) {
    out.extend_from_slice(text.as_bytes());
    out.push(0);
}

//! One socket with its TLS state and buffers. Requests are queued, then sent in one write.

use std::io::{self, BufRead, Read, Write};
use std::net::TcpStream;

use bytes::BytesMut;
use fallible_iterator::FallibleIterator;
use postgres_protocol::IsNull;
use postgres_protocol::message::backend::{CommandCompleteBody, ErrorResponseBody, Message};
use postgres_protocol::message::frontend;
use rustls::ClientConnection;

use super::{Cell, Type};
use crate::error::ServerError;
use crate::load::Position;

const BINARY: i16 = 1;
const WELL_FORMED: &str = "generated requests are small and hold no NUL";

pub struct Connection {
    socket: TcpStream,
    tls: Option<Box<ClientConnection>>,
    pub(super) output: BytesMut,
    input: BytesMut,
    position: Position,
    /// Which of the URL's hosts it goes to.
    pub host: usize,
}

impl Connection {
    pub(super) fn new(host: usize, socket: TcpStream, tls: Option<Box<ClientConnection>>) -> Self {
        let (output, input) = (BytesMut::new(), BytesMut::new());
        Self { socket, tls, output, input, position: Position::default(), host }
    }

    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    pub fn is_encrypted(&self) -> bool {
        self.tls.is_some()
    }

    /// The last `daybook.position` that the server reported.
    pub fn position(&self) -> Position {
        self.position
    }

    pub fn queue_parse(&mut self, name: &str, sql: &str, types: impl IntoIterator<Item = Type>) {
        let oids = types.into_iter().map(|kind| kind as u32);
        frontend::parse(name, sql, oids, &mut self.output).expect(WELL_FORMED);
    }

    /// Queues `Bind` and `Execute`, with binary parameters and results.
    pub fn queue_call(&mut self, name: &str, cells: &[Cell<'_>]) {
        let put = |cell: &Cell<'_>, out: &mut BytesMut| {
            cell.put(out);
            Ok(IsNull::No)
        };
        let bound = frontend::bind("", name, [BINARY], cells, put, [BINARY], &mut self.output);
        assert!(bound.is_ok(), "{WELL_FORMED}");
        frontend::execute("", 0, &mut self.output).expect(WELL_FORMED);
    }

    pub fn queue_sync(&mut self) {
        frontend::sync(&mut self.output);
    }

    pub fn queue_simple(&mut self, sql: &str) {
        frontend::query(sql, &mut self.output).expect(WELL_FORMED);
    }

    /// Sends all that is queued. After an error, even `WouldBlock`, the connection is unusable.
    pub fn flush(&mut self) -> io::Result<()> {
        match &mut self.tls {
            None => self.socket.write_all(&self.output)?,
            Some(tls) => {
                tls.writer().write_all(&self.output)?;
                while tls.wants_write() {
                    uninterrupted(|| tls.write_tls(&mut OneBuffer(&self.socket)))?;
                }
            }
        }
        self.output.clear();
        Ok(())
    }

    /// Reads the socket once, through `scratch`. Returns whether it may hold more.
    pub fn fill(&mut self, scratch: &mut [u8]) -> io::Result<bool> {
        let length = uninterrupted(|| self.socket.read(scratch))?;
        if length == 0 {
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the server hung up"));
        }
        let mut received = &scratch[..length];
        match &mut self.tls {
            None => self.input.extend_from_slice(received),
            Some(tls) => {
                while !received.is_empty() && tls.read_tls(&mut received)? > 0 {
                    tls.process_new_packets().map_err(io::Error::other)?;
                    let mut reader = tls.reader();
                    while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
                        let length = chunk.len();
                        self.input.extend_from_slice(chunk);
                        reader.consume(length);
                    }
                }
            }
        }
        Ok(length == scratch.len())
    }

    /// The next message already received, other than notices and parameter reports.
    pub fn next_message(&mut self) -> io::Result<Option<Message>> {
        loop {
            match Message::parse(&mut self.input)? {
                Some(Message::ParameterStatus(status)) => {
                    if status.name()? == "daybook.position" {
                        self.position = Position(status.value()?.parse().unwrap_or(0));
                    }
                }
                Some(Message::NoticeResponse(_)) => {}
                other => return Ok(other),
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        // A courtesy that keeps the server's log quiet; the socket may already be dead.
        self.output.clear();
        frontend::terminate(&mut self.output);
        let _ = self.flush();
    }
}

/// Has no vectored write, so TLS records leave by `send`, which costs less than `writev`.
struct OneBuffer<'a>(&'a TcpStream);

impl Write for OneBuffer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Sockets with timeouts report `Interrupted` when the process is stopped and continued.
fn uninterrupted(mut call: impl FnMut() -> io::Result<usize>) -> io::Result<usize> {
    loop {
        match call() {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}

pub fn server_error(body: &ErrorResponseBody) -> ServerError {
    let field = |kind: u8| {
        let found = body.fields().find(|field| Ok(field.type_() == kind)).ok().flatten();
        found.map_or_else(String::new, |field| String::from_utf8_lossy(field.value_bytes()).into())
    };
    ServerError { code: field(b'C'), message: field(b'M') }
}

/// The row count that ends a command tag, or 0 for tags such as `BEGIN`.
pub fn affected_rows(body: &CommandCompleteBody) -> u64 {
    body.tag().ok().and_then(|tag| tag.rsplit(' ').next()?.parse().ok()).unwrap_or(0)
}

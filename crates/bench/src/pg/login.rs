//! Opening a connection: TCP, TLS, then SCRAM.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use postgres_protocol::authentication::sasl::{ChannelBinding, SCRAM_SHA_256, ScramSha256};
use postgres_protocol::message::backend::Message;
use postgres_protocol::message::frontend;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

use super::url::{Host, SslMode, Url};
use super::{Connection, server_error, tls};
use crate::error::{Error, Result};

/// How long one step of a login may take before the host counts as down.
const LOGIN_PATIENCE: Duration = Duration::from_secs(5);

/// A role and its password. Not `Debug`, for the password's sake.
pub struct Login {
    pub role: String,
    pub password: String,
}

/// Opens connections to the hosts of one URL.
pub struct Connector {
    url: Url,
    tls: Arc<ClientConfig>,
}

impl Connector {
    pub fn new(url: Url) -> Result<Self> {
        Ok(Self { tls: tls::client_config(&url)?, url })
    }

    pub fn host_count(&self) -> usize {
        self.url.hosts.len()
    }

    pub fn host_name(&self, host: usize) -> String {
        self.url.hosts[host].to_string()
    }

    /// The URL's own login.
    pub fn login(&self) -> Login {
        Login { role: self.url.user.clone(), password: self.url.password.clone() }
    }

    /// A blocking connection whose reads fail after `patience`.
    pub fn connect(&self, host: usize, patience: Duration) -> Result<Connection> {
        self.connect_as(&self.login(), host, patience)
    }

    pub fn connect_as(&self, login: &Login, host: usize, patience: Duration) -> Result<Connection> {
        let attempt = || {
            let mut connection = self.open(host)?;
            self.log_in(login, &mut connection)?;
            connection.socket().set_read_timeout(Some(patience))?;
            connection.socket().set_write_timeout(Some(patience))?;
            Ok(connection)
        };
        attempt()
            .map_err(|cause| Error::Connect { host: self.host_name(host), cause: Box::new(cause) })
    }

    fn open(&self, number: usize) -> Result<Connection> {
        let host = &self.url.hosts[number];
        let mut socket = dial(host)?;
        socket.set_nodelay(true)?;
        socket.set_read_timeout(Some(LOGIN_PATIENCE))?;
        if self.url.ssl_mode == SslMode::Disable {
            return Ok(Connection::new(number, socket, None));
        }
        let mut request = BytesMut::new();
        frontend::ssl_request(&mut request);
        socket.write_all(&request)?;
        let mut answer = [0];
        socket.read_exact(&mut answer)?;
        match (&answer, self.url.ssl_mode) {
            (b"S", _) => {}
            (b"N", SslMode::Prefer) => return Ok(Connection::new(number, socket, None)),
            _ => return Err(Error::Protocol("the server does not offer TLS".into())),
        }
        let name =
            ServerName::try_from(host.name.clone()).map_err(|e| Error::Url(e.to_string()))?;
        let mut tls = Box::new(ClientConnection::new(self.tls.clone(), name)?);
        tls.set_buffer_limit(None);
        while tls.is_handshaking() {
            tls.complete_io(&mut socket)?;
        }
        Ok(Connection::new(number, socket, Some(tls)))
    }

    fn log_in(&self, login: &Login, connection: &mut Connection) -> Result<()> {
        let parameters = [
            ("user", login.role.as_str()),
            ("database", &self.url.database),
            ("application_name", "daybook bench"),
        ];
        frontend::startup_message(parameters, &mut connection.output)?;
        let mut scram = ScramSha256::new(login.password.as_bytes(), ChannelBinding::unsupported());
        loop {
            match connection.receive()? {
                Message::AuthenticationSasl(_) => {
                    let out = &mut connection.output;
                    frontend::sasl_initial_response(SCRAM_SHA_256, scram.message(), out)?;
                }
                Message::AuthenticationSaslContinue(body) => {
                    scram.update(body.data())?;
                    frontend::sasl_response(scram.message(), &mut connection.output)?;
                }
                Message::AuthenticationSaslFinal(body) => scram.finish(body.data())?,
                Message::AuthenticationOk => return connection.reply().map(drop),
                Message::ErrorResponse(body) => return Err(server_error(&body).into()),
                _ => return Err(Error::Protocol("only SCRAM-SHA-256 logins are supported".into())),
            }
        }
    }
}

fn dial(host: &Host) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for address in (host.name.as_str(), host.port).to_socket_addrs()? {
        match TcpStream::connect_timeout(&address, LOGIN_PATIENCE) {
            Ok(socket) => return Ok(socket),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

//! From an accepted socket to a session: TLS, the startup message, then the role's way to log in.

mod bearer;
mod turnstile;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use daybook_catalog::LoginMethod;
use daybook_identity::{Provider, Refusal};
use daybook_session::{CancelKey, Engine, Login, Session};
use daybook_value::{SqlError, SqlState};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_rustls::server::TlsStream;

use self::bearer::Bearer;
use self::turnstile::Turnstile;
use crate::backend::{Authentication, Messages, Severity};
use crate::frontend::{Fields, Opening, Startup, violation};
use crate::input::Input;
use crate::scram::{self, Exchange};
use crate::socket::Socket;
use crate::tls::ALPN;
use crate::{Fault, Tls};

/// How long a stranger may take over each stage of connecting.
pub const LOGIN_TIME_LIMIT: Duration = Duration::from_secs(30);
/// The largest message before a client has proved who it is. PostgreSQL's figure.
const MAX_LOGIN_MESSAGE_BYTES: usize = 10_000;
/// Sockets that have not logged in yet. Later ones wait their turn.
const MAX_WAITING: usize = 4096;
/// The first byte of a TLS handshake. No startup message is long enough to begin with it.
const TLS_HANDSHAKE: u8 = 0x16;

type Secured = TlsStream<Socket>;

pub struct Door {
    tls: daybook_lock::RwLock<Tls>,
    pub provider: daybook_lock::RwLock<Option<Arc<Provider>>>,
    engine: Engine,
    waiting: Semaphore,
    turnstile: Turnstile,
}

impl Door {
    pub fn new(tls: Tls, engine: Engine) -> Self {
        let (waiting, turnstile) = (Semaphore::new(MAX_WAITING), Turnstile::of_machine());
        Self { tls: tls.into(), provider: None.into(), engine, waiting, turnstile }
    }

    pub fn set_tls(&self, tls: Tls) {
        *self.tls.write() = tls;
    }

    /// `None` if the client was refused, went away, or only came to cancel a statement.
    pub async fn admit(
        &self,
        socket: TcpStream,
        dismissal: Option<&'static str>,
    ) -> Option<(Secured, Input, Session)> {
        match tokio::time::timeout(LOGIN_TIME_LIMIT, self.try_admit(socket, dismissal))
            .await
            .ok()?
        {
            Ok(admitted) => admitted,
            Err(error) => {
                tracing::debug!(%error, "a SQL connection ended before its login");
                None
            }
        }
    }

    async fn try_admit(
        &self,
        mut socket: TcpStream,
        dismissal: Option<&'static str>,
    ) -> Result<Option<(Secured, Input, Session)>, Fault> {
        let _place = self.waiting.acquire().await;
        socket.set_nodelay(true)?;
        let (peer, tls) = (socket.peer_addr()?, self.tls.read().clone());
        let Some(start) = self.await_tls(&mut socket).await? else { return Ok(None) };
        let turn = self.turnstile.pass().await;
        let Some(mut stream) = secure(socket, start, &tls).await? else { return Ok(None) };
        let mut input = Input::new();
        match self.log_in(&mut stream, &mut input, peer, &tls, dismissal, turn).await {
            Ok(session) => Ok(session.map(|session| (stream, input, session))),
            Err(Fault::Statement(error) | Fault::Fatal(error)) => {
                Messages::default().error(Severity::Fatal, &error).send(&mut stream).await?;
                stream.shutdown().await?;
                Ok(None)
            }
            Err(disconnected) => Err(disconnected),
        }
    }

    /// Nothing is read ahead here, so no plain byte can pass for an encrypted one.
    async fn await_tls(&self, socket: &mut TcpStream) -> Result<Option<TlsStart>, Fault> {
        let mut first = [0];
        socket.peek(&mut first).await?;
        if first == [TLS_HANDSHAKE] {
            return Ok(Some(TlsStart::Direct));
        }
        loop {
            match read_opening(socket).await? {
                Opening::AskGss => socket.write_all(b"N").await?,
                Opening::AskTls => return Ok(Some(TlsStart::Asked)),
                // Before version 17, libpq cancels without TLS.
                Opening::Cancel(key) => return Ok(self.cancel(key)),
                Opening::Startup(_) => {
                    let code = SqlState::INVALID_AUTHORIZATION_SPECIFICATION;
                    let error = SqlError::new(code, "Daybook accepts only TLS connections")
                        .with_hint("Connect with sslmode=verify-full or sslmode=require.");
                    Messages::default().error(Severity::Fatal, &error).send(socket).await?;
                    return Ok(None);
                }
            }
        }
    }

    fn cancel<T>(&self, key: CancelKey) -> Option<T> {
        self.engine.cancel(key);
        None
    }

    async fn log_in(
        &self,
        stream: &mut Secured,
        input: &mut Input,
        peer: SocketAddr,
        tls: &Tls,
        dismissal: Option<&'static str>,
        turn: Option<SemaphorePermit<'_>>,
    ) -> Result<Option<Session>, Fault> {
        let Startup { role, database, settings, unknown_options, is_newer } =
            match read_opening(stream).await? {
                Opening::Startup(startup) => startup,
                Opening::Cancel(key) => {
                    self.engine.cancel(key);
                    // libpq takes a close without TLS's own notice for a failure.
                    return Ok(stream.shutdown().await.map(|()| None)?);
                }
                Opening::AskTls | Opening::AskGss => Err(violation("TLS has already started"))?,
            };
        if let Some(reason) = dismissal {
            Err(SqlError::new(SqlState::CANNOT_CONNECT_NOW, reason))?;
        }
        let mut out = Messages::default();
        if is_newer || !unknown_options.is_empty() {
            out.negotiate_version(&unknown_options);
        }
        // Whoever finds no room among the waiting gets no answer at all, so this line must not fill that.
        let turn = match turn {
            None if self.waiting.available_permits() > MAX_WAITING / 4 => {
                self.turnstile.pass_again().await
            }
            turn => turn,
        };
        let login = self.engine.begin_login(&role, Some(peer)).await?;
        let (provider, method, mut last_word) =
            (self.provider.read().clone(), login.method(), None);
        let login = match method {
            LoginMethod::Scram => {
                let proved = by_password(stream, input, &mut out, tls, login, turn).await?;
                last_word = Some(proved.1);
                proved.0
            }
            LoginMethod::Cert => {
                let chain = stream.get_ref().1.peer_certificates().unwrap_or_default();
                let authority = tls.authority.as_ref().ok_or(Refusal::NoAuthority);
                let verdict = authority.and_then(|it| it.judge(chain, &role));
                drop(turn);
                login.by_certificate(verdict).await?
            }
            LoginMethod::Oauth | LoginMethod::Token => {
                let (out, provider) = (&mut out, provider.as_deref());
                let bearer = Bearer { stream, input, out, provider, turn };
                match method {
                    LoginMethod::Oauth => bearer.by_sasl(login).await?,
                    _ => bearer.in_place_of_password(login).await?,
                }
            }
        };
        let mut session = login.admit_to(&database, &settings).await?;
        last_word.inspect(|it| out.authentication(Authentication::Final(it)));
        out.welcome(&mut session);
        out.send(stream).await?;
        Ok(Some(session))
    }
}

/// Also returns SCRAM's last message, which is for a client that has been admitted.
async fn by_password(
    stream: &mut Secured,
    input: &mut Input,
    out: &mut Messages,
    tls: &Tls,
    login: Login,
    turn: Option<SemaphorePermit<'_>>,
) -> Result<(Login, String), Fault> {
    let end_point = tls.end_point.as_deref();
    out.authentication(Authentication::Offer(scram::mechanisms(end_point)));
    out.send(stream).await?;
    let mut fields = read_answer(stream, input).await?;
    let mechanism = fields.text()?;
    let client_first = daybook_value::text::utf8(fields.sized()?.unwrap_or_default())?;
    let (verifier, nonce) = (login.verifier().clone(), scram::new_nonce());
    let exchange = Exchange::start(mechanism, client_first, end_point, verifier, &nonce)?;
    out.authentication(Authentication::Continue(exchange.server_first()));
    out.send(stream).await?;

    let client_final = String::from_utf8_lossy(read_answer(stream, input).await?.rest());
    // The rest is mostly waiting, which after wrong passwords takes seconds.
    drop(turn);
    Ok(login.judge(|| exchange.finish(&client_final)).await?)
}

#[derive(PartialEq, Eq)]
enum TlsStart {
    Asked,
    Direct,
}

async fn secure(
    mut socket: TcpStream,
    start: TlsStart,
    tls: &Tls,
) -> Result<Option<Secured>, Fault> {
    if start == TlsStart::Asked {
        socket.write_all(b"S").await?;
    }
    let stream = tls.acceptor.accept(Socket(socket)).await?;
    let is_ours = start == TlsStart::Asked || stream.get_ref().1.alpn_protocol() == Some(ALPN);
    Ok(is_ours.then_some(stream))
}

async fn read_opening(stream: &mut (impl AsyncRead + Unpin)) -> Result<Opening, Fault> {
    let length = stream.read_u32().await? as usize;
    if !(8..=MAX_LOGIN_MESSAGE_BYTES).contains(&length) {
        return Err(violation("invalid length of startup message").into());
    }
    let mut body = vec![0; length - 4];
    stream.read_exact(&mut body).await?;
    Ok(Opening::decode(&body)?)
}

async fn read_answer<'a>(stream: &mut Secured, input: &'a mut Input) -> Result<Fields<'a>, Fault> {
    read_answer_within(stream, input, MAX_LOGIN_MESSAGE_BYTES).await
}

async fn read_answer_within<'a>(
    stream: &mut Secured,
    input: &'a mut Input,
    limit_bytes: usize,
) -> Result<Fields<'a>, Fault> {
    loop {
        match input.next_within(limit_bytes)? {
            Some(frame) if frame.tag == b'p' => return Ok(input.fields(&frame)),
            Some(_) => return Err(violation("expected a password or a SASL response").into()),
            None => input.fill(stream, None).await?,
        }
    }
}

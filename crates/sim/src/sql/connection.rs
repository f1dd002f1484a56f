//! A projection's end of one client's connection. It calls its session as the wire protocol does.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::pending;
use std::time::Duration;

use daybook_runtime::{first, sleep};
use daybook_session::{
    Argument, Call, CopyIn, Engine, Freshness, Outcome, POSITION, Reply, Session, Statement, Then,
    TransactionStatus,
};
use daybook_value::{Result, SqlError};
use tokio::sync::{mpsc, oneshot};

use super::step::Role;

/// How an answer shows a value of over [`LONGEST_SHOWN`] bytes.
pub const LONG: &str = "long";
pub const NULL: &str = "\\N";
/// The answer to the start of a `COPY ... FROM`.
pub const INVITED: &str = "send the data";
const LONGEST_SHOWN: usize = 1000;

/// A statement's rows, with tabs between their values, or else its tag.
pub type Lines = Vec<String>;

pub struct Opening {
    pub role: Role,
    pub wait_limit: Duration,
    /// Whether statements are prepared once and then bound, as by most drivers.
    pub prepares: bool,
    pub messages: mpsc::UnboundedReceiver<Message>,
}

pub struct Message {
    /// Statements, or the data of the `COPY` that has just begun.
    pub texts: Vec<String>,
    pub cancel_after: Option<Duration>,
    pub respond: oneshot::Sender<Response>,
}

#[derive(Debug, Default)]
pub struct Response {
    pub answers: Vec<Lines>,
    /// It belongs to the first statement with no answer.
    pub error: Option<SqlError>,
    /// The first rows of that statement's long result had left.
    pub is_amid_rows: bool,
    /// The value of `daybook.position`, if that was reported.
    pub position: Option<String>,
    /// `None` if the connection has ended.
    pub status: Option<TransactionStatus>,
}

struct Connection {
    session: Session,
    /// By text. `None` if it is sent scripts.
    prepared: Option<BTreeMap<String, Statement>>,
    copy: Option<CopyIn>,
    /// `None` for a result that is held.
    answers: Vec<Option<Lines>>,
    is_amid_rows: bool,
}

/// A failed login only closes the connection.
pub async fn serve(engine: Engine, Opening { role, wait_limit, prepares, mut messages }: Opening) {
    let settings = [("daybook.wait_limit".into(), format!("{}ms", wait_limit.as_millis()))];
    let Ok(login) = engine.begin_login(role.name(), None).await else { return };
    let Ok(session) = login.admit(&settings).await else { return };
    let key = session.cancel_key();
    let mut connection = Connection {
        session,
        prepared: prepares.then(BTreeMap::new),
        copy: None,
        answers: Vec::new(),
        is_amid_rows: false,
    };
    let mut next = messages.recv().await;
    while let Some(Message { texts, cancel_after, respond }) = next {
        if cancel_after == Some(Duration::ZERO) {
            engine.cancel(key);
        }
        let mut cancel = Box::pin(async {
            if let Some(delay) = cancel_after {
                sleep(delay).await;
                engine.cancel(key);
            }
            pending::<Infallible>().await
        });
        let response = beside(&mut cancel, Box::pin(connection.respond(&texts))).await;
        let has_ended = response.status.is_none();
        if respond.send(response).is_err() || has_ended {
            return;
        }
        // A cancel may come too late for its statement, and find the session idle.
        next = beside(&mut cancel, messages.recv()).await;
    }
}

async fn beside<T>(other: impl Future<Output = Infallible>, work: impl Future<Output = T>) -> T {
    first(work, async { match other.await {} }).await
}

impl Connection {
    async fn respond(&mut self, texts: &[String]) -> Response {
        let ended = self.run(texts).await;
        let error = match self.session.finish_output(ended).await {
            (told, Ok(())) => told.err(),
            (_, Err(fatal)) => return Response { error: Some(fatal), ..Response::default() },
        };
        let mut released = self.session.take_released().map(|outcome| lines(&outcome));
        let answers = self.answers.drain(..).map_while(|it| it.or_else(|| released.next()));
        let mut response = Response { answers: answers.collect(), error, ..Response::default() };
        drop(released);
        response.is_amid_rows = std::mem::take(&mut self.is_amid_rows);
        self.session.report_parameters(|name, value| {
            if name == POSITION {
                response.position = Some(value.to_owned());
            }
        });
        if self.copy.is_none() {
            self.session.rest();
        }
        Response { status: Some(self.session.status()), ..response }
    }

    async fn run(&mut self, texts: &[String]) -> Result<()> {
        if let Some(mut copy) = self.copy.take() {
            copy.push(texts.concat().as_bytes())?;
            self.execute(copy.finish(), Then::More).await?;
        } else if self.prepared.is_none() {
            self.session.forget_cancel();
            let mut calls = self.session.begin_script(&texts.join("; ")).await;
            while let Some((call, then)) = calls.take_next()? {
                self.execute(call, then).await?;
            }
        } else {
            self.session.forget_cancel();
            for (place, text) in texts.iter().enumerate() {
                let call = self.bind(text).await?;
                let then = if place + 1 == texts.len() { Then::Sync } else { Then::More };
                self.execute(call, then).await?;
            }
        }
        if self.copy.is_none() { self.session.sync().await } else { Ok(()) }
    }

    /// Each number that follows `= ` becomes a parameter.
    async fn bind(&mut self, text: &str) -> Result<Call> {
        let (mut sql, mut arguments) = (String::new(), Vec::new());
        for word in text.split(' ') {
            if sql.ends_with("= ") && word.parse::<u32>().is_ok() {
                arguments.push(Argument::Text(word.as_bytes()));
                sql += &format!("${} ", arguments.len());
            } else {
                sql.extend([word, " "]);
            }
        }
        let prepared = self.prepared.as_mut().expect("only a client that prepares binds");
        let statement = match prepared.get(&sql) {
            Some(statement) => statement.clone(),
            None => self.session.prepare(&sql, &[], Freshness::Local).await?,
        };
        prepared.insert(sql, statement.clone());
        self.session.bind(statement, &arguments).await
    }

    async fn execute(&mut self, call: Call, then: Then) -> Result<()> {
        let answer = match self.session.execute(call, then).await? {
            Reply::Done(outcome) => Some(lines(&outcome)),
            Reply::Held => None,
            Reply::Streaming(mut rows) => {
                self.session.note_rows(&rows);
                let outcome = rows.collect(u64::MAX).await;
                self.is_amid_rows = outcome.is_err();
                Some(lines(&outcome?))
            }
            Reply::CopyIn(copy) => {
                self.copy = Some(*copy);
                Some(vec![INVITED.into()])
            }
            Reply::CopyOut(mut copy) => {
                let mut lines = Lines::new();
                while let Some(rows) = copy.next().await? {
                    lines.extend(rows.map(|row| String::from_utf8_lossy(row).trim_end().into()));
                }
                Some(lines)
            }
        };
        self.answers.push(answer);
        Ok(())
    }
}

fn lines(outcome: &Outcome) -> Lines {
    let show = |value: Option<String>| match value {
        Some(text) if text.len() > LONGEST_SHOWN => LONG.into(),
        value => value.unwrap_or(NULL.into()),
    };
    let line = |row: Vec<_>| row.into_iter().map(show).collect::<Vec<_>>().join("\t");
    match &outcome.table {
        Some(table) => table.text_rows().map(line).collect(),
        None => outcome.tag.iter().map(ToString::to_string).collect(),
    }
}

//! PostgreSQL, asked the way the test database is.

use daybook_client::Client;
use daybook_questions::PostgresServer;
use itertools::Itertools;
use tokio::runtime::Runtime;

use crate::database::Answer;

pub struct Postgres {
    client: Client,
    runtime: Runtime,
    _server: PostgresServer,
}

impl Postgres {
    /// `None` if PostgreSQL is not installed.
    pub fn start() -> Option<Self> {
        let server = PostgresServer::start().unwrap()?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let client = runtime.block_on(server.target().unwrap().connect()).unwrap();
        Some(Self { client, runtime, _server: server })
    }

    /// The last statement's answer, or a SQLSTATE.
    pub fn run(&self, sql: &str) -> Result<Answer, String> {
        let results = self.runtime.block_on(daybook_client::run(&self.client, sql));
        let last = results
            .map_err(|error| error.code().expect("the server is up").to_owned())?
            .pop()
            .unwrap();
        let rows = last
            .rows
            .iter()
            .map(|row| row.iter().map(|value| value.as_deref().unwrap_or("NULL")).join("|"));
        Ok(Answer { rows: rows.collect(), columns: last.columns })
    }
}

//! The least that pgwire needs to put a request to a session: no login, errors or positions.

use std::fmt::Debug;
use std::sync::Arc;

use async_trait::async_trait;
use daybook_session::{Call, Engine, Freshness, Session, Statement, Then};
use daybook_value::binary;
use futures::{Sink, SinkExt};
use pgwire::api::portal::Portal;
use pgwire::api::query::ExtendedQueryHandler;
use pgwire::api::results::{Response, Tag};
use pgwire::api::stmt::NoopQueryParser;
use pgwire::api::store::{Entry, PortalStore};
use pgwire::api::{ClientInfo, ClientPortalStore, DEFAULT_NAME, PgWireServerHandlers};
use pgwire::error::{PgWireError, PgWireResult};
use pgwire::messages::PgWireBackendMessage;
use pgwire::messages::extendedquery::{Bind, BindComplete};
use pgwire::tokio::{TlsAcceptor, process_socket};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::{STATEMENT, TYPES};

struct Handler {
    session: Mutex<Session>,
    statement: Statement,
    is_tuned: bool,
}

struct Handlers(Arc<Handler>);

impl PgWireServerHandlers for Handlers {
    fn extended_query_handler(&self) -> Arc<impl ExtendedQueryHandler> {
        Arc::clone(&self.0)
    }
}

#[async_trait]
impl ExtendedQueryHandler for Handler {
    type Statement = String;
    type QueryParser = NoopQueryParser;

    fn query_parser(&self) -> Arc<NoopQueryParser> {
        Arc::new(NoopQueryParser)
    }

    /// Untuned, this does what pgwire's own does.
    async fn on_bind<C>(&self, client: &mut C, message: Bind) -> PgWireResult<()>
    where
        C: ClientInfo + ClientPortalStore + Sink<PgWireBackendMessage> + Unpin + Send + Sync,
        C::PortalStore: PortalStore<Statement = String>,
        C::Error: Debug,
        PgWireError: From<<C as Sink<PgWireBackendMessage>>::Error>,
    {
        let name = message.statement_name.as_deref().unwrap_or(DEFAULT_NAME);
        let Some(Entry::Value(statement)) = client.portal_store().get_statement(name) else {
            return Err(PgWireError::StatementNotFound(name.into()));
        };
        client.portal_store().put_portal(Arc::new(Portal::try_new(&message, statement)?));
        client.feed(PgWireBackendMessage::BindComplete(BindComplete::new())).await?;
        if !self.is_tuned {
            client.flush().await?;
        }
        Ok(())
    }

    async fn do_query<C>(
        &self,
        _: &mut C,
        portal: &Portal<String>,
        _: usize,
    ) -> PgWireResult<Response>
    where
        C: ClientInfo + Unpin + Send + Sync,
    {
        let given = TYPES.iter().zip(&portal.parameters);
        let arguments =
            given.map(|(&ty, bytes)| binary::parse(ty, bytes.as_ref().unwrap()).unwrap());
        let call = Call::new(self.statement.clone(), arguments.collect());
        self.session.lock().await.execute(call, Then::More).await.unwrap();
        Ok(Response::Execution(Tag::new("UNLISTEN")))
    }
}

pub async fn serve(listener: TcpListener, tls: TlsAcceptor, engine: Engine, is_tuned: bool) {
    loop {
        let (socket, _) = listener.accept().await.unwrap();
        let mut session = engine.session("admin").await.unwrap();
        let statement = session.prepare(STATEMENT, &TYPES, Freshness::Local).await.unwrap();
        let handler = Handler { session: session.into(), statement, is_tuned };
        tokio::spawn(process_socket(socket, Some(tls.clone()), Handlers(handler.into())));
    }
}

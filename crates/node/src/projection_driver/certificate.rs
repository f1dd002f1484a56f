//! The certificate that a projection shows to SQL clients and browsers: the company's, if
//! `cluster.toml` names one, and otherwise its own.

use std::sync::Arc;
use std::time::SystemTime;

use daybook_cluster::{ClusterError, CompanyCertificate, Config, Home, Membership};
use daybook_lock::Mutex;
use daybook_session::Engine;
use daybook_wire::{Server, Tls};
use tokio_rustls::rustls::ServerConfig;

use crate::NodeError;

pub(crate) struct ShownCertificate {
    membership: Arc<Membership>,
    server: Server,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    company: Option<CompanyCertificate>,
    /// The files that `cluster.toml` names now cannot be used.
    has_problem: bool,
}

impl ShownCertificate {
    /// Files that cannot be used stop the start, since clients would refuse any other certificate.
    /// Wrong dates do not: clients that accept them have no better one to get.
    pub fn start(
        membership: &Arc<Membership>,
        engine: &Engine,
    ) -> Result<(Arc<Self>, Server), NodeError> {
        let company = read(membership.home(), membership.first_config())?;
        let server = Server::new(for_sql(membership, company.as_ref())?, engine.clone());
        let state = Mutex::new(State { company, has_problem: false });
        let shown = Self { membership: membership.clone(), server: server.clone(), state };
        let shown = Arc::new(shown);
        tokio::spawn(shown.clone().follow_renewals());
        Ok((shown, server))
    }

    async fn follow_renewals(self: Arc<Self>) {
        let mut credentials = self.membership.watch_credentials();
        credentials.mark_changed();
        while credentials.changed().await.is_ok() {
            let state = self.state.lock();
            match for_sql(&self.membership, state.company.as_ref()) {
                Ok(tls) => self.server.set_tls(tls),
                Err(error) => tracing::warn!(%error, "keeping the old certificate"),
            }
        }
    }

    /// Reads the files again, and uses them for new connections. An error leaves the old ones in use.
    pub fn reload(&self) -> Result<(), NodeError> {
        let found = read(self.membership.home(), &self.membership.home().config()?);
        let state = &mut *self.state.lock();
        let outcome = found.map_err(Into::into).and_then(|found| self.replace(state, found));
        state.has_problem = outcome.is_err();
        outcome
    }

    fn replace(&self, state: &mut State, new: Option<CompanyCertificate>) -> Result<(), NodeError> {
        if state.company.as_ref().map(|it| &it.chain) == new.as_ref().map(|it| &it.chain) {
            return Ok(());
        }
        if new.as_ref().is_some_and(|it| !it.is_current()) {
            return Err(NodeError::CertificateDates);
        }
        self.server.set_tls(for_sql(&self.membership, new.as_ref())?);
        state.company = new;
        tracing::info!("showing clients another certificate");
        Ok(())
    }

    pub fn for_web(&self) -> Arc<ServerConfig> {
        let company = self.state.lock().company.as_ref().map(|it| it.web.clone());
        company.unwrap_or_else(|| self.membership.credentials().web.clone())
    }

    /// `None` while the projection shows its own.
    pub fn expires(&self) -> Option<SystemTime> {
        self.state.lock().company.as_ref().map(|it| it.expires)
    }

    pub fn has_problem(&self) -> bool {
        self.state.lock().has_problem
    }
}

fn read(home: &Home, config: &Config) -> Result<Option<CompanyCertificate>, ClusterError> {
    config.clients.as_ref().map(|files| CompanyCertificate::load(home, files)).transpose()
}

fn for_sql(
    membership: &Membership,
    company: Option<&CompanyCertificate>,
) -> Result<Tls, NodeError> {
    let own = membership.credentials();
    let (chain, key) = match company {
        Some(company) => (company.chain.clone(), &company.key),
        None => (vec![own.certificate.clone()], &own.key),
    };
    Tls::new(chain, key.clone_key()).map_err(NodeError::Tls)
}

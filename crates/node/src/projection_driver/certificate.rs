//! The certificate that a projection shows to SQL clients and browsers: the company's, if
//! `cluster.toml` names one, and otherwise its own. Also whom it trusts to say who a client is.

use std::sync::Arc;
use std::time::SystemTime;

use daybook_cluster::{
    ClientAuthority, Clients, ClusterError, CompanyCertificate, Config, Home, Membership,
};
use daybook_identity::{Oidc, Provider};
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

struct State {
    company: Option<CompanyCertificate>,
    authority: Option<ClientAuthority>,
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
        let (home, config) = (membership.home(), membership.first_config());
        let company = read(home, config, CompanyCertificate::load)?;
        let authority = read(home, config, ClientAuthority::load)?;
        let tls = for_sql(membership, company.as_ref(), authority.as_ref())?;
        let server = Server::new(tls, engine.clone());
        let state = Mutex::new(State { company, authority, has_problem: false });
        let shown = Self { membership: membership.clone(), server: server.clone(), state };
        shown.replace_provider(config.oidc.as_ref())?;
        let shown = Arc::new(shown);
        tokio::spawn(shown.clone().follow_renewals());
        Ok((shown, server))
    }

    async fn follow_renewals(self: Arc<Self>) {
        let mut credentials = self.membership.watch_credentials();
        credentials.mark_changed();
        while credentials.changed().await.is_ok() {
            let state = self.state.lock();
            match for_sql(&self.membership, state.company.as_ref(), state.authority.as_ref()) {
                Ok(tls) => self.server.set_tls(tls),
                Err(error) => tracing::warn!(%error, "keeping the old certificate"),
            }
        }
    }

    /// Reads the files again, and uses them for new connections. A part that cannot be used stays as
    /// it was, and holds up no other: a revocation must not wait for a certificate to be mended.
    pub fn reload(&self) -> Result<(), NodeError> {
        let (home, config) = (self.membership.home(), &self.membership.home().config()?);
        let provider = self.replace_provider(config.oidc.as_ref());
        let company = read(home, config, CompanyCertificate::load);
        let authority = read(home, config, ClientAuthority::load);
        let state = &mut *self.state.lock();
        let company = company.map_err(Into::into).and_then(|it| self.replace(state, it));
        let authority =
            authority.map_err(Into::into).and_then(|it| self.replace_authority(state, it));
        state.has_problem = company.is_err() || authority.is_err();
        company.and(authority).and(provider)
    }

    fn replace_provider(&self, new: Option<&Oidc>) -> Result<(), NodeError> {
        if self.server.provider().as_deref().map(Provider::settings) != new {
            let provider = new.cloned().map(Provider::start).transpose();
            self.server.set_provider(provider.map_err(NodeError::Provider)?.map(Arc::new));
            tracing::info!(issuer = new.map(|it| &it.issuer), "taking up the settings for tokens");
        }
        Ok(())
    }

    fn replace_authority(
        &self,
        state: &mut State,
        new: Option<ClientAuthority>,
    ) -> Result<(), NodeError> {
        if state.authority != new {
            self.server.set_tls(for_sql(&self.membership, state.company.as_ref(), new.as_ref())?);
            state.authority = new;
            tracing::info!("judging clients' certificates by other files");
        }
        Ok(())
    }

    pub fn provider(&self) -> Option<Arc<Provider>> {
        self.server.provider()
    }

    fn replace(&self, state: &mut State, new: Option<CompanyCertificate>) -> Result<(), NodeError> {
        if state.company.as_ref().map(|it| &it.chain) == new.as_ref().map(|it| &it.chain) {
            return Ok(());
        }
        if new.as_ref().is_some_and(|it| !it.is_current()) {
            return Err(NodeError::CertificateDates);
        }
        self.server.set_tls(for_sql(&self.membership, new.as_ref(), state.authority.as_ref())?);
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

fn read<T>(
    home: &Home,
    config: &Config,
    load: fn(&Home, &Clients) -> Result<Option<T>, ClusterError>,
) -> Result<Option<T>, ClusterError> {
    config.clients.as_ref().map_or(Ok(None), |files| load(home, files))
}

fn for_sql(
    membership: &Membership,
    company: Option<&CompanyCertificate>,
    authority: Option<&ClientAuthority>,
) -> Result<Tls, NodeError> {
    let own = membership.credentials();
    let (chain, key) = match company {
        Some(company) => (company.chain.clone(), &company.key),
        None => (vec![own.certificate.clone()], &own.key),
    };
    Tls::with_authority(chain, key.clone_key(), authority.map(|it| it.judge.clone()))
        .map_err(NodeError::Tls)
}

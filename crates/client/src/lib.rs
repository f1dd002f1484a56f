//! Connects to a projection by a libpq URL, for the commands and the tests.
//!
//! It is `tokio-postgres`, plus the two parameters that it lacks: `sslrootcert`, and the
//! verifying values of `sslmode`.

use std::error::Error;
use std::net::SocketAddr;
use std::path::Path;
use std::str::FromStr;
use std::time::Duration;

use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use rand::seq::SliceRandom;
use tokio_postgres::config::{Host, LoadBalanceHosts, SslMode};
pub use tokio_postgres::{self as postgres, Client};
use tokio_postgres::{Config, SimpleQueryMessage};
use tokio_postgres_rustls::MakeRustlsConnect;

pub mod tls;
mod watch;

/// For each host's TCP connection, unless the URL has a `connect_timeout`.
const CONNECT_LIMIT: Duration = Duration::from_secs(5);
/// The same, up to the end of the login.
const LOGIN_LIMIT: Duration = Duration::from_secs(20);
/// A machine that has restarted resets a silent connection only once something is sent on it.
const KEEPALIVE_IDLE: Duration = Duration::from_secs(20);
const DEFAULT_PORT: u16 = 5432;

#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// It does not repeat the URL, which may hold a password.
    #[error("the URL is not valid: {0}")]
    Url(String),
    #[error("cannot read the certificates in {path}: {reason}")]
    Roots { path: String, reason: String },
    #[error("the server did not finish the login within {0:?}")]
    Silent(Duration),
    #[error("{}", describe(.0))]
    Postgres(tokio_postgres::Error),
}

impl From<tokio_postgres::Error> for ClientError {
    fn from(error: tokio_postgres::Error) -> Self {
        Self::Postgres(error)
    }
}

impl ClientError {
    /// The SQLSTATE, if this is the server's answer.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Postgres(error) => error.code().map(|code| code.code()),
            Self::Url(_) | Self::Roots { .. } | Self::Silent(_) => None,
        }
    }

    /// A refused login says more than a later host's absence.
    fn is_refusal(&self) -> bool {
        self.code().is_some_and(|it| it.starts_with("28"))
    }
}

fn describe(error: &tokio_postgres::Error) -> String {
    match (error.as_db_error(), error.source()) {
        (Some(said), _) => {
            let more = [said.detail(), said.hint()].into_iter().flatten();
            let more: String = more.flat_map(|line| ["\n", line]).collect();
            format!("{} ({}){more}", said.message(), said.code().code())
        }
        (None, Some(cause)) if cause.to_string().contains("UnknownIssuer") => {
            format!(
                "{error}: {cause}\nAdd the server's root certificate to the end of sslrootcert."
            )
        }
        (None, Some(cause)) => format!("{error}: {cause}"),
        (None, None) => error.to_string(),
    }
}

/// A parsed URL.
#[derive(Clone)]
pub struct Target {
    url: String,
    config: Config,
    login_limit: Duration,
    tls: MakeRustlsConnect,
}

impl FromStr for Target {
    type Err = ClientError;

    fn from_str(url: &str) -> Result<Self, ClientError> {
        let url = url.trim();
        let (base, query) = url.split_once('?').unwrap_or((url, ""));
        let (mut mode, mut roots, mut others) = ("prefer", None, Vec::new());
        for parameter in query.split('&').filter(|parameter| !parameter.is_empty()) {
            match parameter.split_once('=') {
                Some(("sslmode", value)) => mode = value,
                Some(("sslrootcert", path)) => {
                    roots = Some(percent_decode_str(path).decode_utf8_lossy())
                }
                _ => others.push(parameter),
            }
        }
        let invalid = |why: &str| Err(ClientError::Url(why.into()));
        if !base.starts_with("postgres://") && !base.starts_with("postgresql://") {
            return invalid("it must start with postgresql://");
        }
        let mut config: Config = format!("{base}?{}", others.join("&"))
            .parse()
            .map_err(|error| ClientError::Url(describe(&error)))?;
        config.ssl_mode(match mode {
            "disable" => SslMode::Disable,
            "prefer" => SslMode::Prefer,
            "verify-ca" | "verify-full" if roots.is_none() => {
                return invalid("it needs sslrootcert");
            }
            "require" | "verify-ca" | "verify-full" => SslMode::Require,
            _ => {
                return invalid(
                    "sslmode must be disable, prefer, require, verify-ca or verify-full",
                );
            }
        });
        let login_limit = config.get_connect_timeout().copied().unwrap_or(LOGIN_LIMIT);
        if config.get_connect_timeout().is_none() {
            config.connect_timeout(CONNECT_LIMIT);
        }
        if !others.iter().any(|it| it.starts_with("keepalives")) {
            config.keepalives_idle(KEEPALIVE_IDLE).keepalives_interval(CONNECT_LIMIT);
        }
        let tls = tls::config(roots.as_deref().map(Path::new), mode == "verify-full")?;
        Ok(Self { url: url.into(), config, login_limit, tls: MakeRustlsConnect::new(tls) })
    }
}

impl Target {
    /// One target for each host, in order, whether the URL lists them or its parameters do.
    pub fn each_host(&self) -> Result<Vec<Self>, ClientError> {
        let start = self.url.find('@').or_else(|| Some(self.url.find("://")? + 2));
        let (login, rest) = self.url.split_at(start.map_or(0, |at| at + 1));
        let (listed, rest) = rest.split_at(rest.find(['/', '?']).unwrap_or(rest.len()));
        let (path, query) = rest.split_once('?').unwrap_or((rest, ""));
        let is_place =
            |it: &&str| ["host=", "hostaddr=", "port="].iter().any(|&n| it.starts_with(n));
        let (places, others): (Vec<_>, Vec<_>) = query.split('&').partition(is_place);
        if places.is_empty() {
            return listed.split(',').map(|host| format!("{login}{host}{rest}").parse()).collect();
        }
        let Some(places) = self.places() else { return Ok(vec![self.clone()]) };
        places.map(|place| format!("{login}{path}?{place}&{}", others.join("&")).parse()).collect()
    }

    /// The parameters that name each host. `None` if their numbers do not fit, which a login reports.
    fn places(&self) -> Option<impl Iterator<Item = String>> {
        let config = &self.config;
        let (hosts, given, ports) =
            (config.get_hosts(), config.get_hostaddrs(), config.get_ports());
        let count = hosts.len().max(given.len());
        let fits = [hosts.len(), given.len()].iter().all(|&it| it == 0 || it == count)
            && (ports.len() <= 1 || ports.len() == count);
        let place = move |at: usize| {
            let name = hosts.get(at).map(|host| match host {
                Host::Tcp(name) => ("host", name.clone()),
                Host::Unix(path) => ("host", path.display().to_string()),
            });
            let address = given.get(at).map(|it| ("hostaddr", it.to_string()));
            let port = ports.get(at).or(ports.first()).map(|it| ("port", it.to_string()));
            let say = |(key, value): (_, String)| {
                format!("{key}={}", utf8_percent_encode(&value, NON_ALPHANUMERIC))
            };
            Vec::from_iter([name, address, port].into_iter().flatten().map(say)).join("&")
        };
        (fits && count > 0).then(|| (0..count).map(place))
    }

    /// Connects to the first of its hosts that is serving.
    pub async fn connect(&self) -> Result<Client, ClientError> {
        let count = self.config.get_hosts().len().max(self.config.get_hostaddrs().len());
        let parted = (count > 1).then(|| self.each_host().ok()).flatten();
        let Some(mut hosts) = parted.filter(|hosts| hosts.len() == count) else {
            return self.log_in().await;
        };
        self.order(&mut hosts);
        let mut failure = None;
        for host in hosts {
            match host.log_in().await {
                Ok(client) => return Ok(client),
                Err(error) => failure = failure.filter(ClientError::is_refusal).or(Some(error)),
            }
        }
        Err(failure.expect("a split text has a part"))
    }

    /// A name may stand for several projections, and the one that is watched must be the one in use.
    async fn log_in(&self) -> Result<Client, ClientError> {
        let mut addresses = self.addresses().await;
        let is_name = self.config.get_hosts().len() == 1 && self.config.get_hostaddrs().is_empty();
        if !is_name || addresses.len() < 2 {
            return self.log_in_by(&self.config, addresses).await;
        }
        self.order(&mut addresses);
        let mut failure = None;
        for address in addresses {
            match self.log_in_by(self.config.clone().hostaddr(address.ip()), vec![address]).await {
                Ok(client) => return Ok(client),
                Err(error) => failure = failure.filter(ClientError::is_refusal).or(Some(error)),
            }
        }
        Err(failure.expect("there are several"))
    }

    /// `tokio-postgres` limits only the TCP connection, which a frozen process's kernel accepts.
    async fn log_in_by(
        &self,
        config: &Config,
        addresses: Vec<SocketAddr>,
    ) -> Result<Client, ClientError> {
        let limit = self.login_limit.saturating_mul(config.get_hosts().len().max(1) as u32);
        let connected = tokio::time::timeout(limit, config.connect(self.tls.clone())).await;
        let (client, connection) = connected.map_err(|_| ClientError::Silent(limit))??;
        watch::spawn(connection, addresses);
        Ok(client)
    }

    /// Of all its hosts. The login reports a name that cannot be found.
    async fn addresses(&self) -> Vec<SocketAddr> {
        let (given, ports) = (self.config.get_hostaddrs(), self.config.get_ports());
        let port = |place: usize| *ports.get(place).or(ports.first()).unwrap_or(&DEFAULT_PORT);
        let mut all = Vec::from_iter(given.iter().zip(0..).map(|(&ip, at)| (ip, port(at)).into()));
        for (place, host) in self.config.get_hosts().iter().enumerate().skip(given.len()) {
            if let Host::Tcp(name) = host {
                let found = tokio::net::lookup_host((name.as_str(), port(place))).await;
                all.extend(found.into_iter().flatten());
            }
        }
        all
    }

    fn order<T>(&self, hosts: &mut [T]) {
        if self.config.get_load_balance_hosts() == LoadBalanceHosts::Random {
            hosts.shuffle(&mut rand::rng());
        }
    }
}

/// One statement's result, as text.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rows {
    /// Empty for a statement that returns no rows.
    pub columns: Vec<String>,
    pub rows: Vec<Vec<Option<String>>>,
    /// The rows returned or changed.
    pub count: u64,
}

/// Sends one or more statements as one message, and returns a result for each.
pub async fn run(client: &Client, sql: &str) -> Result<Vec<Rows>, ClientError> {
    let (mut results, mut current) = (Vec::new(), Rows::default());
    for message in client.simple_query(sql).await? {
        match message {
            SimpleQueryMessage::RowDescription(columns) => {
                current.columns = columns.iter().map(|column| column.name().into()).collect();
            }
            SimpleQueryMessage::Row(row) => {
                current.rows.push((0..row.len()).map(|i| row.get(i).map(String::from)).collect());
            }
            SimpleQueryMessage::CommandComplete(count) => {
                results.push(Rows { count, ..std::mem::take(&mut current) });
            }
            _ => {}
        }
    }
    Ok(results)
}

/// Where the connection's last write landed, or the position that its last answer is true at.
pub async fn position(client: &Client) -> Result<Option<u64>, ClientError> {
    let shown = run(client, "SHOW daybook.position").await?;
    Ok(shown.first().and_then(|shown| shown.rows.first()?.first()?.as_ref()?.parse().ok()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_url_that_cannot_be_honoured_is_refused_without_showing_its_password() {
        for query in ["sslmode=verify-full", "sslmode=allow", "sslrootcert=/absent", "colour=red"] {
            let url = format!("postgresql://admin:hunter2@db1:1,db2:2/daybook?{query}");
            let error = url.parse::<Target>().err().expect(query).to_string();
            assert!(!error.contains("hunter2"), "{error}");
        }
        let target: Target = "postgresql://a:b@db1:1,db2:2/daybook\n".parse().unwrap();
        assert_eq!(target.config.get_ports(), [1, 2]);
    }

    #[test]
    fn hosts_that_parameters_name_are_parted_so_that_each_is_watched_alone() {
        for (url, wanted) in [
            ("@/d?host=a&host=b&port=1&port=2", ["a  1", "b  2"]),
            ("@/d?host=a&port=7&host=b", ["a  7", "b  7"]),
            ("@a:1/d?host=b&port=2", ["a  1", "b  2"]),
            ("@a:1,b:2/d?hostaddr=127.0.0.1&hostaddr=::1", ["a 127.0.0.1 1", "b ::1 2"]),
        ] {
            let url = format!("postgresql://u:p{url}&application_name=x");
            let describe = |Target { config, .. }: Target| {
                assert_eq!(config.get_password(), Some(&b"p"[..]));
                assert_eq!(
                    (config.get_dbname(), config.get_application_name()),
                    (Some("d"), Some("x"))
                );
                let ([Host::Tcp(name)], [port]) = (config.get_hosts(), config.get_ports()) else {
                    panic!("{url} was not parted")
                };
                let address =
                    String::from_iter(config.get_hostaddrs().iter().map(|it| it.to_string()));
                format!("{name} {address} {port}")
            };
            let parted = url.parse::<Target>().unwrap().each_host().unwrap();
            assert_eq!(Vec::from_iter(parted.into_iter().map(describe)), wanted);
        }
    }
}

//! libpq URLs: `postgresql://user:password@host:port,host:port/database?option=value`.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use crate::error::{Error, Result};

const DEFAULT_PORT: u16 = 5432;

/// libpq's `sslmode`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SslMode {
    Disable,
    Prefer,
    Require,
    VerifyCa,
    VerifyFull,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    pub name: String,
    pub port: u16,
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", self.name, self.port)
    }
}

/// Not `Debug`, because it holds a password.
#[derive(Clone)]
pub struct Url {
    /// Invariant: not empty.
    pub hosts: Vec<Host>,
    pub user: String,
    pub password: String,
    pub database: String,
    pub ssl_mode: SslMode,
    pub root_certificate: Option<PathBuf>,
}

impl FromStr for Url {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let rest = ["postgresql://", "postgres://"]
            .iter()
            .find_map(|scheme| text.trim().strip_prefix(scheme))
            .ok_or_else(|| Error::Url("it must start with postgresql://".into()))?;
        let (rest, options) = rest.split_once('?').unwrap_or((rest, ""));
        let (authority, database) = rest.split_once('/').unwrap_or((rest, ""));
        let (login, hosts) = authority.rsplit_once('@').unwrap_or(("", authority));
        let (user, password) = login.split_once(':').unwrap_or((login, ""));
        let mut url = Self {
            hosts: hosts.split(',').map(parse_host).collect::<Result<_>>()?,
            user: decode(user)?,
            password: decode(password)?,
            database: decode(database)?,
            ssl_mode: SslMode::Prefer,
            root_certificate: None,
        };
        for option in options.split('&').filter(|option| !option.is_empty()) {
            let (name, value) = option.split_once('=').unwrap_or((option, ""));
            url.set(name, decode(value)?)?;
        }
        if url.user.is_empty() {
            return Err(Error::Url("it names no user".into()));
        }
        if url.database.is_empty() {
            url.database.clone_from(&url.user);
        }
        Ok(url)
    }
}

impl Url {
    fn set(&mut self, name: &str, value: String) -> Result<()> {
        match (name, value.as_str()) {
            ("user", _) => self.user = value,
            ("password", _) => self.password = value,
            ("dbname", _) => self.database = value,
            ("sslrootcert", _) => self.root_certificate = Some(value.into()),
            ("sslmode", "disable") => self.ssl_mode = SslMode::Disable,
            ("sslmode", "prefer") => self.ssl_mode = SslMode::Prefer,
            ("sslmode", "require") => self.ssl_mode = SslMode::Require,
            ("sslmode", "verify-ca") => self.ssl_mode = SslMode::VerifyCa,
            ("sslmode", "verify-full") => self.ssl_mode = SslMode::VerifyFull,
            // These steer a driver's choice of one host. The load uses every host.
            ("load_balance_hosts" | "target_session_attrs" | "connect_timeout", _) => {}
            _ => return Err(Error::Url(format!("{name}={value} is not supported"))),
        }
        Ok(())
    }
}

fn parse_host(text: &str) -> Result<Host> {
    let (name, port) = match text.rsplit_once(':') {
        Some((name, port)) if !text.ends_with(']') => {
            (name, port.parse().map_err(|_| Error::Url("a port is not a number".into()))?)
        }
        _ => (text, DEFAULT_PORT),
    };
    let name = decode(name.trim_start_matches('[').trim_end_matches(']'))?;
    if name.is_empty() || name.starts_with('/') {
        return Err(Error::Url("every host needs a name or an IP address".into()));
    }
    Ok(Host { name, port })
}

fn decode(text: &str) -> Result<String> {
    let decoded = percent_encoding::percent_decode_str(text).decode_utf8();
    Ok(decoded.map_err(|_| Error::Url("an escape is not UTF-8".into()))?.into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_several_hosts_and_escapes() {
        let text =
            "postgresql://a:p%40ss@one:1,[::1]:2,three/db?sslmode=verify-full&sslrootcert=%2Fca\n";
        let url: Url = text.parse().unwrap();
        let hosts: Vec<_> = url.hosts.iter().map(Host::to_string).collect();
        assert_eq!(hosts, ["one:1", "::1:2", "three:5432"]);
        assert_eq!((&*url.user, &*url.password, &*url.database), ("a", "p@ss", "db"));
        assert_eq!(url.ssl_mode, SslMode::VerifyFull);
        assert_eq!(url.root_certificate, Some("/ca".into()));
    }

    #[test]
    fn refuses_what_it_would_not_honour() {
        for text in [
            "mysql://a@h",
            "postgres://h",
            "postgres://a@",
            "postgres://a@h:x",
            "postgres://a@h?sslmode=maybe",
            "postgres://a@h?channel_binding=require",
        ] {
            assert!(matches!(text.parse::<Url>(), Err(Error::Url(_))), "{text}");
        }
    }
}

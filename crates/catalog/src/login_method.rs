//! How a role proves who it is. It has one way, since libpq takes the first that it is offered.

use daybook_value::SqlError;

use crate::Role;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum LoginMethod {
    /// A password.
    #[default]
    Scram,
    /// A client certificate whose common name is the role's.
    Cert,
    /// An OIDC token, by SASL's `OAUTHBEARER`.
    Oauth,
    /// An OIDC token, in place of a password.
    Token,
}

impl LoginMethod {
    pub const SETTING: &str = "daybook.login";

    pub fn parse(name: &str) -> Result<Self, SqlError> {
        match &*name.to_ascii_lowercase() {
            "scram" => Ok(Self::Scram),
            "cert" => Ok(Self::Cert),
            "oauth" => Ok(Self::Oauth),
            "token" => Ok(Self::Token),
            _ => Err(SqlError::invalid_parameter(format!(
                "{} must be scram, cert, oauth or token",
                Self::SETTING
            ))),
        }
    }
}

impl Role {
    pub fn login_method(&self) -> LoginMethod {
        let named = self.settings.get(LoginMethod::SETTING);
        named.and_then(|name| LoginMethod::parse(name).ok()).unwrap_or_default()
    }
}

//! The section `[oidc]` of `cluster.toml`.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Oidc {
    /// Exactly as tokens spell it.
    pub issuer: String,
    /// What `aud` must have in the token of a SQL client.
    pub audience: String,
    /// The claim that lists the roles which a token's subject may log in as.
    pub role_claim: String,
    /// The console's name at the provider. Without it, the console takes only passwords.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub console_client_id: Option<String>,
    /// What the console and libpq ask the provider for, beside `openid`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub scope: Option<String>,
}

impl Oidc {
    /// With spaces between them.
    pub fn scopes(&self) -> String {
        let others = self.scope.iter().flat_map(|it| it.split_whitespace());
        let all = ["openid"].into_iter().chain(others.filter(|it| *it != "openid"));
        Vec::from_iter(all).join(" ")
    }

    pub fn discovery_url(&self) -> String {
        format!("{}/.well-known/openid-configuration", self.issuer.trim_end_matches('/'))
    }
}

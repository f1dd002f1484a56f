//! What a login without a password rests on. The caller has judged the certificate or the token.

use std::time::Duration;

use daybook_catalog::LoginMethod;
use daybook_format::Timestamp;
use serde::{Deserialize, Serialize};

pub enum Proof {
    Certificate,
    Token(Person),
}

/// A token's subject. It is the session's `daybook.person`, and nothing changes that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Person {
    pub name: String,
    pub expires: Timestamp,
}

impl Proof {
    pub fn token((subject, expires): (String, Duration)) -> Self {
        let expires = Timestamp(expires.as_micros().try_into().unwrap_or(i64::MAX));
        Self::Token(Person { name: subject, expires })
    }

    pub fn person(&self) -> Option<&Person> {
        match self {
            Self::Certificate => None,
            Self::Token(person) => Some(person),
        }
    }

    /// Whether it is what a role with that method needs. `None` stands for a password.
    pub fn suits(proof: Option<&Self>, method: LoginMethod) -> bool {
        match proof {
            None => method == LoginMethod::Scram,
            Some(Self::Certificate) => method == LoginMethod::Cert,
            Some(Self::Token(_)) => matches!(method, LoginMethod::Oauth | LoginMethod::Token),
        }
    }
}

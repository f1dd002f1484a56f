//! Proofs of who a client is, other than passwords. `docs/sign-on.md` is the manual.
//!
//! A [`Provider`] judges OIDC tokens, and an [`Authority`] judges client certificates. Neither
//! knows of sessions, or of which roles exist. No error and no log line here has any part of a token.

mod authority;
mod endpoints;
mod keys;
mod provider;
mod refusal;
mod settings;
mod sign_on;
mod signatures;
mod token;

pub use authority::{Authority, AuthorityError};
pub use provider::{Provider, ProviderError};
pub use refusal::Refusal;
pub use settings::Oidc;
pub use sign_on::Departure;
pub use token::{MAX_TOKEN_BYTES, Subject};

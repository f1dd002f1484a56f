//! Why a token or a certificate proves nothing.

use crate::MAX_TOKEN_BYTES;

/// Each text is fixed, so it can be shown to a stranger and logged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("this projection's cluster.toml has no [oidc]")]
    NoProvider,
    #[error("the identity provider does not answer, and this projection lacks the token's key")]
    KeysOutOfReach,
    #[error("a token may have at most {MAX_TOKEN_BYTES} bytes")]
    TooLong,
    #[error("that is not a JSON Web Token that was signed with a private key")]
    NotSigned,
    #[error("none of the identity provider's keys has signed the token")]
    UnknownKey,
    #[error("the token has expired")]
    Expired,
    #[error("the token is not valid yet")]
    Early,
    #[error("the token is from another issuer")]
    OtherIssuer,
    #[error("the token is for another audience")]
    OtherAudience,
    #[error("the token must have valid claims iss, aud, exp and sub")]
    BadClaims,
    #[error("the token's subject must have 1 to 256 bytes, and no control character")]
    BadSubject,
    #[error("the token's role claim does not name this role")]
    OtherRole,
    #[error("the token is from another sign-on")]
    OtherSignOn,

    #[error("this projection's [oidc] has no console_client_id")]
    NoConsoleClient,
    #[error("the identity provider does not answer")]
    ProviderOutOfReach,
    #[error("the identity provider gave no token for this sign-on")]
    CodeRefused,

    #[error("this projection's [clients] has no ssl_ca_file")]
    NoAuthority,
    #[error("the client showed no certificate")]
    NoCertificate,
    #[error("the certificate has expired, or is not valid yet")]
    CertificateDates,
    #[error("the certificate has been revoked")]
    Revoked,
    #[error("ssl_crl_file has no current list from each authority above the certificate")]
    NoRevocationList,
    #[error("the certificate is not one that an authority in ssl_ca_file issued for a client")]
    OtherAuthority,
    #[error("the certificate's common name is not this role")]
    OtherName,
}

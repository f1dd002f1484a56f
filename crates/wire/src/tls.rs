//! The server's TLS identity, and the value that binds a login to it.

use std::sync::Arc;

use daybook_identity::Authority;
use ring::digest;
use rustls::ServerConfig;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::WebPkiClientVerifier;
use tokio_rustls::TlsAcceptor;
use x509_cert::Certificate;
use x509_cert::der::Decode;

/// The application protocol that a client must name when it starts TLS without asking first.
pub(crate) const ALPN: &[u8] = b"postgresql";

#[derive(Debug, thiserror::Error)]
#[error("the SQL certificate or its key cannot be used: {0}")]
pub struct TlsError(#[from] rustls::Error);

#[derive(Clone)]
pub struct Tls {
    pub(crate) acceptor: TlsAcceptor,
    /// RFC 5929's `tls-server-end-point`. `None` if it is undefined for this certificate, and
    /// then SCRAM-SHA-256-PLUS is not offered.
    pub(crate) end_point: Option<Vec<u8>>,
    pub(crate) authority: Option<Arc<Authority>>,
}

impl Tls {
    /// `chain` starts with the server's own certificate.
    pub fn new(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, TlsError> {
        Self::with_authority(chain, key, None)
    }

    /// With an authority, it asks clients for a certificate, though they need not show one.
    pub fn with_authority(
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
        authority: Option<Arc<Authority>>,
    ) -> Result<Self, TlsError> {
        let clients = authority.as_deref().map(Authority::for_handshakes);
        let end_point = chain.first().and_then(|certificate| end_point(certificate));
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_client_cert_verifier(clients.unwrap_or_else(WebPkiClientVerifier::no_client_auth))
            .with_single_cert(chain, key)?;
        config.alpn_protocols = vec![ALPN.to_vec()];
        // PostgreSQL does not resume sessions either, so drivers do not try.
        config.send_tls13_tickets = 0;
        Ok(Self { acceptor: Arc::new(config).into(), end_point, authority })
    }
}

/// The certificate's hash, by the hash function of its own signature.
fn end_point(certificate: &[u8]) -> Option<Vec<u8>> {
    let signature = Certificate::from_der(certificate).ok()?.signature_algorithm.oid;
    // Each pair is ECDSA's identifier and RSA's.
    let hash = match signature.to_string().as_str() {
        "1.2.840.10045.4.3.2" | "1.2.840.113549.1.1.11" => &digest::SHA256,
        "1.2.840.10045.4.3.3" | "1.2.840.113549.1.1.12" => &digest::SHA384,
        "1.2.840.10045.4.3.4" | "1.2.840.113549.1.1.13" => &digest::SHA512,
        _ => return None,
    };
    Some(digest::digest(hash, certificate).as_ref().to_vec())
}

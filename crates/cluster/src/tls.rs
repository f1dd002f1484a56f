//! One member's certificate and key, ready for use.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use daybook_format::ClusterId;
use rustls::client::verify_server_name;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::{ClusterError, Home, KeyFile, Peer};

/// The name in a member's certificate that says who it is, wherever it runs.
pub(crate) fn certified_name(cluster: ClusterId, peer: Peer) -> String {
    format!("{peer}.{cluster}.daybook.invalid")
}

pub(crate) fn server_name(cluster: ClusterId, peer: Peer) -> ServerName<'static> {
    certified_name(cluster, peer).try_into().expect("a valid host name")
}

/// The public key of a certificate that names `peer`.
pub(crate) fn key_of(
    certificate: &CertificateDer<'_>,
    cluster: ClusterId,
    peer: Peer,
) -> Option<Vec<u8>> {
    let parsed = ParsedCertificate::try_from(certificate).ok()?;
    verify_server_name(&parsed, &server_name(cluster, peer)).ok()?;
    Some(parsed.subject_public_key_info().to_vec())
}

pub struct Credentials {
    pub certificate: CertificateDer<'static>,
    pub key: PrivateKeyDer<'static>,
    pub expires: SystemTime,
    /// For HTTPS, which asks for no certificate.
    pub web: Arc<ServerConfig>,
    pub(crate) pem: String,
    pub(crate) accept: Arc<ServerConfig>,
    pub(crate) dial: Arc<ClientConfig>,
}

type Cause = Box<dyn std::error::Error>;

impl Credentials {
    /// Pairs `owner`'s key with a certificate, which must be current, for that key, and signed
    /// by the cluster's authority.
    pub(crate) fn new(home: &Home, owner: Peer, pem: String) -> Result<Self, ClusterError> {
        let authority = Home::read(&home.ca_path())?;
        let key = home.key_text(owner, KeyFile::Tls)?;
        Self::assemble(&authority, &key, pem)
            .map_err(|why| ClusterError::invalid(&home.key_path(owner, KeyFile::Certificate), why))
    }

    fn assemble(authority: &str, key: &str, pem: String) -> Result<Self, Cause> {
        let certificate = CertificateDer::from_pem_slice(pem.as_bytes())?;
        let key = PrivateKeyDer::from_pem_slice(key.as_bytes())?;
        let (_, expires) = validity(&certificate)?;
        if expires <= SystemTime::now() {
            return Err("it has expired; `daybook renew` makes a new one".into());
        }

        let provider = provider();
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_slice(authority.as_bytes())?)?;
        let roots = Arc::new(roots);
        let members =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        members.verify_client_cert(&certificate, &[], UnixTime::now())?;

        let chain = || vec![certificate.clone()];
        let web = for_web(chain(), key.clone_key())?;
        let mut accept = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(members)
            .with_single_cert(chain(), key.clone_key())?;
        // A resumed session would skip the check of the certificate.
        accept.send_tls13_tickets = 0;
        let dial = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots)
            .with_client_auth_cert(chain(), key.clone_key())?;
        let (web, accept, dial) = (web.into(), accept.into(), dial.into());
        Ok(Self { certificate, key, expires, web, pem, accept, dial })
    }
}

fn provider() -> Arc<CryptoProvider> {
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let mut provider = rustls::crypto::ring::default_provider();
    // The cheapest suite on processors with AES instructions goes first.
    let cheapest = rustls::CipherSuite::TLS13_AES_128_GCM_SHA256;
    provider.cipher_suites.sort_by_key(|suite| suite.suite() != cheapest);
    Arc::new(provider)
}

/// For HTTPS, which asks for no certificate.
pub(crate) fn for_web(
    chain: Vec<CertificateDer<'static>>,
    key: PrivateKeyDer<'static>,
) -> Result<ServerConfig, rustls::Error> {
    ServerConfig::builder_with_provider(provider())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
}

/// When a certificate begins and expires. A time before 1970 counts as 1970.
pub(crate) fn validity(
    certificate: &CertificateDer<'_>,
) -> Result<(SystemTime, SystemTime), Cause> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate)?;
    let dates = [parsed.validity().not_before, parsed.validity().not_after];
    let since_1970 = dates.map(|it| Duration::from_secs(it.timestamp().try_into().unwrap_or(0)));
    Ok(since_1970.map(|it| SystemTime::UNIX_EPOCH + it).into())
}

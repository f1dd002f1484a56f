//! A certificate from the company's own authority, which projections show to clients.
//!
//! It plays no part between nodes, so its authority cannot make a member.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::{Clients, ClusterError, Home, tls};

const MAX_FILE_BYTES: u64 = 1 << 20;

pub struct CompanyCertificate {
    /// It starts with the server's own certificate.
    pub chain: Vec<CertificateDer<'static>>,
    pub key: PrivateKeyDer<'static>,
    /// When every certificate of the chain has become valid, and when the first expires.
    pub begins: SystemTime,
    pub expires: SystemTime,
    /// For HTTPS.
    pub web: Arc<ServerConfig>,
}

impl CompanyCertificate {
    /// Refuses a key that is not the certificate's. It does not judge the dates.
    pub fn load(home: &Home, files: &Clients) -> Result<Self, ClusterError> {
        let [chain_path, key_path] =
            [&files.ssl_cert_file, &files.ssl_key_file].map(|it| home.folder().join(it));
        let bad_chain = |why: &dyn ToString| ClusterError::invalid(&chain_path, why.to_string());
        let text = read(&chain_path, false)?;
        let chain: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(&text).collect();
        let chain = chain.map_err(|error| bad_chain(&error))?;
        let dates: Result<Vec<_>, _> = chain.iter().map(tls::validity).collect();
        let dates = dates.map_err(|error| bad_chain(&error))?.into_iter();
        let (begins, expires) = dates
            .reduce(|a, b| (a.0.max(b.0), a.1.min(b.1)))
            .ok_or_else(|| bad_chain(&"it has no certificate in PEM form"))?;

        if !may_serve(&chain[0]) {
            return Err(bad_chain(&"its extended key usage does not include serverAuth"));
        }

        let key =
            PrivateKeyDer::from_pem_slice(&read(&key_path, true)?).map_err(|why| match why {
                pem::Error::NoItemsFound => ClusterError::invalid(&key_path, NO_KEY),
                why => ClusterError::invalid(&key_path, format!("{NO_KEY} ({why})")),
            })?;
        let web = tls::for_web(chain.clone(), key.clone_key()).map_err(|why| match why {
            rustls::Error::InconsistentKeys(_) => {
                let chain = chain_path.display();
                let why = format!("it is not the key of the first certificate in {chain}");
                ClusterError::invalid(&key_path, why)
            }
            rustls::Error::InvalidCertificate(why) => bad_chain(&why),
            _ => ClusterError::invalid(&key_path, OTHER_KIND),
        })?;
        Ok(Self { chain, key, begins, expires, web: web.into() })
    }

    pub fn is_current(&self) -> bool {
        (self.begins..self.expires).contains(&SystemTime::now())
    }
}

fn may_serve(certificate: &CertificateDer<'_>) -> bool {
    x509_parser::parse_x509_certificate(certificate).is_ok_and(|(_, parsed)| {
        parsed.extended_key_usage().is_ok_and(|usage| usage.is_none_or(|it| it.value.server_auth))
    })
}

const NO_KEY: &str = "it has no private key in PEM form, or the key has a passphrase";
const OTHER_KIND: &str = "the key must be RSA of 2,048 to 4,096 bits, P-256, P-384 or Ed25519";

/// The PEM reader skips a block that does not start a line. Files that were joined may have a byte
/// order mark there, or lack a line break, so each block is given a line of its own.
fn read(path: &Path, is_secret: bool) -> Result<Vec<u8>, ClusterError> {
    let found = fs::metadata(path).map_err(ClusterError::file("read", path))?;
    if !found.is_file() || found.len() > MAX_FILE_BYTES {
        return Err(ClusterError::invalid(path, "it must be a file of at most 1 MiB"));
    }
    if is_secret && found.mode() & 0o007 != 0 {
        return Err(ClusterError::Exposed { path: path.into() });
    }
    let bytes = fs::read(path).map_err(ClusterError::file("read", path))?;
    if bytes.starts_with(b"\xff\xfe") || bytes.starts_with(b"\xfe\xff") {
        return Err(ClusterError::invalid(path, "it is in UTF-16; save it as ASCII or UTF-8"));
    }
    let text = String::from_utf8_lossy(&bytes);
    Ok(text.replace('\u{feff}', "").replace("-----BEGIN", "\n-----BEGIN").into())
}

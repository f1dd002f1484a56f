//! Certificates from the company's own authorities: the one that projections show to clients, and
//! those that clients show.
//!
//! They play no part between nodes, so those authorities cannot make a member.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use daybook_identity::{Authority, AuthorityError};
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};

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
    pub fn load(home: &Home, files: &Clients) -> Result<Option<Self>, ClusterError> {
        let [chain_path, key_path] = match (&files.ssl_cert_file, &files.ssl_key_file) {
            (Some(chain), Some(key)) => [chain, key].map(|it| home.folder().join(it)),
            (None, None) => return Ok(None),
            _ => {
                let why = "[clients] must have both ssl_cert_file and ssl_key_file, or neither";
                return Err(ClusterError::invalid(home.config_path(), why));
            }
        };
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
        Ok(Some(Self { chain, key, begins, expires, web: web.into() }))
    }

    pub fn is_current(&self) -> bool {
        (self.begins..self.expires).contains(&SystemTime::now())
    }
}

/// What `ssl_ca_file` and `ssl_crl_file` hold.
pub struct ClientAuthority {
    roots: Vec<CertificateDer<'static>>,
    lists: Option<Vec<CertificateRevocationListDer<'static>>>,
    pub judge: Arc<Authority>,
}

impl ClientAuthority {
    pub fn load(home: &Home, files: &Clients) -> Result<Option<Self>, ClusterError> {
        let [roots_path, lists_path] = [&files.ssl_ca_file, &files.ssl_crl_file]
            .map(|it| it.as_ref().map(|it| home.folder().join(it)));
        let Some(roots_path) = roots_path else {
            let why = "[clients] has ssl_crl_file, but no ssl_ca_file";
            return lists_path
                .map_or(Ok(None), |_| Err(ClusterError::invalid(home.config_path(), why)));
        };
        let roots = all_in(&roots_path, "CERTIFICATE")?;
        let lists = lists_path.as_deref().map(|it| all_in(it, "X509 CRL")).transpose()?;
        let own = CertificateDer::from_pem_slice(&read(&home.ca_path(), false)?)
            .map_err(|why| ClusterError::invalid(&home.ca_path(), why))?;
        let judge = Authority::new(&roots, lists.as_deref(), &own).map_err(|why| {
            let path = lists_path.as_ref().filter(|_| why == AuthorityError::Lists);
            ClusterError::invalid(path.unwrap_or(&roots_path), why)
        })?;
        Ok(Some(Self { roots, lists, judge: judge.into() }))
    }
}

impl PartialEq for ClientAuthority {
    fn eq(&self, other: &Self) -> bool {
        (&self.roots, &self.lists) == (&other.roots, &other.lists)
    }
}

/// `label` is what the first line of a PEM block calls a `T`.
fn all_in<T: PemObject>(path: &Path, label: &str) -> Result<Vec<T>, ClusterError> {
    let text = read(path, false)?;
    check_nothing_is_skipped(&String::from_utf8_lossy(&text), label)
        .map_err(|why| ClusterError::invalid(path, why))?;
    let all: Result<_, _> = T::pem_slice_iter(&text).collect();
    all.map_err(|why| ClusterError::invalid(path, why))
}

/// The PEM reader skips whatever it does not know, and a list that is skipped revokes nothing.
/// So only whole blocks with this label may be there, and remarks between them.
fn check_nothing_is_skipped(text: &str, label: &str) -> Result<(), String> {
    if text.bytes().any(|it| it.is_ascii_control() && !it.is_ascii_whitespace()) {
        return Err("a part of it is not text, and may be in DER form; convert it to PEM".into());
    }
    let [begin, end] = ["BEGIN", "END"].map(|it| format!("-----{it} {label}-----"));
    let stray = || Err(format!("it has a block that is not between {begin} and {end}"));
    let mut is_inside = false;
    for line in text.replace(&end, &format!("{end}\n")).split(['\n', '\r']).map(str::trim) {
        if line == if is_inside { &end } else { &begin } {
            is_inside = !is_inside;
        } else if line.contains("-----BEGIN")
            || line.contains("-----END")
            || !is_inside && starts_der_in_base64(line)
        {
            return stray();
        }
    }
    if is_inside { stray() } else { Ok(()) }
}

/// Certificates and lists are sequences, whose first byte gives an `M`.
fn starts_der_in_base64(line: &str) -> bool {
    let is_digit = |it: u8| it.is_ascii_alphanumeric() || b"+/=".contains(&it);
    line.len() >= 60 && line.starts_with('M') && line.bytes().all(is_digit)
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

#[cfg(test)]
mod tests {
    use super::*;

    const BODY: &str = "MIHGMG4CAQEwCgYIKoZIzj0EAwIwDzENMAsGA1UEAwwEcm9vdBcNMjcwMTA5MTMw";
    const REMARKS: &str = "Certificate Revocation List (CRL):\n\tIssuer: CN = Zürich\n    \
        30:45:02:21:00:c1:5e:0b:7a:11:09:fe:30:45:02:21:00:c1:5e:0b:7a:11:\n# --------\n";

    fn block(label: &str) -> String {
        format!("-----BEGIN {label}-----\n{BODY}\n-----END {label}-----\n")
    }

    fn count<T: PemObject>(parts: &[&[u8]], label: &str) -> Result<usize, String> {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, parts.concat()).unwrap();
        all_in::<T>(file.path(), label).map(|all| all.len()).map_err(|why| why.to_string())
    }

    fn reads_all_or_refuses<T: PemObject>(label: &str, other: &str) {
        let good = block(label);
        for first in [
            format!("{REMARKS}{good}{REMARKS}"),
            format!("{}{REMARKS}", good.trim_end()),
            format!("\u{feff}{good}\u{feff}"),
            good.replace('\n', "\r\n"),
            good.trim_end().into(),
        ] {
            assert_eq!(count::<T>(&[first.as_bytes(), good.as_bytes()], label), Ok(2), "{first}");
        }
        let der = b"\x30\x81\xc6\x30\x6e\x02\x01\x01\x30\x0a\x06\x08".to_vec();
        let wide = Vec::from_iter(good.encode_utf16().flat_map(u16::to_le_bytes));
        for (bad, cause) in [
            (der, "DER"),
            (wide, "not text"),
            (block(other).into(), label),
            (block("PKCS7").into(), label),
            (block(&format!("TRUSTED {label}")).into(), label),
            (good.replace("-----", "----").into(), label),
            (good.split_once('\n').unwrap().1.into(), label),
            (good.split_once("-----END").unwrap().0.into(), label),
            (format!("{BODY}\n").into(), label),
        ] {
            for parts in [[good.as_bytes(), &bad], [&bad, good.as_bytes()]] {
                let found = count::<T>(&parts, label);
                assert!(found.as_ref().is_err_and(|why| why.contains(cause)), "{found:?}");
            }
        }
    }

    #[test]
    fn nothing_but_remarks_is_skipped_among_revocation_lists() {
        reads_all_or_refuses::<CertificateRevocationListDer>("X509 CRL", "CERTIFICATE");
    }

    #[test]
    fn nothing_but_remarks_is_skipped_among_authorities() {
        reads_all_or_refuses::<CertificateDer>("CERTIFICATE", "X509 CRL");
    }
}

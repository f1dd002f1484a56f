//! Client certificates.
//!
//! The handshake only proves that a client has its certificate's key. The certificate is judged
//! afterwards, once the role is known. So a bad one gets a reason and leaves an event, and one that
//! a driver sends unasked does not keep out a role that uses a password.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{
    CertificateError, DigitallySignedStruct, DistinguishedName, Error, RootCertStore,
    SignatureScheme,
};

use crate::Refusal;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuthorityError {
    #[error("ssl_ca_file must hold one or more certificates in PEM form")]
    Roots,
    #[error("ssl_ca_file has the cluster's own authority, whose certificates are for its nodes")]
    OwnAuthority,
    #[error("ssl_crl_file must hold one or more revocation lists of version 2, in PEM form")]
    Lists,
}

/// Those who issue client certificates.
#[derive(Debug)]
pub struct Authority {
    /// It reads only the first list that covers a certificate, which is the one of the latest date.
    verifier: Arc<dyn ClientCertVerifier>,
    /// One for each later list of the same issuer. Neither dates nor numbers say surely which list
    /// is the newest, so a certificate must stand in all of them.
    other_lists: Vec<Arc<dyn ClientCertVerifier>>,
}

impl Authority {
    /// With `lists`, each authority above a certificate must have a current one among them.
    /// `own` is the certificate of the cluster's authority.
    pub fn new(
        roots: &[CertificateDer<'static>],
        lists: Option<&[CertificateRevocationListDer<'static>]>,
        own: &CertificateDer<'_>,
    ) -> Result<Self, AuthorityError> {
        let mut store = RootCertStore::empty();
        for root in roots {
            store.add(root.clone()).map_err(|_| AuthorityError::Roots)?;
            if public_key(root) == public_key(own) {
                return Err(AuthorityError::OwnAuthority);
            }
        }
        if store.is_empty() {
            return Err(AuthorityError::Roots);
        }
        if lists.is_some_and(<[_]>::is_empty) {
            return Err(AuthorityError::Lists);
        }
        let mut dated = Vec::new();
        for list in lists.unwrap_or_default() {
            let (_, it) = x509_parser::parse_x509_crl(list).map_err(|_| AuthorityError::Lists)?;
            let age = Reverse((it.last_update().timestamp(), it.crl_number().cloned()));
            dated.push((age, it.issuer().as_raw().to_vec(), list.clone()));
        }
        dated.sort_by(|a, b| a.0.cmp(&b.0));
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let provider = rustls::crypto::ring::default_provider().into();
        let builder = WebPkiClientVerifier::builder_with_provider(store.into(), provider);
        let mut issuers = BTreeSet::new();
        let others = dated.iter().filter(|(_, issuer, _)| !issuers.insert(issuer));
        let other_lists = others.map(|(_, _, list)| {
            builder.clone().with_crls([list.clone()]).allow_unknown_revocation_status().build()
        });
        let other_lists =
            other_lists.collect::<Result<_, _>>().map_err(|_| AuthorityError::Lists)?;
        let builder = builder.with_crls(dated.into_iter().map(|(_, _, list)| list));
        let verifier = builder.enforce_revocation_expiration().build();
        Ok(Self { verifier: verifier.map_err(|_| AuthorityError::Lists)?, other_lists })
    }

    /// For the server's TLS. It lets any certificate through, so [`Authority::judge`] must follow.
    pub fn for_handshakes(&self) -> Arc<dyn ClientCertVerifier> {
        Arc::new(KeyCheck(self.verifier.clone()))
    }

    /// `chain` is what a client showed in such a handshake, starting with its own certificate.
    pub fn judge(&self, chain: &[CertificateDer<'_>], role: &str) -> Result<(), Refusal> {
        use CertificateError::*;
        let (own, above) = chain.split_first().ok_or(Refusal::NoCertificate)?;
        let now = UnixTime::now();
        self.verifier.verify_client_cert(own, above, now).map_err(|error| match error {
            Error::InvalidCertificate(
                Expired | ExpiredContext { .. } | NotValidYet | NotValidYetContext { .. },
            ) => Refusal::CertificateDates,
            Error::InvalidCertificate(Revoked) => Refusal::Revoked,
            Error::InvalidCertificate(
                UnknownRevocationStatus
                | ExpiredRevocationList
                | ExpiredRevocationListContext { .. },
            ) => Refusal::NoRevocationList,
            _ => Refusal::OtherAuthority,
        })?;
        let mut verdicts = self.other_lists.iter().map(|it| it.verify_client_cert(own, above, now));
        if verdicts.any(|it| matches!(it, Err(Error::InvalidCertificate(Revoked)))) {
            return Err(Refusal::Revoked);
        }
        let (_, parsed) =
            x509_parser::parse_x509_certificate(own).map_err(|_| Refusal::OtherName)?;
        let names = parsed.subject().iter_common_name().map(|name| name.as_str().ok());
        if names.eq([Some(role)]) { Ok(()) } else { Err(Refusal::OtherName) }
    }
}

fn public_key<'a>(certificate: &'a CertificateDer<'_>) -> Option<&'a [u8]> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    Some(parsed.tbs_certificate.subject_pki.raw)
}

#[derive(Debug)]
struct KeyCheck(Arc<dyn ClientCertVerifier>);

impl ClientCertVerifier for KeyCheck {
    fn client_auth_mandatory(&self) -> bool {
        false
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    fn verify_client_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

//! Which client certificates an authority accepts.

use std::ops::Range;
use std::sync::Arc;

use daybook_identity::{Authority, AuthorityError, Refusal};
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, CertifiedIssuer, DnType,
    ExtendedKeyUsagePurpose, IsCa, KeyIdMethod, KeyPair, RevokedCertParams, date_time_ymd,
};
use rustls::pki_types::{CertificateDer, CertificateRevocationListDer, PrivateKeyDer};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig, ServerConnection};

type Issuer = CertifiedIssuer<'static, KeyPair>;

fn named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::new(["localhost".into()]).unwrap();
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

fn issuer(name: &str) -> Issuer {
    let mut params = named(name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    Issuer::self_signed(params, KeyPair::generate().unwrap()).unwrap()
}

fn issue(by: &Issuer, change: impl FnOnce(&mut CertificateParams)) -> [CertificateDer<'static>; 1] {
    let mut params = named("app");
    change(&mut params);
    [params.signed_by(&KeyPair::generate().unwrap(), by).unwrap().into()]
}

fn list(by: &Issuer, serial: u64, until_year: i32) -> CertificateRevocationListDer<'static> {
    numbered_list(by, serial, 2000..until_year, 1)
}

fn numbered_list(
    by: &Issuer,
    serial: u64,
    years: Range<i32>,
    number: u64,
) -> CertificateRevocationListDer<'static> {
    let this_update = date_time_ymd(years.start, 1, 1);
    let revoked = RevokedCertParams {
        serial_number: serial.into(),
        revocation_time: this_update,
        reason_code: None,
        invalidity_date: None,
    };
    let params = CertificateRevocationListParams {
        this_update,
        next_update: date_time_ymd(years.end, 1, 1),
        crl_number: number.into(),
        issuing_distribution_point: None,
        revoked_certs: vec![revoked],
        key_identifier_method: KeyIdMethod::Sha256,
    };
    params.signed_by(by).unwrap().into()
}

fn trusting(root: &Issuer, lists: Option<&[CertificateRevocationListDer<'static>]>) -> Authority {
    Authority::new(std::slice::from_ref(root.der()), lists, issuer("cluster").der()).unwrap()
}

#[test]
fn a_certificate_must_be_current_and_issued_to_the_role_as_a_client() {
    let company = issuer("company");
    let authority = trusting(&company, None);
    let good = issue(&company, |_| {});
    assert_eq!(authority.judge(&good, "app"), Ok(()));
    assert_eq!(authority.judge(&good, "App"), Err(Refusal::OtherName));
    let for_server = vec![ExtendedKeyUsagePurpose::ServerAuth];
    for (chain, refusal) in [
        (&[][..], Refusal::NoCertificate),
        (&issue(&issuer("company"), |_| {}), Refusal::OtherAuthority),
        (&issue(&company, |it| it.extended_key_usages = for_server), Refusal::OtherAuthority),
        (
            &issue(&company, |it| it.not_after = date_time_ymd(2001, 1, 1)),
            Refusal::CertificateDates,
        ),
    ] {
        assert_eq!(authority.judge(chain, "app"), Err(refusal));
    }
}

#[test]
fn with_revocation_lists_it_must_be_known_to_stand() {
    let company = issuer("company");
    let chain = issue(&company, |it| it.serial_number = Some(7.into()));
    for (list, verdict) in [
        (list(&company, 8, 2999), Ok(())),
        (list(&company, 7, 2999), Err(Refusal::Revoked)),
        (list(&company, 8, 2001), Err(Refusal::NoRevocationList)),
        (list(&issuer("another"), 8, 2999), Err(Refusal::NoRevocationList)),
    ] {
        assert_eq!(trusting(&company, Some(&[list])).judge(&chain, "app"), verdict);
    }
}

#[test]
fn no_list_hides_another_whatever_their_dates_and_numbers() {
    let company = issuer("company");
    let [revoked, good] =
        [7, 9].map(|serial| issue(&company, |it| it.serial_number = Some(serial.into())));
    let silent = numbered_list(&company, 8, 2005..2999, 2);
    for years in [2000..2001, 2000..2999, 2005..2999, 2010..2999] {
        for (number, place) in [1, 2, 3].into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
            let mut lists = vec![silent.clone(), list(&issuer("another"), 9, 2999)];
            lists.insert(place, numbered_list(&company, 7, years.clone(), number));
            let authority = trusting(&company, Some(&lists));
            assert_eq!(
                authority.judge(&revoked, "app"),
                Err(Refusal::Revoked),
                "{years:?} {number}"
            );
            assert_eq!(authority.judge(&good, "app"), Ok(()), "{years:?} {number}");
        }
    }
}

#[test]
fn the_clusters_own_authority_and_empty_files_are_refused() {
    let roots = [issuer("company"), issuer("cluster")].map(|it| it.der().clone());
    let error = |trusted, lists| Authority::new(trusted, lists, &roots[1]).unwrap_err();
    assert_eq!(error(&roots, None), AuthorityError::OwnAuthority);
    assert_eq!(error(&[], None), AuthorityError::Roots);
    assert_eq!(error(&roots[..1], Some(&[])), AuthorityError::Lists);
}

#[test]
fn the_handshake_needs_the_certificates_key() {
    #[allow(deprecated, reason = "it is the provider that the server has")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let (company, key) = (issuer("company"), KeyPair::generate().unwrap());
    let chain = vec![named("app").signed_by(&key, &company).unwrap().der().clone()];
    let private = |key: &KeyPair| PrivateKeyDer::try_from(key.serialize_der()).unwrap();
    for version in rustls::ALL_VERSIONS {
        let shakes_hands = |signer: &KeyPair| {
            let server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[version])
                .unwrap()
                .with_client_cert_verifier(trusting(&company, None).for_handshakes())
                .with_single_cert(chain.clone(), private(&key));
            let mut roots = RootCertStore::empty();
            roots.add(company.der().clone()).unwrap();
            let signer = provider.key_provider.load_private_key(private(signer)).unwrap();
            let shown = SingleCertAndKey::from(CertifiedKey::new(chain.clone(), signer));
            let client = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(&[version])
                .unwrap()
                .with_root_certificates(roots)
                .with_client_cert_resolver(Arc::new(shown));
            let name = "localhost".try_into().unwrap();
            let mut client = ClientConnection::new(client.into(), name).unwrap();
            let mut server = ServerConnection::new(server.unwrap().into()).unwrap();
            while server.is_handshaking() {
                let (mut sent, mut answered) = (Vec::new(), Vec::new());
                client.write_tls(&mut sent).unwrap();
                server.read_tls(&mut &sent[..]).unwrap();
                if server.process_new_packets().is_err() {
                    return false;
                }
                server.write_tls(&mut answered).unwrap();
                client.read_tls(&mut &answered[..]).unwrap();
                client.process_new_packets().unwrap();
            }
            true
        };
        assert!(shakes_hands(&key));
        assert!(!shakes_hands(&KeyPair::generate().unwrap()));
    }
}

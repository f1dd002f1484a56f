//! The operator's side of the keys: founding a cluster, enrolling nodes, renewing certificates.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use daybook_format::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints, PublicKeyData,
    SerialNumber, SubjectPublicKeyInfo,
};
use time::{Duration, OffsetDateTime};

use crate::config::CONFIG_VERSION;
use crate::{
    Address, ClusterError, Config, Home, KeyFile, Layout, Member, Peer, Roster, Secret, Settings,
    tls,
};

/// How long a certificate lasts, unless its renewal says otherwise.
pub const CERTIFICATE_DAYS: u16 = 730;
const AUTHORITY_DAYS: i64 = 50 * 365;

/// The cluster that a new one carries on from.
#[derive(Clone, Copy, Debug)]
pub struct Ancestor<'a> {
    pub home: &'a Home,
    /// Whether clients may keep their `ca.crt`. They then cannot tell the two clusters apart.
    pub keeps_authority: bool,
    /// Whether the new cluster gets its shared keys and its administrator's password.
    pub keeps_secrets: bool,
}

/// Holds the keys in `keys/operator/`.
pub struct Authority {
    home: Home,
    cluster: ClusterId,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Writes the keys of a new cluster, and returns its configuration for the caller to save
    /// last of all. It may keep an `ancestor`'s cluster key, checkpoint key, archives' keys and
    /// administrator's password. It always lists that one's public keys, so that old receipts and
    /// checkpoints still verify.
    pub fn found(
        home: &Home,
        layout: &Layout,
        ancestor: Option<Ancestor<'_>>,
    ) -> Result<Config, ClusterError> {
        layout.check()?;
        let cluster = ClusterId(rand::random());
        let (key, certificate) = match ancestor.filter(|it| it.keeps_authority) {
            Some(old) => authority_of(old.home)?,
            None => {
                let (key, params) =
                    (new_key()?, authority_params(format!("Daybook cluster {cluster}")));
                (key.serialize_pem(), params.self_signed(&key)?.pem())
            }
        };
        let old = ancestor.map(|it| it.home).filter(|old| old.config_path().exists());
        let old = old.map(Home::config).transpose()?;
        let mut former_checkpoint_keys =
            old.as_ref().map(|it| it.former_checkpoint_keys.clone()).unwrap_or_default();
        if let Some(old) = ancestor.filter(|it| !it.keeps_secrets) {
            let key = old.home.secret(Peer::Operator, KeyFile::Checkpoint)?;
            former_checkpoint_keys.push(key.public_key());
        }
        let heir_of = ancestor.filter(|it| it.keeps_secrets).map(|it| it.home);
        let old = old.into_iter().flat_map(|old| [old.roster.retired, old.roster.node]).flatten();
        let retired = old.filter(|member| !member.name.is_log()).collect();
        for (file, fresh) in [
            (KeyFile::Cluster, Secret::generate().to_file()),
            (KeyFile::Checkpoint, Secret::generate().to_file()),
            (KeyFile::AdminPassword, hex::encode(rand::random::<[u8; 20]>()) + "\n"),
        ] {
            let text = heir_of.map_or(Ok(fresh), |old| old.key_text(Peer::Operator, file))?;
            home.save_key(Peer::Operator, file, &text)?;
        }
        // This folder will be copied over the one that is kept off the site.
        if let Some(old) =
            heir_of.filter(|it| it.key_path(Peer::Operator, KeyFile::Archive).exists())
        {
            let keyring = old.key_text(Peer::Operator, KeyFile::Archive)?;
            home.save_key(Peer::Operator, KeyFile::Archive, &keyring)?;
        }

        home.save_key(Peer::Operator, KeyFile::Authority, &key)?;
        Home::write(&home.ca_path(), certificate.as_bytes())?;
        let authority = Self::open(home, cluster)?;

        let (_, operator, keys) = authority.make_keys(Peer::Operator, None)?;
        keys.save(home)?;
        let node = layout.nodes().map(|(name, address)| authority.enrol(name, address.clone()));
        let node = node.collect::<Result<_, _>>()?;
        let sites = layout.sites.clone();
        let mut roster = Roster { generation: 0, signature: Vec::new(), node, retired, sites };
        authority.seal(&mut roster)?;
        Ok(Config {
            version: CONFIG_VERSION,
            cluster,
            checkpoint_key: home.secret(Peer::Operator, KeyFile::Checkpoint)?.public_key(),
            former_checkpoint_keys,
            operator_key: operator.public_key(),
            clients: None,
            oidc: None,
            settings: Settings::default(),
            roster,
        })
    }

    pub fn open(home: &Home, cluster: ClusterId) -> Result<Self, ClusterError> {
        let key = KeyPair::from_pem(&home.key_text(Peer::Operator, KeyFile::Authority)?)?;
        let issuer = Issuer::from_ca_cert_pem(&Home::read(&home.ca_path())?, key)?;
        Ok(Self { home: home.clone(), cluster, issuer })
    }

    /// Writes new keys for a node, replacing any. They open nothing until a roster lists them.
    pub fn enrol(&self, name: Peer, address: Address) -> Result<Member, ClusterError> {
        let (member, keys) = self.draft(name, address)?;
        keys.save(&self.home).map(|()| member)
    }

    /// The same, but writes nothing.
    pub fn draft(&self, name: Peer, address: Address) -> Result<(Member, NewKeys), ClusterError> {
        let shared = if name.is_log() { KeyFile::Checkpoint } else { KeyFile::Cluster };
        let (tls_key, signing, mut keys) = self.make_keys(name, Some(&address))?;
        keys.files.push((shared, self.home.key_text(Peer::Operator, shared)?));
        if name.is_log() && self.home.key_path(Peer::Operator, KeyFile::Archive).exists() {
            let keyring = self.home.key_text(Peer::Operator, KeyFile::Archive)?;
            keys.files.push((KeyFile::Archive, keyring));
        }
        Ok((
            Member { name, address, tls_key, signing_key: signing.public_key(), cache_mib: None },
            keys,
        ))
    }

    /// Signs a changed roster as the next generation.
    pub fn seal(&self, roster: &mut Roster) -> Result<(), ClusterError> {
        roster.seal(self.cluster, &self.home.secret(Peer::Operator, KeyFile::Signing)?);
        self.save_browser_certificate(roster)
    }

    /// Writes the authority's certificate again, good only for this roster's projections. A
    /// browser trusts an imported certificate for every site that it does not rule out. `ca.crt`
    /// cannot be so limited, because it must cover members that are yet to be added.
    pub fn save_browser_certificate(&self, roster: &Roster) -> Result<(), ClusterError> {
        let projections = roster.node.iter().filter(|member| !member.name.is_log());
        let names = projections.flat_map(|node| self.names(node.name, Some(&node.address)));
        let mut params = authority_params(describe_authority(&self.home)?.0);
        params.name_constraints = Some(only(&names.collect()));
        params.extended_key_usages = vec![ExtendedKeyUsagePurpose::ServerAuth];
        let certificate = params.self_signed(self.issuer.key())?;
        Home::write(&self.home.browser_certificate_path(), certificate.pem().as_bytes())
    }

    /// Writes and returns a new certificate for a node's key, which need not be on this machine.
    pub fn renew(&self, member: &Member, days: u16) -> Result<String, ClusterError> {
        let key = SubjectPublicKeyInfo::from_der(&member.tls_key)?;
        let pem = self.certify(member.name, Some(&member.address), &key, days)?;
        self.home.save_key(member.name, KeyFile::Certificate, &pem).map(|()| pem)
    }

    pub fn renew_operator(&self, days: u16) -> Result<(), ClusterError> {
        let key = KeyPair::from_pem(&self.home.key_text(Peer::Operator, KeyFile::Tls)?)?;
        let pem = self.certify(Peer::Operator, None, &key, days)?;
        self.home.save_key(Peer::Operator, KeyFile::Certificate, &pem)
    }

    /// Returns the public half of the TLS key and the signing key, with their files.
    fn make_keys(
        &self,
        name: Peer,
        address: Option<&Address>,
    ) -> Result<(Vec<u8>, Secret, NewKeys), ClusterError> {
        let (key, signing) = (new_key()?, Secret::generate());
        let files = vec![
            (KeyFile::Signing, signing.to_file()),
            (KeyFile::Tls, key.serialize_pem()),
            (KeyFile::Certificate, self.certify(name, address, &key, CERTIFICATE_DAYS)?),
        ];
        Ok((key.subject_public_key_info(), signing, NewKeys { owner: name, files }))
    }

    fn names(&self, name: Peer, address: Option<&Address>) -> Vec<String> {
        let mut names = vec![tls::certified_name(self.cluster, name)];
        if let Some(address) = address {
            let aliases = if address.is_loopback() { &["localhost", "127.0.0.1"][..] } else { &[] };
            let aliases = aliases.iter().copied().filter(|&alias| alias != address.host());
            names.extend(aliases.chain([address.host()]).map(String::from));
        }
        names
    }

    fn certify(
        &self,
        name: Peer,
        address: Option<&Address>,
        key: &impl PublicKeyData,
        days: u16,
    ) -> Result<String, ClusterError> {
        let mut params = params(name.to_string(), self.names(name, address), days.into())?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        Ok(params.signed_by(key, &self.issuer)?.pem())
    }
}

/// One member's key files, not yet written.
pub struct NewKeys {
    owner: Peer,
    files: Vec<(KeyFile, String)>,
}

impl NewKeys {
    pub fn save(&self, home: &Home) -> Result<(), ClusterError> {
        self.files.iter().try_for_each(|(file, text)| home.save_key(self.owner, *file, text))
    }

    /// Writes them beside the member's own, for [`Home::adopt_new_keys`].
    pub fn set_aside(&self, home: &Home) -> Result<(), ClusterError> {
        let folder = home.new_keys_folder(self.owner);
        self.files
            .iter()
            .try_for_each(|(file, text)| Home::write(&folder.join(file.name()), text.as_bytes()))
    }
}

/// P-256. libpq cannot bind a channel to an Ed25519 certificate, and with the library's default, P-384,
/// a cluster that restarts spends more time on handshakes than on anything else.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)
}

/// Constraints that allow these host names and IP addresses, and as little else as X.509 can.
fn only(names: &BTreeSet<String>) -> NameConstraints {
    let subnet = |ip, bits| GeneralSubtree::IpAddress(CidrSubnet::from_addr_prefix(ip, bits));
    let (mut permitted_subtrees, mut excluded_subtrees) = (Vec::new(), Vec::new());
    for name in names {
        if let Ok(ip) = name.parse::<IpAddr>() {
            permitted_subtrees.push(subnet(ip, if ip.is_ipv4() { 32 } else { 128 }));
            continue;
        }
        permitted_subtrees.push(GeneralSubtree::DnsName(name.clone()));
        // A name permits all below it, and a host may be called `app`, like a top-level domain.
        let below = format!(".{name}");
        if !names.iter().any(|other| other.ends_with(&below)) {
            excluded_subtrees.push(GeneralSubtree::DnsName(below));
        }
    }
    // A kind of name that is not mentioned is not constrained.
    if !names.iter().any(|name| name.parse::<IpAddr>().is_ok()) {
        let everywhere = [Ipv4Addr::UNSPECIFIED.into(), Ipv6Addr::UNSPECIFIED.into()];
        excluded_subtrees.extend(everywhere.map(|ip| subnet(ip, 0)));
    }
    NameConstraints { permitted_subtrees, excluded_subtrees }
}

/// The name and the public key in `ca.crt`. The name is that of the cluster which first had it.
fn describe_authority(home: &Home) -> Result<(String, Vec<u8>), ClusterError> {
    let text = Home::read(&home.ca_path())?;
    let describe = || {
        let (_, pem) = x509_parser::pem::parse_x509_pem(text.as_bytes()).ok()?;
        let certificate = pem.parse_x509().ok()?;
        let name = certificate.subject().iter_common_name().next()?.as_str().ok()?;
        Some((name.into(), certificate.public_key().raw.to_vec()))
    };
    describe().ok_or_else(|| ClusterError::OtherAuthority(home.ca_path()))
}

/// Its key and its certificate, if they belong together.
fn authority_of(home: &Home) -> Result<(String, String), ClusterError> {
    let key = home.key_text(Peer::Operator, KeyFile::Authority)?;
    let public = KeyPair::from_pem(&key)?.subject_public_key_info();
    if !home.ca_path().exists() || describe_authority(home)?.1 != public {
        return Err(ClusterError::OtherAuthority(home.ca_path()));
    }
    Ok((key, Home::read(&home.ca_path())?))
}

fn authority_params(name: String) -> CertificateParams {
    let mut params =
        params(name, Vec::new(), AUTHORITY_DAYS).expect("it has no names to be invalid");
    params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
    params
}

/// The start of validity stays decades back, so that a slow clock locks no machine out.
fn params(
    subject: String,
    names: Vec<String>,
    days: i64,
) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(names)?;
    params.distinguished_name.push(DnType::CommonName, subject);
    params.serial_number = Some(SerialNumber::from_slice(&rand::random::<[u8; 16]>()));
    params.not_after = OffsetDateTime::now_utc() + Duration::days(days);
    Ok(params)
}

#[cfg(test)]
mod tests {
    use rustls::RootCertStore;
    use rustls::client::verify_server_cert_signed_by_trust_anchor;
    use rustls::pki_types::pem::PemObject;
    use rustls::pki_types::{CertificateDer, UnixTime};
    use rustls::server::ParsedCertificate;

    use super::*;

    /// Whether a browser accepts what the authority signs for `address`.
    fn accepts(authority: &Authority, member: &Member, address: &str) -> bool {
        let member = Member { address: address.parse().unwrap(), ..member.clone() };
        let leaf = CertificateDer::from_pem_slice(authority.renew(&member, 1).unwrap().as_bytes());
        let root = CertificateDer::from_pem_file(authority.home.browser_certificate_path());
        let (leaf, mut roots) = (leaf.unwrap(), RootCertStore::empty());
        roots.add(root.unwrap()).unwrap();
        #[allow(deprecated, reason = "the provider that the product uses")]
        let all = rustls::crypto::ring::default_provider().signature_verification_algorithms.all;
        let leaf = ParsedCertificate::try_from(&leaf).unwrap();
        verify_server_cert_signed_by_trust_anchor(&leaf, &roots, &[], UnixTime::now(), all).is_ok()
    }

    #[test]
    fn new_keys_are_p256_and_a_p384_authority_certifies_them() {
        let folder = tempfile::tempdir().unwrap();
        let home = Home::in_folder(folder.path()).unwrap();
        let address = |text: &str| text.parse::<Address>().unwrap();
        let layout = Layout::of_addresses(vec![address("log:1")], vec![address("app:1")]);
        let Config { cluster, roster, .. } = Authority::found(&home, &layout, None).unwrap();
        let member = roster.node.last().unwrap();
        for (owner, file) in [(Peer::Operator, KeyFile::Authority), (member.name, KeyFile::Tls)] {
            let key = KeyPair::from_pem(&home.key_text(owner, file).unwrap()).unwrap();
            assert_eq!(key.algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
        }

        let old = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
        home.save_key(Peer::Operator, KeyFile::Authority, &old.serialize_pem()).unwrap();
        let certificate = authority_params("old".into()).self_signed(&old).unwrap();
        Home::write(&home.ca_path(), certificate.pem().as_bytes()).unwrap();
        let authority = Authority::open(&home, cluster).unwrap();
        let member = authority.enrol(member.name, address("app:1")).unwrap();
        let renewed = authority.renew(&member, 1).unwrap();
        tls::Credentials::new(&home, member.name, renewed).unwrap();
    }

    #[test]
    fn each_heir_of_a_kept_authority_has_its_own_certificate_for_browsers() {
        let folders = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let homes = folders.each_ref().map(|it| Home::in_folder(it.path()).unwrap());
        let layout = Layout::loopback(1, 1, 7400).unwrap();
        Authority::found(&homes[0], &layout, None).unwrap();
        for (home, heir) in homes.iter().zip(&homes[1..]) {
            let old = Ancestor { home, keeps_authority: true, keeps_secrets: true };
            let Config { cluster, roster, .. } =
                Authority::found(heir, &layout, Some(old)).unwrap();
            let (authority, member) = (Authority::open(heir, cluster).unwrap(), &roster.node[1]);
            assert!(accepts(&authority, member, "127.0.0.1:1"));
            std::fs::copy(homes[0].browser_certificate_path(), heir.browser_certificate_path())
                .unwrap();
            assert!(!accepts(&authority, member, "127.0.0.1:1"), "it covers one cluster's members");
            std::fs::copy(homes[0].ca_path(), heir.browser_certificate_path()).unwrap();
            assert!(accepts(&authority, member, "127.0.0.1:1"), "clients keep the first ca.crt");
        }
    }

    #[test]
    fn a_browser_trusts_the_authority_for_the_projections_alone() {
        for own in [["app:1", "db.example.org:1"], ["127.0.0.1:1", "[fd00::5]:1"]] {
            let folder = tempfile::tempdir().unwrap();
            let home = Home::in_folder(folder.path()).unwrap();
            let projections = own.map(|address| address.parse().unwrap()).to_vec();
            let layout = Layout::of_addresses(vec!["log:1".parse().unwrap()], projections);
            let Config { cluster, mut roster, .. } =
                Authority::found(&home, &layout, None).unwrap();
            let authority = Authority::open(&home, cluster).unwrap();
            let member = roster.node.last().unwrap().clone();
            assert!(own.iter().all(|address| accepts(&authority, &member, address)));
            for other in ["bank.app:1", "example.org:1", "10.0.0.1:1", "[fd00::6]:1", "new:1"] {
                assert!(!accepts(&authority, &member, other), "{other}");
            }
            roster.admit(authority.enrol(member.name, "new:1".parse().unwrap()).unwrap());
            authority.seal(&mut roster).unwrap();
            assert!(accepts(&authority, &member, "new:1"));
        }
    }
}

//! The operator's side of the keys: founding a cluster, enrolling nodes, renewing certificates.

use daybook_format::ClusterId;
use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PublicKeyData, SerialNumber, SubjectPublicKeyInfo,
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

/// Holds the keys in `keys/operator/`.
pub struct Authority {
    home: Home,
    cluster: ClusterId,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    /// Writes the keys of a new cluster, and returns its configuration for the caller to save
    /// last of all. With `heir_of`, the cluster keeps that one's cluster key, checkpoint key and
    /// administrator's password, so that it can carry on from its log. It lists that one's
    /// projections as retired, so that their receipts still verify.
    pub fn found(
        home: &Home,
        layout: &Layout,
        heir_of: Option<&Home>,
    ) -> Result<Config, ClusterError> {
        layout.check()?;
        let cluster = ClusterId(rand::random());
        let old = heir_of.filter(|old| old.config_path().exists()).map(Home::config).transpose()?;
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

        let key = KeyPair::generate()?;
        home.save_key(Peer::Operator, KeyFile::Authority, &key.serialize_pem())?;
        let certificate = authority_params(cluster).self_signed(&key)?;
        Home::write(&home.ca_path(), certificate.pem().as_bytes())?;
        let authority = Self::open(home, cluster)?;

        let (_, operator) = authority.make_keys(Peer::Operator, None)?;
        let node = layout.nodes().map(|(name, address)| authority.enrol(name, address.clone()));
        let node = node.collect::<Result<_, _>>()?;
        let mut roster = Roster { generation: 0, signature: Vec::new(), node, retired };
        authority.seal(&mut roster)?;
        Ok(Config {
            version: CONFIG_VERSION,
            cluster,
            checkpoint_key: home.secret(Peer::Operator, KeyFile::Checkpoint)?.public_key(),
            operator_key: operator.public_key(),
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
        let shared = if name.is_log() { KeyFile::Checkpoint } else { KeyFile::Cluster };
        self.home.save_key(name, shared, &self.home.key_text(Peer::Operator, shared)?)?;
        let (tls_key, signing) = self.make_keys(name, Some(&address))?;
        Ok(Member { name, address, tls_key, signing_key: signing.public_key() })
    }

    /// Signs a changed roster as the next generation.
    pub fn seal(&self, roster: &mut Roster) -> Result<(), ClusterError> {
        roster.seal(self.cluster, &self.home.secret(Peer::Operator, KeyFile::Signing)?);
        Ok(())
    }

    /// Writes and returns a new certificate for a node's key, which need not be on this machine.
    pub fn renew(&self, member: &Member, days: u16) -> Result<String, ClusterError> {
        let key = SubjectPublicKeyInfo::from_der(&member.tls_key)?;
        self.certify(member.name, Some(&member.address), &key, days)
    }

    pub fn renew_operator(&self) -> Result<(), ClusterError> {
        let key = KeyPair::from_pem(&self.home.key_text(Peer::Operator, KeyFile::Tls)?)?;
        self.certify(Peer::Operator, None, &key, CERTIFICATE_DAYS).map(drop)
    }

    /// Returns the public half of the TLS key, and the signing key.
    fn make_keys(
        &self,
        name: Peer,
        address: Option<&Address>,
    ) -> Result<(Vec<u8>, Secret), ClusterError> {
        // P-256, because libpq cannot bind a channel to an Ed25519 certificate.
        let (key, signing) = (KeyPair::generate()?, Secret::generate());
        self.home.save_key(name, KeyFile::Signing, &signing.to_file())?;
        self.home.save_key(name, KeyFile::Tls, &key.serialize_pem())?;
        self.certify(name, address, &key, CERTIFICATE_DAYS)?;
        Ok((key.subject_public_key_info(), signing))
    }

    fn certify(
        &self,
        name: Peer,
        address: Option<&Address>,
        key: &impl PublicKeyData,
        days: u16,
    ) -> Result<String, ClusterError> {
        let mut names = vec![tls::certified_name(self.cluster, name)];
        if let Some(address) = address {
            let aliases = if address.is_loopback() { &["localhost", "127.0.0.1"][..] } else { &[] };
            let aliases = aliases.iter().copied().filter(|&alias| alias != address.host());
            names.extend(aliases.chain([address.host()]).map(String::from));
        }
        let mut params = params(name.to_string(), names, days.into())?;
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let pem = params.signed_by(key, &self.issuer)?.pem();
        self.home.save_key(name, KeyFile::Certificate, &pem)?;
        Ok(pem)
    }
}

fn authority_params(cluster: ClusterId) -> CertificateParams {
    let mut params = params(format!("Daybook cluster {cluster}"), Vec::new(), AUTHORITY_DAYS)
        .expect("it has no names to be invalid");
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

//! A cluster's folder.
//!
//! ```text
//! cluster.toml       the members and settings
//! revoked-HASH       a revocation, which outlives any copy over cluster.toml
//! admin.url          how the administrator connects
//! keys/ca.crt        the certificate that nodes and SQL clients trust
//! keys/console.crt   the same for a browser, limited to the projections' addresses
//! keys/operator/     the authority's key, and the originals of the shared keys
//! keys/NAME/         one node's secrets
//! keys/NAME.new/     those that are to replace them
//! NAME/              one node's data
//! ```

use std::fs;
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};

use crate::{Address, ClusterError, Config, Member, Peer, Secret};

/// The role that a new cluster starts with.
pub const ADMIN_ROLE: &str = "admin";

const ESCAPED_IN_URL: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'.').remove(b'-').remove(b'_');

/// A file in one member's key folder.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyFile {
    Certificate,
    Tls,
    /// Seeds the member's own Ed25519 key.
    Signing,
    /// Encrypts password verifiers. Projections and the operator hold it.
    Cluster,
    /// Seeds the Ed25519 key of the log's checkpoints. Log replicas and the operator hold it.
    Checkpoint,
    /// Signs certificates. Only the operator holds it.
    Authority,
    /// The administrator's first password. Only the operator holds it.
    AdminPassword,
    /// Encrypts the archives. The operator holds it, once there is one. Nodes get it from the log,
    /// and a log replica that joins later is also given a copy.
    Archive,
}

impl KeyFile {
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Certificate => "tls.crt",
            Self::Tls => "tls.key",
            Self::Signing => "signing.key",
            Self::Cluster => "cluster.key",
            Self::Checkpoint => "checkpoint.key",
            Self::Authority => "ca.key",
            Self::AdminPassword => "admin.password",
            Self::Archive => "archive.key",
        }
    }
}

#[derive(Clone, Debug)]
pub struct Home {
    /// Invariant: absolute, and names a file.
    config: PathBuf,
}

impl Home {
    pub fn in_folder(folder: &Path) -> Result<Self, ClusterError> {
        Self::of_config(&folder.join("cluster.toml"))
    }

    /// `config` is the configuration file, or the folder that holds it.
    pub fn of_config(config: &Path) -> Result<Self, ClusterError> {
        let config = std::path::absolute(config).map_err(ClusterError::file("find", config))?;
        Ok(Self { config: if config.is_dir() { config.join("cluster.toml") } else { config } })
    }

    pub fn folder(&self) -> &Path {
        self.config.parent().expect("an absolute file name has a parent")
    }

    pub fn config_path(&self) -> &Path {
        &self.config
    }

    pub fn admin_url_path(&self) -> PathBuf {
        self.folder().join("admin.url")
    }

    pub fn ca_path(&self) -> PathBuf {
        self.folder().join("keys/ca.crt")
    }

    pub fn browser_certificate_path(&self) -> PathBuf {
        self.folder().join("keys/console.crt")
    }

    pub fn keys_folder(&self, owner: Peer) -> PathBuf {
        self.folder().join("keys").join(owner.to_string())
    }

    pub(crate) fn new_keys_folder(&self, owner: Peer) -> PathBuf {
        self.keys_folder(owner).with_extension("new")
    }

    /// Puts keys that were set aside in place of a member's own, if they are the ones listed.
    /// The node does so too as it starts, since the command that made them may have been stopped.
    pub fn adopt_new_keys(&self, member: &Member) -> Result<(), ClusterError> {
        let folder = self.new_keys_folder(member.name);
        let read = |file: KeyFile| fs::read_to_string(folder.join(file.name())).ok();
        let signing = read(KeyFile::Signing).and_then(|text| Secret::from_file(&text));
        if signing.is_none_or(|key| key.public_key() != member.signing_key) {
            return Ok(());
        }
        use KeyFile::{Archive, Certificate, Checkpoint, Cluster, Signing, Tls};
        for file in [Certificate, Tls, Signing, Cluster, Checkpoint, Archive] {
            read(file).map(|text| self.save_key(member.name, file, &text)).transpose()?;
        }
        // Whoever else has adopted them may have removed it.
        _ = fs::remove_dir_all(folder);
        Ok(())
    }

    pub fn key_path(&self, owner: Peer, file: KeyFile) -> PathBuf {
        self.keys_folder(owner).join(file.name())
    }

    pub fn data_folder(&self, node: Peer) -> PathBuf {
        self.folder().join(node.to_string())
    }

    pub fn config(&self) -> Result<Config, ClusterError> {
        Config::parse(&Self::read(&self.config)?, &self.config)
    }

    pub fn save_config(&self, config: &Config) -> Result<(), ClusterError> {
        config.check()?;
        Self::write(&self.config, config.to_text().as_bytes())
    }

    /// Reads a key file, unless other users can too.
    pub fn key_text(&self, owner: Peer, file: KeyFile) -> Result<String, ClusterError> {
        let path = self.key_path(owner, file);
        let mode = fs::metadata(&path).map_err(ClusterError::file("read", &path))?.mode();
        if file != KeyFile::Certificate && mode & 0o007 != 0 {
            return Err(ClusterError::Exposed { path });
        }
        Self::read(&path)
    }

    pub fn secret(&self, owner: Peer, file: KeyFile) -> Result<Secret, ClusterError> {
        Secret::from_file(&self.key_text(owner, file)?).ok_or_else(|| {
            ClusterError::invalid(&self.key_path(owner, file), "it is not a Daybook key")
        })
    }

    pub fn save_key(&self, owner: Peer, file: KeyFile, text: &str) -> Result<(), ClusterError> {
        Self::write(&self.key_path(owner, file), text.as_bytes())
    }

    /// A libpq URL for the administrator. It has the role and password of `admin.url`, which the
    /// operator may have changed, or else the first ones.
    pub fn admin_url(&self, hosts: &[Address]) -> Result<String, ClusterError> {
        self.admin_url_in(&self.config()?, hosts)
    }

    fn admin_url_in(&self, config: &Config, hosts: &[Address]) -> Result<String, ClusterError> {
        let saved = fs::read_to_string(self.admin_url_path()).unwrap_or_default();
        let login = saved.split_once("://").and_then(|(_, rest)| rest.split_once('@'));
        match login.filter(|(login, _)| login.contains(':')) {
            Some((login, _)) => Ok(self.url_with(config, login, hosts)),
            None => Ok(self.url_with(config, &self.first_login()?, hosts)),
        }
    }

    fn first_login(&self) -> Result<String, ClusterError> {
        let password = self.key_text(Peer::Operator, KeyFile::AdminPassword)?;
        let password = percent_encode(password.trim_end().as_bytes(), NON_ALPHANUMERIC);
        Ok(format!("{ADMIN_ROLE}:{password}"))
    }

    fn url_with(&self, config: &Config, login: &str, hosts: &[Address]) -> String {
        let database = config.settings.database_name.clone().unwrap_or_default();
        let hosts = hosts.iter().map(Address::to_string).collect::<Vec<_>>().join(",");
        let ca = self.ca_path();
        let ca = percent_encode(ca.as_os_str().as_encoded_bytes(), ESCAPED_IN_URL);
        format!("postgresql://{login}@{hosts}/{database}?sslmode=verify-full&sslrootcert={ca}")
    }

    /// For a new cluster, whose folder may hold an earlier one's `admin.url`.
    pub fn save_first_admin_url(&self, config: &Config) -> Result<(), ClusterError> {
        let url = self.url_with(config, &self.first_login()?, &config.layout().projections);
        Self::write(&self.admin_url_path(), format!("{url}\n").as_bytes())
    }

    pub fn save_admin_url(&self, config: &Config) -> Result<(), ClusterError> {
        let url = self.admin_url_in(config, &config.layout().projections)?;
        Self::write(&self.admin_url_path(), format!("{url}\n").as_bytes())
    }

    /// Puts what `owner` needs to start on the disk. A bundle that was just unpacked is not there
    /// yet, and a power cut would leave its files empty. Some file systems cannot sync, and need not.
    pub(crate) fn sync_files_of(&self, owner: Peer) {
        let own = fs::read_dir(self.keys_folder(owner)).into_iter().flatten().flatten();
        let files = own.map(|entry| entry.path()).chain([self.config.clone(), self.ca_path()]);
        let folders = [self.keys_folder(owner), self.folder().join("keys"), self.folder().into()];
        for path in files.chain(folders) {
            _ = fs::File::open(path).and_then(|file| file.sync_all());
        }
    }

    pub(crate) fn read(path: &Path) -> Result<String, ClusterError> {
        fs::read_to_string(path).map_err(ClusterError::file("read", path))
    }

    /// Durably replaces a file with one that only its owner can read, creating its folder.
    /// Several processes may do so at once.
    pub fn write(path: &Path, bytes: &[u8]) -> Result<(), ClusterError> {
        Self::write_with(path, |file| file.write_all(bytes))
    }

    /// The same, for contents that need not fit in memory.
    pub fn write_with(
        path: &Path,
        fill: impl FnOnce(&mut fs::File) -> std::io::Result<()>,
    ) -> Result<(), ClusterError> {
        let write = || {
            let folder = path.parent().expect("a file has a folder");
            fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
            let mut draft = tempfile::NamedTempFile::new_in(folder)?;
            fill(draft.as_file_mut())?;
            draft.as_file().sync_all()?;
            draft.persist(path)?;
            fs::File::open(folder)?.sync_all()
        };
        write().map_err(ClusterError::file("write", path))
    }
}

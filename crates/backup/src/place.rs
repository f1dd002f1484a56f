//! Where a backup's files are: a folder, or a prefix in an S3 bucket.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use daybook_disk::RealDisk;
use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, ObjectStoreExt, PutMode, RetryConfig};
use tokio::runtime::Runtime;

use crate::file::{HEAD, part_after};
use crate::{BackupError, Damage};

/// Long enough for the largest part on a slow line.
const REQUEST_LIMIT: Duration = Duration::from_secs(600);
const RETRIES: usize = 6;
/// Above any file that a backup writes.
const MAX_FILE_BYTES: u64 = 256 << 20;

pub struct Place {
    name: String,
    store: Box<dyn ObjectStore>,
    runtime: Runtime,
}

pub(crate) fn runtime() -> Result<Runtime, BackupError> {
    let built = tokio::runtime::Builder::new_current_thread().enable_all().build();
    built.map_err(failed("start", "a runtime"))
}

fn failed<E: ToString>(action: &'static str, what: impl ToString) -> impl FnOnce(E) -> BackupError {
    move |cause| BackupError::Storage { action, what: what.to_string(), cause: cause.to_string() }
}

fn url_of(place: &Path) -> Option<&str> {
    place.to_str().filter(|text| text.contains("://"))
}

impl Place {
    /// Whether this is a URL, or a folder with any of a backup's files.
    pub fn recognises(place: &Path) -> bool {
        let files = std::fs::read_dir(place).into_iter().flatten().flatten();
        let mut names = files.filter_map(|file| file.file_name().into_string().ok());
        url_of(place).is_some() || names.any(|name| name == HEAD || part_after(&name).is_some())
    }

    /// `place` is a folder that exists, or `s3://BUCKET/PREFIX`.
    pub fn open(place: &Path) -> Result<Self, BackupError> {
        let name = place.display().to_string();
        let store = match url_of(place) {
            Some(url) => open_s3(url)?,
            None if !place.is_dir() => return Err(BackupError::NoBackup(name)),
            None => {
                let folder = LocalFileSystem::new_with_prefix(place);
                Box::new(folder.map_err(failed("open", &name))?.with_fsync(true))
            }
        };
        Ok(Self { name, store, runtime: runtime()? })
    }

    /// As [`Place::open`], but a missing folder is created, for its owner only.
    pub fn create(place: &Path) -> Result<Self, BackupError> {
        if url_of(place).is_none() {
            RealDisk::new(place).map_err(failed("create", place.display()))?;
        }
        Self::open(place)
    }

    /// Each file's name and size. A write that has not finished is not listed.
    pub(crate) fn list(&self) -> Result<BTreeMap<String, u64>, BackupError> {
        let listing = self.runtime.block_on(self.store.list_with_delimiter(None));
        let files = listing.map_err(failed("list", self))?.objects.into_iter();
        Ok(files.filter_map(|file| Some((file.location.filename()?.into(), file.size))).collect())
    }

    pub(crate) fn get(&self, file: &str) -> Result<Option<Bytes>, BackupError> {
        self.runtime.block_on(async {
            let found = match self.store.get(&Key::from(file)).await {
                Err(object_store::Error::NotFound { .. }) => return Ok(None),
                found => found.map_err(failed("read", self.path(file)))?,
            };
            if found.meta.size > MAX_FILE_BYTES {
                return Err(Damage::Unreadable.of(file));
            }
            found.bytes().await.map(Some).map_err(failed("read", self.path(file)))
        })
    }

    /// Writes a whole file durably, or nothing. Returns false if the name is taken.
    pub(crate) fn put_new(&self, file: &str, bytes: Bytes) -> Result<bool, BackupError> {
        let key = Key::from(file);
        let putting = self.store.put_opts(&key, bytes.into(), PutMode::Create.into());
        match self.runtime.block_on(putting) {
            Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
            outcome => outcome.map(|_| true).map_err(failed("write", self.path(file))),
        }
    }

    pub(crate) fn replace(&self, file: &str, bytes: Bytes) -> Result<(), BackupError> {
        let outcome = self.runtime.block_on(self.store.put(&Key::from(file), bytes.into()));
        outcome.map(drop).map_err(failed("write", self.path(file)))
    }

    fn path(&self, file: &str) -> String {
        format!("{}/{file}", self.name.trim_end_matches('/'))
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.name)
    }
}

/// The builder always gets a key, and never the whole environment. Left without a key it would
/// ask the instance-metadata address for one.
fn open_s3(url: &str) -> Result<Box<dyn ObjectStore>, BackupError> {
    let bad = || BackupError::BadPlace(url.into());
    let path = url.strip_prefix("s3://").ok_or_else(bad)?;
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    if bucket.is_empty() || !bucket.chars().all(is_plain) {
        return Err(bad());
    }
    let prefix = Key::parse(prefix).map_err(|_| bad())?;

    let setting = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let needed = |name| setting(name).ok_or(BackupError::NoCredentials(name));
    let allow_http = setting("AWS_ALLOW_HTTP").is_some_and(|value| value == "true");
    let options = ClientOptions::new().with_allow_http(allow_http).with_timeout(REQUEST_LIMIT);
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_access_key_id(needed("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(needed("AWS_SECRET_ACCESS_KEY")?)
        .with_client_options(options)
        .with_retry(RetryConfig { max_retries: RETRIES, ..RetryConfig::default() });
    if let Some(token) = setting("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    if let Some(region) = ["AWS_REGION", "AWS_DEFAULT_REGION"].into_iter().find_map(setting) {
        builder = builder.with_region(region);
    }
    let endpoints = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
    if let Some(endpoint) = endpoints.into_iter().find_map(setting) {
        if !(endpoint.starts_with("https://") || allow_http && endpoint.starts_with("http://")) {
            return Err(BackupError::PlainHttp(endpoint));
        }
        reqwest::Url::parse(&endpoint).map_err(failed("use the endpoint", &endpoint))?;
        builder = builder.with_endpoint(endpoint);
    }
    // It fails only if there already is one.
    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    let _installed = rustls::crypto::ring::default_provider().install_default();
    Ok(Box::new(PrefixStore::new(builder.build().map_err(failed("open", url))?, prefix)))
}

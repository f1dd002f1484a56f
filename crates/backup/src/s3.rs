//! Reaching a bucket, at its endpoint and nowhere else.

use std::time::Duration;

use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::client::{HttpClient, HttpConnector};
use object_store::path::Path as Key;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};

use crate::BackupError;
use crate::place::failed;

/// Long enough for the largest part on a slow line.
const REQUEST_LIMIT: Duration = Duration::from_secs(600);
const CONNECT_LIMIT: Duration = Duration::from_secs(5);
const RETRIES: usize = 6;

/// `object_store`'s own client follows redirects, and would carry the session token and the
/// records to whatever host one names.
#[derive(Debug)]
struct NoRedirects(reqwest::Client);

impl NoRedirects {
    fn new(allow_http: bool) -> reqwest::Result<Self> {
        // It fails only if there already is one.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let _installed = rustls::crypto::ring::default_provider().install_default();
        let builder = reqwest::Client::builder()
            .redirect(reqwest::redirect::Policy::none())
            .https_only(!allow_http)
            .timeout(REQUEST_LIMIT)
            .connect_timeout(CONNECT_LIMIT)
            .http1_only();
        builder.build().map(Self)
    }
}

impl HttpConnector for NoRedirects {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

/// The builder always gets a key, and never the whole environment. Left without a key it would
/// ask the instance-metadata address for one.
pub(crate) fn open(url: &str) -> Result<Box<dyn ObjectStore>, BackupError> {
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
    let connector = NoRedirects::new(allow_http).map_err(failed("open", url))?;
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_access_key_id(needed("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(needed("AWS_SECRET_ACCESS_KEY")?)
        .with_http_connector(connector)
        // A bucket with Object Lock refuses a write that has none.
        .with_checksum_algorithm(Checksum::SHA256)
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
    Ok(Box::new(PrefixStore::new(builder.build().map_err(failed("open", url))?, prefix)))
}

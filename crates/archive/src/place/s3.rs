//! Reaching a bucket, at its endpoint and nowhere else.

use std::time::Duration;

use bytes::Bytes;
use memchr::memmem;
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::path::Path as Key;
use object_store::{BackoffConfig, ClientOptions, RetryConfig};
use reqwest::StatusCode;

use super::prefix::NoRoom;
use super::{Prefix, SLOWEST_BYTES_A_SECOND};
use crate::ArchiveError;

const CONNECT_LIMIT: Duration = Duration::from_secs(5);
/// A request is sent again after this long without a byte of its answer.
const SILENCE_LIMIT: Duration = Duration::from_secs(10);
/// Resets, throttling and silence are ridden out for this long.
const PATIENCE: Duration = Duration::from_secs(45);
const LONGEST_GAP: Duration = Duration::from_secs(3);
/// How servers end the code of a quota's refusal, such as Ceph's and MinIO's. A full one says 507.
const OVER_QUOTA: &str = "QuotaExceeded";
const LONGEST_CODE: usize = 64;

/// `object_store`'s own client follows redirects, and would carry the session token and the
/// records to whatever host one names. Nor does it send a conditional write again. Here every
/// request may be, since each write is read back.
///
/// Of an error's body it passes on only the code. The rest can repeat the session token or the
/// signed request, and `object_store` would put it in messages that anyone may see.
#[derive(Clone, Debug)]
struct Transport {
    prompt: HttpClient,
    /// Has no limit on silence, which would count the time spent sending.
    uploads: HttpClient,
}

impl Transport {
    fn new(allow_http: bool) -> reqwest::Result<Self> {
        // It fails only if there already is one.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let _installed = rustls::crypto::ring::default_provider().install_default();
        let builder = || {
            reqwest::Client::builder()
                .redirect(reqwest::redirect::Policy::none())
                .https_only(!allow_http)
                .connect_timeout(CONNECT_LIMIT)
                .http1_only()
        };
        let prompt = HttpClient::new(builder().read_timeout(SILENCE_LIMIT).build()?);
        Ok(Self { prompt, uploads: HttpClient::new(builder().build()?) })
    }

    async fn upload(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (parts, body) = self.uploads.execute(request).await?.into_parts();
        let body = body.bytes().await?;
        let code = error_code(&body);
        // S3's word for a connection that stalled, under a status that is otherwise final.
        if parts.status == 400 && code == "RequestTimeout" {
            return Err(passing(std::io::Error::other("400 RequestTimeout")));
        }
        if parts.status == 507 || (parts.status.is_client_error() && code.ends_with(OVER_QUOTA)) {
            // That kind is not retried.
            return Err(HttpError::new(HttpErrorKind::Decode, NoRoom));
        }
        let body = censored(parts.status, body).into();
        Ok(HttpResponse::from_parts(parts, body))
    }

    async fn fetch(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let response = self.prompt.execute(request).await?;
        if response.status().is_success() {
            return Ok(response);
        }
        let (parts, body) = response.into_parts();
        let body = censored(parts.status, body.bytes().await?).into();
        Ok(HttpResponse::from_parts(parts, body))
    }
}

/// The body of a reply that holds no file, with only the code of any error in it.
fn censored(status: StatusCode, body: Bytes) -> Bytes {
    if !status.is_success() {
        error_code(&body).to_owned().into()
    } else if memmem::find(&body, b"<Error").is_some() {
        // A deletion can fail, whole or for one key, under the status 200.
        format!("<Error><Code>{}</Code></Error>", error_code(&body)).into()
    } else {
        body
    }
}

/// The code in an error's body, such as `AccessDenied`. It is empty unless there is one such word.
fn error_code(body: &[u8]) -> &str {
    let find = || {
        let rest = &body[memmem::find(body, b"<Code>")? + "<Code>".len()..];
        let code = rest[..memmem::find(rest, b"</Code>")?].trim_ascii();
        let is_word = code.iter().all(|it| it.is_ascii_alphanumeric() || *it == b'.');
        str::from_utf8(code).ok().filter(|_| is_word && code.len() <= LONGEST_CODE)
    };
    find().unwrap_or_default()
}

/// The kind of error that `object_store` retries for every request.
fn passing(cause: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Request, cause)
}

#[async_trait::async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        use HttpErrorKind::{Interrupted, Timeout, Unknown};
        let outcome = match request.body().content_length() {
            0 => self.fetch(request).await,
            bytes => {
                let sending = Duration::from_secs((bytes / SLOWEST_BYTES_A_SECOND) as u64);
                let upload = tokio::time::timeout(SILENCE_LIMIT + sending, self.upload(request));
                upload.await.map_err(passing)?
            }
        };
        outcome.map_err(|error| match error.kind() {
            Interrupted | Timeout | Unknown => passing(error),
            _ => error,
        })
    }
}

impl HttpConnector for Transport {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

/// The builder always gets a key, and never the whole environment. Left without a key it would
/// ask the instance-metadata address for one.
pub(crate) fn open(url: &str) -> Result<Prefix, ArchiveError> {
    let bad = || ArchiveError::BadPlace(url.into());
    let path = url.strip_prefix("s3://").ok_or_else(bad)?;
    let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
    let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "-._".contains(letter);
    if bucket.is_empty() || !bucket.chars().all(is_plain) {
        return Err(bad());
    }
    let prefix = Key::parse(prefix).map_err(|_| bad())?;

    let setting = |name| std::env::var(name).ok().filter(|value| !value.is_empty());
    let needed = |name| setting(name).ok_or(ArchiveError::NoCredentials(name));
    let allow_http = setting("AWS_ALLOW_HTTP").is_some_and(|value| value == "true");
    let connector = Transport::new(allow_http).map_err(ArchiveError::failed("open", url))?;
    let mut builder = AmazonS3Builder::new()
        .with_bucket_name(bucket)
        .with_access_key_id(needed("AWS_ACCESS_KEY_ID")?)
        .with_secret_access_key(needed("AWS_SECRET_ACCESS_KEY")?)
        .with_http_connector(connector)
        // A bucket with Object Lock refuses a write that has none.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_retry(RetryConfig {
            backoff: BackoffConfig { max_backoff: LONGEST_GAP, ..BackoffConfig::default() },
            max_retries: usize::MAX,
            retry_timeout: PATIENCE,
        });
    for name in ["AWS_SERVER_SIDE_ENCRYPTION", "AWS_SSE_KMS_KEY_ID"] {
        if let Some(value) = setting(name) {
            let key = name.to_lowercase().parse().expect("object_store has this setting");
            builder = builder.with_config(key, value);
        }
    }
    if let Some(token) = setting("AWS_SESSION_TOKEN") {
        builder = builder.with_token(token);
    }
    if let Some(region) = ["AWS_REGION", "AWS_DEFAULT_REGION"].into_iter().find_map(setting) {
        builder = builder.with_region(region);
    }
    let endpoints = ["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT"];
    if let Some(endpoint) = endpoints.into_iter().find_map(setting) {
        if !(endpoint.starts_with("https://") || allow_http && endpoint.starts_with("http://")) {
            return Err(ArchiveError::PlainHttp(endpoint));
        }
        reqwest::Url::parse(&endpoint)
            .map_err(ArchiveError::failed("use the endpoint", &endpoint))?;
        builder = builder.with_endpoint(endpoint);
    }
    let bucket = builder.build().map_err(ArchiveError::failed("open", url))?;
    Prefix::new(url.into(), (bucket.clone(), bucket), prefix)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_code_of_an_error_is_passed_on() {
        let error = "<Error><Key>a</Key><Code>AccessDenied</Code><Message>secret</Message></Error>";
        let (short, deleted) = ("<Error><Code>AccessDenied</Code></Error>", "<DeleteResult/>");
        for (status, body, expected) in [
            (403, error, "AccessDenied"),
            (200, error, short),
            (200, &format!("<DeleteResult>{error}</DeleteResult>"), short),
            (200, deleted, deleted),
            (502, "<html>A proxy repeats the secret</html>", ""),
            (400, "<Code>the secret, in a sentence</Code>", ""),
            (400, &format!("<Code>{}</Code>", "secret".repeat(20)), ""),
        ] {
            let status = StatusCode::from_u16(status).unwrap();
            assert_eq!(censored(status, body.to_owned().into()), expected, "{body}");
        }
    }
}

//! The TLS settings that a URL asks for.

use std::sync::Arc;

use rustls::ClientConfig;
use rustls::client::Resumption;

use super::url::{SslMode, Url};
use crate::error::{Error, Result};

pub fn client_config(url: &Url) -> Result<Arc<ClientConfig>> {
    let roots = url.root_certificate.as_deref();
    if roots.is_none() && matches!(url.ssl_mode, SslMode::VerifyCa | SslMode::VerifyFull) {
        return Err(Error::Url("this sslmode needs sslrootcert=FILE".into()));
    }
    let config = daybook_client::tls::config(roots, url.ssl_mode == SslMode::VerifyFull);
    let mut config = config.map_err(|error| Error::Url(error.to_string()))?;
    // Each connection stands for a separate client, so each pays for a whole handshake.
    config.resumption = Resumption::disabled();
    Ok(Arc::new(config))
}

//! Acknowledges every statement of `daybook bench` and stores nothing, to find the tool's own limit.
//! The tool rightly reports wrong answers afterwards; its rates and CPU times still stand.
//!
//! Usage: `null-server PORT CERTIFICATE KEY`. It listens on loopback and asks for no password.

use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

static POSITION: AtomicU64 = AtomicU64::new(1);

#[tokio::main(worker_threads = 8)]
async fn main() -> Result<(), Box<dyn Error>> {
    let [port, certificate, key] = &std::env::args().skip(1).collect::<Vec<_>>()[..] else {
        return Err("usage: null-server PORT CERTIFICATE KEY".into());
    };
    let chain = vec![CertificateDer::from_pem_file(certificate)?];
    let key = PrivateKeyDer::from_pem_file(key)?;
    #[allow(deprecated, reason = "only one provider is built")]
    let config = ServerConfig::builder().with_no_client_auth().with_single_cert(chain, key)?;
    let tls = TlsAcceptor::from(Arc::new(config));
    let listener = TcpListener::bind(("127.0.0.1", port.parse::<u16>()?)).await?;
    loop {
        tokio::spawn(serve(listener.accept().await?.0, tls.clone()));
    }
}

async fn serve(mut socket: TcpStream, tls: TlsAcceptor) -> std::io::Result<()> {
    socket.set_nodelay(true)?;
    socket.read_u64().await?;
    socket.write_u8(b'S').await?;
    let mut stream = BufReader::new(tls.accept(socket).await?);
    let (mut body, mut out, mut unnamed) = (Vec::new(), Vec::new(), String::new());
    put(&mut out, b'R', &[0; 4]);
    // The startup message has no tag, and is answered like a Sync.
    let mut tag = b'S';
    loop {
        body.resize(stream.read_u32().await? as usize - 4, 0);
        stream.read_exact(&mut body).await?;
        match tag {
            b'P' => unnamed = String::from_utf8_lossy(&body).into(),
            b'B' => answer(&body[1..], &unnamed, &mut out),
            b'S' | b'Q' => {
                let position = POSITION.fetch_add(1, Ordering::Relaxed);
                put(&mut out, b'S', format!("daybook.position\0{position}\0").as_bytes());
                put(&mut out, b'Z', b"I");
                stream.write_all(&out).await?;
                out.clear();
            }
            _ => {}
        }
        tag = stream.read_u8().await?;
    }
}

/// Answers a `Bind`, whose bytes from the statement's name on are `bind`.
fn answer(bind: &[u8], unnamed: &str, out: &mut Vec<u8>) {
    let name = bind.split(|byte| *byte == 0).next().unwrap_or_default();
    if name.is_empty() && unnamed.contains("SELECT round") {
        return put(out, b'E', b"C42P01\0Mno tables\0\0");
    }
    if name.is_empty() && unnamed.contains("count(*)") {
        put(out, b'D', &[0, 1, 0, 0, 0, 8, 0, 0, 0, 0, 0, 0, 0, 0]);
    }
    put(out, b'2', &[]);
    put(out, b'C', &[b"INSERT 0 ", name.strip_prefix(b"batch").unwrap_or(b"1"), b"\0"].concat());
}

fn put(out: &mut Vec<u8>, tag: u8, body: &[u8]) {
    out.push(tag);
    out.extend((body.len() as u32 + 4).to_be_bytes());
    out.extend(body);
}

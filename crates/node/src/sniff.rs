//! Telling a connection's protocol by its first bytes, which stay unread.

use std::io;

use daybook_cluster::handshake;
use rustix::net::{RecvFlags, recv};
use tokio::io::Interest;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::rustls::server::Acceptor;

const TLS_HANDSHAKE: u8 = 0x16;
/// How a PostgreSQL client that starts with TLS names its protocol in the ClientHello.
const POSTGRESQL_ALPN: &[u8] = b"postgresql";
/// A ClientHello with post-quantum keys has under 2 KiB. One of this size fits a socket's buffer.
const MAX_HELLO_BYTES: usize = 32 << 10;

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Protocol {
    Member,
    Sql,
    Http,
    Https,
}

/// `None` if the peer leaves first, takes longer than a login may, or sends too long a ClientHello.
pub(crate) async fn sniff(socket: &TcpStream) -> Option<Protocol> {
    let judge = async {
        let mut first = [0];
        socket.peek(&mut first).await.ok().filter(|&length| length > 0)?;
        match first[0] {
            byte if byte == handshake::MAGIC[0] => Some(Protocol::Member),
            // The high byte of a startup packet's length.
            0 => Some(Protocol::Sql),
            // Boxed, so that other connections do not carry its parser.
            TLS_HANDSHAKE => Box::pin(protocol_of_hello(socket)).await,
            _ => Some(Protocol::Http),
        }
    };
    timeout(daybook_wire::LOGIN_TIME_LIMIT, judge).await.ok()?
}

/// TCP may split a ClientHello anywhere, and TLS may spread it over records.
async fn protocol_of_hello(socket: &TcpStream) -> Option<Protocol> {
    let (mut parser, mut parsed) = (Acceptor::default(), 0);
    loop {
        let is_closed = socket.ready(Interest::READABLE).await.ok()?.is_read_closed();
        // `WouldBlock` makes the next wait last until more bytes come, though these are unread.
        let outcome = socket.try_io(Interest::READABLE, || {
            let mut bytes = [0; MAX_HELLO_BYTES];
            let (length, _) = recv(socket, &mut bytes, RecvFlags::PEEK)?;
            while parsed < length {
                parsed += parser.read_tls(&mut &bytes[parsed..length])?;
                match parser.accept() {
                    Ok(None) => {}
                    Ok(Some(accepted)) => {
                        let mut names = accepted.client_hello().alpn().into_iter().flatten();
                        let is_sql = names.any(|it| it == POSTGRESQL_ALPN);
                        return Ok(Some(if is_sql { Protocol::Sql } else { Protocol::Https }));
                    }
                    // That server tells the peer what is wrong.
                    Err(_) => return Ok(Some(Protocol::Https)),
                }
            }
            let can_grow = !is_closed && length < MAX_HELLO_BYTES;
            if can_grow { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(None) }
        });
        if !outcome.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock) {
            return outcome.ok()?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpListener;
    use tokio::time::Instant;
    use tokio_rustls::rustls::crypto::ring;
    use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore};

    use super::*;

    #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
    fn hello(host: &str, protocols: Vec<Vec<u8>>, record_bytes: Option<usize>) -> Vec<u8> {
        let builder = ClientConfig::builder_with_provider(Arc::new(ring::default_provider()));
        let builder = builder.with_safe_default_protocol_versions().unwrap();
        let mut config =
            builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
        (config.alpn_protocols, config.max_fragment_size) = (protocols, record_bytes);
        let host = host.to_owned().try_into().unwrap();
        let (mut client, mut bytes) = (ClientConnection::new(config.into(), host).unwrap(), vec![]);
        while client.wants_write() {
            client.write_tls(&mut bytes).unwrap();
        }
        bytes
    }

    /// A hello that names `postgresql` after this many other protocols, of 250 bytes each.
    fn sql_hello(others: usize, record_bytes: Option<usize>) -> Vec<u8> {
        let protocols = [vec![vec![b'x'; 250]; others], vec![POSTGRESQL_ALPN.to_vec()]];
        hello("records", protocols.concat(), record_bytes)
    }

    async fn connected() -> (TcpStream, TcpStream) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        client.set_nodelay(true).unwrap();
        (client, listener.accept().await.unwrap().0)
    }

    #[tokio::test]
    async fn a_hello_is_judged_whole_wherever_it_is_cut_and_stays_unread() {
        for (bytes, protocol) in [
            (sql_hello(0, None), Protocol::Sql),
            (sql_hello(0, Some(32)), Protocol::Sql),
            (sql_hello(80, None), Protocol::Sql),
            // The host's name has the same length and letters.
            (hello("postgresql", vec![b"http/1.1".to_vec()], None), Protocol::Https),
        ] {
            for cut in (1..bytes.len()).step_by(bytes.len() / 100) {
                let (mut client, mut server) = connected().await;
                let send = async {
                    client.write_all(&bytes[..cut]).await.unwrap();
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    client.write_all(&bytes[cut..]).await.unwrap();
                };
                assert_eq!(tokio::join!(sniff(&server), send).0.as_ref(), Some(&protocol), "{cut}");
                let mut read = vec![0; bytes.len()];
                server.read_exact(&mut read).await.unwrap();
                assert_eq!(read, bytes);
            }
        }
    }

    #[tokio::test]
    async fn a_hello_that_is_too_long_or_cut_off_is_dropped_at_once() {
        let started = Instant::now();
        let (mut client, server) = connected().await;
        client.write_all(&sql_hello(140, None)).await.unwrap();
        assert_eq!(sniff(&server).await, None);

        let (mut client, server) = connected().await;
        client.write_all(&sql_hello(0, None)[..40]).await.unwrap();
        drop(client);
        assert_eq!(sniff(&server).await, None);
        assert!(started.elapsed() < daybook_wire::LOGIN_TIME_LIMIT);
    }

    /// The paused clock moves only while no task can run, so a busy wait would never end.
    #[tokio::test]
    async fn a_hello_that_stalls_is_dropped_at_the_time_limit() {
        let (mut client, server) = connected().await;
        client.write_all(&sql_hello(0, None)[..40]).await.unwrap();
        server.readable().await.unwrap();
        tokio::time::pause();
        let started = Instant::now();
        assert_eq!(sniff(&server).await, None);
        assert_eq!(started.elapsed().as_secs(), daybook_wire::LOGIN_TIME_LIMIT.as_secs());
    }
}

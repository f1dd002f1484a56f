//! Connections that each send one request, and then each read their answer.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;

use bytes::BytesMut;
use daybook_value::{Context, binary, text};
use postgres_protocol::IsNull;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use postgres_protocol::message::frontend;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::{CONNECTIONS, STATEMENT, TYPES};

const ARGUMENTS: [&str; 7] = [
    "88-4410-1093",
    "1204557310",
    "2117",
    "Maria Okafor",
    "K29X7731",
    "30.00",
    "2026-03-03 14:05Z",
];

struct Client(StreamOwned<ClientConnection, TcpStream>);

impl Client {
    fn send(&mut self, write: impl FnOnce(&mut BytesMut) -> std::io::Result<()>) {
        let mut out = BytesMut::new();
        write(&mut out).unwrap();
        self.0.write_all(&out).unwrap();
    }

    /// The body of the next message with this tag.
    fn until(&mut self, tag: u8) -> Vec<u8> {
        loop {
            let mut header = [0; 5];
            self.0.read_exact(&mut header).unwrap();
            let mut body =
                vec![0; u32::from_be_bytes(header[1..].try_into().unwrap()) as usize - 4];
            self.0.read_exact(&mut body).unwrap();
            assert_ne!(header[0], b'E', "{}", body.escape_ascii());
            if header[0] == tag {
                return body;
            }
        }
    }

    fn connect(address: SocketAddr, tls: Arc<ClientConfig>) -> Self {
        let (mut socket, mut ask) = (TcpStream::connect(address).unwrap(), BytesMut::new());
        socket.set_nodelay(true).unwrap();
        frontend::ssl_request(&mut ask);
        socket.write_all(&ask).and_then(|()| socket.read_exact(&mut [0])).unwrap();
        let tls = ClientConnection::new(tls, "localhost".try_into().unwrap()).unwrap();
        let mut client = Self(StreamOwned::new(tls, socket));
        client.send(|out| frontend::startup_message([("user", "admin")], out));
        if client.until(b'R') != [0; 4] {
            let mut scram = ScramSha256::new(b"secret", ChannelBinding::unsupported());
            client
                .send(|out| frontend::sasl_initial_response("SCRAM-SHA-256", scram.message(), out));
            scram.update(&client.until(b'R')[4..]).unwrap();
            client.send(|out| frontend::sasl_response(scram.message(), out));
        }
        client.until(b'Z');
        client.send(|out| {
            frontend::parse("s", STATEMENT, TYPES.map(|ty| ty.oid()), out)
                .map(|()| frontend::sync(out))
        });
        client.until(b'Z');
        client
    }
}

pub struct Clients {
    clients: Vec<Client>,
    request: BytesMut,
}

impl Clients {
    pub fn connect(address: SocketAddr, certificate: CertificateDer<'static>) -> Self {
        let mut roots = RootCertStore::empty();
        roots.add(certificate).unwrap();
        let tls =
            Arc::new(ClientConfig::builder().with_root_certificates(roots).with_no_client_auth());
        let encode = |(ty, argument), out: &mut BytesMut| {
            let mut bytes = Vec::new();
            binary::write(&mut bytes, ty, &text::parse(ty, argument, &Context::default())?);
            out.extend_from_slice(&bytes);
            Ok(IsNull::No)
        };
        let mut request = BytesMut::new();
        for _ in 0..2 {
            let arguments = TYPES.into_iter().zip(ARGUMENTS);
            assert!(frontend::bind("", "s", [1], arguments, encode, [1], &mut request).is_ok());
            frontend::execute("", 0, &mut request).unwrap();
        }
        frontend::sync(&mut request);
        Self {
            clients: (0..CONNECTIONS).map(|_| Client::connect(address, tls.clone())).collect(),
            request,
        }
    }

    pub fn round(&mut self) {
        self.clients.iter_mut().for_each(|client| client.0.write_all(&self.request).unwrap());
        self.clients.iter_mut().for_each(|client| drop(client.until(b'Z')));
    }
}

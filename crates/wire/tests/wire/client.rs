//! A client that sends exactly the messages it is told to, and writes replies as short words.

use std::sync::Arc;

use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use rustls::{ClientConfig, RootCertStore};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::Cluster;

pub struct Client {
    stream: TlsStream<TcpStream>,
    /// Messages that wait for the next `send`, so that they arrive together.
    out: Vec<u8>,
    pub cancel_key: Vec<u8>,
    /// Every `daybook.position` that was reported.
    pub positions: Vec<u64>,
    pub copied: Vec<u8>,
    /// The last `TimeZone` that was reported.
    pub zone: String,
}

pub fn opening(body: &[u8]) -> Vec<u8> {
    [&(body.len() as u32 + 4).to_be_bytes(), body].concat()
}

fn texts(parts: &[&str]) -> Vec<u8> {
    parts.iter().flat_map(|part| part.bytes().chain([0])).collect()
}

impl Client {
    pub async fn connect(cluster: &Cluster, is_direct: bool) -> Self {
        let mut socket = TcpStream::connect(cluster.address).await.unwrap();
        socket.set_nodelay(true).unwrap();
        if !is_direct {
            socket.write_all(&opening(&80_877_103u32.to_be_bytes())).await.unwrap();
            assert_eq!(socket.read_u8().await.unwrap(), b'S');
        }
        let mut roots = RootCertStore::empty();
        roots.add(cluster.certificate.clone()).unwrap();
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
        let mut config =
            ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        config.alpn_protocols.extend(is_direct.then(|| b"postgresql".to_vec()));
        let connector = TlsConnector::from(Arc::new(config));
        let stream = connector.connect("localhost".try_into().unwrap(), socket).await.unwrap();
        Self {
            stream,
            out: vec![],
            cancel_key: vec![],
            positions: vec![],
            copied: vec![],
            zone: String::new(),
        }
    }

    /// Binds the login to `end_point`, if one is given.
    pub async fn log_in(&mut self, role: &str, password: &str, end_point: Option<&[u8]>) -> String {
        let parameters = texts(&["user", role, "options", "-c daybook.wait_limit=1min", ""]);
        self.out = opening(&[&[0, 3, 0, 0], &parameters[..]].concat());
        self.flush().await;
        let (tag, offer) = self.message().await.unwrap();
        if tag == b'E' {
            return self.word(tag, &offer).unwrap();
        }
        let (mechanism, binding) = match end_point {
            Some(hash) => ("SCRAM-SHA-256-PLUS", ChannelBinding::tls_server_end_point(hash.into())),
            None => ("SCRAM-SHA-256", ChannelBinding::unsupported()),
        };
        let mut scram = ScramSha256::new(password.as_bytes(), binding);
        let length = (scram.message().len() as u32).to_be_bytes();
        self.raw(b'p', &[&texts(&[mechanism]), &length[..], scram.message()].concat())
            .flush()
            .await;
        scram.update(&self.message().await.unwrap().1[4..]).unwrap();
        self.raw(b'p', scram.message()).flush().await;
        match self.message().await.unwrap() {
            (b'R', body) => scram.finish(&body[4..]).unwrap(),
            (tag, body) => return self.word(tag, &body).unwrap(),
        }
        self.until("ready", 1).await
    }

    pub fn raw(&mut self, tag: u8, body: &[u8]) -> &mut Self {
        self.bytes(&[tag]).bytes(&opening(body))
    }

    pub fn bytes(&mut self, bytes: &[u8]) -> &mut Self {
        self.out.extend_from_slice(bytes);
        self
    }

    pub fn script(&mut self, sql: &str) -> &mut Self {
        self.raw(b'Q', &texts(&[sql]))
    }

    pub fn parse(&mut self, name: &str, sql: &str) -> &mut Self {
        self.raw(b'P', &[texts(&[name, sql]), vec![0, 0]].concat())
    }

    /// Binds the unnamed portal, with arguments and results in text.
    pub fn bind(&mut self, statement: &str, arguments: &[&str]) -> &mut Self {
        let arguments: Vec<_> = arguments.iter().map(|text| text.as_bytes()).collect();
        self.bind_portal(("", statement), false, &arguments)
    }

    pub fn bind_portal(
        &mut self,
        (portal, statement): (&str, &str),
        is_binary: bool,
        arguments: &[&[u8]],
    ) -> &mut Self {
        let counts = vec![0, 1, 0, is_binary.into(), 0, arguments.len() as u8];
        let mut body = [texts(&[portal, statement]), counts].concat();
        for argument in arguments {
            body.extend((argument.len() as u32).to_be_bytes().iter().chain(*argument));
        }
        self.raw(b'B', &[body, vec![0, 0]].concat())
    }

    /// `target` is `S` or `P`, then a name.
    pub fn describe(&mut self, target: &str) -> &mut Self {
        self.raw(b'D', &texts(&[target]))
    }

    pub fn execute(&mut self, limit: u32) -> &mut Self {
        self.execute_portal("", limit)
    }

    pub fn execute_portal(&mut self, portal: &str, limit: u32) -> &mut Self {
        self.raw(b'E', &[&texts(&[portal])[..], &limit.to_be_bytes()].concat())
    }

    pub fn run(&mut self, sql: &str) -> &mut Self {
        self.parse("", sql).bind("", &[]).execute(0)
    }

    pub fn sync(&mut self) -> &mut Self {
        self.raw(b'S', &[])
    }

    pub async fn flush(&mut self) {
        self.stream.write_all(&std::mem::take(&mut self.out)).await.unwrap();
        self.stream.flush().await.unwrap();
    }

    /// Sends, and reads up to the `count`th reply that starts with `last`, or to the end.
    pub async fn until(&mut self, last: &str, count: usize) -> String {
        self.flush().await;
        let (mut words, mut left) = (Vec::new(), count);
        while left > 0
            && let Some((tag, body)) = self.message().await
        {
            let word = self.word(tag, &body);
            left -= usize::from(word.as_ref().is_some_and(|word| word.starts_with(last)));
            words.extend(word);
        }
        words.join(", ")
    }

    pub async fn answer(&mut self) -> String {
        self.until("ready", 1).await
    }

    /// Sends as much as the server takes, ends the stream, and returns the tags of the replies.
    pub async fn hang_up(&mut self) -> Vec<u8> {
        _ = self.stream.write_all(&std::mem::take(&mut self.out)).await;
        _ = self.stream.shutdown().await;
        let mut tags = Vec::new();
        while let Some((tag, _)) = self.message().await {
            tags.push(tag);
        }
        tags
    }

    async fn message(&mut self) -> Option<(u8, Vec<u8>)> {
        let tag = self.stream.read_u8().await.ok()?;
        let mut body = vec![0; self.stream.read_u32().await.ok()? as usize - 4];
        self.stream.read_exact(&mut body).await.ok()?;
        Some((tag, body))
    }

    fn word(&mut self, tag: u8, body: &[u8]) -> Option<String> {
        let text = String::from_utf8_lossy(body);
        let mut parts = text.split('\0');
        match tag {
            b'K' => self.cancel_key = body.to_vec(),
            b'd' => self.copied.extend_from_slice(body),
            b'S' if let Some(zone) = text.strip_prefix("TimeZone\0") => {
                self.zone = zone.trim_end_matches('\0').into();
            }
            b'S' if parts.next() == Some("daybook.position") => {
                self.positions.push(parts.next()?.parse().unwrap());
            }
            _ => {}
        }
        Some(match tag {
            b'1' | b'2' | b'3' | b'K' | b'R' | b'S' | b'd' => return None,
            b'Z' => format!("ready {text}"),
            b'C' => parts.next()?.into(),
            b'E' => {
                let context = parts.clone().find_map(|field| field.strip_prefix('W'));
                let is_stale = parts.clone().any(|field| field == "RRevalidateCachedQuery");
                let context = if is_stale { Some("prepare again") } else { context };
                let code = parts.find_map(|field| field.strip_prefix('C'))?;
                format!("error {code}{}", context.map_or(String::new(), |at| format!(" ({at})")))
            }
            b'D' => format!("[{}]", fields(&body[2..]).join(" ")),
            b'T' => format!("{} columns", body[1]),
            b't' => format!("{} parameters", body[1]),
            b'n' => "no data".into(),
            b's' => "suspended".into(),
            b'I' => "empty".into(),
            b'N' => "notice".into(),
            b'G' => "copy in".into(),
            b'H' => "copy out".into(),
            b'c' => "copy done".into(),
            _ => panic!("unexpected message {}", tag as char),
        })
    }
}

fn fields(mut row: &[u8]) -> Vec<String> {
    std::iter::from_fn(|| {
        let length = i32::from_be_bytes(row.split_off(..4)?.try_into().ok()?);
        let Ok(length) = usize::try_from(length) else { return Some("NULL".into()) };
        Some(row.split_off(..length)?.escape_ascii().to_string())
    })
    .collect()
}

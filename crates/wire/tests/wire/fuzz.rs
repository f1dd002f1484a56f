//! Mangled conversations, before and after the login.

use std::cell::Cell;
use std::sync::Once;

use daybook_fuzz::{mangle, with_seeds};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::Cluster;
use crate::client::{Client, opening};

thread_local! {
    /// The runtime catches a connection's panic, and its client sees only a closed socket.
    static PANICS: Cell<u32> = const { Cell::new(0) };
}

/// Runs the server and the clients on this thread, and checks the server after every trial.
fn against_a_server(seeds: u64, trial: impl AsyncFn(&Cluster, &mut dyn rand::RngCore)) {
    static COUNTING: Once = Once::new();
    COUNTING.call_once(|| {
        let print = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            PANICS.set(PANICS.get() + 1);
            print(panic);
        }));
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let cluster = runtime.block_on(Cluster::start());
    let mut witness = runtime.block_on(cluster.client());
    let tables = "CREATE TABLE t (k INTEGER, n NUMERIC, j JSONB, d TIMESTAMPTZ, s TEXT);
                  CREATE TABLE kept (k INTEGER); INSERT INTO kept VALUES (7)";
    assert!(!runtime.block_on(witness.script(tables).answer()).contains("error"));
    with_seeds(seeds, |random| {
        runtime.block_on(trial(&cluster, random));
        let seen = runtime.block_on(witness.script("SELECT * FROM kept").answer());
        assert_eq!((PANICS.take(), &*seen), (0, "1 columns, [7], SELECT 1, ready I"));
    });
}

type Message = (u8, Vec<u8>);

fn counted(fields: &[&[u8]]) -> Vec<u8> {
    let field = |field: &&[u8]| [&(field.len() as u32).to_be_bytes(), *field].concat();
    [0, fields.len() as u8].into_iter().chain(fields.iter().flat_map(field)).collect()
}

/// Sound exchanges that between them use every message and the binary formats.
fn conversations() -> Vec<Vec<Message>> {
    let numeric = [0, 2, 0, 0, 0, 0, 0, 2, 0, 30, 0x13, 0x88];
    let binary = counted(&[&[0, 0, 0, 1], &numeric, b"\x01{\"a\": [1]}", &[0; 8], b"x"]);
    let text = counted(&[b"1", b"30.5", b"{\"a\": [1]}", b"2026-03-03 14:05-05", b"x"]);
    let extended = |format: u8, arguments: &[u8]| {
        let insert = b"s\0INSERT INTO t VALUES ($1, $2, $3, $4, $5) RETURNING *\0\0\x01\0\0\0\x17";
        let formats = &[0, 1, 0, format][..];
        vec![
            (b'P', insert.to_vec()),
            (b'D', b"Ss\0".to_vec()),
            (b'B', [b"p\0s\0", formats, arguments, formats].concat()),
            (b'D', b"Pp\0".to_vec()),
            (b'E', b"p\0\0\0\0\x01".to_vec()),
            (b'H', vec![]),
            (b'C', b"Ss\0".to_vec()),
        ]
    };
    let copy = |options: &str, data: &[u8], end: Message| {
        let query = format!("COPY t FROM STDIN {options}\0");
        vec![(b'Q', query.into()), (b'd', data.to_vec()), end]
    };
    let file = [b"PGCOPY\n\xff\r\n\0", &[0; 8][..], &binary, &[0xff; 2]].concat();
    vec![
        extended(0, &text),
        extended(1, &binary),
        copy("", b"1\t30.5\t[]\t\\N\ta\\tb\n", (b'c', vec![])),
        copy("(FORMAT csv)", b"1,30.5,[],,\"a\"\"b\"\n", (b'c', vec![])),
        copy("(FORMAT binary)", &file, (b'c', vec![])),
        copy("", b"1\t", (b'f', b"no\0".to_vec())),
        vec![(b'Q', b"SELECT k + 1, E'\\x41' FROM t AT LEAST POSITION 2 LIMIT 1\0".to_vec())],
    ]
}

#[test]
fn mangled_messages_get_an_answer_or_a_closed_connection() {
    let conversations = conversations();
    against_a_server(60, async |cluster, mut random| {
        // A login is slow, so each one is used until the server ends it.
        let mut client = cluster.client().await;
        for _ in 0..40 {
            let mut messages = conversations.choose(random).unwrap().clone();
            let victim = random.random_range(0..messages.len());
            messages[victim].1 = mangle(&mut random, &messages[victim].1);
            for (tag, body) in &messages {
                client.raw(*tag, body);
            }
            let said = client.raw(b'c', &[]).sync().script("DEALLOCATE ALL");
            let said = said.until("DEALLOCATE", 1).await;
            assert!(!said.contains("XX000"), "{said}");
            if !said.contains("DEALLOCATE") || client.answer().await.is_empty() {
                return assert!(said.contains("error"), "it closed without a word: {said}");
            }
        }
        let framed = conversations.choose(random).unwrap().iter();
        let framed: Vec<_> =
            framed.flat_map(|(tag, body)| [vec![*tag], opening(body)].concat()).collect();
        client.bytes(&mangle(&mut random, &framed)).hang_up().await;
    });
}

#[test]
fn the_unmangled_conversations_succeed() {
    against_a_server(1, async |cluster, _| {
        let mut client = cluster.client().await;
        for messages in conversations() {
            for (tag, body) in &messages {
                client.raw(*tag, body);
            }
            let said = client.sync().script("DEALLOCATE ALL").until("DEALLOCATE", 1).await;
            let gives_up = messages.iter().any(|(tag, _)| *tag == b'f');
            assert_eq!(said.contains("error"), gives_up, "{said}");
        }
    });
}

#[test]
fn a_mangled_login_lets_nobody_in() {
    let first = b"n,,n=,r=abcdefghijklmnop";
    let proof = format!("c=biws,r=abcdefghijklmnop,p={}=", "A".repeat(43));
    let sound = [
        b"\0\x03\0\0user\0admin\0options\0-c daybook.wait_limit=1s\0\0".to_vec(),
        [b"SCRAM-SHA-256\0", &(first.len() as u32).to_be_bytes()[..], first].concat(),
        proof.into(),
    ];
    against_a_server(400, async |cluster, mut random| {
        let (mut bodies, victim) = (sound.clone(), random.random_range(0..4));
        if let Some(body) = bodies.get_mut(victim) {
            *body = mangle(&mut random, body);
        }
        // The server pauses after a wrong proof, so few trials go as far as giving one.
        let sent = if victim == 2 && random.random_ratio(1, 12) { 3 } else { 2 };
        let mut bytes = bodies.map(|body| opening(&body))[..sent].join(&b'p');
        if victim == 3 {
            bytes = mangle(&mut random, &bytes);
        }
        let said = Client::connect(cluster, false).await.bytes(&bytes).hang_up().await;
        assert!(!said.contains(&b'Z'));
    });
}

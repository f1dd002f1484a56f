//! A write that is mended gives and stores exactly what it would have alone, at its position.

use std::time::Duration;

use daybook_catalog::spaces;
use daybook_format::probe::take_reached;
use daybook_format::{KeyRange, Position};
use daybook_runtime::{Random, Simulated, sleep, spawn};
use daybook_session::{Options, Session};
use daybook_store::Reader;
use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::sync::mpsc;

use crate::{Cluster, say};

const SCHEMA: &str = "CREATE TABLE shop (id INT PRIMARY KEY, rate INT);
    CREATE TABLE rx (id INT PRIMARY KEY, shop INT REFERENCES shop, code INT UNIQUE, kind INT,
        n INT CHECK (n >= 0), renews INT REFERENCES rx ON DELETE SET NULL);
    CREATE INDEX ON rx (kind); CREATE INDEX ON rx (renews);
    CREATE TABLE fill (id INT PRIMARY KEY, rx INT REFERENCES rx ON DELETE CASCADE,
        other INT REFERENCES rx ON DELETE CASCADE);
    CREATE INDEX ON fill (rx);
    CREATE TABLE old (id INT PRIMARY KEY, n INT); CREATE TABLE done (id INT PRIMARY KEY);
    CREATE TABLE part (id INT PRIMARY KEY, old INT REFERENCES old);
    INSERT INTO shop SELECT g, g FROM generate_series(0, 9) g;
    INSERT INTO rx SELECT g, g % 10, g, g % 10, g % 7 FROM generate_series(0, 59) g;
    INSERT INTO rx SELECT g, NULL, NULL, NULL, NULL FROM generate_series(1000, 1500) g;
    INSERT INTO fill SELECT g, g * 3, g * 3 + 10 FROM generate_series(0, 9) g";

/// `#` stands for a digit, `?` for an id, and every `@` for one multiple of 100.
const BULK: [&str; 22] = [
    "UPDATE rx SET n = (n * 3 + 1) % 1000",
    "UPDATE rx SET n = n + 1, kind = (kind + #) % 10 WHERE id < 100",
    "UPDATE rx SET n = n + 2 WHERE kind = # AND n % 2 = 0",
    "UPDATE rx SET kind = n % 10 WHERE n % 3 = 1",
    "UPDATE rx SET n = n - 1 WHERE id BETWEEN ? AND 70 AND n <> 1",
    "UPDATE rx SET code = code + 1",
    "UPDATE rx SET code = 100 + id + n WHERE kind = #",
    "UPDATE rx SET shop = n % 10 WHERE id IN (?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?, ?)",
    "UPDATE rx SET n = n + rate FROM shop WHERE shop.id = rx.shop AND rate > #",
    "UPDATE rx SET n = (SELECT rate FROM shop WHERE id = rx.kind) WHERE id < ?",
    "UPDATE rx SET n = (SELECT max(n) FROM rx) - n WHERE id < ?",
    "UPDATE shop SET rate = (rate + #) % 10",
    "DELETE FROM rx WHERE kind = # AND n % 4 = 0",
    "INSERT INTO old SELECT id + 100 * ? + 10000 * ?, n FROM rx WHERE n % 2 = 1",
    "INSERT INTO old SELECT kind + 100 * ? + 10000 * ?, sum(n) FROM rx WHERE id < 99 GROUP BY kind",
    "UPDATE old SET n = n + 1",
    "UPDATE old SET id = id + 1 WHERE n % 5 = 0",
    "DELETE FROM old WHERE n % 2 = 0",
    "SELECT count(*) FROM rx WHERE n = #",
    "UPDATE rx SET n = n + 5 WHERE id = ?",
    "INSERT INTO fill VALUES (100 + ? * 100 + ?, ?, ?)",
    "SAVEPOINT s; UPDATE rx SET n = 0 WHERE kind = #; ROLLBACK TO s",
];
const SMALL: [&str; 12] = [
    "UPDATE rx SET n = n + 1 WHERE id = ?",
    "UPDATE rx SET n = n + 1 WHERE id = ?",
    "UPDATE rx SET n = # WHERE id = ?",
    "UPDATE rx SET kind = # WHERE id = ?",
    "UPDATE rx SET code = 100 + ? WHERE id = ?",
    "UPDATE rx SET shop = #, renews = ? WHERE id = ?",
    "DELETE FROM rx WHERE id = ?",
    "INSERT INTO rx VALUES (?, #, NULL, #, #)",
    "INSERT INTO rx VALUES (?, #, NULL, #, #)",
    "INSERT INTO rx VALUES (?, #, 200 + ?, #, #)",
    "UPDATE shop SET rate = # WHERE id = #",
    "INSERT INTO fill VALUES (100 + ? * 100 + ?, ?, ?)",
];

/// Transactions whose entries lack some of what they wrote.
const PASSING: [&str; 6] = [
    "INSERT INTO old VALUES (#, #), (10, 0); UPDATE rx SET n = coalesce((SELECT n FROM old \
     WHERE id = rx.kind), n) + 1 WHERE id < 70; DELETE FROM old",
    "UPDATE rx SET code = -id - 100 * n WHERE id < 70; UPDATE rx SET code = id WHERE id < 70",
    "UPDATE rx SET kind = 10 + n % 10 WHERE id < 70; SELECT count(*) FROM rx WHERE kind = 1#; \
     UPDATE rx SET kind = id % 10 WHERE id < 70",
    "INSERT INTO shop VALUES (1#, 1); UPDATE rx SET n = n + (SELECT count(*) FROM shop \
     WHERE id = 10 + rx.n % 10) WHERE id < 70; DELETE FROM shop WHERE id > 9",
    "SAVEPOINT s; INSERT INTO old VALUES (#, 1); ROLLBACK TO s; \
     UPDATE rx SET n = n + 1 WHERE kind NOT IN (SELECT id FROM old) AND id < 70",
    "UPDATE rx SET n = n + 1 WHERE id < 70; UPDATE rx SET n = n % 50 WHERE id < 70",
];
/// Copies into a parent and its child. Some children need the parent that another row makes.
const FAMILIES: [&str; 3] = [
    "INSERT INTO old SELECT id + @, n FROM rx WHERE id < 70; \
     INSERT INTO part SELECT id + @, id + @ FROM rx WHERE id < 70 AND n <> #",
    "INSERT INTO old SELECT id + @, n FROM rx WHERE id < 70 AND n < 1#; \
     INSERT INTO part SELECT id + @, id + @ FROM rx WHERE id < 70 AND n < 9",
    "INSERT INTO old SELECT id + @, n FROM rx WHERE id < 70 AND n < 8; \
     INSERT INTO part SELECT id + @, id / 2 * 2 + @ FROM rx WHERE id < 1#",
];
/// Writes to a few busy rows, which the leader merges, or which speculate.
const BUSY: [&str; 3] = [
    "UPDATE rx SET n = n + 1 WHERE id = # % 2",
    "UPDATE rx SET n = (n * 3 + #) % 50 WHERE id = # % 2 RETURNING n",
    "UPDATE rx SET n = # WHERE id = ?",
];

/// The forms of the large transactions, and of the small ones.
type Forms = [&'static [&'static str]; 2];

fn draw(forms: &[&str]) -> String {
    let fill = |c| match c {
        '#' => Random.random_range(0..10).to_string(),
        '?' => Random.random_range(0..70).to_string(),
        c => c.to_string(),
    };
    let drawn: String = forms.choose(&mut Random).unwrap().chars().map(fill).collect();
    match drawn.contains('@') {
        true => drawn.replace('@', &(100 * Random.random_range(0..1_000_000)).to_string()),
        false => drawn,
    }
}

type Told = (Position, String, Vec<String>);

async fn client(
    mut session: Session,
    number: usize,
    [bulk, small]: Forms,
    told: mpsc::UnboundedSender<Told>,
) {
    let (forms, most, count) = if number < 2 { (bulk, 3, 20) } else { (small, 1, 60) };
    for turn in 0..count {
        let statements: Vec<_> = (0..Random.random_range(1..=most)).map(|_| draw(forms)).collect();
        // The last insert gives it an entry, even if it changes no other row.
        let (work, id) = (statements.join("; "), number * 1000 + turn);
        let sql = format!("BEGIN; {work}; INSERT INTO done VALUES ({id}); COMMIT");
        let answer = say(&mut session, &sql).await;
        match answer[0].strip_prefix("error ") {
            Some(code) => {
                assert!(code.starts_with("23"), "{code} from {sql}");
                say(&mut session, "ROLLBACK").await;
            }
            None => told.send((session.position().unwrap(), sql, answer)).unwrap(),
        }
        sleep(Duration::from_micros(Random.random_range(0..300))).await;
    }
}

/// Every row and every entry of an index, at a position that `session` has made sure of.
async fn stored(cluster: &Cluster, session: &mut Session, at: Position) -> Vec<[Vec<u8>; 2]> {
    say(session, "SELECT 1").await;
    let range = KeyRange { start: spaces::FIRST_USER.prefix().to_vec(), ..KeyRange::all() };
    let mut rows = cluster.running.projection(0).view().at(at).unwrap().scan(&range).unwrap();
    let mut all = Vec::new();
    while let Some(row) = rows.next().unwrap() {
        all.push([row.key.to_vec(), row.value.to_vec()]);
    }
    all
}

async fn race_and_replay(seed: u64, forms: Forms) {
    let raced = Cluster::with_delay(Options::default(), Duration::from_micros(200));
    let serial = Cluster::start();
    let (mut admin, mut alone) =
        (raced.session(0, "admin").await, serial.session(0, "admin").await);
    admin.query(SCHEMA).await.unwrap();
    alone.query(SCHEMA).await.unwrap();
    let (told, mut answers) = mpsc::unbounded_channel();
    for number in 0..5 {
        spawn(client(raced.session(number, "admin").await, number, forms, told.clone()));
    }
    drop(told);
    let mut commits = Vec::new();
    while answers.recv_many(&mut commits, usize::MAX).await > 0 {}
    commits.sort();
    for (position, sql, answer) in commits {
        assert_eq!(answer, say(&mut alone, &sql).await, "seed {seed}: {sql}");
        let replayed_at = alone.position().unwrap();
        let expected = stored(&serial, &mut alone, replayed_at).await;
        assert!(stored(&raced, &mut admin, position).await == expected, "seed {seed}: {sql}");
    }
}

#[test]
fn racing_writes_store_what_they_would_one_after_another() {
    let seeds = std::env::var("SEEDS").map_or(10, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| Simulated::run(seed, race_and_replay(seed, [&BULK, &SMALL])));
    let mended = take_reached().get("run-mended").copied().unwrap_or_default();
    println!("{mended} runs were mended");
    assert!(mended > 4 * seeds);
}

#[test]
fn each_shortcut_of_a_commit_is_shadowed_beside_writes_that_come_and_go() {
    (0..10).for_each(|seed| Simulated::run(seed, race_and_replay(seed, [&PASSING, &BUSY])));
    let reached = take_reached();
    println!("{reached:?}");
    for shortcut in ["mended-run-shadowed", "merged-run-shadowed", "speculative-run-shadowed"] {
        assert!(reached.get(shortcut) >= Some(&10), "{shortcut}: {reached:?}");
    }
}

/// What `COMMIT` gives after `first`, if `meanwhile` has come between, and whether it was mended.
async fn commit_after(first: &str, meanwhile: &str) -> (String, bool) {
    let cluster = Cluster::start();
    let (mut bulk, mut other) =
        (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
    bulk.query(SCHEMA).await.unwrap();
    bulk.query(&format!("BEGIN; {first}")).await.unwrap();
    other.query(meanwhile).await.unwrap();
    take_reached();
    (say(&mut bulk, "COMMIT").await.remove(0), take_reached().contains_key("run-mended"))
}

#[tokio::test]
async fn a_run_is_mended_only_if_nothing_else_in_it_depends_on_the_changed_rows() {
    let (all, raise) = ("UPDATE rx SET n = n * 2", "UPDATE rx SET n = 50 WHERE id = 1");
    let even = "UPDATE rx SET code = code + 1 WHERE id IN (58, 59) AND n < 50";
    for (first, meanwhile, expected) in [
        (all, raise, ("COMMIT", true)),
        (&format!("{all}; UPDATE rx SET kind = n, code = -id"), raise, ("COMMIT", true)),
        (&format!("SET LOCAL daybook.request_id = 'a'; {all}"), raise, ("COMMIT", true)),
        (&format!("{all}; INSERT INTO fill VALUES (50, 1)"), raise, ("COMMIT", true)),
        (
            "INSERT INTO old SELECT id, n FROM rx WHERE id < 3; DELETE FROM rx WHERE id IN (1, 2)",
            raise,
            ("COMMIT", true),
        ),
        // The changed row passes through a unique value, and through an entry of an index.
        (
            "UPDATE rx SET code = -id - 100 * n, kind = n; UPDATE rx SET code = id, kind = 0",
            raise,
            ("COMMIT", true),
        ),
        // An undone statement is like any other read, unless it went through the same table.
        (&format!("{all}; SAVEPOINT s; DELETE FROM old; ROLLBACK TO s"), raise, ("COMMIT", true)),
        (
            &format!("{all}; SAVEPOINT s; DELETE FROM old; ROLLBACK TO s"),
            &format!("{raise}; INSERT INTO old VALUES (1)"),
            ("error 40001", false),
        ),
        (
            "INSERT INTO old SELECT id, n FROM rx; SAVEPOINT s; DELETE FROM old WHERE n = 50;
             ROLLBACK TO s",
            raise,
            ("error 40001", false),
        ),
        (
            &format!("{all}; SAVEPOINT s; UPDATE rx SET kind = 0 WHERE n = 100; ROLLBACK TO s"),
            raise,
            ("error 40001", false),
        ),
        // A work table that no sweep reads.
        (&format!("INSERT INTO old VALUES (1); {all}; DELETE FROM old"), raise, ("COMMIT", true)),
        // Its client has been shown the snapshot's position, or its log.
        (&format!("{all}; SELECT pg_export_snapshot()"), raise, ("error 40001", false)),
        (&format!("SELECT max(position) FROM daybook.log; {all}"), raise, ("error 40001", false)),
        // A shared WITH query reads the whole table for each row.
        (
            "INSERT INTO old WITH r AS MATERIALIZED (SELECT id, n FROM rx)
             SELECT id, (SELECT max(n) FROM r) FROM r",
            raise,
            ("COMMIT", false),
        ),
        // Its client has seen a count that is no longer true.
        (all, "DELETE FROM rx WHERE id = 1", ("error 40001", false)),
        // Neither stored row passes the filter, but the mended one would.
        (&format!("{all}; SELECT count(*) FROM rx WHERE n = 100"), raise, ("error 40001", false)),
        // A row keeps the unique value that another has taken.
        (even, "UPDATE rx SET n = 50 WHERE id = 59", ("error 40001", false)),
        // The count is the same, but a later statement's parent has gone.
        (
            &format!("{all}; INSERT INTO fill VALUES (50, 1)"),
            "DELETE FROM rx WHERE id = 1; INSERT INTO rx VALUES (70)",
            ("error 40001", false),
        ),
    ] {
        let (answer, was_mended) = commit_after(first, meanwhile).await;
        assert_eq!((&*answer, was_mended), expected, "{first} beside {meanwhile}");
    }
}

#[tokio::test]
async fn a_parent_is_mended_with_its_children_unless_another_row_needs_it() {
    const PARENTS: &str = "INSERT INTO old SELECT 100 + id, n FROM rx WHERE id < 60 AND n < 90";
    let children =
        |parent| format!("INSERT INTO part SELECT id, {parent} FROM rx WHERE id < 60 AND n < 90");
    let raise = "UPDATE rx SET n = 50 WHERE id = 2";
    let replace = "UPDATE rx SET n = 99 WHERE id = 2; INSERT INTO rx VALUES (-2, 1, 700, 1, 1)";
    let several = "INSERT INTO part SELECT id * 10 + g, 100 + id FROM rx, generate_series(1, 3) g
        WHERE id < 60 AND n < 90";
    let by_hand = format!("{}; INSERT INTO part VALUES (70, 102)", children("100 + id"));
    for (then, meanwhile, expected) in [
        (children("100 + id"), raise, ("COMMIT", true)),
        (children("100 + id"), replace, ("COMMIT", true)),
        (several.to_owned(), replace, ("COMMIT", true)),
        // Row 3 has the parent that row 2 made.
        (children("100 + id / 2 * 2"), raise, ("COMMIT", false)),
        (children("100 + id / 2 * 2"), replace, ("error 40001", false)),
        (by_hand, replace, ("error 40001", false)),
    ] {
        let first = format!("{PARENTS}; {then}");
        let (answer, was_mended) = commit_after(&first, meanwhile).await;
        assert_eq!((&*answer, was_mended), expected, "{then} beside {meanwhile}");
    }
}

#[test]
fn racing_copies_into_parents_and_children_store_what_they_would_one_after_another() {
    (0..10).for_each(|seed| Simulated::run(seed, race_and_replay(seed, [&FAMILIES, &SMALL])));
    assert!(take_reached().get("run-mended") >= Some(&10));
}

#[tokio::test]
async fn an_insert_is_mended_under_an_added_key_with_all_of_its_indexes() {
    const COPY: &str = "INSERT INTO billed SELECT code, n FROM rx WHERE id < 60 AND n < 90";
    let swap = "UPDATE rx SET code = NULL WHERE id = 1; UPDATE rx SET code = 1 WHERE id = 2;
                UPDATE rx SET code = 2 WHERE id = 1";
    let raise = "UPDATE rx SET n = 50 WHERE id = 1";
    for (then, meanwhile, is_mended) in [
        ("", raise, true),
        ("", "UPDATE rx SET code = 500 WHERE id = 1", true),
        ("", swap, true),
        ("", "UPDATE rx SET n = 99 WHERE id = 1; INSERT INTO rx VALUES (-1, 1, 700, 1, 1)", true),
        ("UPDATE billed SET n = n + 1 WHERE id = 1", raise, false),
        ("DELETE FROM billed WHERE id = 1; INSERT INTO billed VALUES (1, 1)", raise, false),
    ] {
        let mut stored = Vec::new();
        for is_raced in [true, false] {
            let cluster = Cluster::start();
            let (mut bulk, mut other) =
                (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
            bulk.query(&format!("{SCHEMA}; CREATE TABLE billed (id INT, n INT)")).await.unwrap();
            bulk.query("ALTER TABLE billed ADD PRIMARY KEY (id)").await.unwrap();
            bulk.query("CREATE INDEX ON billed (n)").await.unwrap();
            other.query(if is_raced { "" } else { meanwhile }).await.unwrap();
            bulk.query(&format!("BEGIN; {COPY}; {then}")).await.unwrap();
            other.query(if is_raced { meanwhile } else { "" }).await.unwrap();
            take_reached();
            bulk.query("COMMIT").await.unwrap();
            let was_mended = take_reached().contains_key("run-mended");
            assert_eq!(was_mended, is_mended && is_raced, "{then} beside {meanwhile}");
            let by_key =
                [1, 2, 500, 700].map(|id| format!("SELECT * FROM billed WHERE id = {id};"));
            let by_index =
                [1, 2, 50].map(|n| format!("SELECT * FROM billed WHERE n = {n} ORDER BY id;"));
            let all = by_key.concat() + &by_index.concat() + "SELECT * FROM billed ORDER BY id + 0";
            bulk.query(&all).await.unwrap();
            stored.push(say(&mut bulk, &all).await);
        }
        assert_eq!(stored[0], stored[1], "{then} beside {meanwhile}");
    }
}

//! What `pg_monitor` sees of generated statements, however their constants are quoted or misquoted.

use rand_chacha::ChaCha8Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};

use crate::duties::start;
use crate::say;

const SEEN: &str = "SELECT query FROM pg_stat_activity WHERE usename = 'admin'";

/// `@` is where a constant belongs, and `#` is a place for a comment or an alias.
const STATEMENTS: &[&str] = &[
    "SELECT @",
    "SELECT @, @ FROM patient #",
    "SELECT id # FROM patient WHERE name = @::text OR name = @::text",
    "WITH unused AS (SELECT @) SELECT 1 #",
    "EXPLAIN SELECT * FROM patient WHERE name IN (@, @)",
    "INSERT INTO patient VALUES (8, @) ON CONFLICT DO NOTHING RETURNING id #",
    "UPDATE patient SET name = @ WHERE false",
    "DELETE FROM patient WHERE name = @::text #",
    "WITH w AS (SELECT @) DELETE FROM patient WHERE false",
    "CREATE TABLE pair (a TEXT DEFAULT @, a TEXT) #",
    "ALTER TABLE missing ADD CHECK (name <> @)",
    "CALL daybook.release_hold(@)",
    "SELECT * FROM patient AS OF POSITION @",
];
/// Each pair goes around a marker.
const QUOTES: &[(&str, &str)] = &[
    ("'", "'"),
    ("'it''s ", "'"),
    ("E'\\'", "'"),
    ("x'a\\'", "'"),
    ("b'", "'"),
    ("N'", "'"),
    ("U&'", "'"),
    ("$$", "$$"),
    ("$a$ $$", "$a$"),
    ("$1$", "$1$"),
    ("$é$", "$é$"),
    ("'a'\n'", "'"),
    ("'O'", ""),
    ("'O'", "'"),
    ("'O' ", ""),
    ("'O' ", " --'\n"),
    ("'O'/**/", ""),
    ("12 ", ""),
    ("'a\\'", "'"),
    ("1", ""),
    ("0x", ""),
    ("1.5e", ""),
    ("$", ""),
    ("‘", "’"),
    ("“", "”"),
    ("`", "`"),
    ("'", ""),
];
const COMMENTS: &[(&str, &str)] = &[
    ("/* ", " */"),
    ("/* /* */ ", " */"),
    ("/*+ ", " */"),
    ("/*! ", " */"),
    ("-- ", "\n"),
    ("/* ", ""),
];
const SPACES: &[&str] = &["", "", "", "", " ", "\n", "\u{a0}", "\u{feff}", "\u{200b}", "\u{3000}"];
/// `Day` is a surname and a keyword.
const MARKERS: &[&str] = &["zq", "zq zq", "zq, zq", "7391", "zq_7391", "Day"];

fn pick<T: Copy>(random: &mut ChaCha8Rng, among: &[T]) -> T {
    among[random.next_u32() as usize % among.len()]
}

/// A marker that a writer meant for a constant or a comment, and never for an alias.
fn marked(random: &mut ChaCha8Rng, among: &[(&str, &str)]) -> String {
    let ((open, close), marker) = (pick(random, among), pick(random, MARKERS));
    format!("{}{open}{marker}{close}{}", pick(random, SPACES), pick(random, SPACES))
}

#[tokio::test]
async fn no_marker_in_a_constant_a_comment_or_a_malformed_token_is_shown() {
    let (cluster, _) = start().await;
    let (ops, admin) =
        (&mut cluster.session(1, "ops").await, &mut cluster.session(1, "admin").await);
    let (random, mut whole) = (&mut ChaCha8Rng::seed_from_u64(99), 0);
    for round in 0..4000 {
        let sql = String::from_iter(pick(random, STATEMENTS).chars().map(|it| {
            match (it, random.next_u32() % 8) {
                // Where a value belongs, even a proper name is a constant with the wrong quotes.
                ('@', 0) => pick(random, &["zq", "\"zq zq\"", "zq zq", "7391"]).into(),
                ('@', 1..4) => "'zq'".into(),
                ('@', _) | ('#', 0..2) => marked(random, QUOTES),
                ('#', 2..6) => marked(random, COMMENTS),
                ('#', _) => String::new(),
                _ => it.to_string(),
            }
        }));
        match round % 2 {
            0 => _ = admin.query(&sql).await,
            _ => _ = admin.query_with(&sql, &[]).await,
        }
        let seen = say(ops, SEEN).await.concat().to_lowercase();
        let leaks = ["zq", "7391", "day"].iter().any(|it| seen.contains(it));
        assert!(!leaks, "{sql:?} showed {seen:?}");
        whole += usize::from(seen.contains('?'));
    }
    assert!(whole > 400, "only {whole} were shown");
}

#[tokio::test]
async fn a_statement_whose_names_are_not_known_shows_only_its_first_keywords() {
    let (cluster, _) = start().await;
    let (ops, admin) =
        (&mut cluster.session(1, "ops").await, &mut cluster.session(1, "admin").await);
    let long = format!(
        "SELECT name \"Größe 1\", id größe FROM patient WHERE name > '{}'",
        "zq ".repeat(11_000)
    );
    for (sql, expected) in [
        ("SELECT \u{a0}5551234", "| SELECT ..."),
        ("SELECT 'O'Brien", "| SELECT ..."),
        ("SELECT 'O'Day", "| SELECT ..."),
        ("SELECT Day", "| SELECT ..."),
        ("SELECT 'O' Day", "| SELECT ..."),
        ("SELECT 'the Joneses' dog", "| SELECT ..."),
        ("SELECT 'O'As x", "| SELECT ..."),
        ("SELECT Date'2020-01-01'", "| SELECT ..."),
        (
            "SELECT CASE WHEN true THEN 'a' ELSE 'b' END, 1 AS n ORDER BY 1 DESC LIMIT 1 OFFSET 0",
            "| SELECT CASE WHEN ? THEN ? ELSE ? END, ? AS n ORDER BY ? DESC LIMIT ? OFFSET ?",
        ),
        ("create table made (a TEXT DEFAULT 'zq')", "| CREATE TABLE ..."),
        (
            "SELECT count(*)>-1, 'a'||'b' FROM patient p",
            "| SELECT count(*)>-?, ?||? FROM patient p",
        ),
    ] {
        _ = admin.query(sql).await;
        assert_eq!(say(ops, SEEN).await, [expected]);
    }
    let shown = daybook_query::without_constants(&long, 1024).unwrap();
    assert_eq!(shown, "SELECT name \"Größe 1\", id größe FROM patient WHERE name >");
}

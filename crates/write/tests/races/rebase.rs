//! An update that the leader moves onto a newer row must equal running it again on that row.

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::cluster::{Cluster, survives};

#[test]
fn updates_conflict_only_over_the_columns_that_they_use() {
    let cluster = Cluster::with(
        "CREATE TABLE rx (id TEXT PRIMARY KEY, patient INT, fills INT CHECK (fills BETWEEN 0 AND 9),
            quantity NUMERIC(8,2), status TEXT);
         CREATE INDEX ON rx (patient);
         INSERT INTO rx VALUES ('a')",
    );
    let race = |slow: &str, quick: &str| {
        cluster.ok("UPDATE rx SET patient = 1, fills = 5, quantity = 30, status = 'open'");
        let slow = format!("UPDATE rx SET {slow}").replace("BY_KEY", "WHERE id = 'a'");
        let survived = survives(&cluster, &slow, &format!("UPDATE rx SET {quick}"));
        survived.then(|| cluster.ok("SELECT patient, fills, quantity, status FROM rx"))
    };
    let row = |text: &str| Some(text.to_owned());
    assert_eq!(race("fills = fills + 1 BY_KEY", "fills = 8, patient = 2"), row("2|9|30.00|open"));
    assert_eq!(race("fills = fills + 1 BY_KEY", "fills = 9"), None);
    assert_eq!(
        race("quantity = 1, status = 'x' BY_KEY", "fills = 6, quantity = 2"),
        row("1|6|1.00|x")
    );
    let take = "quantity = quantity - 10.5 BY_KEY AND quantity >= 10.5";
    assert_eq!(race(take, "quantity = 10.5"), row("1|5|0.00|open"));
    assert_eq!(race(take, "quantity = 10.49"), None);
    let if_open = "fills = fills + 1 BY_KEY AND status = 'open' RETURNING _position";
    assert_eq!(race(if_open, "fills = 0"), row("1|1|30.00|open"));
    assert_eq!(race(if_open, "status = 'void'"), None);
    assert_eq!(race("fills = fills + 1 BY_KEY RETURNING fills", "fills = 0"), None);
    assert_eq!(race("patient = 3 BY_KEY", "fills = 0"), row("3|0|30.00|open"));
    assert_eq!(race("patient = 3 BY_KEY", "patient = 2"), None);
    assert_eq!(race("fills = 1 BY_KEY AND _position > 0", "status = 'void'"), None);
    assert_eq!(race("fills = 1 BY_KEY; SELECT status FROM rx WHERE id = 'a'", "status = ''"), None);
    assert!(!survives(&cluster, "UPDATE rx SET fills = 1 WHERE id = 'a'", "DELETE FROM rx"));
}

const COLUMNS: [&str; 9] = ["a", "b", "small", "big", "money", "free", "i", "u", "parent"];

const SCHEMA: &str = "
    CREATE TABLE parents (id INT PRIMARY KEY);
    INSERT INTO parents SELECT generate_series FROM generate_series(-3, 4);
    CREATE TABLE t (gone TEXT, id INT PRIMARY KEY, a INT CHECK (a > -4 AND 5 >= a), b INT NOT NULL,
        small SMALLINT, big BIGINT, money NUMERIC(3,1) CHECK (money < 4.5), free NUMERIC, i INT,
        u INT UNIQUE, parent INT REFERENCES parents, CHECK (b <> i AND small <> 2));
    ALTER TABLE t DROP gone;
    CREATE INDEX ON t (i, free);
    INSERT INTO t (id, b, u) VALUES (1, 0, NULL), (2, 0, 3)";

fn pick<'a>(rng: &mut ChaCha8Rng, choices: &[&'a str]) -> &'a str {
    choices.choose(rng).unwrap()
}

fn number(rng: &mut ChaCha8Rng) -> String {
    match rng.random_range(0..12) {
        0 => pick(rng, &["NULL::int", "0.5", "0.25", "1.0", "32767", "2::bigint"]).to_owned(),
        _ => format!("({})", rng.random_range(-3..=4)),
    }
}

/// A value for a column, sometimes at the edge of its type.
fn stored(rng: &mut ChaCha8Rng, column: &str) -> String {
    match (column, rng.random_range(0..4)) {
        ("small", 0) => pick(rng, &["32766", "-32767"]).to_owned(),
        ("big", 0) => pick(rng, &["9223372036854775806", "2147483646"]).to_owned(),
        ("money", 0) => pick(rng, &["-99.0", "3.5", "3.4"]).to_owned(),
        _ => number(rng),
    }
}

fn assignment(rng: &mut ChaCha8Rng, column: &str) -> String {
    let (n, other, sign) = (number(rng), pick(rng, &COLUMNS), pick(rng, &["+", "-"]));
    let value = match rng.random_range(0..14) {
        0..=5 => format!("{column} {sign} {n}"),
        6 => format!("{n} {sign} {column}"),
        7 => format!("{column} {sign} {other}"),
        8 => format!("({column} {sign} {n})::{}", pick(rng, &["smallint", "int", "numeric(2,0)"])),
        9 => format!("{column}::{} {sign} {n}", pick(rng, &["int", "bigint", "numeric", "float8"])),
        10 => format!("coalesce({other}, {n})"),
        11 => "DEFAULT".to_owned(),
        _ => n,
    };
    format!("{column} = {value}")
}

fn statement(rng: &mut ChaCha8Rng, columns: &[&str]) -> String {
    let set: Vec<_> = columns.iter().map(|column| assignment(rng, column)).collect();
    let mut sql = format!("UPDATE t SET {} WHERE id = 1", set.join(", "));
    let related = |rng: &mut ChaCha8Rng| {
        let among = if rng.random() { columns } else { &COLUMNS };
        pick(rng, among).to_owned()
    };
    if rng.random_bool(0.3) {
        sql +=
            &format!(" AND {} {} {}", columns[0], pick(rng, &["<", "<=", ">", ">="]), number(rng));
    }
    while rng.random_bool(0.3) {
        let mut sides =
            [related(rng), if rng.random_bool(0.2) { related(rng) } else { number(rng) }];
        sides.rotate_left(rng.random_range(0..2));
        let op = pick(rng, &["<", "<=", ">", ">=", "=", "<>"]);
        sql += &format!(" AND {} {op} {}", sides[0], sides[1]);
    }
    if rng.random_bool(0.2) {
        sql += &format!(" RETURNING {}", related(rng));
    }
    sql
}

/// Gives some columns of the row values that the constraints allow.
fn scramble(cluster: &Cluster, rng: &mut ChaCha8Rng, columns: &[&str]) -> String {
    loop {
        let set: Vec<_> = columns.iter().map(|c| format!("{c} = {}", stored(rng, c))).collect();
        let sql = format!("UPDATE t SET {} WHERE id + 0 = 1", set.join(", "));
        if cluster.run(&sql).is_ok() {
            return sql;
        }
    }
}

#[test]
fn random_updates_rebase_to_what_running_them_again_gives() {
    rebase_random_updates(SCHEMA, 1);
}

#[test]
fn so_they_do_under_partial_and_expression_indexes() {
    rebase_random_updates(
        &format!(
            "{SCHEMA}; CREATE INDEX ON t (b) WHERE a > 0; CREATE UNIQUE INDEX ON t ((money || ' ' || free))"
        ),
        2,
    );
}

#[test]
fn so_they_do_under_generated_columns() {
    let generated =
        "total NUMERIC GENERATED ALWAYS AS (a + money) STORED CHECK (total <> b), a INT";
    let schema = SCHEMA.replace("a INT", generated);
    rebase_random_updates(&format!("{schema}; CREATE INDEX ON t (i) WHERE total > 0"), 2);
}

/// Where formulas read most columns, it takes more `rounds` for as many updates to be rebased.
fn rebase_random_updates(schema: &str, rounds: u32) {
    let (cluster, rng) = (Cluster::with(schema), &mut ChaCha8Rng::seed_from_u64(1));
    let cases = std::env::var("REBASE_CASES").map_or(3000, |cases| cases.parse().unwrap());
    let (mut rebased, mut refused) = (0, 0);
    while rebased + refused < rounds * cases {
        let start = scramble(&cluster, rng, &COLUMNS);
        let count = rng.random_range(1..=2);
        let assigned: Vec<_> = COLUMNS.choose_multiple(rng, count).copied().collect();
        let sql = statement(rng, &assigned);
        let mut slow = cluster.begin();
        let Some(answer) = slow.run(&sql).ok().filter(|answer| answer != "0") else { continue };

        let changed =
            COLUMNS.into_iter().filter(|column| *column == assigned[0] || rng.random_bool(0.25));
        let changed: Vec<_> = changed.collect();
        let change = scramble(&cluster, rng, &changed[..]);
        // The oracle never commits. Its condition keeps it off the path under test.
        let mut again = cluster.begin();
        let expected = again.run(&sql.replace("WHERE id = 1", "WHERE id + 0 = 1"));
        if slow.try_commit().is_none() {
            refused += 1;
            continue;
        }
        rebased += 1;
        let story = format!("\n{start}\n{change}\n{sql}");
        assert_eq!(Ok(answer), expected, "{story}");
        assert_eq!(cluster.run("SELECT * FROM t"), again.run("SELECT * FROM t"), "{story}");
        cluster.checked_indexes("t");
    }
    assert!(rebased > cases / 5 && refused > cases / 5, "{rebased} rebased, {refused} refused");
}

#[test]
fn a_proposal_carries_only_so_many_old_cells_and_the_other_rows_are_plain_reads() {
    let purge = |id| format!("UPDATE scans SET image = NULL WHERE id = {id} AND image IS NOT NULL");
    let all = Vec::from_iter((1..=20).map(purge)).join(";");
    for (id, is_merged) in [(1, true), (20, false)] {
        let cluster = Cluster::with(
            "CREATE TABLE scans (id INT PRIMARY KEY, image TEXT, n INT);
             INSERT INTO scans SELECT id, repeat('x', 1000000) FROM generate_series(1, 20) id",
        );
        let quick = format!("UPDATE scans SET n = 1 WHERE id = {id}");
        assert_eq!(survives(&cluster, &all, &quick), is_merged);
        assert_eq!(cluster.ok("SELECT sum(n) FROM scans"), "1");
    }
}

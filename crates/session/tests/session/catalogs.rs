//! The catalogs of the past, and changes to roles beside other work.

use daybook_catalog::{Catalog, CatalogCache};
use daybook_format::Position;
use daybook_store::Reader;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::{Cluster, say};

fn random_change(rng: &mut StdRng) -> String {
    let (a, b) = (rng.random_range(0..5), rng.random_range(0..5));
    match rng.random_range(0..9) {
        0 | 1 => format!("CREATE TABLE t{a} (k INT PRIMARY KEY)"),
        2 => format!("DROP TABLE t{a}"),
        3 => format!("ALTER TABLE t{a} ADD COLUMN c{b} INT"),
        4 => format!(
            "ALTER TABLE t{a} RENAME TO x; ALTER TABLE t{b} RENAME TO t{a}; ALTER TABLE x RENAME TO t{b}"
        ),
        5 => format!("DROP ROLE IF EXISTS r{a}; CREATE ROLE r{a}"),
        6 => format!("GRANT SELECT ON t{a} TO r{b}"),
        7 => format!("DROP ROLE r{a}"),
        _ => format!("INSERT INTO t{a} VALUES ({})", rng.random::<i32>()),
    }
}

fn by_name(catalog: &Catalog) -> Vec<Option<&daybook_catalog::Relation>> {
    (0..5).map(|number| catalog.relation_in("public", &format!("t{number}"))).collect()
}

#[tokio::test]
async fn a_catalog_made_from_a_near_one_is_the_one_that_is_stored() {
    let cluster = Cluster::start();
    let (mut admin, cache) = (cluster.session(0, "admin").await, CatalogCache::default());
    let mut rng = StdRng::seed_from_u64(1);
    for round in 0..8 {
        for _ in 0..40 {
            say(&mut admin, &random_change(&mut rng)).await;
        }
        if round % 3 == 2 {
            let horizon = admin.position().unwrap().get() - 5;
            admin.query(&format!("CALL daybook.advance_horizon({horizon})")).await.unwrap();
        }
        let latest = cluster.running.projection(0).view().latest();
        let mut positions: Vec<_> = (latest.horizon().get()..=latest.position().get()).collect();
        positions.shuffle(&mut rng);
        for position in positions {
            let at = latest.view().at(Position::new(position)).unwrap();
            let stored = CatalogCache::default().read(&at).unwrap();
            let (whole, definitions) = (cache.of(&at).unwrap(), cache.definitions(&at).unwrap());
            assert_eq!(whole.changes_since(&stored), [], "at {position}");
            assert!(whole.roles().all(|role| whole.role_named(&role.name) == Some(role)));
            for made in [whole, definitions] {
                assert!(made.relations().eq(stored.relations()), "at {position}");
                assert_eq!(by_name(&made), by_name(&stored), "at {position}");
            }
        }
    }
}

#[tokio::test]
async fn schemas_that_swap_names_are_found_from_any_near_catalog() {
    let cluster = Cluster::start();
    let (mut admin, cache) = (cluster.session(0, "admin").await, CatalogCache::default());
    let (mut rng, mut names) = (StdRng::seed_from_u64(1), ["public", "north", "south"]);
    for _ in 0..200 {
        names.shuffle(&mut rng);
        let [a, b, _] = names;
        let change = match rng.random_range(0..6) {
            0 | 1 => format!("CREATE SCHEMA {a}"),
            2 => format!("CREATE TABLE {a}.t (k INT)"),
            3 => format!("ALTER TABLE {a}.t SET SCHEMA {b}"),
            4 => format!("DROP SCHEMA {a} CASCADE"),
            _ => [(a, "x"), (b, a), ("x", b)]
                .map(|(old, new)| format!("ALTER SCHEMA {old} RENAME TO {new};"))
                .concat(),
        };
        say(&mut admin, &change).await;
    }
    let view = cluster.running.projection(0).view();
    let mut positions = Vec::from_iter(1..=view.latest().position().get());
    positions.shuffle(&mut rng);
    let found = |it: &Catalog| {
        names.map(|name| (it.schema(name).cloned(), it.relation_in(name, "t").cloned()))
    };
    for position in positions {
        let at = view.at(Position::new(position)).unwrap();
        let (made, stored) = (cache.of(&at).unwrap(), CatalogCache::default().read(&at).unwrap());
        assert_eq!(found(&made), found(&stored), "at {position}");
        assert!(made.relations().all(|it| made.schema_of(it.id()) == made.schema(it.schema())));
    }
}

#[tokio::test]
async fn the_past_has_one_set_of_definitions_however_many_roles_there_have_been() {
    let cluster = Cluster::start();
    let (mut admin, mut positions) = (cluster.session(0, "admin").await, Vec::new());
    admin.query("CREATE TABLE t (k INT PRIMARY KEY)").await.unwrap();
    for number in 0..100 {
        positions.push(admin.position().unwrap());
        admin.query(&format!("CREATE ROLE r{number}; GRANT ALL ON t TO r{number}")).await.unwrap();
    }
    let (view, cache) = (cluster.running.projection(0).view(), CatalogCache::default());
    let id = |at: &Position| cache.definitions(&view.at(*at).unwrap()).unwrap().definitions_id();
    assert!(positions.iter().all(|at| id(at) == id(&positions[0])));
    for number in [7, 93, 7] {
        let roles = format!("SELECT count(*) FROM pg_roles AS OF POSITION {}", positions[number]);
        assert_eq!(say(&mut admin, &roles).await, [format!("| {}", number + 1)]);
    }
}

#[tokio::test]
async fn a_new_password_restarts_nobody_and_a_revoked_role_never_commits() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let schema =
        "CREATE TABLE t (k INT); CREATE ROLE ann LOGIN PASSWORD 'a'; GRANT ALL ON t TO ann";
    admin.query(schema).await.unwrap();
    let mut ann = cluster.session(1, "ann").await;
    let verifier =
        async || cluster.engines[1].begin_login("ann", None).await.unwrap().verifier().clone();
    let first = verifier().await;

    ann.query("BEGIN; INSERT INTO t VALUES (1)").await.unwrap();
    let reruns = cluster.engines[1].stats().reruns;
    admin.query("ALTER ROLE ann PASSWORD 'b'").await.unwrap();
    assert_eq!(say(&mut ann, "COMMIT").await, ["COMMIT"]);
    assert_eq!(cluster.engines[1].stats().reruns, reruns);
    let second = verifier().await;
    assert_ne!(first.stored_key, second.stored_key);

    ann.query("BEGIN; INSERT INTO t VALUES (2)").await.unwrap();
    admin.query("ALTER ROLE ann NOLOGIN").await.unwrap();
    assert_eq!(say(&mut ann, "COMMIT").await, ["error 42501"]);
    admin.query("ALTER ROLE ann LOGIN").await.unwrap();
    assert_eq!(verifier().await.stored_key, second.stored_key);
}

#[tokio::test]
async fn what_is_sought_by_a_key_has_the_rows_that_a_whole_listing_gives_it() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let schema = "CREATE SCHEMA ward; CREATE SEQUENCE spare; CREATE DOMAIN dose AS INT CHECK (VALUE > 0);
        CREATE TABLE rx (id SERIAL PRIMARY KEY, code TEXT UNIQUE DEFAULT 'x', n dose CHECK (n < 9));
        CREATE TABLE ward.rx (id INT GENERATED ALWAYS AS IDENTITY PRIMARY KEY, rx INT DEFAULT 1 REFERENCES rx);
        CREATE TYPE form AS ENUM ('pill'); CREATE INDEX spare ON ward.rx (rx); CREATE VIEW every AS SELECT * FROM rx;
        CREATE TABLE heap (n INT DEFAULT 1); CREATE INDEX ON heap (n)";
    admin.query(schema).await.unwrap();
    for change in [
        "TRUNCATE ward.rx RESTART IDENTITY",
        "ALTER TABLE rx RENAME TO old",
        "ALTER TABLE heap ADD PRIMARY KEY (n)",
    ] {
        admin.query(change).await.unwrap();
    }
    for (table, key) in [
        ("pg_class", "oid"),
        ("pg_class", "relname"),
        ("pg_attribute", "attrelid"),
        ("pg_attrdef", "adrelid"),
        ("pg_index", "indexrelid"),
        ("pg_index", "indrelid"),
        ("pg_constraint", "conrelid"),
        ("pg_sequence", "seqrelid"),
        ("pg_type", "oid"),
    ] {
        let listed = say(&mut admin, &format!("SELECT DISTINCT {key} FROM {table}")).await;
        let values = Vec::from_iter(listed.iter().filter_map(|line| line.strip_prefix("| ")));
        assert!(values.len() > 2, "{table}: {listed:?}");
        for value in values {
            let ask = |side: &str| format!("SELECT * FROM {table} WHERE {side} = '{value}'");
            let whole = say(&mut admin, &ask(&format!("coalesce({key}, NULL)"))).await;
            assert!(whole.iter().any(|line| line.starts_with("| ")), "{whole:?}");
            assert_eq!(say(&mut admin, &ask(key)).await, whole, "{}", ask(key));
        }
    }
}

#[tokio::test]
async fn the_columns_of_one_table_take_as_many_rows_however_many_tables_there_are() {
    let cluster = Cluster::start();
    let mut admin = cluster.session(0, "admin").await;
    let mut counts = Vec::new();
    for tables in [0..3, 3..60] {
        for number in tables {
            let table = format!("CREATE TABLE t{number} (id SERIAL PRIMARY KEY, n INT DEFAULT 1)");
            admin.query(&table).await.unwrap();
        }
        let mut count = 0;
        for filter in ["", "AND table_schema = 'public' ORDER BY ordinal_position"] {
            let columns = "SELECT * FROM information_schema.columns WHERE table_name = 't1'";
            let steps = say(&mut admin, &format!("EXPLAIN ANALYZE {columns} {filter}")).await;
            let rows =
                steps.iter().filter_map(|it| it.split_once("actual rows=")?.1.split(')').next());
            count += rows.map(|rows| rows.parse::<u64>().unwrap()).sum::<u64>();
        }
        counts.push(count);
    }
    assert!(counts[0] > 0 && counts[0] == counts[1], "{counts:?}");

    // Finding every table's rows by their keys would cost more than listing them.
    let schema = "EXPLAIN SELECT * FROM information_schema.columns WHERE table_schema = 'public'";
    let steps = say(&mut admin, schema).await.join("\n");
    assert!(steps.contains("Hash") && !steps.contains("Nested Loop"), "{steps}");
}

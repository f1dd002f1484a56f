//! An index that is built in lanes, beside writers, has exactly one entry for each row.

use std::collections::BTreeSet;
use std::time::Duration;

use daybook_catalog::CatalogCache;
use daybook_runtime::{Random, Simulated};
use daybook_session::Options;
use daybook_store::Reader;
use rand::Rng;

use crate::{Cluster, say};

/// Enough for three lanes.
const ROWS: u32 = 15_000;

/// Whether `rx` has an index. If so, it must have just the entries that its rows call for.
fn check_index(cluster: &Cluster) -> bool {
    let latest = cluster.running.projection(0).view().latest();
    let catalog = CatalogCache::default().of(&latest).unwrap();
    let table = catalog.tables().find(|table| table.name == "rx").unwrap();
    let Some(index) = table.indexes.first() else { return false };
    let (mut expected, mut rows) = (BTreeSet::new(), latest.scan(&table.space().range()).unwrap());
    while let Some(row) = rows.next().unwrap() {
        let (mut values, mut key) = (Vec::new(), Vec::new());
        table.decode(row.key, row.value, None, &mut values).unwrap();
        let value = index.encode_entry(&values, row.key, &mut key).to_vec();
        expected.insert((key, value));
    }
    let mut entries = latest.scan(&index.space.range()).unwrap();
    while let Some(entry) = entries.next().unwrap() {
        assert!(expected.remove(&(entry.key.to_vec(), entry.value.to_vec())), "a stray entry");
    }
    assert!(expected.is_empty() && index.valid && index.covers_past);
    true
}

async fn build_beside_writers(seed: u64) {
    let cluster = Cluster::with_delay(Options::default(), Duration::from_micros(100));
    let (mut admin, mut writer) =
        (cluster.session(0, "admin").await, cluster.session(1, "admin").await);
    let setup = format!(
        "CREATE TABLE rx (id INT PRIMARY KEY, code INT);
        INSERT INTO rx SELECT g, g * 7919 % {ROWS} FROM generate_series(1, {ROWS}) g"
    );
    admin.query(&setup).await.unwrap();
    admin.query("UPDATE rx SET code = -id WHERE code BETWEEN 100 AND 199").await.unwrap();
    let (unique, has_duplicate) = (["", "UNIQUE", "UNIQUE"][seed as usize % 3], seed % 3 != 1);
    if has_duplicate {
        // In one batch, or in two lanes. The writer keeps to even ids.
        let other = if seed.is_multiple_of(2) { 3 } else { ROWS - 1 };
        admin.query(&format!("UPDATE rx SET code = -1 WHERE id IN (1, {other})")).await.unwrap();
    }
    let writes = async {
        for turn in 0..30 {
            let [a, b] = [(); 2].map(|()| Random.random_range(1..ROWS / 2) * 2);
            let new = ROWS + 1 + 2 * turn;
            let sql = format!(
                "UPDATE rx SET code = {new} WHERE id = {a}; DELETE FROM rx WHERE id = {b};
                INSERT INTO rx VALUES ({new}, {new} + 1)"
            );
            writer.query(&sql).await.unwrap();
        }
    };
    let create = format!("CREATE {unique} INDEX ON rx (code)");
    let (answer, ()) = tokio::join!(say(&mut admin, &create), writes);
    let is_refused = has_duplicate && !unique.is_empty();
    assert_eq!(answer, [if is_refused { "error 23505" } else { "CREATE INDEX" }], "seed {seed}");
    let past = "SELECT count(*) FROM history('rx') WHERE code BETWEEN 100 AND 199";
    assert_eq!(say(&mut admin, past).await, ["| 100"], "seed {seed}");
    assert_eq!(check_index(&cluster), !is_refused, "seed {seed}");
}

#[test]
fn lanes_give_each_row_one_entry_and_find_any_duplicate() {
    let seeds = std::env::var("SEEDS").map_or(12, |seeds| seeds.parse().unwrap());
    (0..seeds).for_each(|seed| Simulated::run(seed, build_beside_writers(seed)));
}

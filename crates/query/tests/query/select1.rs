//! The first file of SQLite's sqllogictest suite.

use itertools::Itertools;
use md5::{Digest, Md5};

use crate::database::Database;

#[test]
fn all_thousand_queries_give_the_recorded_results() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../shared/samples/select1.test");
    let Ok(script) = std::fs::read_to_string(path) else {
        return println!("skipped: {path} is absent");
    };
    let (mut database, mut queries) = (Database::new(""), 0);
    for record in script.trim().split("\n\n") {
        let (header, body) = record.split_once('\n').unwrap();
        if header == "statement ok" {
            database.write(body);
            continue;
        }
        assert!(header.starts_with("query ") && header.contains(" nosort"), "{header}");
        let (sql, expected) = body.split_once("\n----").unwrap();
        let rows = database.rows(sql);
        let values = rows
            .iter()
            .flat_map(|row| row.split('|'))
            .map(|value| format!("{value}\n"))
            .collect_vec();
        let mut found = values.concat();
        if expected.contains("hashing") {
            found =
                format!("{} values hashing to {}", values.len(), hex::encode(Md5::digest(found)));
        }
        assert_eq!(found.trim(), expected.trim(), "{sql}");
        queries += 1;
    }
    assert_eq!(queries, 1_000);
}

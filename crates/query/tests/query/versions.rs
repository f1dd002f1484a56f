//! AS OF, the hidden columns, `history()` and `diff()`.

use daybook_format::Position;
use daybook_query::{Limits, ReadPoint, parse};
use daybook_value::{Context, Type, Value};
use itertools::Itertools;

use crate::database::{Database, answer};

fn corrected() -> Database {
    let mut database = Database::new(
        "CREATE TABLE rx (id TEXT, dose INT, PRIMARY KEY (id));
         CREATE INDEX rx_dose ON rx (dose);
         INSERT INTO rx VALUES ('b', 5), ('a', 1), ('c', 9);
         INSERT INTO rx VALUES ('a', 2), ('c', 8)",
    );
    database
        .write("DELETE FROM rx WHERE id = 'b'; INSERT INTO rx VALUES ('b', 6), ('c', 9), ('d', 0)");
    assert_eq!(database.position(), Position::new(4));
    database
}

#[test]
fn the_past_is_read_by_key_by_index_and_in_full() {
    let database = corrected();
    assert_eq!(database.rows("SELECT * FROM rx AS OF POSITION 1"), ["a|1", "b|5", "c|9"]);
    assert_eq!(
        database.rows("SELECT r.id FROM rx AS OF POSITION 2 AS r WHERE dose IN (5, 8)"),
        ["b", "c"]
    );
    assert_eq!(database.rows("SELECT * FROM public.rx AS OF POSITION 3 WHERE id = 'b'"), [""; 0]);
    assert_eq!(
        database.rows("SELECT dose, _position, _time, _actor FROM rx AS OF TIME '1970-01-01 00:00:03Z' WHERE id = 'a'"),
        ["2|2|1970-01-01 00:00:02+00|clerk"]
    );
}

#[test]
fn history_has_each_version_and_shows_nothing_after_the_position_read() {
    let database = corrected();
    let all = database.run("SELECT * FROM history('rx') WHERE id = 'b'").unwrap();
    assert_eq!(
        all.columns,
        ["id", "dose", "_position", "_until", "_time", "_actor", "_reason", "_op"]
    );
    assert_eq!(
        all.rows,
        [
            "b|5|1|3|1970-01-01 00:00:01+00|clerk|NULL|insert",
            "b|5|3|4|1970-01-01 00:00:03+00|clerk|NULL|delete",
            "b|6|4|NULL|1970-01-01 00:00:04+00|clerk|even|insert",
        ]
    );
    assert_eq!(
        database.rows(
            "SELECT id, _position, _until FROM history('rx') AS OF POSITION 2 WHERE _position = 1"
        ),
        ["a|1|2", "b|1|NULL", "c|1|2"]
    );
}

#[test]
fn a_diff_leaves_out_rows_that_changed_back() {
    let database = corrected();
    assert_eq!(
        database.rows("SELECT * FROM diff('rx', 1, 4)"),
        ["a|2|update", "b|6|update", "d|0|insert"]
    );
    assert_eq!(
        database.rows("SELECT *, _position FROM diff('rx', 1, 3) WHERE id = 'b'"),
        ["b|5|delete|3"]
    );
    for (sql, code) in [
        ("diff('rx', 1, 5)", "YD001"),
        ("diff('rx', 2, 1)", "22023"),
        ("diff('rx', NULL, 1)", "22004"),
    ] {
        assert_eq!(
            database.run(&format!("SELECT * FROM {sql}")).unwrap_err().code.as_str(),
            code,
            "{sql}"
        );
    }
}

#[test]
fn positions_may_be_parameters_and_must_agree() {
    let sql = "SELECT * FROM a AS OF POSITION $2::bigint x JOIN b AS OF POSITION $3 ON x.id = $1";
    let clause = parse(sql).unwrap().remove(0).at.unwrap();
    let mut types = Vec::new();
    clause.declare(&mut types);
    assert_eq!(types, [None, Some(Type::Int8), Some(Type::Int8)]);
    let resolve =
        |a, b| clause.resolve(&[Value::Null, Value::Int(a), Value::Int(b)], &Context::default());
    assert_eq!(resolve(7, 7), Ok(ReadPoint::AsOf(Position::new(7))));
    assert_eq!(resolve(7, 8).unwrap_err().code.as_str(), "0A000");
    assert_eq!(resolve(-1, -1).unwrap_err().code.as_str(), "22023");
}

#[test]
fn a_long_scan_gets_the_same_stamps_from_its_cache_whatever_room_that_has() {
    let entry = |n| format!("INSERT INTO t SELECT n * 300 + {n} FROM generate_series(0, 9) n;");
    let mut database = Database::new(&format!(
        "CREATE TABLE t (k INT, PRIMARY KEY (k)); {}",
        (0..200).map(entry).join("")
    ));
    database.write(&(200..300).map(entry).join(""));
    let sql =
        "SELECT count(*) FROM t WHERE extract(epoch FROM _time) = k % 300 + 1 AND _actor = 'clerk'
        AND (_reason IS NULL) = (k % 2 = 0)";
    for memory_bytes in [1 << 10, 8 << 10, 1 << 20] {
        let limits = Limits { memory_bytes, ..Limits::default() };
        let (plan, _, snapshot) = database.prepare(sql).unwrap();
        assert_eq!(answer(&plan, &snapshot, &[], limits).unwrap().rows, ["3000"]);
    }
}

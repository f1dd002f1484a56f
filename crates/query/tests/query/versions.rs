//! AS OF, the hidden columns, `history()` and `diff()`.

use daybook_format::Position;
use daybook_query::{Env, Limits, ReadPoint, parse};
use daybook_value::{Context, TimeZone, Type, Value};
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
fn a_time_without_a_zone_is_in_the_sessions() {
    let settings = Context { zone: TimeZone::parse("Asia/Tokyo").unwrap(), ..Context::default() };
    let point = |operand: &str| {
        let clause =
            parse(&format!("SELECT * FROM a AS OF TIME {operand} x")).unwrap().remove(0).at;
        clause.unwrap().resolve(&["2026-03-03 00:00-05".into()], &settings).unwrap()
    };
    for operand in [
        "TIMESTAMP '2026-03-03 00:00-05'",
        "DATE '2026-03-03 14:05'",
        "'2026-03-03'::timestamp without time zone",
        "CAST($1 AS timestamp)",
    ] {
        assert_eq!(point(operand), point("'2026-03-03 00:00+09'"), "{operand}");
    }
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

/// Entry `n` has the time of `n` seconds past 1970, so this zone puts a midnight among them.
#[test]
fn conditions_on_position_time_and_day_narrow_a_scan_and_keep_its_rows() {
    let mut database = Database::new("CREATE TABLE t (k INT, v INT, PRIMARY KEY (k))");
    for n in 0..400 {
        database.write(&match n % 9 {
            8 => format!("DELETE FROM t WHERE k % 97 = {n} % 97"),
            _ => format!(
                "INSERT INTO t SELECT (n * 131 + {n} * 7) % 3000, {n} FROM generate_series(0, 19) n"
            ),
        });
        if n % 70 == 69 {
            database.flush();
        }
    }
    let bounds = [
        ("_position", ["-5", "140", "211", "9223372036854775807"]),
        (
            "_time",
            ["'-infinity'", "'1970-01-01 00:02:20Z'", "'1970-01-01 00:03:30.5Z'", "'infinity'"],
        ),
        ("_time::date", ["'1969-12-31'", "'1970-01-01'", "'1971-01-01'", "'infinity'"]),
    ];
    let sources =
        ["k, v, _position, _time FROM t", "* FROM history('t')", "k, _op FROM history('t')"];
    let (mut narrowed, mut rows) = (0, 0);
    for ((term, values), source) in bounds.iter().cartesian_product(sources) {
        for (value, op) in values.iter().cartesian_product(["<", "<=", "=", ">=", ">", "<>"]) {
            // The second form hides the term from the planner, and makes it read each exact time.
            let hidden =
                term.replacen('_', "(CASE WHEN _time >= _time THEN _", 1).replace("::date", "");
            let hidden =
                format!("{hidden} END){}", if term.ends_with("date") { "::date" } else { "" });
            let [sql, plain] =
                [*term, &hidden].map(|term| format!("SELECT {source} WHERE {term} {op} {value}"));
            narrowed += usize::from(database.explain(&sql).contains("Positions:"));
            assert!(!database.explain(&plain).contains("Positions:"), "{plain}");
            let settings =
                Context { zone: TimeZone::parse("XXX0:03:20").unwrap(), ..Context::default() };
            let [found, expected] = [&sql, &plain].map(|sql| {
                let ((plan, _, snapshot), mut found) = (database.prepare(sql).unwrap(), Vec::new());
                let context = daybook_query::Context::new(&settings);
                plan.execute(&Env::new(&snapshot, &[], &context), &mut |row| {
                    found.push(row.to_vec());
                    Ok(())
                })
                .unwrap();
                found
            });
            assert!(found == expected, "{sql}");
            rows += found.len();
        }
    }
    assert!(narrowed > 80 && rows > 300_000, "{narrowed} narrowed scans gave {rows} rows");
    // A condition fails just for the rows in the span.
    let failing =
        |test| format!("SELECT * FROM history('t') WHERE 1 / v > 0 AND _time::date {test}");
    assert_eq!(database.rows(&failing("> '1980-01-01'")), [""; 0]);
    assert_eq!(database.rows(&failing("+ 0 > '1980-01-01'")), [""; 0]);
    assert_eq!(database.run(&failing("< '1980-01-01'")).unwrap_err().code.as_str(), "22012");
}

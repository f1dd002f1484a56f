//! A clause is honoured or refused, never ignored.

use crate::database::Database;
use crate::random::TABLES;

#[test]
fn what_is_not_implemented_is_refused_as_unsupported() {
    let database = Database::new(TABLES);
    for sql in [
        "SELECT * FROM one FOR UPDATE",
        "SELECT * FROM one TABLESAMPLE SYSTEM (10)",
        "SELECT * INTO copy FROM one",
        "SELECT a FROM one GROUP BY ROLLUP (a)",
        "SELECT a FROM one GROUP BY GROUPING SETS ((a), ())",
        "SELECT a FROM one QUALIFY a > 1",
        "SELECT a FROM one ORDER BY a USING <",
        "SELECT a FROM one FETCH FIRST 5 PERCENT ROWS ONLY",
        "SELECT c COLLATE \"en_US\" FROM one",
        "SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY a) FROM one",
        "SELECT lag(a) IGNORE NULLS OVER () FROM one",
        "SELECT count(DISTINCT a) OVER () FROM one",
        "SELECT (SELECT max(one.a)) FROM one",
        "SELECT one FROM one",
        "SELECT (1, 2)",
        "SELECT (ARRAY[1, 2])[1:2]",
        "SELECT round(x => 1.5)",
        "SELECT TRY_CAST(c AS INT) FROM one",
        "SELECT a FROM one UNION BY NAME SELECT a FROM two",
        "SELECT * FROM one LEFT SEMI JOIN two ON true",
        "WITH gone AS (DELETE FROM one RETURNING a) SELECT * FROM gone",
        "WITH RECURSIVE r AS (SELECT 1 AS n UNION SELECT n FROM r LIMIT 1) SELECT * FROM r",
        "SELECT * FROM history('o' || 'ne')",
        "SELECT * FROM one AS OF POSITION 1 + 1",
        "SELECT * FROM one AS OF TIME now()",
        "SELECT * FROM one AS OF POSITION 1, two AT LEAST POSITION 1",
        "SELECT * FROM one AS OF POSITION 1, two AS OF POSITION 2",
    ] {
        let outcome = database.run(sql).map_err(|error| error.code.to_string());
        assert_eq!(outcome, Err("0A000".to_owned()), "{sql}");
    }
}

#[test]
fn a_position_stands_right_after_a_table() {
    let database = Database::new(TABLES);
    for sql in [
        "SELECT * FROM one x AS OF POSITION 1",
        "SELECT * FROM one WHERE a = 1 AS OF POSITION 1",
        "SELECT * FROM one AS OF POSITION",
    ] {
        assert_eq!(database.run(sql).unwrap_err().code.as_str(), "42601", "{sql}");
    }
}

//! No word of the grammar, however often it is repeated, may overflow a stack or panic.

use daybook_memory::{Account, Allowance};
use daybook_query::parse;
use sqlparser::keywords::ALL_KEYWORDS;

use crate::database::Database;

/// Parses, and does to the tree what sessions do.
fn outcome(sql: &str) -> Result<(), String> {
    let parsed = parse(sql).map_err(|error| error.code.to_string())?;
    parsed.clone().iter().for_each(|it| assert!(!it.statement.to_string().is_empty()));
    Ok(())
}

fn on_an_ordinary_stack(check: impl FnOnce() + Send + 'static) {
    std::thread::Builder::new().stack_size(2 << 20).spawn(check).unwrap().join().unwrap();
}

#[test]
fn statements_within_statements_are_refused() {
    on_an_ordinary_stack(|| {
        for start in ["", "EXPLAIN ", "EXPLAIN (COSTS OFF) ", "CREATE VIEW v AS "] {
            for words in [
                "EXPLAIN ",
                "EXPLAIN ANALYZE ",
                "EXPLAIN (ANALYZE) ",
                "EXPLAIN QUERY PLAN ",
                "DESC ",
                "DESCRIBE ",
                "IF true THEN ",
                "WHILE true ",
                "CASE 1 WHEN x.end THEN ",
                "BEGIN ",
                "PREPARE p AS ",
                "CREATE RULE r AS ON INSERT TO t DO ",
                "CREATE PROCEDURE p AS ",
                "CREATE OR REPLACE FUNCTION f() RETURNS int BEGIN ATOMIC ",
                "CREATE TRIGGER g AFTER INSERT ON t FOR EACH ROW ",
                "CREATE DEFINER = user PROCEDURE p AS ",
                "CREATE DEFINER = role TRIGGER g AFTER INSERT ON t FOR EACH ROW ",
                "CREATE DEFINER = user RULE r AS ON INSERT TO t DO ",
                "INSERT INTO t ",
                "WITH w AS (SELECT 1) INSERT INTO t ",
            ] {
                for times in [400, 1200] {
                    let sql = format!("{start}{}SELECT 1", words.repeat(times));
                    assert!(outcome(&sql).is_err(), "{start}{words}, {times} times");
                }
            }
        }
        for sql in ["EXPLAIN ANALYZE (SELECT 1)", "CREATE TABLE rule (function int, trigger int)"] {
            assert_eq!(outcome(sql), Ok(()), "{sql}");
        }
    });
}

/// No first word speaks for what a body holds.
#[test]
fn any_statement_can_be_repeated_in_a_body() {
    on_an_ordinary_stack(|| {
        let bodies = ["IF true THEN ", "WHILE true ", "EXPLAIN ", "PREPARE p AS ", "BEGIN "];
        let keywords = ALL_KEYWORDS.iter().map(|keyword| format!("{keyword} "));
        for words in bodies.map(String::from).into_iter().chain(keywords) {
            for times in [20, 3000] {
                let body = words.repeat(times);
                let outcome =
                    outcome(&format!("CREATE DEFINER = user PROCEDURE p AS {body}SELECT 1"));
                assert_ne!(outcome, Err("XX000".into()), "{words}");
            }
        }
    });
}

#[test]
fn every_keyword_can_be_repeated() {
    on_an_ordinary_stack(|| {
        let places = [
            ("", "SELECT 1"),
            ("SELECT ", "'1'"),
            ("SELECT * FROM t ", "t"),
            ("SELECT 1::", "int"),
        ];
        for keyword in ALL_KEYWORDS {
            for (start, end) in places {
                for between in [" ", " a "] {
                    let words = format!("{keyword}{between}").repeat(990);
                    let outcome = outcome(&format!("{start}{words}{end}"));
                    assert_ne!(outcome, Err("XX000".into()), "{start}{keyword}{between}");
                }
            }
        }
    });
}

#[test]
fn joins_within_joins_are_bound_or_refused() {
    on_an_ordinary_stack(|| {
        let database = Database::new("CREATE TABLE t (a int)");
        for times in [3, 90, 190, 250, 490, 990] {
            let joins: String = (0..times).map(|n| format!("JOIN t t{n} ")).collect();
            let sql = format!("SELECT 1 FROM t {joins}{}", "ON true ".repeat(times));
            let refusal = database.run(&sql).err().map(|error| error.code.to_string());
            assert!(refusal.is_none_or(|code| times > 3 && code == "54000"), "{times}");
            assert_eq!(outcome(&sql).is_ok(), times < 200, "{times}");
        }
        // They may start wherever the stack is nearly full.
        for joins in [4, 40] {
            let query = format!("(SELECT 1 FROM t{})", " JOIN t".repeat(joins));
            for depth in 0..900 {
                assert_eq!(outcome(&format!("SELECT {}{query}", "NOT ".repeat(depth))), Ok(()));
            }
        }
        let deepest = format!("SELECT ({}'1'){}", "INTERVAL ".repeat(1250), " + 1".repeat(990));
        assert_eq!(outcome(&deepest), Err("54000".into()));
    });
}

#[test]
fn any_part_of_a_statement_is_parsed_or_refused() {
    for sql in [
        "INSERT INTO t SELECT 1 ON CONFLICT ( a ) DO UPDATE SET a = interval ( 0 ) '1 s'",
        "SELECT a ISNULL FROM public . t AS OF TIME '2020-01-01' :: timestamp with time zone x",
        "ALTER TABLE t ALTER COLUMN a ADD GENERATED ALWAYS AS IDENTITY ( SEQUENCE NAME p . s )",
        "CREATE USER u ENCRYPTED PASSWORD 'x'",
        "EXPLAIN ( ANALYZE ) COMMENT ON TABLE t IS 'x'",
    ] {
        let words: Vec<_> = sql.split(' ').collect();
        for start in 0..words.len() {
            for end in start..=words.len() {
                assert_ne!(outcome(&words[start..end].join(" ")), Err("XX000".into()));
            }
        }
    }
    assert_eq!(outcome("ON CONFLICT DO NOTHING"), Err("42601".into()));
}

/// What it allocates stands for the parser's work, which backtracking would double at each level.
#[test]
fn no_keyword_makes_the_parser_backtrack_at_every_level() {
    let forms = [
        ("K(", ")"),
        ("K(a.", ")"),
        ("K (SELECT ", ")"),
        ("K((", "))"),
        ("K[", "]"),
        ("a K (", ")"),
        ("K(", " AS a)"),
        ("(a).K(", ").a"),
    ];
    for keyword in ALL_KEYWORDS {
        for (open, close) in forms {
            for innermost in ["b", "1 +"] {
                let open = open.replace('K', keyword).repeat(16);
                let sql = format!("SELECT {open}{innermost}{}", close.repeat(16));
                let (bytes, turnover_bytes) = (1 << 30, 16 << 20);
                let account =
                    Account::new(Allowance { bytes, process_bytes: usize::MAX, turnover_bytes });
                account.charge(|| drop(parse(&sql)));
                assert!(!account.is_past_turnover(), "{sql}");
            }
        }
    }
}

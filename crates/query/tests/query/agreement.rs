//! The same queries on the same tables, here and in PostgreSQL.

use crate::database::{Answer, Database};
use crate::postgres::Postgres;
use crate::random::{Generator, TABLES, seeds};

/// One query to a line. Those that end in ORDER BY or LIMIT are compared in order.
pub const CORPUS: &str = include_str!("corpus.sql");

pub fn lines(script: &str) -> impl Iterator<Item = &str> {
    script.lines().filter(|line| !(line.is_empty() || line.starts_with("--")))
}

#[test]
fn rows_column_names_and_error_codes_are_those_of_postgresql() {
    let Some(postgres) = Postgres::start() else { return };
    let database = Database::new(TABLES);
    postgres.run(&format!("{TABLES} ANALYZE")).unwrap();
    let random = seeds(1_000).map(|seed| Generator::new(seed, false).query());
    let (mut differences, mut with_rows) = (Vec::new(), 0);
    for sql in lines(CORPUS).map(str::to_owned).chain(random) {
        let is_ordered = sql.rsplit(')').next().unwrap().contains("ORDER BY");
        let settled = |mut answer: Answer| {
            if !is_ordered {
                answer.rows.sort();
            }
            answer
        };
        let (ours, theirs) = (database.run(&sql).map(settled), postgres.run(&sql).map(settled));
        with_rows += usize::from(theirs.as_ref().is_ok_and(|answer| !answer.rows.is_empty()));
        if ours.as_ref().map_err(|error| error.code.as_str())
            != theirs.as_ref().map_err(String::as_str)
        {
            differences.push(format!("{sql}\n  Daybook:    {ours:?}\n  PostgreSQL: {theirs:?}"));
        }
    }
    assert!(differences.is_empty(), "{} differ:\n{}", differences.len(), differences.join("\n"));
    assert!(with_rows > 600, "only {with_rows} queries gave rows");
}

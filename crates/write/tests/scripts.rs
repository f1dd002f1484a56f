//! Runs each file in `tests/scripts` through real sessions, and compares what it prints.
//!
//! A line `> SQL` is followed by its output. `> @role SQL` runs as another role, and
//! `> \mark name` lets later lines write the latest position as `:name`. To regenerate the
//! output, set `UPDATE_SCRIPTS=1`, and review the difference like code.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::path::Path;

use daybook_catalog::{ClusterKey, genesis};
use daybook_projection::standalone::Standalone;
use daybook_session::{Engine, Notice, Options, Outcome, Session};
use daybook_value::{SqlError, SqlState};

const KEY: [u8; 32] = [7; 32];

struct Script {
    engine: Engine,
    sessions: BTreeMap<String, Session>,
    marks: BTreeMap<String, String>,
    output: String,
}

impl Script {
    async fn run(&mut self, line: &str) -> std::fmt::Result {
        let as_role = line.strip_prefix('@').and_then(|rest| rest.split_once(' '));
        let (role, sql) = as_role.unwrap_or(("admin", line));
        if !self.sessions.contains_key(role) {
            let mut session = self.engine.session(role).await.unwrap();
            session.query("SET daybook.wait_limit = '1min'").await.unwrap();
            self.sessions.insert(role.to_owned(), session);
        }
        let session = self.sessions.get_mut(role).unwrap();
        if let Some(name) = sql.strip_prefix("\\mark ") {
            self.marks.insert(format!(":{name}"), session.position().unwrap().to_string());
            return Ok(());
        }
        let sql = self.marks.iter().fold(sql.to_owned(), |sql, (name, at)| sql.replace(name, at));
        match session.query(&sql).await {
            Ok(outcomes) => outcomes.iter().try_for_each(|outcome| self.print(outcome)),
            Err(error) => self.print_error(&error),
        }
    }

    fn print(&mut self, outcome: &Outcome) -> std::fmt::Result {
        for Notice::Note(text) | Notice::Warning(_, text) in &outcome.notices {
            writeln!(self.output, "NOTICE {text}")?;
        }
        for row in outcome.table.iter().flat_map(|table| table.text_rows()) {
            let cells: Vec<_> = row.iter().map(|cell| cell.as_deref().unwrap_or("NULL")).collect();
            writeln!(self.output, "{}", cells.join(" | "))?;
        }
        let mut tags = outcome.tag.iter().filter(|tag| tag.command != "SELECT");
        tags.try_for_each(|tag| writeln!(self.output, "{tag}"))
    }

    fn print_error(&mut self, error: &SqlError) -> std::fmt::Result {
        use SqlState as S;
        // These quote positions, which the cluster's own entries move from run to run.
        if let S::BEYOND_COMMIT
        | S::BEFORE_HORIZON
        | S::OBJECT_NOT_IN_PREREQUISITE_STATE
        | S::STATEMENT_COMPLETION_UNKNOWN = error.code
        {
            return writeln!(self.output, "ERROR {}", error.code);
        }
        writeln!(self.output, "ERROR {} {}", error.code, error.message)?;
        error.detail.iter().try_for_each(|detail| writeln!(self.output, "DETAIL {detail}"))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn scripts_print_what_they_say() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/scripts");
    let files: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(!files.is_empty());
    for file in files {
        let cluster = Standalone::start(&genesis("admin", "secret", &ClusterKey::new(KEY)), 1);
        let engine = Engine::new(cluster.projection(0), KEY, Options::default());
        let (sessions, marks, output) = Default::default();
        let mut script = Script { engine, sessions, marks, output };
        let expected = std::fs::read_to_string(&file).unwrap();
        for line in expected.lines().filter(|l| l.is_empty() || l.starts_with(['#', '>'])) {
            writeln!(script.output, "{line}").unwrap();
            if let Some(statement) = line.strip_prefix("> ") {
                script.run(statement).await.unwrap();
            }
        }
        if std::env::var_os("UPDATE_SCRIPTS").is_some() {
            std::fs::write(&file, &script.output).unwrap();
            continue;
        }
        for (number, (printed, expected)) in (1..).zip(script.output.lines().zip(expected.lines()))
        {
            assert_eq!(printed, expected, "{}:{number}", file.display());
        }
        assert_eq!(script.output, expected);
    }
}

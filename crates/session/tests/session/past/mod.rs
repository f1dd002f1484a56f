//! The past agrees with itself: `history()`, `diff()` and the change feed against `AS OF`.
//!
//! `DAYBOOK_PAST_SEEDS=1000..2000` runs other seeds.

mod expiry;
mod followers;
mod script;
mod twins;

use std::collections::{BTreeMap, BTreeSet};

use daybook_session::Session;
use daybook_value::Result;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::script::{Id, KEYS, Schema, Table, VALUES};
use crate::Cluster;

const STEPS: usize = 60;

type Cells = Vec<Option<String>>;
/// A row's values that are not NULL, by column.
type Row = BTreeMap<Id, String>;
type Rows = BTreeMap<String, Row>;

/// What `AS OF` showed while its position was retained.
#[derive(Default)]
struct State {
    schema: Schema,
    rows: BTreeMap<Id, Rows>,
}

struct Trial {
    session: Session,
    random: ChaCha8Rng,
    /// By the position that each began at.
    states: BTreeMap<u64, State>,
    horizon: u64,
    now: u64,
    /// What has been sent, for the message of a failure.
    story: String,
    refusals: usize,
    answers: usize,
}

/// The same in every type that the script gives a column.
fn plain(text: &str) -> String {
    text.trim_matches('"').trim_end_matches(".0").to_owned()
}

/// `cells` are the key, and then the table's columns.
fn row_of(table: &Table, cells: &[Option<String>]) -> (String, Row) {
    let values = table.columns.iter().zip(&cells[1..]);
    let row = values.filter_map(|(column, cell)| Some((column.1, plain(cell.as_ref()?))));
    (cells[0].clone().unwrap(), row.collect())
}

fn in_columns_of(table: &Table, row: &Row) -> Row {
    let kept = table.columns.iter().filter_map(|(_, id)| Some((*id, row.get(id)?.clone())));
    kept.collect()
}

impl State {
    fn table(&self, id: Id) -> Option<&Table> {
        self.schema.tables.values().find(|table| table.id == id)
    }

    /// The table that has the name, or else the one that will.
    fn followed(&self, name: &str, id: Id) -> Option<&Table> {
        self.schema.tables.get(name).or_else(|| self.table(id))
    }

    fn rows_of(&self, table: Option<&Table>) -> Rows {
        table.map_or_else(Rows::new, |table| self.rows[&table.id].clone())
    }
}

impl Trial {
    async fn ask(&mut self, sql: &str) -> Result<Vec<Cells>> {
        let outcomes = self.session.query(sql).await?;
        Ok(outcomes.iter().flat_map(|it| &it.table).flat_map(|it| it.text_rows()).collect())
    }

    async fn rows(&mut self, sql: &str) -> Vec<Cells> {
        self.ask(sql).await.unwrap_or_else(|error| panic!("{}{sql}: {error:?}", self.story))
    }

    fn at(&self, position: u64) -> &State {
        self.states.range(..=position).next_back().unwrap().1
    }

    async fn step(&mut self) {
        let mut schema = self.at(self.now).schema.clone();
        let (count, horizon) =
            (self.random.random_range(1..=3), self.random.random_range(self.horizon..=self.now));
        let moves_horizon = self.random.random_ratio(1, 30) && horizon > self.horizon;
        let sql = match moves_horizon {
            true => format!("CALL daybook.advance_horizon({horizon})"),
            false => {
                Vec::from_iter((0..count).map(|_| schema.statement(&mut self.random))).join("; ")
            }
        };
        if let Err(error) = self.ask(&sql).await {
            // A repeated key, or a type that cannot be reached from the column's.
            assert!(["23505", "0A000"].contains(&error.code.as_str()), "{sql}: {error:?}");
            return;
        }
        self.horizon = if moves_horizon { horizon } else { self.horizon };
        self.now = self.session.position().unwrap().get();
        self.story += &format!("{}: {sql}\n", self.now);
        let mut rows = BTreeMap::new();
        for (name, table) in &schema.tables {
            let found =
                self.rows(&format!("SELECT * FROM {name} AS OF POSITION {}", self.now)).await;
            rows.insert(table.id, found.iter().map(|cells| row_of(table, cells)).collect());
        }
        self.states.insert(self.now, State { schema, rows });
    }

    fn retained(&mut self, through: u64) -> u64 {
        self.random.random_range(self.horizon..=through)
    }

    async fn check(&mut self) {
        let read = if self.random.random() { self.now } else { self.retained(self.now) };
        for (name, table) in self.at(read).schema.tables.clone() {
            self.check_history(name, &table, read).await;
            for _ in 0..3 {
                let to = self.retained(read);
                let near = to.saturating_sub(self.random.random_range(0..4)).max(self.horizon);
                let from = if self.random.random() { near } else { self.retained(to) };
                self.check_diff(name, &table, [from, to, read]).await;
            }
            let after = self.retained(read);
            self.check_feed(Some(name), after, read).await;
        }
        let after = self.retained(read);
        self.check_feed(None, after, read).await;
    }

    async fn check_history(&mut self, name: &str, table: &Table, read: u64) {
        let start = if self.random.random() { self.horizon } else { self.retained(read) };
        let sql = format!("SELECT * FROM history('{name}', {start}) AS OF POSITION {read}");
        let (versions, width) = (self.rows(&sql).await, table.columns.len() + 1);
        let (place, mut spans) = (format!("{}{sql}", self.story), Vec::new());
        for cells in &versions {
            let [position, until] =
                [width, width + 1].map(|at| cells[at].as_ref().map(|it| it.parse().unwrap()));
            let (position, (key, row)): (u64, _) = (position.unwrap(), row_of(table, cells));
            let is_delete = cells.last().unwrap().as_deref() == Some("delete");
            let is_initial = cells.last().unwrap().as_deref() == Some("initial");
            assert_eq!(is_initial, position <= start, "{place}: key {key} at {position}");
            let then = &self.at(position.max(start) - u64::from(is_delete)).rows[&table.id][&key];
            assert_eq!(row, in_columns_of(table, then), "{place}: key {key} at {position}");
            spans.extend((!is_delete).then(|| (key, position..until.unwrap_or(u64::MAX))));
        }
        for position in start..=read {
            let live = spans.iter().filter(|(_, span)| span.contains(&position));
            let mut keys = Vec::from_iter(live.map(|(key, _)| key));
            keys.sort();
            let expected = self.at(position).rows.get(&table.id).into_iter().flat_map(Rows::keys);
            assert_eq!(keys, Vec::from_iter(expected), "{place}: live at {position}");
        }
        self.check_conditions(&sql, table, &versions).await;
    }

    /// A condition picks the same rows, whichever key or index it is answered through.
    async fn check_conditions(&mut self, sql: &str, table: &Table, all: &[Cells]) {
        let names = ["k"].into_iter().chain(table.columns.iter().map(|column| column.0));
        for (place, column) in names.enumerate() {
            let value = self.random.random_range(0..if place == 0 { KEYS } else { VALUES });
            let is_picked = |cells: &&Cells| match &cells[place] {
                // Text that was once a numeric is not equal to the bare number.
                Some(text) if text.ends_with(".0") => None,
                text => Some(*text == Some(value.to_string())),
            };
            if let Some(picks) = all.iter().map(|it| is_picked(&it)).collect::<Option<Vec<_>>>() {
                let expected = all.iter().zip(picks).filter(|pair| pair.1).map(|it| it.0.clone());
                let sql = format!("{sql} WHERE {column} = '{value}'");
                assert_eq!(self.rows(&sql).await, Vec::from_iter(expected), "{}{sql}", self.story);
            }
        }
    }

    async fn check_diff(&mut self, name: &str, table: &Table, [from, to, read]: [u64; 3]) {
        let sql = format!("SELECT * FROM diff('{name}', {from}, {to}) AS OF POSITION {read}");
        let (answer, place) = (self.ask(&sql).await, format!("{}{sql}", self.story));
        let ends = [from, to].map(|end| (self.at(end), self.at(end).followed(name, table.id)));
        let Ok(answer) = answer else {
            let ids = |table: &Table| Vec::from_iter(table.columns.iter().map(|it| it.1));
            let is_replaced = |then: &Table| {
                let is_taken = |(name, id): &(&str, Id)| {
                    table.columns.iter().any(|now| now.0 == *name && now.1 != *id)
                };
                ids(then) != ids(table) || then.columns.iter().any(is_taken)
            };
            assert!(ends.iter().flat_map(|end| end.1).any(is_replaced), "{place}: {answer:?}");
            assert_eq!(answer.unwrap_err().code.as_str(), "55000", "{place}");
            self.refusals += 1;
            return;
        };
        let [old, new] = ends.map(|(state, table)| state.rows_of(table));
        let keys: BTreeSet<_> = old.keys().chain(new.keys()).collect();
        let expected = keys.into_iter().filter_map(|key| {
            let (op, row) = match (old.get(key), new.get(key)) {
                (old, new) if old == new => return None,
                (None, Some(new)) => ("insert", new),
                (_, Some(new)) => ("update", new),
                (old, None) => ("delete", old?),
            };
            Some(((key.clone(), in_columns_of(table, row)), op.to_owned()))
        });
        let found =
            answer.iter().map(|it| (row_of(table, it), it.last().unwrap().clone().unwrap()));
        assert_eq!(Vec::from_iter(found), Vec::from_iter(expected), "{place}");
        self.answers += answer.len();
        self.check_conditions(&sql, table, &answer).await;
        if self.at(from).table(table.id).is_some() {
            self.check_last_changes(&sql, table.id, to).await;
        }
    }

    /// Each row of a diff names the last position at which `AS OF` shows it change.
    async fn check_last_changes(&mut self, sql: &str, id: Id, to: u64) {
        let sql = sql.replace('*', "k, _position");
        for cells in self.rows(&sql).await {
            let (key, table) = (cells[0].as_ref().unwrap(), self.at(to).table(id).unwrap());
            let row_at = |at| self.at(at).rows[&id].get(key).map(|row| in_columns_of(table, row));
            let last = (1..=to).rev().find(|&at| row_at(at) != row_at(at - 1));
            assert_eq!(cells[1], last.map(|it| it.to_string()), "{}{sql}: key {key}", self.story);
        }
    }

    /// Keeps a copy from the feed, and compares it after every entry.
    async fn check_feed(&mut self, only: Option<&'static str>, after: u64, read: u64) {
        let argument = only.map_or(String::new(), |name| format!(", '{name}'"));
        let sql = format!(
            "SET daybook.as_of_position = {read}; SELECT position, table_name, op, old, new \
             FROM daybook.changes({after}{argument}); RESET daybook.as_of_position"
        );
        let (changes, place) = (self.rows(&sql).await, format!("{}{sql}", self.story));
        let shown = |position: u64| -> BTreeMap<&str, &Table> {
            let state = self.at(position);
            match only {
                Some(name) => {
                    let next = (position..=read).find_map(|at| self.at(at).schema.tables.get(name));
                    state.table(next.unwrap().id).map(|it| (name, it)).into_iter().collect()
                }
                None => state.schema.tables.iter().map(|(name, table)| (*name, table)).collect(),
            }
        };
        let truth = |position: u64| -> BTreeMap<(String, String), Row> {
            let each = shown(position).into_iter().flat_map(|(name, table)| {
                let rows = self.at(position).rows_of(Some(table)).into_iter();
                rows.map(move |(key, row)| ((name.to_owned(), key), row))
            });
            each.collect()
        };
        let (mut copy, mut changes) = (truth(after), changes.iter().peekable());
        for position in after + 1..=read {
            let (mut taken, mut put) = (Vec::new(), Vec::new());
            while let Some(change) = changes.next_if(|it| it[0] == Some(position.to_string())) {
                let name = only.unwrap_or(change[1].as_deref().unwrap());
                let side = |document: &String, position| {
                    let (key, row) = parse_document(shown(position)[name], document);
                    ((name.to_owned(), key), row)
                };
                taken.extend(change[3].as_ref().map(|old| side(old, position - 1)));
                put.extend(change[4].as_ref().map(|new| side(new, position)));
            }
            for (key, old) in taken {
                assert_eq!(copy.remove(&key), Some(old), "{place}: {key:?} at {position}");
            }
            for (key, new) in put {
                assert_eq!(copy.insert(key, new), None, "{place}: at {position}");
            }
            assert_eq!(copy, truth(position), "{place}: at {position}");
        }
        assert_eq!(changes.next(), None, "{place}");
    }
}

fn parse_document(table: &Table, document: &str) -> (String, Row) {
    let members = document.trim_matches(['{', '}']).split(", ");
    let members: BTreeMap<_, _> = members.filter_map(|member| member.split_once(": ")).collect();
    assert_eq!(members.len(), table.columns.len() + 1, "{document}");
    let names = ["k"].into_iter().chain(table.columns.iter().map(|column| column.0));
    let cell = |name| Some(members[&*format!("\"{name}\"")].to_owned()).filter(|it| it != "null");
    row_of(table, &Vec::from_iter(names.map(cell)))
}

fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("DAYBOOK_PAST_SEEDS").unwrap_or("0..12".to_owned());
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    first.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test]
async fn the_past_agrees_with_itself() {
    let (mut refusals, mut answers) = (0, 0);
    for seed in seeds() {
        let cluster = Cluster::start();
        let mut trial = Trial {
            session: cluster.session(0, "admin").await,
            random: ChaCha8Rng::seed_from_u64(seed),
            states: [(0, State::default())].into(),
            horizon: 0,
            now: 0,
            story: format!("seed {seed}\n"),
            refusals: 0,
            answers: 0,
        };
        trial.rows("SELECT 1").await;
        trial.now = trial.session.position().unwrap().get();
        for step in 1..=STEPS {
            trial.step().await;
            if step % 6 == 0 {
                trial.check().await;
            }
        }
        (refusals, answers) = (refusals + trial.refusals, answers + trial.answers);
    }
    println!("{refusals} diffs were refused, and the others gave {answers} rows");
    assert!(refusals > 0 && answers > refusals);
}

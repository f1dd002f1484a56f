//! Generated statements with `AS OF` here and there. Each gives `0A000`, or the answer of a model in
//! which every table is read where its own clause, or the nearest FROM around it, says.

use std::collections::{BTreeMap, BTreeSet};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Cluster, say};

type Rows = BTreeSet<u32>;
/// One of the two past states, or [`TODAY`].
type State = usize;
const TODAY: State = 2;
const TABLES: usize = 4;
/// The table that inserts write.
const TARGET: usize = 0;

#[derive(Clone)]
enum Query {
    /// The values that all the items have, and that are or are not in another query.
    Select(Vec<Item>, Option<(bool, Box<Query>)>),
    Set(&'static str, Box<Query>, Box<Query>),
    With(usize, Box<Query>, Box<Query>),
}

#[derive(Clone)]
enum Item {
    Table {
        number: usize,
        by_view: bool,
        clause: Option<State>,
    },
    /// A WITH query's number and its text.
    Named(usize, Box<Query>, Option<State>),
    Derived(Box<Query>),
}

struct Generator {
    random: ChaCha8Rng,
    defined: Vec<(usize, Query)>,
    names: usize,
    clauses: BTreeSet<State>,
    /// Whether most tables have a clause, and those often differ.
    is_varied: bool,
    /// Whether some table has no clause, or some WITH query has one.
    shares_clause: bool,
}

impl Generator {
    fn clause(&mut self, is_table: bool) -> Option<State> {
        let (any, second) = match (self.is_varied, is_table) {
            (false, _) => (0.4, 0.05),
            (true, true) => (0.95, 0.5),
            (true, false) => (0.05, 0.5),
        };
        let clause = self.random.random_bool(any).then(|| self.random.random_bool(second).into());
        self.shares_clause |= clause.is_some() != is_table;
        self.clauses.extend(clause);
        clause
    }

    fn query(&mut self, depth: u32) -> Query {
        let inner = |this: &mut Self| Box::new(this.query(depth - 1));
        match self.random.random_range(0..if depth == 0 { 1 } else { 5 }) {
            3 => {
                let operator = ["UNION", "EXCEPT", "INTERSECT"][self.random.random_range(0..3)];
                Query::Set(operator, inner(self), inner(self))
            }
            4 => {
                let definition = inner(self);
                self.names += 1;
                self.defined.push((self.names, *definition.clone()));
                let body = inner(self);
                Query::With(self.defined.pop().unwrap().0, definition, body)
            }
            kind => {
                let from = (0..self.random.random_range(1..3)).map(|_| self.item(depth)).collect();
                Query::Select(from, (kind > 0).then(|| (kind == 1, inner(self))))
            }
        }
    }

    fn item(&mut self, depth: u32) -> Item {
        match self.random.random_range(0..6) {
            0 if depth > 0 => Item::Derived(Box::new(self.query(depth - 1))),
            1..4 if !self.defined.is_empty() => {
                let pick = self.random.random_range(0..self.defined.len());
                let (name, query) = self.defined[pick].clone();
                Item::Named(name, Box::new(query), self.clause(false))
            }
            kind => {
                let number = self.random.random_range(0..TABLES);
                Item::Table { number, by_view: kind == 5, clause: self.clause(true) }
            }
        }
    }
}

impl Item {
    fn clause(&self) -> Option<State> {
        match self {
            Self::Table { clause, .. } | Self::Named(_, _, clause) => *clause,
            Self::Derived(_) => None,
        }
    }
}

struct Model {
    positions: Vec<String>,
    states: Vec<[Rows; TABLES]>,
    /// Each table read, with the state, and whether a clause stood on it.
    reads: BTreeSet<(usize, State, bool)>,
}

impl Model {
    fn text(&self, query: &Query) -> String {
        match query {
            Query::Set(operator, left, right) => {
                format!("({}) {operator} ({})", self.text(left), self.text(right))
            }
            Query::With(name, definition, body) => {
                format!("WITH w{name} AS ({}) ({})", self.text(definition), self.text(body))
            }
            Query::Select(from, filter) => {
                let items = from.iter().enumerate().map(|(place, item)| {
                    let name = match item {
                        Item::Table { number, by_view: false, .. } => format!("t{number}"),
                        Item::Table { number, .. } => format!("v{number}"),
                        Item::Named(name, ..) => format!("w{name}"),
                        Item::Derived(query) => format!("({})", self.text(query)),
                    };
                    let clause =
                        item.clause().map(|it| format!(" AS OF POSITION {}", self.positions[it]));
                    format!("{name}{} x{place}", clause.unwrap_or_default())
                });
                let filter = filter.as_ref().map(|(is_in, query)| {
                    format!(
                        " WHERE n {} ({})",
                        if *is_in { "IN" } else { "NOT IN" },
                        self.text(query)
                    )
                });
                let from = items.collect::<Vec<_>>().join(" NATURAL JOIN ");
                format!("SELECT DISTINCT n FROM {from}{}", filter.unwrap_or_default())
            }
        }
    }

    /// `is_dated` if it is the text of a WITH query that has a clause.
    fn rows(&mut self, query: &Query, around: State, is_dated: bool) -> Rows {
        match query {
            Query::With(_, _, body) => self.rows(body, around, is_dated),
            Query::Set(operator, left, right) => {
                let [left, right] = [left, right].map(|it| self.rows(it, around, is_dated));
                match *operator {
                    "UNION" => &left | &right,
                    "EXCEPT" => &left - &right,
                    _ => &left & &right,
                }
            }
            Query::Select(from, filter) => {
                let here = from.iter().find_map(Item::clause).unwrap_or(around);
                let each = from.iter().map(|item| {
                    let state = item.clause().unwrap_or(here);
                    let is_dated = is_dated || item.clause().is_some();
                    match item {
                        Item::Table { number, .. } => {
                            self.reads.insert((*number, state, is_dated));
                            self.states[state][*number].clone()
                        }
                        Item::Named(_, query, _) | Item::Derived(query) => {
                            self.rows(query, state, is_dated)
                        }
                    }
                });
                let mut rows = each.reduce(|left, right| &left & &right).unwrap();
                if let Some((is_in, query)) = filter {
                    let others = self.rows(query, here, is_dated);
                    rows.retain(|n| others.contains(n) == *is_in);
                }
                rows
            }
        }
    }
}

#[tokio::test]
async fn a_statement_is_refused_or_reads_each_table_where_its_text_says() {
    let cluster = Cluster::start();
    let db = &mut cluster.session(0, "admin").await;
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut model = Model { positions: Vec::new(), states: Vec::new(), reads: BTreeSet::new() };
    for n in 0..TABLES {
        let schema = format!("CREATE TABLE t{n} (n INT); CREATE VIEW v{n} AS SELECT n FROM t{n}");
        db.query(&schema).await.unwrap();
    }
    for _ in 0..=TODAY {
        let state =
            [(); TABLES].map(|()| Rows::from_iter((0..40).filter(|_| random.random_bool(0.6))));
        for (n, rows) in state.iter().enumerate() {
            let rows = Vec::from_iter(rows);
            let script = format!("DELETE FROM t{n}; INSERT INTO t{n} SELECT unnest(ARRAY{rows:?})");
            db.query(&script).await.unwrap();
        }
        model.positions.push(say(db, "SHOW daybook.position").await[0].replace("| ", ""));
        model.states.push(state);
    }
    let (mut counts, mut several) = (BTreeMap::<_, u32>::new(), 0);
    for seed in 0..4500 {
        let (random, is_insert) = (ChaCha8Rng::seed_from_u64(seed), seed % 4 == 0);
        let mut generator = Generator {
            random,
            defined: Vec::new(),
            names: 0,
            clauses: BTreeSet::new(),
            is_varied: seed >= 3000,
            shares_clause: false,
        };
        let query = generator.query(seed as u32 % 3 + 1);
        model.reads.clear();
        let (expected, text) = (model.rows(&query, TODAY, false), model.text(&query));
        let text = match is_insert {
            true => format!("INSERT INTO t{TARGET} SELECT * FROM ({text}) q RETURNING n"),
            false => text,
        };
        db.query("BEGIN").await.unwrap();
        let answer = say(db, &text).await;
        db.query("ROLLBACK").await.unwrap();

        let states = model.reads.iter().map(|it| it.1).chain(generator.clauses.iter().copied());
        let is_mixed = BTreeSet::from_iter(states).len() > 1;
        let hides_target = is_insert
            && model.reads.iter().any(|it| (it.0, it.2) == (TARGET, false) && it.1 != TODAY);
        let is_refused = answer == ["error 0A000"];
        if is_mixed && (is_insert || generator.shares_clause) || hides_target {
            assert!(is_refused, "seed {seed}: {text}: {answer:?}");
        } else if is_refused {
            // What is left is to name one thing both with a clause and without.
            let error = db.query(&text).await.err().unwrap();
            assert!(
                error.message.contains("both with and without"),
                "seed {seed}: {text}: {error}"
            );
        } else {
            let expected = BTreeSet::from_iter(expected.iter().map(|n| format!("| {n}")));
            assert_eq!(answer.len(), expected.len(), "seed {seed}: {text}: {answer:?}");
            assert_eq!(BTreeSet::from_iter(answer), expected, "seed {seed}: {text}");
        }
        several += u32::from(is_mixed && !is_refused);
        let is_inherited = model.reads.iter().any(|it| it.1 != TODAY && !it.2);
        *counts.entry((is_refused, is_inherited)).or_default() += 1;
    }
    assert!(several >= 100, "{several}");
    assert!(counts.len() == 4 && counts.values().all(|&count| count >= 100), "{counts:?}");
}

//! Small tables with many NULLs and ties, and seeded random queries over them.

use itertools::Itertools;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Every table has columns `a` to `d`, under a different kind of key.
pub const TABLES: &str = "
    CREATE TABLE one (a INT, b INT, c TEXT, d NUMERIC(6,2), PRIMARY KEY (a));
    CREATE INDEX one_b ON one (b);
    CREATE TABLE two (a INT, b BIGINT, c TEXT, d NUMERIC(6,2), PRIMARY KEY (a, b));
    CREATE INDEX two_c_d ON two (c, d);
    CREATE TABLE heap (a SMALLINT, b INT, c VARCHAR(5), d NUMERIC(6,2));
    CREATE INDEX heap_a ON heap (a);
    CREATE TABLE word (a INT, b INT, c TEXT, d NUMERIC(6,2), PRIMARY KEY (c));
    CREATE UNIQUE INDEX word_a ON word (a);
    CREATE VIEW pairs AS SELECT one.a, two.b, two.c, one.d + two.d AS d FROM one JOIN two USING (a);
    INSERT INTO one SELECT n, nullif(n * 7 % 6, 4), nullif('w' || n * 5 % 7, 'w3'), nullif(n % 5, 2) * 1.25
      FROM generate_series(-2, 24) n WHERE n % 7 <> 3;
    INSERT INTO two SELECT n % 17, n / 17, nullif('w' || n % 9, 'w1'), nullif(n * 3 % 7, 5) * 0.5
      FROM generate_series(0, 75) n WHERE n % 5 <> 1;
    INSERT INTO heap SELECT nullif(n * 11 % 13, 6), nullif(n % 4, 3), nullif('w' || n % 5, 'w2'), n % 3
      FROM generate_series(1, 30) n;
    INSERT INTO word SELECT nullif(nullif(11 - n, 4), 7), n % 3, 'w' || n, n / 2.0 FROM generate_series(0, 11) n;
";

pub struct Generator {
    rng: ChaCha8Rng,
    aliases: usize,
    /// Whether to use what PostgreSQL lacks, or leaves to chance: `history()`, `diff()`, LIMIT
    /// without a total order, and ties in windows and in ordered aggregates.
    daybook_only: bool,
    odd_value: Option<&'static str>,
}

impl Generator {
    pub fn new(seed: u64, daybook_only: bool) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), aliases: 0, daybook_only, odd_value: None }
    }

    /// Makes some integers this, for one value of their column, which is `@` in it.
    pub fn with_odd_value(self, odd_value: &'static str) -> Self {
        Self { odd_value: Some(odd_value), ..self }
    }

    fn pick<'a>(&mut self, choices: &[&'a str]) -> &'a str {
        choices.choose(&mut self.rng).unwrap()
    }

    fn column(&mut self, scope: &[String], names: &[&str]) -> String {
        format!("{}.{}", scope.choose(&mut self.rng).unwrap(), self.pick(names))
    }

    fn integer(&mut self, scope: &[String]) -> String {
        let (column, small) = (self.column(scope, &["a", "a", "b"]), self.rng.random_range(1..4));
        match self.rng.random_range(0..12) {
            0 => format!("({column} + {small})"),
            1 => format!("({column} % {small})"),
            2 => format!("coalesce({column}, {})", self.column(scope, &["b"])),
            3 if let Some(value) = self.odd_value => {
                let (at, value) = (self.rng.random_range(0..12), value.replace('@', &column));
                format!("CASE WHEN {column} = {at} THEN {value} ELSE {column} END")
            }
            _ => column,
        }
    }

    fn condition(&mut self, scope: &[String], depth: u32) -> String {
        let (left, op) = (self.integer(scope), self.pick(&["=", "=", "<", "<=", ">", ">=", "<>"]));
        let (number, not) = (self.rng.random_range(-1..9), self.pick(&["", "", "NOT "]));
        match self.rng.random_range(0..if depth == 0 { 9 } else { 16 }) {
            0..=2 => format!("{left} {op} {number}"),
            3 => format!("{left} {op} {}", self.integer(scope)),
            4 => format!("{left} {not}IN ({number}, 2, {})", self.pick(&["5", "NULL", "2"])),
            5 => format!("{left} {not}BETWEEN {number} AND {}", number + 6),
            6 => format!("{} IS {not}NULL", self.column(scope, &["a", "b", "c", "d"])),
            7 => format!(
                "{} {} 'w{}'",
                self.column(scope, &["c"]),
                self.pick(&[op, "LIKE"]),
                self.pick(&["1", "4", "1%", "_"])
            ),
            8 => format!("{} {op} {number} / 2.0", self.column(scope, &["d"])),
            9 | 10 => format!(
                "({} {} {not}{})",
                self.condition(scope, depth - 1),
                self.pick(&["AND", "OR"]),
                self.condition(scope, depth - 1)
            ),
            kind => {
                let (inner, body) = self.correlated(scope, depth - 1);
                match kind {
                    11 | 12 => format!("{not}EXISTS (SELECT 1 {body})"),
                    13 => format!("{left} {not}IN (SELECT {} {body})", self.integer(&inner)),
                    14 => format!(
                        "{left} {op} {} (SELECT {} {body})",
                        self.pick(&["ANY", "ALL"]),
                        self.integer(&inner)
                    ),
                    _ => format!(
                        "{left} {op} (SELECT {}({}) {body})",
                        self.pick(&["max", "count"]),
                        self.column(&inner, &["a", "b"])
                    ),
                }
            }
        }
    }

    fn link(&mut self, left: &[String], right: &[String]) -> String {
        match self.rng.random_range(0..6) {
            0 => format!("{} = {}", self.column(left, &["c"]), self.column(right, &["c"])),
            1 => format!("{0}.a = {1}.a AND {0}.b = {1}.b", left[0], right[0]),
            2 | 3 => format!("{} = {}", self.column(left, &["a"]), self.column(right, &["a"])),
            _ => format!("{} = {}", self.integer(left), self.integer(right)),
        }
    }

    /// A subquery's FROM and WHERE, which usually mention the outer query.
    fn correlated(&mut self, outer: &[String], depth: u32) -> (Vec<String>, String) {
        let (inner, from) = self.joined(2, depth);
        let condition = match self.rng.random_range(0..4) {
            0 => self.condition(&inner, depth),
            1 => self.link(outer, &inner),
            _ => format!(
                "{} AND {}",
                self.link(outer, &inner),
                self.condition(&[outer, &inner].concat(), depth)
            ),
        };
        (inner, format!("FROM {from} WHERE {condition}"))
    }

    fn item(&mut self, depth: u32) -> (String, String) {
        self.aliases += 1;
        let alias = format!("t{}", self.aliases);
        let table = self.pick(&["one", "one", "two", "two", "heap", "word"]);
        let source = match self.rng.random_range(0..12) {
            0 => "pairs".to_owned(),
            1 | 2 if depth > 0 => format!("({})", self.query_within(depth - 1)),
            3 | 4 if self.daybook_only => format!("history('{table}')"),
            5 if self.daybook_only => {
                format!("diff('{table}', {})", self.pick(&["1, 7", "4, 9", "0, 9", "6, 9"]))
            }
            _ => table.to_owned(),
        };
        (alias.clone(), format!("{source} {alias}"))
    }

    fn joined(&mut self, most: u32, depth: u32) -> (Vec<String>, String) {
        let (first, mut from) = self.item(depth);
        let mut scope = vec![first];
        for _ in 1..self.rng.random_range(1..=most) {
            let kind = self.pick(&["", "", "", "", "LEFT", "LEFT", "RIGHT", "FULL"]);
            let (aliases, item) = match self.rng.random_range(0..10) {
                0 if depth > 0 => match self.joined(2, 0) {
                    (aliases, nested) if aliases.len() > 1 => (aliases, format!("({nested})")),
                    single => single,
                },
                1 if depth > 0 && matches!(kind, "" | "LEFT") => {
                    let (inner, body) = self.correlated(&scope, 0);
                    let alias = format!("{}x", inner[0]);
                    (
                        vec![alias.clone()],
                        format!("LATERAL (SELECT {} {body}) {alias}", self.outputs(&inner)),
                    )
                }
                _ => {
                    let (alias, item) = self.item(depth);
                    (vec![alias], item)
                }
            };
            from += &format!(" {kind} JOIN {item} ON {}", self.link(&scope, &aliases));
            scope.extend(aliases);
            if self.rng.random_bool(0.3) {
                from += &format!(" AND {}", self.condition(&scope, 0));
            }
        }
        (scope, from)
    }

    fn outputs(&mut self, scope: &[String]) -> String {
        format!(
            "{} AS a, {} AS b, {} AS c, {} AS d",
            self.integer(scope),
            self.integer(scope),
            self.column(scope, &["c"]),
            self.column(scope, &["d"])
        )
    }

    fn window(&mut self, scope: &[String]) -> String {
        let (value, key) = (self.integer(scope), self.integer(scope));
        let frame = self.pick(&[
            "",
            "RANGE BETWEEN 2 PRECEDING AND 1 FOLLOWING",
            "GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING",
            "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING",
        ]);
        let call = match self.rng.random_range(0..if self.daybook_only { 6 } else { 4 }) {
            0 => self.pick(&["rank()", "dense_rank()"]).to_owned(),
            1..=3 => format!("{}({value})", self.pick(&["count", "min", "max"])),
            4 => "row_number()".to_owned(),
            _ => format!("{}({value})", self.pick(&["lag", "lead", "last_value"])),
        };
        let direction = self.pick(&["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]);
        format!(
            "{call} OVER (PARTITION BY {} ORDER BY {key} {direction} {frame})",
            self.column(scope, &["b", "c"])
        )
    }

    fn select(&mut self, depth: u32) -> String {
        let (scope, from) = self.joined(if depth > 1 { 4 } else { 2 }, depth);
        let conditions = (0..self.rng.random_range(0..3))
            .map(|_| self.condition(&scope, depth.min(1)))
            .collect_vec();
        let body = format!(
            "FROM {from} WHERE {}",
            ["true".to_owned()].iter().chain(&conditions).join(" AND ")
        );
        let (a, b, c, d) = (
            self.integer(&scope),
            self.integer(&scope),
            self.column(&scope, &["c"]),
            self.column(&scope, &["d"]),
        );
        match self.rng.random_range(0..10) {
            0 => format!("SELECT DISTINCT {} {body}", self.outputs(&scope)),
            1 | 2 => {
                let order =
                    if self.daybook_only { String::new() } else { format!("ORDER BY {c} DESC") };
                let text = [format!("min({c})"), format!("string_agg({c}, '' {order})")]
                    .choose(&mut self.rng)
                    .unwrap()
                    .clone();
                let (distinct, having) =
                    (self.pick(&["", "DISTINCT"]), self.pick(&["", "HAVING count(*) > 1"]));
                format!(
                    "SELECT {a} AS a, count({distinct} {b}) AS b, {text} AS c, sum({d}) AS d {body} GROUP BY 1 {having}"
                )
            }
            3 => {
                format!("SELECT {a} AS a, {} AS b, {c} AS c, {d} AS d {body}", self.window(&scope))
            }
            4 if self.daybook_only => {
                format!("SELECT DISTINCT ON ({b}) {} {body}", self.outputs(&scope))
            }
            _ => format!("SELECT {} {body}", self.outputs(&scope)),
        }
    }

    fn query_within(&mut self, depth: u32) -> String {
        let mut query = self.select(depth);
        if self.rng.random_bool(0.15) {
            let (op, all) = (self.pick(&["UNION", "EXCEPT", "INTERSECT"]), self.pick(&["", "ALL"]));
            query += &format!(" {op} {all} {}", self.select(depth.saturating_sub(1)));
        }
        if self.rng.random_bool(0.25) {
            let order = match self.daybook_only {
                true => self.pick(&["", "ORDER BY a", "ORDER BY c DESC"]),
                false => {
                    self.pick(&["ORDER BY 1, 2, 3, 4", "ORDER BY 3 DESC, 2 NULLS FIRST, 1, 4"])
                }
            };
            query = format!(
                "SELECT * FROM ({query}) q {order} LIMIT {} OFFSET {}",
                self.rng.random_range(0..20),
                self.rng.random_range(0..3)
            );
        }
        query
    }

    /// A query with columns `a` to `d`.
    pub fn query(&mut self) -> String {
        self.query_within(2)
    }
}

/// `QUERY_SEEDS` raises the number of random queries, for a longer search.
pub fn seeds(default: u64) -> std::ops::Range<u64> {
    0..std::env::var("QUERY_SEEDS").map_or(default, |count| count.parse().unwrap())
}

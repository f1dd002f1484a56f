//! Seeded stories of imports that are stopped, killed, edited, run again and raced, by two roles,
//! while their tables are emptied and migrated. Each row is there once, or the command refuses.
//!
//! No story orders a duplicate: a delivery that is edited keeps one name or none, and only one that
//! is never edited comes under new names. `DAYBOOK_IMPORT_SEEDS` sets how many stories run.

use std::collections::BTreeSet;
use std::process::{Output, Stdio};
use std::time::Duration;

use futures_util::future::join_all;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use crate::harness::Cluster;
use crate::imports::{column, dump, save};

const STEPS: usize = 24;
/// Words of each error that a story may meet.
const REFUSALS: [&str; 10] = [
    "needs an empty table",
    "belongs to another load",
    "a second time",
    "has not finished",
    "are not what",
    "more rows than it has now",
    "ended before line",
    "look first",
    "table was replaced",
    "foreign key",
];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Naming {
    Never,
    Own,
    /// None, its own or a new one, as it falls. It is never edited.
    Any,
}

/// Rows that no other delivery has.
struct Delivery {
    is_dump: bool,
    naming: Naming,
    /// A number for the row, a value, and the parent, which is 2 if it may be missing.
    rows: Vec<(u32, u32, u32)>,
}

struct Story<'a> {
    cluster: &'a Cluster,
    random: StdRng,
    /// Its tables are this, and this with `_more` and `_parent`.
    table: String,
    deliveries: Vec<Delivery>,
    files: u32,
    told: Vec<String>,
}

impl<'a> Story<'a> {
    async fn new(cluster: &'a Cluster, seed: u64) -> Self {
        let (mut random, t) = (StdRng::seed_from_u64(seed), format!("seed{seed}"));
        let parent = format!("CREATE TABLE {t}_parent (id INT PRIMARY KEY)");
        let tables = [create(&t, &t, "INT"), create(&format!("{t}_more"), &t, "INT")].join(";");
        cluster
            .sql("proj1", &format!("{parent}; INSERT INTO {t}_parent VALUES (1); {tables}"))
            .await;
        let delivery = |number: u32| {
            let (length, stop) = (random.random_range(1..10), random.random_range(0..14));
            let row = |n| (number * 100 + n, 0, if n == stop { 2 } else { 1 });
            let naming = *[Naming::Never, Naming::Own, Naming::Any].choose(&mut random).unwrap();
            Delivery { is_dump: random.random(), naming, rows: (0..length).map(row).collect() }
        };
        let deliveries = (1..=3).map(delivery).collect();
        Self { cluster, random, table: t, deliveries, files: 0, told: Vec::new() }
    }

    fn edit(&mut self) {
        let Delivery { naming, rows, .. } = &mut self.deliveries[self.random.random_range(0..3)];
        let (place, edit) =
            (self.random.random_range(0..rows.len()), self.random.random_range(0..6));
        match edit {
            _ if *naming == Naming::Any => {}
            0 => rows[place].1 += 1,
            1 => rows.iter_mut().for_each(|row| row.1 += 1),
            2 => rows.iter_mut().for_each(|row| row.2 = 1),
            3 => rows.rotate_left(place),
            4 => rows.truncate(place + 1),
            _ => rows.push((rows.iter().map(|row| row.0).max().unwrap() + 1, 0, 1)),
        }
    }

    /// One transaction, and whether it deletes the rows for good.
    fn change(&mut self) -> (String, bool) {
        let t = &self.table;
        let one = if self.random.random() { t.clone() } else { format!("{t}_more") };
        let copy = format!(
            "{}; INSERT INTO {t}_next SELECT * FROM {one}",
            create(&format!("{t}_next"), t, "BIGINT")
        );
        let sql = match self.random.random_range(0..8) {
            0 => format!("TRUNCATE {t}, {t}_more"),
            1 => format!("DELETE FROM {t}; DELETE FROM {t}_more"),
            2 => format!("{copy}; DROP TABLE {one}; ALTER TABLE {t}_next RENAME TO {one}"),
            3 => format!(
                "{copy}; DELETE FROM {one}; INSERT INTO {one} SELECT * FROM {t}_next; DROP TABLE {t}_next"
            ),
            4 => format!("ALTER TABLE {one} ALTER n TYPE BIGINT"),
            5 => format!("INSERT INTO {one} VALUES (0, 0, 1)"),
            _ => format!("INSERT INTO {t}_parent VALUES (2) ON CONFLICT DO NOTHING"),
        };
        self.told.push(sql.clone());
        let empties = sql.starts_with("TRUNCATE") || sql.starts_with("DELETE");
        (sql, empties)
    }

    /// Saves a delivery as it now is, and gives a command that loads it.
    fn command(&mut self, number: usize, flags: Option<&str>) -> String {
        let (t, Delivery { is_dump, naming, rows }) = (&self.table, &self.deliveries[number]);
        self.files += 1;
        let file = format!("{t}-{}", self.files);
        let lines = |rows: &[(u32, u32, u32)], gap| {
            String::from_iter(rows.iter().map(|(n, v, p)| format!("{n}{gap}{v}{gap}{p}\n")))
        };
        let copy = |table: &str, rows| {
            format!("COPY public.{table} (n, v, p) FROM stdin;\n{}\\.\n", lines(rows, '\t'))
        };
        let (first, rest) = rows.split_at(rows.len().min(3));
        let (text, table) = match is_dump {
            true => (dump(&(copy(t, first) + &copy(&format!("{t}_more"), rest))), String::new()),
            false => (format!("n,v,p\n{}", lines(rows, ',')), format!(" --table {t}")),
        };
        save(self.cluster, &file, &text);
        let name = match (flags, naming, self.random.random_range(0..3)) {
            (Some(flags), ..) => format!(" {flags}"),
            (_, Naming::Never, _) | (_, Naming::Any, 0) => String::new(),
            (_, Naming::Own, _) | (_, Naming::Any, 1) => format!(" --append {t}/{number}"),
            (_, Naming::Any, _) => format!(" --append {file}"),
        };
        let port = self.cluster.base_port + self.random.random_range(0..2);
        let role = if self.random.random_ratio(3, 4) { "ann" } else { "bo" };
        let size = if self.random.random_ratio(5, 6) { 2 } else { 100 };
        let url = format!("postgresql://{role}:pw@127.0.0.1:{port}/daybook");
        let words = format!("import --url {url} --part-rows {size}{table}{name} {file}");
        self.told.push(format!("{words} with {rows:?}"));
        words
    }

    /// Checks that no row is there twice.
    async fn rows(&self) -> BTreeSet<String> {
        let t = &self.table;
        let both = format!("(SELECT * FROM {t} UNION ALL SELECT * FROM {t}_more) AS a WHERE n > 0");
        let found = column(self.cluster, &format!("SELECT n || ' ' || v FROM {both}")).await;
        let numbers = BTreeSet::from_iter(found.iter().map(|it| it.split(' ').next()));
        assert_eq!(numbers.len(), found.len(), "{found:?} after {:#?}", self.told);
        found.into_iter().collect()
    }

    fn assert_loaded(&self, number: usize, found: &BTreeSet<String>) {
        for (n, v, _) in &self.deliveries[number].rows {
            assert!(found.contains(&format!("{n} {v}")), "{n}: {found:?} after {:#?}", self.told);
        }
    }

    /// Runs one to three commands at once, kills some, and may change a table meanwhile.
    /// Gives the number that succeeded.
    async fn race(&mut self) -> usize {
        let (mut runs, mut number) = (Vec::new(), 0);
        for run in 0..*[1, 1, 2, 3].choose(&mut self.random).unwrap() {
            if run == 0 || self.random.random() {
                number = self.random.random_range(0..3);
            }
            let life = self.random.random_ratio(1, 4).then(|| self.moment());
            runs.push((number, self.command(number, None), life));
        }
        let (change, wait) = (self.random.random_ratio(1, 4).then(|| self.change()), self.moment());
        let changing = async {
            if let Some((sql, _)) = &change {
                tokio::time::sleep(wait).await;
                self.cluster.sql("proj1", sql).await;
            }
        };
        let running = join_all(runs.iter().map(|(_, words, life)| run(self.cluster, words, *life)));
        let (outputs, ()) = tokio::join!(running, changing);
        self.told.push(format!("{outputs:?}"));
        let (found, mut loaded) = (self.rows().await, 0);
        for ((number, ..), output) in runs.iter().zip(outputs) {
            let said = String::from_utf8_lossy(&output.stderr);
            match output.status.code() {
                Some(0) if change.as_ref().is_some_and(|it| it.1) => {}
                Some(0) => {
                    self.assert_loaded(*number, &found);
                    loaded += 1;
                }
                Some(1) if REFUSALS.iter().any(|it| said.contains(it)) => {}
                None => {}
                Some(_) => panic!("{said} after {:#?}", self.told),
            }
        }
        loaded
    }

    fn moment(&mut self) -> Duration {
        Duration::from_millis(self.random.random_range(10..150))
    }

    /// Whatever has happened, a delivery that has no row in the tables can still be loaded.
    async fn end(&mut self) {
        let t = self.table.clone();
        let sql = format!(
            "INSERT INTO {t}_parent VALUES (2) ON CONFLICT DO NOTHING;
            DELETE FROM {t} WHERE n / 100 = 1; DELETE FROM {t}_more WHERE n / 100 = 1"
        );
        self.cluster.sql("proj1", &sql).await;
        let words = self.command(0, Some(&format!("--append {t}/last --again last")));
        for _ in 0..2 {
            self.cluster.run(&words).await;
            self.assert_loaded(0, &self.rows().await);
        }
    }
}

fn create(table: &str, story: &str, ty: &str) -> String {
    format!(
        "CREATE TABLE {table} (n {ty}, v INT, p INT REFERENCES {story}_parent);
        GRANT INSERT ON {table} TO ann, bo"
    )
}

/// Kills it once its `life` is over.
async fn run(cluster: &Cluster, words: &str, life: Option<Duration>) -> Output {
    let mut command = cluster.command(words);
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    if let Some(life) = life
        && tokio::time::timeout(life, child.wait()).await.is_err()
    {
        child.kill().await.unwrap();
    }
    child.wait_with_output().await.unwrap()
}

#[tokio::test]
async fn any_order_of_stops_edits_reruns_and_races_leaves_each_row_once() {
    let cluster = Cluster::up(1, 2).await;
    let roles = "CREATE ROLE ann LOGIN PASSWORD 'pw'; CREATE ROLE bo LOGIN PASSWORD 'pw'";
    cluster.sql("proj1", roles).await;
    let seeds = std::env::var("DAYBOOK_IMPORT_SEEDS").map_or(30, |it| it.parse().unwrap());
    let mut loaded = 0;
    for seed in 0..seeds {
        let mut story = Story::new(&cluster, seed).await;
        for _ in 0..STEPS {
            match story.random.random_range(0..6) {
                0 => story.edit(),
                1 => drop(cluster.sql("proj1", &story.change().0).await),
                _ => loaded += story.race().await,
            }
        }
        story.end().await;
    }
    assert!(loaded as u64 > seeds, "only {loaded} runs succeeded");
}

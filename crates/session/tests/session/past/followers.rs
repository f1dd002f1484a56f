//! Under any grants, parts and connections, a feed's accepted parts equal a superuser's feed.
//! A part is refused exactly when a grant is missing, and succeeds once that is given.

use std::collections::BTreeSet;

use daybook_session::Session;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Cluster, say};

const STEPS: usize = 150;
/// Tables that keep their names, so that a follower can name them.
const NAMED: [&str; 2] = ["t0", "t1"];
const WHOLE_FEED: &str = "daybook.changes";

/// No name is used twice.
struct Table {
    name: String,
    created: u64,
    dropped: Option<u64>,
}

struct Follower {
    is_of_all: bool,
    place: u64,
    rows: Vec<String>,
}

struct Trial {
    cluster: Cluster,
    admin: Session,
    reader: Session,
    random: ChaCha8Rng,
    story: String,
    now: u64,
    tables: Vec<Table>,
    /// What the reader holds `SELECT` on through its group.
    granted: BTreeSet<String>,
    refusals: usize,
}

impl Trial {
    async fn write(&mut self, sql: &str) {
        let answer = say(&mut self.admin, sql).await;
        assert!(!answer[0].starts_with("error"), "{}{sql}: {answer:?}", self.story);
        self.now = self.admin.position().unwrap().get();
        self.story += &format!("{}: {sql}\n", self.now);
    }

    async fn create(&mut self) {
        let name = format!("t{}", self.tables.len());
        self.write(&format!("CREATE TABLE {name} (k INT PRIMARY KEY, n INT)")).await;
        self.tables.push(Table { name, created: self.now, dropped: None });
    }

    async fn set_grant(&mut self, name: &str, is_given: bool) {
        if is_given {
            self.granted.insert(name.to_owned());
            self.write(&format!("GRANT SELECT ON {name} TO followers")).await;
        } else {
            self.granted.remove(name);
            self.write(&format!("REVOKE SELECT ON {name} FROM followers")).await;
        }
    }

    async fn step(&mut self) {
        let live = (0..self.tables.len()).filter(|&it| self.tables[it].dropped.is_none());
        let (place, k) = (live.choose(&mut self.random).unwrap(), self.random.random_range(0..4));
        let name = self.tables[place].name.clone();
        let any = self.tables.choose(&mut self.random).unwrap().name.clone();
        match self.random.random_range(0..30) {
            0..2 => self.create().await,
            2 if place >= NAMED.len() => {
                self.write(&format!("DROP TABLE {name}")).await;
                self.tables[place].dropped = Some(self.now);
            }
            3..7 => self.set_grant(&any, k == 0).await,
            7..9 => self.set_grant(WHOLE_FEED, false).await,
            9 => self.write(&format!("ALTER TABLE {name} ADD c{} INT DEFAULT 1", self.now)).await,
            10..14 => self.write(&format!("DELETE FROM {name} WHERE k <= {k}")).await,
            _ => {
                let again = format!("ON CONFLICT (k) DO UPDATE SET n = {name}.n + 1");
                self.write(&format!("INSERT INTO {name} VALUES ({k}, 0) {again}")).await
            }
        }
    }

    /// The tables that a part needs and that have not been granted.
    fn missing(&self, follower: &Follower, end: u64) -> Vec<String> {
        let is_needed = |it: &&Table| match follower.is_of_all {
            true => it.created <= end && it.dropped.is_none_or(|at| at > follower.place),
            false => NAMED.contains(&&*it.name),
        };
        let needed = self.tables.iter().filter(is_needed).map(|it| it.name.clone());
        let is_granted = |it: &str| self.granted.contains(it);
        needed.filter(|it| !is_granted(it) && !is_granted(WHOLE_FEED)).collect()
    }

    async fn take_part(&mut self, follower: &mut Follower, end: u64) {
        if self.random.random() {
            self.reader = self.cluster.session(self.random.random_range(0..2), "reader").await;
        }
        let names = if follower.is_of_all { "" } else { ", 't1', 't0'" };
        let after = follower.place;
        let sql = format!("SELECT * FROM daybook.changes({after}{names}) WHERE position <= {end}");
        while let Some(table) = self.missing(follower, end).pop() {
            assert_eq!(say(&mut self.reader, &sql).await, ["error 42501"], "{}{sql}", self.story);
            self.refusals += 1;
            let gives_all = self.random.random_ratio(1, 4);
            self.set_grant(if gives_all { WHOLE_FEED } else { &table }, true).await;
        }
        self.story += &format!("{sql}\n");
        follower.rows.extend(say(&mut self.reader, &sql).await);
        follower.place = end;
    }
}

#[tokio::test]
async fn a_feeds_parts_add_up_to_a_superusers_feed() {
    let mut refusals = 0;
    for seed in super::seeds() {
        let cluster = Cluster::start();
        let mut admin = cluster.session(0, "admin").await;
        say(&mut admin, "CREATE ROLE followers; CREATE ROLE reader LOGIN").await;
        let mut trial = Trial {
            reader: cluster.session(1, "reader").await,
            cluster,
            admin,
            random: ChaCha8Rng::seed_from_u64(seed),
            story: format!("seed {seed}\n"),
            now: 0,
            tables: Vec::new(),
            granted: BTreeSet::new(),
            refusals: 0,
        };
        trial.write("GRANT followers TO reader").await;
        for _ in NAMED {
            trial.create().await;
        }
        let mut followers =
            [true, false].map(|is_of_all| Follower { is_of_all, place: 0, rows: Vec::new() });
        for step in 1..=STEPS {
            trial.step().await;
            for follower in &mut followers {
                if step == STEPS {
                    trial.take_part(follower, trial.now).await;
                } else if trial.random.random_ratio(1, 6) {
                    let end = trial.random.random_range(follower.place..=trial.now);
                    trial.take_part(follower, end).await;
                }
            }
        }
        for (follower, tables) in followers.iter().zip(["true", "table_name IN ('t0', 't1')"]) {
            let whole = format!("SELECT * FROM daybook.changes(0) WHERE {tables}");
            assert!(!follower.rows.is_empty());
            assert_eq!(follower.rows, say(&mut trial.admin, &whole).await, "{}", trial.story);
        }
        refusals += trial.refusals;
    }
    println!("{refusals} parts were refused");
    assert!(refusals > 0);
}

/// Tables take each other's names, with gaps. Each part is asked for whenever its names exist.
#[tokio::test]
async fn parts_join_up_however_tables_are_swapped() {
    for seed in super::seeds() {
        let cluster = Cluster::start();
        let (mut admin, mut random) =
            (cluster.session(0, "admin").await, ChaCha8Rng::seed_from_u64(seed));
        let mut followers = ["'a'", "'a', 'b'"].map(|names| (names, 0, Vec::new()));
        let (mut story, mut now) = (format!("seed {seed}\n"), 0);
        for step in 1..=STEPS {
            let [name, other] = [(); 2].map(|()| ["a", "b", "c"].choose(&mut random).unwrap());
            let sql = match random.random_range(0..10) {
                _ if step == STEPS => "CREATE TABLE IF NOT EXISTS a (k INT); \
                    CREATE TABLE IF NOT EXISTS b (k INT)"
                    .to_owned(),
                0..2 => format!("CREATE TABLE {name} (k INT PRIMARY KEY)"),
                2 => format!("DROP TABLE {name}"),
                3..6 => format!("ALTER TABLE {name} RENAME TO {other}"),
                6 => format!("DELETE FROM {name} WHERE k % 2 = 0"),
                _ => format!("INSERT INTO {name} VALUES ({step})"),
            };
            if !say(&mut admin, &sql).await[0].starts_with("error") {
                now = admin.position().unwrap().get();
                story += &format!("{now}: {sql}\n");
            }
            for (names, place, rows) in &mut followers {
                let end = if step == STEPS { now } else { random.random_range(*place..=now) };
                let sql = format!(
                    "SELECT * FROM daybook.changes({place}, {names}) WHERE position <= {end}"
                );
                let part = say(&mut admin, &sql).await;
                if part != ["error 42P01"] {
                    story += &format!("{sql}\n");
                    rows.extend(part);
                    *place = end;
                }
            }
        }
        for (names, _, rows) in followers {
            let whole =
                say(&mut admin, &format!("SELECT * FROM daybook.changes(0, {names})")).await;
            assert!(whole.len() > 1, "{story}");
            assert_eq!(rows, whole, "{story}");
        }
    }
}

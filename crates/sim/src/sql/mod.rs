//! Runs in which each projection has a real engine, and clients send it SQL.

mod client;
mod draw;
mod driver;
mod line;
mod link;
mod migrations;
mod replies;
mod scripted;
mod server;
pub mod step;
pub mod views;

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use client::{Client, Ending};
use draw::Theme;
use link::Doors;
pub use replies::{INVITED, LONG, Lines, NULL, Response, STALE};
pub use scripted::ScriptedLine;
pub use server::{GENESIS, Server, name_of};
use step::{FIRST_CHARTS, Query, Role, Step, TABLES, When};

use crate::profile::{Plot, Profile, micros, millis, pick};
use crate::witnesses::RECOVERY;
use crate::world::{Event, Tasks, Weather, World};

/// This seed and later ones have SQL.
pub const FIRST_SQL_SEED: u64 = 1_000_000_000_000_000;
/// In these, the stores keep so little of the records of reads that most of them leave.
pub const OLD_READS_SEEDS: Range<u64> = 2 * FIRST_SQL_SEED..3 * FIRST_SQL_SEED;
/// In these, the log is trimmed, and most have projections that cache.
pub const TRIMMED_SQL_SEEDS: Range<u64> = 3 * FIRST_SQL_SEED..4 * FIRST_SQL_SEED;
/// Work on so many charts has three parts, or more if others get in its way.
const MANY_CHARTS: i64 = 800;
/// A statement waits a second for its Sync before it runs, and its result may then be held for another.
const LATEST_SYNC: Duration = Duration::from_secs(4);
/// How long clients may take to finish where nothing is broken.
const FINISH: Duration = Duration::from_secs(120);

/// What the clients of one run are like.
#[derive(Clone, Debug, Default)]
pub struct Sql {
    clients: usize,
    keys: i64,
    pub charts: i64,
    /// Whether each request has its own time zone.
    has_zones: bool,
    themes: Vec<(Theme, u32)>,
    /// The share of writes that have a request id.
    ids: f64,
    /// The share of messages that a cancel follows.
    cancels: f64,
    /// The share of connections that prepare their statements.
    prepares: f64,
    /// Whether they do so before each request, and then send most transactions whole.
    prepares_ahead: bool,
    /// The share of connections that send their bytes in pieces, and the same that read slowly.
    dawdles: f64,
    /// The share of messages whose Sync is held back for up to [`LATEST_SYNC`].
    late_syncs: f64,
    /// The share of messages during which their connection drops.
    drops: f64,
    /// Its reads are then answered by a projection that is cut off, and a lost disk leaves a gap.
    pub is_clerk_synced: bool,
    /// In place of the default, which no run fills.
    read_window_bytes: Option<u64>,
    /// The usual pause between two messages, at most.
    thought: Duration,
    /// How long a client waits for an answer before it hangs up.
    patience: Duration,
    wait_limit: Duration,
    /// The longest that a task or thread which could run waits for its turn.
    turn_gap: Duration,
}

#[derive(Default)]
pub struct Clients {
    tasks: Tasks,
    doors: Doors,
}

impl Profile {
    pub fn with_old_reads(rng: &mut impl Rng) -> Self {
        let (profile, read_window_bytes) =
            (Self::with_sql(rng), Some(pick(rng, &[0, 2000, 20_000])));
        Self { sql: profile.sql.map(|sql| Sql { read_window_bytes, ..sql }), ..profile }
    }

    pub fn with_trimmed_sql(rng: &mut impl Rng) -> Self {
        let (profile, cached) = (Self::with_sql(rng), Self::cached(rng));
        let Self { archiving, projections, duration, .. } = cached;
        let has_caches = rng.random_ratio(2, 3);
        Self { archiving, projections, duration, has_caches, ..profile }
    }

    pub fn with_sql(rng: &mut impl Rng) -> Self {
        let mut profile = Self::witnessed(rng);
        let themes = Theme::mix(rng);
        let has = |wanted| themes.iter().any(|(theme, _)| *theme == wanted);
        // A thousand rows in tiny files would take most of a campaign's time.
        profile.tiny &= !has(Theme::Bulk) && !has(Theme::Parts);
        let mut sql = Sql {
            clients: pick(rng, &[3, 6, 10]),
            keys: pick(rng, &[2, 5, 12]),
            charts: if has(Theme::Parts) { MANY_CHARTS } else { FIRST_CHARTS },
            has_zones: has(Theme::Zones),
            prepares_ahead: has(Theme::Prepared),
            late_syncs: if has(Theme::LateSyncs) { 0.3 } else { 0.0 },
            themes,
            ids: pick(rng, &[0.0, 0.3, 0.9]),
            cancels: pick(rng, &[0.0, 0.02, 0.2]),
            prepares: pick(rng, &[0.0, 0.5, 0.9, 1.0]),
            dawdles: pick(rng, &[0.0, 0.0, 0.2, 0.6]),
            drops: pick(rng, &[0.0, 0.0, 0.01, 0.05]),
            is_clerk_synced: rng.random_ratio(1, 3),
            read_window_bytes: None,
            thought: millis(rng, &[10, 30, 100]),
            patience: millis(rng, &[300, 3000, 30_000]),
            wait_limit: profile.wait_limit,
            turn_gap: micros(rng, &[10, 200, 2000]),
        };
        if sql.prepares_ahead {
            sql.prepares = 1.0;
        }
        // About what a commit takes, so that waits run out at every step of one.
        if rng.random_ratio(1, 4) {
            let step = profile.weather.latency + profile.disk_time + sql.turn_gap;
            sql.wait_limit = step * rng.random_range(4..12) + Duration::from_millis(2);
        }
        profile.duration = sql.thought * 20 + millis(rng, &[1000, 3000]);
        // Without faults, clients get far more done, and few errors have an excuse.
        if rng.random_ratio(1, 4) {
            profile.faults.clear();
        }
        if profile.faults.is_empty() {
            profile.weather = Weather { latency: profile.weather.latency, ..Weather::CALM };
            (profile.duration, sql.wait_limit) = (sql.thought * 60, FINISH);
        }
        if sql.late_syncs > 0.0 {
            profile.duration += LATEST_SYNC * 2;
            (sql.clients, sql.prepares) = (10, sql.prepares.max(0.9));
            sql.patience = sql.patience.max(LATEST_SYNC * 2);
        }
        Self { plot: Plot::Sql, sql: Some(sql), projections: profile.projections.min(4), ..profile }
    }
}

impl World {
    pub fn serve_sql(&mut self) {
        let habits = self.profile.sql.clone().expect("the run has SQL");
        // It draws from a copy, so that the other seeds are as they would be without it.
        if self.rng.clone().random_ratio(1, 25) {
            return self.race_migrations(&habits);
        }
        let careful = Sql {
            cancels: 0.0,
            drops: 0.0,
            late_syncs: 0.0,
            patience: FINISH,
            wait_limit: FINISH / 8,
            ..habits.clone()
        };
        self.add_client(Role::Admin, &careful, async |mut client| client.create_schema().await);
        self.finish_clients("the schema was never made");
        let is_loaded = Rc::new(Cell::new(true));
        for role in [Role::Admin, Role::Clerk].into_iter().cycle().take(habits.clients) {
            let is_loaded = is_loaded.clone();
            self.add_client(role, &habits, async move |mut client| {
                while is_loaded.get() {
                    client.make_random_request().await;
                }
            });
        }
        if self.profile.faults.is_empty() {
            self.run_for(self.profile.duration);
        } else {
            self.start_faults();
            self.run_for(self.profile.duration);
            self.heal();
            self.run_for(habits.thought * 10);
        }
        is_loaded.set(false);
        self.finish_clients("a request never ended after healing");
        self.audit(&careful);
        (0..self.projections.len()).for_each(|index| self.count_paths(index));
        let owed = |world: &Self| world.checker.borrow().sql.as_ref()?.reads.first_owed();
        self.run_until(RECOVERY, |world| owed(world).is_none());
        assert_eq!(owed(self), None, "an answer's record never committed");
        self.check_witnesses_recover();
    }

    /// Every projection shows the charts, both other tables, and all the retained history of those.
    fn audit(&mut self, habits: &Sql) {
        let start = self.checker.borrow().sql.as_ref().expect("the run has SQL").oldest_retained();
        for index in self.members() {
            self.add_client(Role::Admin, habits, async move |mut client| {
                client.home = Some(index);
                let queries = [Query::All, Query::History { start, n: None }];
                let reads =
                    queries.into_iter().flat_map(|query| TABLES.map(|table| (table, query)));
                for (table, query) in reads.chain([(views::CHARTS, Query::Through(None))]) {
                    let program = [Step::Select(table, query, When::Now)];
                    while client.request(&program, false, views::UTC).await == Ending::TryAgain {}
                }
            });
        }
        self.finish_clients("a projection answers no query after healing");
    }

    fn add_client(&mut self, role: Role, habits: &Sql, life: impl AsyncFnOnce(Client) + 'static) {
        let (doors, checker) = (self.clients.doors.clone(), self.checker.clone());
        let (habits, mut rng) = (habits.clone(), ChaCha8Rng::from_rng(&mut self.rng));
        let binds_all = rng.random_bool(habits.prepares * 0.7);
        self.clients.tasks.spawn(|around| async move {
            life(Client {
                role,
                habits,
                binds_all,
                home: None,
                rng,
                doors,
                checker,
                around,
                line: None,
            })
            .await;
        });
        self.poll_clients();
    }

    fn finish_clients(&mut self, otherwise: &str) {
        assert!(self.run_until(FINISH, |world| world.clients.tasks.len() == 0), "{otherwise}");
    }

    pub fn wake_client(&mut self, task: u64) {
        self.clients.tasks.wake(task);
        self.poll_clients();
    }

    pub fn poll_clients(&mut self) {
        if !self.clients.tasks.has_woken() {
            return;
        }
        self.clients.tasks.record(|readings| readings.now = self.now);
        for (task, pause) in self.clients.tasks.poll() {
            self.schedule(pause, Event::Client(task));
        }
        (0..self.projections.len()).for_each(|index| self.set_alarm(index));
        self.trace_dialogue();
    }

    pub fn trace_dialogue(&mut self) {
        let dialogue = self.checker.borrow_mut().sql.as_mut().map(|it| it.take_dialogue());
        dialogue.into_iter().flatten().for_each(|line| self.note_in_trace(line));
    }
}

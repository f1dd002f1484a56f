//! Clients that race to migrate under one advisory lock, as a framework's do when it is deployed.
//!
//! A holder counts the migrations that have been applied, and inserts the next one's number in a later
//! transaction. The table has no key, so nothing but the lock's fence keeps a number from being used
//! twice.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use rand::Rng;

use super::client::Client;
use super::line::Mishaps;
use super::replies::Lines;
use super::step::{ARGUMENT, Role};
use super::{FINISH, Sql};
use crate::profile::{pick, up_to};
use crate::world::{Node, World};

const CLIENTS: usize = 3;
/// Well past the time after which a lock lapses.
const LONGEST_PAUSE: Duration = Duration::from_secs(25);

#[derive(Default)]
struct Race {
    is_over: Cell<bool>,
    /// The projection of the client that last took the lock, while it believes that it has it.
    holder: Cell<Option<usize>>,
    acknowledged: RefCell<Vec<usize>>,
}

impl World {
    pub(super) fn race_migrations(&mut self, habits: &Sql) {
        let habits =
            Sql { patience: FINISH / 3, wait_limit: Duration::from_secs(5), ..habits.clone() };
        self.add_client(Role::Admin, &habits, async |mut client| {
            client.insist("CREATE TABLE IF NOT EXISTS applied (n INT)").await;
        });
        self.finish_clients("the table was never made");
        let race = Rc::new(Race::default());
        for _ in 0..CLIENTS {
            let race = Rc::clone(&race);
            self.add_client(Role::Admin, &habits, async move |mut client| {
                while !race.is_over.get() {
                    if client.migrate(&race).await.is_none() {
                        client.line = None;
                    }
                    client.think().await;
                }
            });
        }
        if self.profile.faults.is_empty() {
            self.run_for(self.profile.duration);
        } else {
            (0..2).for_each(|_| self.depose_holder(&race));
            self.start_faults();
            self.run_for(self.profile.duration);
            self.heal();
        }
        race.is_over.set(true);
        self.finish_clients("a migration never ended after healing");
        self.add_client(Role::Admin, &habits, async move |mut client| client.audit(&race).await);
        self.finish_clients("the lock was never free after healing");
    }

    /// Pauses the holder's projection until another has migrated. Half the time the leader dies too.
    fn depose_holder(&mut self, race: &Race) {
        self.run_until(LONGEST_PAUSE, |_| race.holder.get().is_some());
        let delay = up_to(&mut self.rng, self.profile.duration / 20);
        self.run_for(delay);
        let Some(paused) = race.holder.get().map(Node::Projection) else { return };
        self.pause(paused);
        if let Some(leader) = self.leader().filter(|_| self.rng.random()).map(Node::Log) {
            self.crash(leader, false);
            self.run_for(delay);
            self.start(leader);
        }
        let applied = race.acknowledged.borrow().len();
        if self.run_until(LONGEST_PAUSE, |_| race.acknowledged.borrow().len() > applied + 1) {
            *self.tally.faults.entry("lock-taken-over").or_default() += 1;
        }
        self.resume(paused);
        self.run_for(Duration::from_secs(1));
    }
}

impl Client {
    /// `None` after any error. The client must then hang up, since it may have the lock.
    async fn migrate(&mut self, race: &Race) -> Option<()> {
        if self.line.is_none() {
            self.connect().await;
        }
        // Its snapshot is then older than the lock, and must move.
        let begins_first = self.rng.random_ratio(1, 4);
        if begins_first {
            self.ask("BEGIN; SELECT 1").await?;
        }
        if self.rng.random() {
            self.ask(&format!("SELECT pg_advisory_lock({ARGUMENT}7)")).await?;
        } else if self.ask("SELECT pg_try_advisory_lock(7)").await? != ["t"] {
            return (!begins_first).then_some(());
        }
        race.holder.set(self.line.as_ref().map(|(_, seen)| seen.projection));
        let applied: usize = self.ask("SELECT count(*) FROM applied").await?[0].parse().ok()?;
        if begins_first {
            self.ask("COMMIT").await?;
        }
        for n in (applied + 1..).take(self.rng.random_range(1..=3)) {
            let insert = format!("INSERT INTO applied VALUES ({ARGUMENT}{n})");
            let messages = match self.rng.random() {
                true => vec![insert],
                false => vec![format!("BEGIN; {insert}"), "COMMIT".into()],
            };
            for message in messages {
                self.think().await;
                self.ask(&message).await?;
            }
            race.acknowledged.borrow_mut().push(n);
        }
        race.holder.set(None);
        let endings = ["SELECT pg_advisory_unlock(7)", "SELECT pg_advisory_unlock_all()"];
        let ending = pick(&mut self.rng, &[Some(endings[0]), Some(endings[1]), None])?;
        let freed = self.ask(ending).await?;
        assert!(ending != endings[0] || freed == ["t"], "a holder was told that it had no lock");
        Some(())
    }

    async fn audit(&mut self, race: &Race) {
        let applied =
            self.insist("SELECT pg_advisory_lock(7); SELECT n FROM applied ORDER BY n").await;
        let applied = Vec::from_iter(applied.iter().filter_map(|n| n.parse::<usize>().ok()));
        let twice = applied.iter().zip(1..).find(|(n, next)| **n != *next);
        assert_eq!(twice, None, "two holders of the lock both migrated");
        let lost = race.acknowledged.take().into_iter().find(|&n| n > applied.len());
        assert_eq!(lost, None, "an acknowledged migration is missing");
    }

    async fn insist(&mut self, script: &str) -> Lines {
        self.habits.cancels = 0.0;
        loop {
            self.connect().await;
            if let Some(answer) = self.ask(script).await {
                return answer;
            }
        }
    }

    /// The last statement's answer. `None` after an error or a lost connection.
    async fn ask(&mut self, script: &str) -> Option<Lines> {
        let (mut line, seen) = self.line.take()?;
        let is_canceled = line.is_welcomed() && self.rng.random_bool(self.habits.cancels);
        let cancel_after = is_canceled.then(|| up_to(&mut self.rng, Duration::from_millis(5)));
        let statements = Vec::from_iter(script.split(';').map(Into::into));
        let sent = line.send(&statements, Mishaps { cancel_after, ..Mishaps::default() });
        let mut response = self.in_time(sent).await.filter(|it| it.error.is_none())?;
        line.finish_cancel().await;
        self.line = Some((line, seen));
        response.answers.pop()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::profile::Profile;
    use crate::run::observe;
    use crate::{Report, Tally, campaign, run_script, with_bug};

    const SEEDS: std::ops::Range<u64> = 0..40;

    fn race(seed: u64) -> Report {
        observe(World::new(seed, Profile::with_sql, false), |world| {
            world.start_all();
            world.race_migrations(&world.profile.sql.clone().expect("the run has SQL"));
        })
    }

    #[test]
    fn two_migrations_never_both_commit() {
        let mut tally = Tally::default();
        campaign(SEEDS, race, |seed, report| {
            assert_eq!(report.violation, None, "seed {seed}");
            tally.add(&report.tally);
            true
        });
        assert!(tally.faults["lock-taken-over"] >= 5, "{tally:?}");
    }

    #[test]
    #[cfg_attr(not(feature = "planted-bugs"), ignore = "needs the feature planted-bugs")]
    fn planted_faults_of_the_fence_are_caught() {
        let is_caught = |seed| {
            let violation = with_bug("sql-advisory-fence-left-out", || race(seed)).violation;
            violation.is_some_and(|it| it.contains("both migrated"))
        };
        assert!((0..200).any(is_caught));
        let script = include_str!("../../scenarios/advisory-lock-is-fenced.txt");
        let report =
            with_bug("sql-advisory-takeover-passes-unseen", || run_script(script, 1, false));
        assert!(report.violation.is_some_and(|it| it.contains("COMMIT")));
    }
}

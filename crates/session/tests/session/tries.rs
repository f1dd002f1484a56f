//! Random programs, each sent many times as one request while the data changes.
//!
//! Tries handle errors or give up, roll back, are canceled, lose their connection, are overtaken by
//! other tries, and stall before their commit. Each takes any id that `YD004` has given out so far.
//! Between them, readers start as they do, under their id. Whatever they do:
//!
//! 1. Over all the ids, the writes of one try are saved, once, if any try is told so, and none otherwise.
//! 2. Nothing is ever saved under an id that is closed, or that a try has given up for an error.
//! 3. What `request_succeeded` has said stays so.
//! 4. A try's answers are all true of one state. Those of the one that commits are true then.
//! 5. Once nothing changes, the program ends with a commit or an error of its own.
//! 6. An id is closed only after a try of it has met an error in a savepoint.
//!
//! Some programs branch on a lock that they may be refused, which sends tries different ways.

use std::collections::{BTreeMap, BTreeSet};

use daybook_session::{Session, Then};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{Cluster, lines, say};

const SLOTS: usize = 3;
const TABLES: &str = "CREATE TABLE slot (k INT PRIMARY KEY, taken INT);
    INSERT INTO slot VALUES (0, 0), (1, 0), (2, 0);
    CREATE TABLE clock (k INT PRIMARY KEY, n INT); INSERT INTO clock VALUES (1, 0);
    CREATE TABLE saved (id SERIAL PRIMARY KEY, request TEXT, step INT);
    CREATE TABLE extra (k INT PRIMARY KEY); INSERT INTO extra VALUES (1)";
const LOCK_EXTRA: &str = "SELECT k FROM extra FOR UPDATE NOWAIT";

#[derive(Clone, Copy, Debug, Default)]
struct State {
    is_taken: [bool; SLOTS],
    clock: usize,
}

#[derive(Clone, Copy, Debug)]
enum Op {
    Clock {
        locks: bool,
    },
    /// Fails if its slot is taken. The last reading of the clock may move it to another slot.
    Claim {
        slot: usize,
        follows_clock: bool,
        kind: Claim,
        on_error: OnError,
    },
    /// Asks for a lock, and goes on without it if it is busy.
    TryLock,
    /// Leaves out the next step, if it has that lock or if it has not.
    SkipIf {
        has_lock: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Claim {
    Query,
    Insert,
    InsertWithSerial,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum OnError {
    GoOn,
    FailWithoutSavepoint,
    Fail,
    ReturnAndFail,
    LookAndFail { locks: bool },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Seen {
    Clock(usize),
    Slot(usize, bool),
}

impl Seen {
    fn holds_in(self, state: &State) -> bool {
        match self {
            Self::Clock(clock) => state.clock == clock,
            Self::Slot(slot, is_taken) => state.is_taken[slot] == is_taken,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum End {
    Committed,
    Failed,
    /// By `40001`, `YD004` or another try's outcome, or by a mishap.
    Cut,
}

struct Try {
    session: Session,
    id: String,
    seen: Vec<Seen>,
    written: Vec<String>,
    has_lock: bool,
    /// Its id had an outcome when it began.
    is_repeat: bool,
}

struct Request<'a> {
    cluster: &'a Cluster,
    other: &'a mut Session,
    /// Holds the lock of [`Op::TryLock`] now and then, if the program asks for it.
    rival: Option<Session>,
    rng: ChaCha8Rng,
    /// Invariant: all but the last are closed.
    ids: Vec<String>,
    program: Vec<Op>,
    changes_schema: bool,
    is_quiet: bool,
    states: Vec<State>,
    stalled: Vec<Try>,
    committed: Option<(Vec<Seen>, Vec<String>)>,
    /// The ids that a try has given up for an error.
    failed: BTreeSet<String>,
    /// The ids under which a try has met an error in a savepoint.
    reserved: BTreeSet<String>,
    said: BTreeMap<String, String>,
    story: Vec<String>,
}

fn program(rng: &mut ChaCha8Rng) -> Vec<Op> {
    let may_lock = rng.random_bool(0.4);
    let op = |rng: &mut ChaCha8Rng| {
        let locks = may_lock && rng.random();
        let failing = [
            OnError::FailWithoutSavepoint,
            OnError::Fail,
            OnError::ReturnAndFail,
            OnError::LookAndFail { locks },
        ];
        let claim = Op::Claim {
            slot: rng.random_range(0..SLOTS),
            follows_clock: rng.random(),
            kind: [Claim::Query, Claim::Insert, Claim::InsertWithSerial][rng.random_range(0..3)],
            on_error: failing.get(rng.random_range(0..8)).copied().unwrap_or(OnError::GoOn),
        };
        if rng.random_bool(0.3) { Op::Clock { locks } } else { claim }
    };
    (0..rng.random_range(1..6)).map(|_| op(rng)).collect()
}

fn add_branches(program: &mut Vec<Op>, rng: &mut ChaCha8Rng) {
    let start = rng.random_range(0..program.len());
    for place in (start..program.len()).rev() {
        if rng.random_bool(0.25) {
            program.insert(place, Op::SkipIf { has_lock: rng.random() });
        }
    }
    program.insert(start, Op::TryLock);
}

impl Request<'_> {
    #[track_caller]
    fn check(&self, holds: bool, invariant: &str) {
        assert!(
            holds,
            "{:?}: {invariant}\n{:?}\n{}",
            self.ids,
            self.program,
            self.story.join("\n")
        );
    }

    fn happens(&mut self, chance: f64) -> bool {
        !self.is_quiet && self.rng.random_bool(chance)
    }

    async fn change(&mut self, is_clock_locked: bool) {
        let mut state = *self.states.last().unwrap();
        let sql = match self.rng.random_range(0..=SLOTS + 1) {
            slot @ ..SLOTS => {
                state.is_taken[slot] ^= true;
                format!("UPDATE slot SET taken = 1 - taken WHERE k = {slot}")
            }
            SLOTS if self.changes_schema => {
                "CREATE TABLE passing (k INT); GRANT ALL ON slot TO PUBLIC; DROP TABLE passing"
                    .into()
            }
            _ if is_clock_locked => return,
            _ => {
                state.clock += 1;
                "UPDATE clock SET n = n + 1".into()
            }
        };
        self.other.query(&sql).await.unwrap();
        self.states.push(state);
        self.story.push(format!("        {sql}"));
    }

    /// The answer's last line. After `YD004`, the next id is known.
    async fn ask(&mut self, it: &mut Try, sql: &str) -> String {
        let answer = match it.session.query(sql).await {
            Ok(outcomes) => outcomes.iter().flat_map(lines).next_back().unwrap(),
            Err(error) if error.code.as_str() == "YD004" => {
                let place = self.ids.iter().position(|id| *id == it.id).unwrap();
                let next = format!("{}#try-{}", self.ids[0], place + 2);
                self.check(error.detail.as_deref() == Some(&next), "another id is the next");
                self.check(self.reserved.contains(&it.id), "6: it is closed for nothing");
                if place + 1 == self.ids.len() {
                    self.ids.push(next);
                }
                "error YD004".into()
            }
            // Its projection had applied another try's reservation, and not yet that one's end.
            Err(error)
                if error.message.starts_with("another try under this request id has just") =>
            {
                let has_ended = self.has_outcome(&it.id).await && !it.is_repeat;
                self.check(has_ended && self.reserved.contains(&it.id), "nothing has overtaken it");
                format!("error {} overtaken", error.code)
            }
            Err(error) => format!("error {}", error.code),
        };
        self.story.push(format!("{}> {sql}: {answer}", it.session.cancel_key().session % 1000));
        answer
    }

    /// The answer's last line, unless that ends the transaction.
    async fn send(&mut self, it: &mut Try, sql: &str) -> Result<String, End> {
        if self.happens(0.12) {
            self.change(it.has_lock).await;
        }
        let answer = self.ask(it, sql).await;
        match answer.strip_prefix("error ") {
            Some("40001" | "YD004" | "40003 overtaken") => return Err(End::Cut),
            None | Some("22012") => {}
            Some(code) => {
                self.check(sql == LOCK_EXTRA && code == "55P03", "an error that is not its own");
            }
        }
        Ok(answer)
    }

    async fn read_clock(&mut self, it: &mut Try, locks: bool) -> Result<usize, End> {
        let sql = format!("SELECT n FROM clock{}", if locks { " FOR UPDATE" } else { "" });
        let clock = self.send(it, &sql).await?[2..].parse().unwrap();
        it.has_lock |= locks;
        it.seen.push(Seen::Clock(clock));
        Ok(clock)
    }

    async fn try_lock(&mut self, it: &mut Try) -> Result<bool, End> {
        let is_busy = self.happens(0.5);
        if let Some(rival) = self.rival.as_mut().filter(|_| is_busy) {
            // A try that has just lost its connection may hold it still.
            say(rival, &format!("BEGIN; {LOCK_EXTRA}")).await;
        }
        let answer = match self.send(it, "SAVEPOINT s").await {
            Ok(_) => self.send(it, LOCK_EXTRA).await,
            cut => cut,
        };
        if let Some(rival) = self.rival.as_mut().filter(|_| is_busy) {
            say(rival, "ROLLBACK").await;
        }
        let has_lock = answer? != "error 55P03";
        it.has_lock |= has_lock;
        self.send(it, if has_lock { "RELEASE s" } else { "ROLLBACK TO s; RELEASE s" }).await?;
        Ok(has_lock)
    }

    async fn mishap(&mut self, it: &mut Try) -> Result<(), End> {
        if !it.has_lock && self.happens(0.08) {
            self.story.push("overtaken:".into());
            Box::pin(self.attempt()).await;
        }
        if self.happens(0.03) {
            let call = it.session.parse_script("SELECT n FROM clock").await.unwrap().remove(0);
            it.session.interrupter().cancel();
            let error = it.session.execute(call, Then::More).await.err().unwrap();
            self.story.push(format!("canceled: {}", it.session.abort(error).await.code));
            return Err(End::Cut);
        }
        if self.happens(0.15) { Err(End::Cut) } else { Ok(()) }
    }

    /// Runs the program up to its commit.
    async fn run(&mut self, it: &mut Try) -> Result<(), End> {
        let (id, mut clock, mut serial) = (it.id.clone(), 0, "0".to_owned());
        self.send(it, &format!("BEGIN; SET LOCAL daybook.request_id = '{id}'")).await?;
        let (mut steps, mut has_extra) = (self.program.clone().into_iter().enumerate(), false);
        while let Some((step, op)) = steps.next() {
            let Op::Claim { slot, follows_clock, kind, on_error } = op else {
                match op {
                    Op::Clock { locks } => clock = self.read_clock(it, locks).await?,
                    Op::TryLock => has_extra = self.try_lock(it).await?,
                    Op::SkipIf { has_lock } if has_lock == has_extra => _ = steps.next(),
                    _ => {}
                }
                continue;
            };
            let slot = (slot + clock * usize::from(follows_clock)) % SLOTS;
            let query = format!(
                "SELECT '{id}', {step} / (1 - taken) FROM slot WHERE k = {slot} AND {serial} >= 0"
            );
            let insert = format!("INSERT INTO saved (request, step) {query}");
            let sql = match kind {
                Claim::Query => query,
                Claim::Insert => insert,
                Claim::InsertWithSerial => insert + " RETURNING id",
            };
            if on_error != OnError::FailWithoutSavepoint {
                self.send(it, "SAVEPOINT s").await?;
            }
            let answer = self.send(it, &sql).await?;
            let is_taken = answer == "error 22012";
            if kind == Claim::InsertWithSerial && !is_taken {
                serial = answer[2..].into();
            }
            it.seen.push(Seen::Slot(slot, is_taken));
            if is_taken && on_error != OnError::FailWithoutSavepoint {
                self.reserved.insert(id.clone());
            }
            if is_taken && on_error != OnError::GoOn {
                self.failed.insert(id.clone());
            }
            if !is_taken {
                it.written.extend((kind != Claim::Query).then(|| format!("| {id} | {step}")));
                if on_error != OnError::FailWithoutSavepoint {
                    self.send(it, "RELEASE s").await?;
                }
            } else if matches!(on_error, OnError::Fail | OnError::FailWithoutSavepoint) {
                return Err(End::Failed);
            } else {
                self.send(it, "ROLLBACK TO s; RELEASE s").await?;
                if let OnError::LookAndFail { locks } = on_error {
                    self.read_clock(it, locks).await?;
                }
                if on_error != OnError::GoOn {
                    return Err(End::Failed);
                }
            }
            self.mishap(it).await?;
        }
        let last = self.program.len().max(9);
        self.send(it, &format!("INSERT INTO saved (request, step) VALUES ('{id}', {last})"))
            .await?;
        it.written.push(format!("| {id} | {last}"));
        self.mishap(it).await
    }

    async fn commit(&mut self, mut it: Try) -> End {
        let end = self.send(&mut it, "COMMIT").await.err().unwrap_or(End::Committed);
        if end == End::Committed && self.committed.is_none() {
            let state = self.states.last().unwrap();
            self.check(
                it.seen.iter().all(|it| it.holds_in(state)),
                "4: it committed on a falsehood",
            );
            self.committed = Some((it.seen.clone(), it.written.clone()));
        }
        let is_repeat = self.committed == Some((it.seen, it.written));
        self.check(end != End::Committed || is_repeat, "1: two different tries were told so");
        end
    }

    /// Most senders have heard of the last id.
    async fn begin(&mut self) -> Try {
        let session = self.cluster.session(self.rng.random_range(0..2), "admin").await;
        let known = self.ids.len();
        let place = if self.happens(0.2) { self.rng.random_range(0..known) } else { known - 1 };
        let id = self.ids[place].clone();
        let is_repeat = self.has_outcome(&id).await;
        Try { session, id, seen: Vec::new(), written: Vec::new(), has_lock: false, is_repeat }
    }

    async fn has_outcome(&mut self, id: &str) -> bool {
        say(self.other, &format!("SELECT daybook.request_succeeded('{id}')")).await != ["| NULL"]
    }

    async fn attempt(&mut self) -> End {
        let mut it = self.begin().await;
        let ran = self.run(&mut it).await;
        let fits = |state| it.seen.iter().all(|seen| seen.holds_in(state));
        self.check(self.states.iter().any(fits), "4: no state gives these");
        match ran {
            Ok(()) if !it.has_lock && self.happens(0.4) => self.stalled.push(it),
            Ok(()) => return self.commit(it).await,
            Err(_) if self.happens(0.4) => self.story.push("connection lost".into()),
            Err(_) => _ = self.send(&mut it, "ROLLBACK").await,
        }
        ran.err().unwrap_or(End::Cut)
    }

    /// Other work that finds the id set. It starts with the program's lookup, and commits.
    async fn read_under_id(&mut self) {
        let it = &mut self.begin().await;
        let mode = if self.rng.random() { "READ ONLY" } else { "" };
        self.ask(it, &format!("SET daybook.request_id = '{}'; BEGIN {mode}", it.id)).await;
        let clock = self.ask(it, "SELECT n FROM clock").await;
        let end = self.ask(it, "COMMIT").await;
        let is_right = match &*end {
            "COMMIT" => clock == format!("| {}", self.states.last().unwrap().clock),
            // It may yet have written, so it is a try.
            "error YD004" => mode.is_empty(),
            // A record answers it as a repeat, and then refuses its commit.
            "error 22023" => self.committed.is_some() || self.failed.contains(&it.id),
            _ => false,
        };
        self.check(is_right, "a reader was given an old answer");
    }

    async fn check_outcome(&mut self) {
        let rows = say(self.other, "SELECT request, step FROM saved ORDER BY step").await;
        let written = self.committed.as_ref().map_or(&[][..], |(_, written)| written);
        self.check(rows == written, "1: other rows are saved than a try was told");
        for (place, id) in self.ids.clone().into_iter().enumerate() {
            let succeeded = format!("SELECT daybook.request_succeeded('{id}')");
            let said = say(self.other, &succeeded).await.remove(0);
            let is_saved = rows.iter().any(|row| row.starts_with(&format!("| {id} |")));
            let is_closed = place + 1 < self.ids.len();
            self.check(!is_closed || said == "| f", "2: a closed id has no such outcome");
            self.check(!self.failed.contains(&id) || !is_saved, "2: it has failed, and is saved");
            self.check((said == "| t") == is_saved, "3: it is wrong about success");
            self.check(self.said.get(&id).is_none_or(|it| *it == said), "3: it has changed");
            if said != "| NULL" {
                self.said.insert(id, said);
            }
        }
    }

    async fn live(&mut self) {
        for _ in 0..8 {
            while self.happens(0.55) {
                self.change(false).await;
            }
            if self.happens(0.3) {
                self.read_under_id().await;
            }
            match self.happens(0.25).then(|| self.stalled.pop()).flatten() {
                Some(stalled) => self.commit(stalled).await,
                None => self.attempt().await,
            };
            self.check_outcome().await;
        }
        self.is_quiet = true;
        // Three are enough, unless a busy machine costs some their locks.
        let mut tries = 0;
        while self.attempt().await == End::Cut {
            tries += 1;
            self.check(tries < 30, "5: it never ends");
        }
        while let Some(stalled) = self.stalled.pop() {
            self.commit(stalled).await;
        }
        self.check_outcome().await;
    }
}

#[tokio::test]
async fn a_request_id_keeps_its_invariants() {
    try_programs(false).await;
}

#[tokio::test]
async fn a_request_id_keeps_them_when_a_busy_lock_sends_tries_different_ways() {
    try_programs(true).await;
}

/// `TRIES_SEEDS` asks for more.
async fn try_programs(has_branches: bool) {
    let seeds = std::env::var("TRIES_SEEDS").map_or(300, |it| it.parse().unwrap());
    let cluster = &Cluster::start();
    let other = &mut cluster.session(0, "admin").await;
    other.query(TABLES).await.unwrap();
    let (mut committed, mut failed, mut moved_on) = (0, 0, 0);
    for seed in 0..seeds {
        other
            .query("UPDATE slot SET taken = 0; UPDATE clock SET n = 0; DELETE FROM saved")
            .await
            .unwrap();
        let (mut rng, changes_schema) = (ChaCha8Rng::seed_from_u64(seed), seed % 4 == 3);
        let (mut program, mut rival) = (program(&mut rng), None);
        if has_branches {
            add_branches(&mut program, &mut rng);
            rival = Some(cluster.session(0, "admin").await);
        }
        let mut request = Request {
            cluster,
            other,
            rival,
            program,
            rng,
            ids: vec![format!("seed {seed}")],
            changes_schema,
            is_quiet: false,
            states: vec![State::default()],
            stalled: Vec::new(),
            committed: None,
            failed: BTreeSet::new(),
            reserved: BTreeSet::new(),
            said: BTreeMap::new(),
            story: Vec::new(),
        };
        for _ in 0..3 {
            request.change(false).await;
        }
        request.live().await;
        committed += u64::from(request.committed.is_some());
        failed += u64::from(!request.failed.is_empty());
        moved_on += u64::from(request.committed.is_some() && request.ids.len() > 1);
    }
    let counts = [committed, failed, moved_on];
    assert!(counts.iter().all(|&count| count > seeds / 10), "{counts:?} of {seeds}");
}

//! One projection process's readers, their batches, and the agent that keeps those safe.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::rc::Rc;

use daybook_format::protocol::ToLog;
use daybook_format::witness::{Chunk, FromWitness};
use daybook_format::{LogId, Time};
use daybook_projection::ReadAt;
use daybook_witness::{Agent, BarrierId, Census, Effect, Task};
use rand::Rng;

use super::Witnessing;
use super::entries::{Committer, gap, insert, key_of_batch};
use crate::check::Checker;
use crate::world::World;

const MOST_BARRIERS: usize = 2;

pub struct Recorder {
    agent: Agent,
    checker: Rc<RefCell<Checker>>,
    /// The batch that is being filled, and when it began.
    filling: Option<(Vec<u8>, Time)>,
    is_committing: bool,
    /// The records whose answers wait. Each is one chunk, and the last is the latest.
    waiting: VecDeque<u64>,
    /// How many are under way, and what each must show once its copies are gathered.
    barriers: (usize, BTreeMap<BarrierId, BTreeSet<u64>>),
}

impl Recorder {
    /// Call whenever more may be safe, while the stream that made it so is still the one in use.
    fn answer(&mut self) {
        let (writer, mut checker) = (self.agent.writer(), self.checker.borrow_mut());
        let safe = self.waiting.len() - (writer.end() - writer.safe()) as usize;
        for record in self.waiting.drain(..safe) {
            let is_witnessed = checker.records.answered(record, writer.stream().map(|it| it.epoch));
            let outcome = if is_witnessed { "record-witnessed" } else { "record-committed-first" };
            *checker.outcomes.entry(outcome).or_default() += 1;
        }
    }
}

impl World {
    pub fn new_recorder(&mut self) -> Option<Rc<RefCell<Recorder>>> {
        let timing = self.profile.witnessing.filter(|_| self.profile.sql.is_none())?.timing;
        Some(Rc::new(RefCell::new(Recorder {
            agent: Agent::new(String::new(), self.rng.random(), self.profile.logs, timing),
            checker: self.checker.clone(),
            filling: None,
            is_committing: false,
            waiting: VecDeque::new(),
            barriers: Default::default(),
        })))
    }

    fn recorder(&self, index: usize) -> Option<(Rc<RefCell<Recorder>>, Witnessing)> {
        self.projections[index].recorder.clone().zip(self.profile.witnessing)
    }

    fn spawn_committer<F>(&mut self, index: usize, task: impl FnOnce(Committer) -> F)
    where
        F: Future<Output = ()> + 'static,
    {
        self.spawn(index, |projection, around| task(Committer(projection, around)));
    }

    /// A client reads, and may ask who has looked. A paused process takes no client.
    pub fn record_read(&mut self, index: usize) {
        let Some((shared, witnessing)) = self.recorder(index) else { return };
        let machine = &self.projections[index].machine;
        if machine.held.is_some() {
            return;
        }
        let (now, record) =
            (machine.clocks(self.now).time, self.checker.borrow_mut().records.make());
        let mut recorder = shared.borrow_mut();
        let opens_batch = recorder.filling.is_none();
        let mut bytes = if opens_batch { key_of_batch(record) } else { Vec::new() };
        bytes.extend(record.to_be_bytes());
        recorder.filling.get_or_insert((Vec::new(), now)).0.extend(&bytes);
        recorder.agent.push(now, Chunk { opens_batch, bytes: bytes.into() });
        recorder.waiting.push_back(record);
        let asks = self.rng.random_bool(witnessing.barriers) && recorder.barriers.0 < MOST_BARRIERS;
        drop(recorder);
        if asks {
            self.ask_who_looked(index);
        }
        self.step_recorder(index);
    }

    pub fn ask_who_looked(&mut self, index: usize) {
        let Some((shared, _)) = self.recorder(index) else { return };
        shared.borrow_mut().barriers.0 += 1;
        let owed = self.checker.borrow().records.owed();
        self.spawn_committer(index, async move |committer| {
            let fresh = committer.census(ReadAt::Fresh).await;
            let recorder = &mut *shared.borrow_mut();
            recorder.barriers.1.insert(recorder.agent.begin_barrier(&fresh), owed);
        });
    }

    /// Whether some client there still waits to learn who looked.
    pub fn is_at_barrier(&self, index: usize) -> bool {
        self.recorder(index).is_some_and(|(recorder, _)| recorder.borrow().barriers.0 > 0)
    }

    pub fn hear_witness(&mut self, index: usize, from: LogId, message: FromWitness) {
        let Some((recorder, _)) = self.recorder(index) else { return };
        let (mut recorder, machine) = (recorder.borrow_mut(), &self.projections[index].machine);
        recorder.agent.hear(machine.clocks(self.now).time, from, message);
        recorder.answer();
    }

    pub fn step_recorder(&mut self, index: usize) {
        let Some((shared, witnessing)) = self.recorder(index) else { return };
        let (node, mut effects) = (&self.projections[index], Vec::new());
        let (now, mut recorder) = (node.machine.clocks(self.now), shared.borrow_mut());
        if now.time >= recorder.agent.next_beat()
            && let Some(Ok(census)) = node.projection().map(|it| Census::read(&it.view().latest()))
        {
            recorder.agent.observe(census);
        }
        recorder.agent.flush(now, &mut effects);
        let is_late = recorder.agent.patience_ends().is_some_and(|end| end <= now.time);
        let may_commit = !recorder.is_committing;
        let is_due = |began: Time| may_commit && (is_late || began + witnessing.linger <= now.time);
        if let Some((batch, _)) = recorder.filling.take_if(|(_, began)| is_due(*began)) {
            recorder.is_committing = true;
            let (shared, floor) = (shared.clone(), recorder.agent.writer().end());
            self.spawn_committer(index, async move |committer| {
                committer.transact(|txn| insert(txn, &batch)).await;
                let recorder = &mut *shared.borrow_mut();
                recorder.agent.commit(floor);
                recorder.is_committing = false;
                recorder.answer();
            });
        }
        drop(recorder);
        effects.into_iter().for_each(|effect| self.perform(index, shared.clone(), effect));
    }

    fn perform(&mut self, index: usize, recorder: Rc<RefCell<Recorder>>, effect: Effect) {
        match effect {
            Effect::Send(to, message) => {
                let message = daybook_projection::Effect::ToLog(to, ToLog::Witness(message));
                self.send_from_projection(index, message);
            }
            Effect::Run(Task::Open(opening, drawn)) => {
                self.spawn_committer(index, async move |committer| {
                    let at = committer.transact(|txn| opening.write(txn, drawn)).await;
                    let census = committer.census(ReadAt::AtLeast(at)).await;
                    recorder.borrow_mut().agent.opened(census);
                })
            }
            Effect::Run(Task::Seal(stream, findings)) => {
                self.spawn_committer(index, async move |committer| {
                    let sealed = committer.transact(|txn| match stream.seal(txn)? {
                        true if findings.has_gap => insert(txn, &gap(stream.epoch)),
                        true => findings.batches.iter().try_for_each(|batch| insert(txn, batch)),
                        false => Ok(()),
                    });
                    sealed.await;
                })
            }
            Effect::Gathered(id, batches) => self.spawn_committer(index, async move |committer| {
                for batch in &batches {
                    committer.transact(|txn| insert(txn, batch)).await;
                }
                let fresh = committer.census(ReadAt::Fresh).await;
                let Recorder { barriers, checker, .. } = &mut *recorder.borrow_mut();
                let (owed, mut checker) = (barriers.1.remove(&id), checker.borrow_mut());
                checker.records.expect_shown(&owed.expect("it is gathered once"), fresh.at);
                *checker.outcomes.entry("barrier").or_default() += 1;
                barriers.0 -= 1;
            }),
        }
    }
}

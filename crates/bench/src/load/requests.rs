//! What one lane's pharmacies and auditors ask for.

use rand::Rng;
use rand_distr::Zipf;
use rand_xoshiro::Xoshiro256PlusPlus;
use serde::{Deserialize, Serialize};

use super::{Busy, Plan, Position, Rx, Serial};

/// A prime above any row count. Multiplying by it permutes ranks, so busy rows are not neighbours.
const SPREAD: u64 = 4_294_967_291;

/// Ordered by how surely a write can be recognised afterwards, the surest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WriteKind {
    Dispense,
    Prescribe,
    Change,
    /// `SET fills = fills + 1` with no dispensing.
    Bump,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Write {
    pub serial: Serial,
    pub rx: Rx,
    pub kind: WriteKind,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    Prescription(Rx),
    /// All prescriptions of the patient who has this one.
    Patient(Rx),
    History(Rx),
}

pub struct Requests<'a> {
    plan: &'a Plan,
    ranks: Zipf<f64>,
    /// Lanes take turns with numbers, so no two make the same row or serial.
    pub next_rx: u32,
    pub next_serial: Serial,
    writes: Xoshiro256PlusPlus,
    questions: Xoshiro256PlusPlus,
    positions: Xoshiro256PlusPlus,
}

impl<'a> Requests<'a> {
    pub fn new(plan: &'a Plan, lane: u32) -> Self {
        Self {
            plan,
            ranks: Zipf::new(plan.marks.preloaded.into(), plan.load.zipf)
                .expect("the row count and the exponent were validated"),
            next_rx: plan.marks.next_rx + lane,
            next_serial: Serial(plan.marks.next_serial.0 + u64::from(lane)),
            writes: plan.rng(lane, "writes"),
            questions: plan.rng(lane, "questions"),
            positions: plan.rng(lane, "positions"),
        }
    }

    /// The next write, and the busy-row rule that made it, if one did.
    pub fn write(&mut self) -> (Write, Option<Busy>) {
        let serial = self.next_serial;
        self.next_serial.0 += u64::from(self.plan.lanes());
        let busy = self.plan.load.busy.filter(|busy| self.writes.random_bool(busy.share));
        let (kind, rx) = match (busy, self.writes.random_range(0..100)) {
            (Some(busy), _) => (busy.kind, Rx::BUSY),
            (None, 0..65) => (WriteKind::Dispense, self.popular()),
            (None, 65..85) => (WriteKind::Prescribe, self.fresh()),
            (None, _) => (WriteKind::Change, self.popular()),
        };
        (Write { serial, rx, kind }, busy)
    }

    pub fn question(&mut self) -> Question {
        let load = &self.plan.load;
        let rx = if load.audit_busy_row {
            Rx::BUSY
        } else {
            Rx(self.questions.random_range(0..self.next_rx))
        };
        match self.questions.random_range(0..100) {
            _ if load.single_lookups => Question::Prescription(rx),
            0..90 => Question::Prescription(rx),
            90..99 => Question::Patient(rx),
            _ => Question::History(rx),
        }
    }

    /// A position drawn evenly from the retained history.
    pub fn position(&mut self, latest: Position) -> Position {
        Position(self.positions.random_range(self.plan.oldest_retained(latest).0..=latest.0))
    }

    fn popular(&mut self) -> Rx {
        let rank = self.writes.sample(self.ranks) as u64;
        Rx((rank * SPREAD % u64::from(self.plan.marks.preloaded)) as u32)
    }

    fn fresh(&mut self) -> Rx {
        let rx = Rx(self.next_rx);
        self.next_rx =
            rx.0.checked_add(self.plan.lanes()).expect("over four billion prescriptions");
        rx
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;
    use crate::load::Flow;

    fn writes(plan: &Plan, lane: u32) -> Vec<Write> {
        let mut requests = Requests::new(plan, lane);
        (0..100_000).map(|_| requests.write().0).collect()
    }

    #[test]
    fn the_mix_and_the_skew_are_as_specified() {
        let writes = writes(&Plan::example(1000, Flow::NONE), 0);
        let percent = |kind| (writes.iter().filter(|w| w.kind == kind).count() + 500) / 1000;
        let kinds = [WriteKind::Dispense, WriteKind::Prescribe, WriteKind::Change];
        assert_eq!(kinds.map(percent), [65, 20, 15]);

        let mut hits = BTreeMap::<Rx, f64>::new();
        for write in writes.iter().filter(|w| w.kind != WriteKind::Prescribe) {
            *hits.entry(write.rx).or_default() += 1.0 / 80_000.0;
        }
        let busiest = hits.values().copied().fold(0.0, f64::max);
        let expected = 1.0 / (1..=1000).map(|rank| f64::from(rank).powf(-0.8)).sum::<f64>();
        assert!((busiest / expected - 1.0).abs() < 0.05, "{busiest} against {expected}");
        assert_eq!(hits.len(), 1000);
    }

    #[test]
    fn lanes_repeat_themselves_and_never_each_other() {
        let plan = Plan { machines: 2, ..Plan::example(1000, Flow::NONE) };
        assert_eq!(writes(&plan, 1), writes(&plan, 1));
        let (mut serials, mut created) = (BTreeSet::new(), BTreeSet::new());
        for write in [writes(&plan, 0), writes(&plan, 1)].concat() {
            assert!(serials.insert(write.serial));
            assert!(write.kind != WriteKind::Prescribe || created.insert(write.rx));
        }
    }
}

//! When one lane's requests are due. The backlog of an open loop is only a time in the past.

use rand::Rng;
use rand_distr::Exp1;
use rand_xoshiro::Xoshiro256PlusPlus;

use super::{Flow, Micros, Phase, Plan, SECOND};

/// A request still unsent this long after its phase ended is given up.
const GRACE: Micros = 2 * SECOND;

pub enum Arrivals {
    Open(Poisson),
    Closed { end: Micros, left: u64 },
}

pub struct Poisson {
    /// The phases that have not ended, the current one last.
    phases: Vec<Phase>,
    phase_start: Micros,
    lanes: f64,
    /// Invariant: inside the current phase, if there is one.
    due: f64,
    rng: Xoshiro256PlusPlus,
}

impl Arrivals {
    pub fn new(plan: &Plan, flow: &Flow, lane: u32, purpose: &str) -> Self {
        match flow {
            Flow::Closed { seconds, requests } => {
                Self::Closed { end: seconds * SECOND, left: plan.share(*requests, lane) }
            }
            Flow::Open(phases) => {
                let mut poisson = Poisson {
                    phases: phases.iter().rev().copied().collect(),
                    phase_start: 0,
                    lanes: plan.lanes().into(),
                    due: 0.0,
                    rng: plan.rng(lane, purpose),
                };
                poisson.advance();
                Self::Open(poisson)
            }
        }
    }

    /// When the next request is or was due, unless there are no more.
    pub fn peek(&self, now: Micros) -> Option<Micros> {
        match self {
            Self::Open(poisson) => poisson.phase_end().map(|_| poisson.due as Micros),
            Self::Closed { end, left } => (now < *end && *left > 0).then_some(now),
        }
    }

    /// Takes the next request if it is due, and returns when it was.
    pub fn take_due(&mut self, now: Micros) -> Option<Micros> {
        let due = self.peek(now).filter(|due| *due <= now)?;
        match self {
            Self::Open(poisson) => poisson.advance(),
            Self::Closed { left, .. } => *left -= 1,
        }
        Some(due)
    }

    /// Takes the next request if it is too late to send it.
    pub fn take_expired(&mut self, now: Micros) -> Option<Micros> {
        match self {
            Self::Open(poisson) if poisson.phase_end()? + GRACE < now => self.take_due(now),
            _ => None,
        }
    }
}

impl Poisson {
    fn phase_end(&self) -> Option<Micros> {
        Some(self.phase_start + self.phases.last()?.seconds * SECOND)
    }

    fn advance(&mut self) {
        while let (Some(phase), Some(end)) = (self.phases.last(), self.phase_end()) {
            if phase.rate > 0 {
                let mean_gap = f64::from(SECOND) * self.lanes / phase.rate as f64;
                self.due += mean_gap * self.rng.sample::<f64, _>(Exp1);
                if self.due < end.into() {
                    return;
                }
            }
            self.phases.pop();
            (self.phase_start, self.due) = (end, end.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn arrivals(phases: &[(u64, u32)]) -> Arrivals {
        let flow =
            Flow::Open(phases.iter().map(|&(rate, seconds)| Phase { rate, seconds }).collect());
        Arrivals::new(&Plan::example(1, Flow::NONE), &flow, 0, "test")
    }

    #[test]
    fn a_stalled_client_still_owes_every_request_from_its_due_time() {
        let mut arrivals = arrivals(&[(0, 1), (10_000, 2)]);
        assert_eq!(arrivals.take_due(SECOND - 1), None);
        let due: Vec<_> = std::iter::from_fn(|| arrivals.take_due(4 * SECOND)).collect();
        assert!((19_500..20_500).contains(&due.len()), "{}", due.len());
        assert!(due.is_sorted() && due[0] >= SECOND && due[0] < SECOND + 2000);
        assert_eq!(arrivals.peek(0), None);
    }

    #[test]
    fn only_the_backlog_of_a_past_phase_expires() {
        let mut arrivals = arrivals(&[(100, 1), (100, 10)]);
        assert_eq!(arrivals.take_expired(SECOND + GRACE), None);
        let expired: Vec<_> = std::iter::from_fn(|| arrivals.take_expired(9 * SECOND)).collect();
        assert!(expired.len() > 50 && expired.iter().all(|due| *due < SECOND));
        assert!(arrivals.peek(0).unwrap() >= SECOND);
    }
}

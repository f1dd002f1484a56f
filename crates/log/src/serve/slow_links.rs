//! Which projections hear the queue's answers late.
//!
//! A projection says every 100 ms which answers it still awaits. So the reminders that come after an
//! answer time the link alone, without a transaction's work or the wait for a quorum.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use daybook_format::queue::Note;
use daybook_format::{Position, Time};

use super::queue::PlaceName;

/// A link is slow if an answer is still awaited this long after it left.
const SLOW: Duration = Duration::from_millis(250);
/// And for this many reminders, since a projection that was only paused sends one.
const REMINDERS: u32 = 3;
/// It is no longer slow once this many answers in a row have had one reminder at most.
const QUICK_ANSWERS: usize = 2;
/// Or once it has given no sign for this long.
const REMEMBERED: Duration = Duration::from_secs(60);
/// Of one link's answers, one in this time is followed.
const SAMPLE_EVERY: Duration = Duration::from_millis(100);
const MAX_SAMPLES: usize = 16;

#[derive(Debug)]
struct Sample {
    place: u64,
    step: u32,
    sent: Time,
    reminders: u32,
}

#[derive(Debug, Default)]
pub struct SlowLinks {
    /// For each link, the oldest first.
    samples: BTreeMap<Position, VecDeque<Sample>>,
    /// When each slow link last showed it.
    slow: BTreeMap<Position, Time>,
}

impl SlowLinks {
    pub fn contains(&self, link: Position) -> bool {
        self.slow.contains_key(&link)
    }

    pub fn note_answer(&mut self, (link, place): PlaceName, step: u32, now: Time) {
        let samples = self.samples.entry(link).or_default();
        if samples.back().is_none_or(|last| now.since(last.sent) >= SAMPLE_EVERY)
            && !samples.iter().any(|it| (it.place, it.step) == (place, step))
        {
            if samples.len() == MAX_SAMPLES {
                samples.pop_front();
            }
            samples.push_back(Sample { place, step, sent: now, reminders: 0 });
        }
    }

    pub fn hear(&mut self, link: Position, note: &Note, now: Time) {
        let mut samples = self.samples.get_mut(&link).into_iter().flatten();
        match *note {
            Note::Keep { place, awaited: Some(step) } => {
                let Some(sample) = samples.find(|it| (it.place, it.step) == (place, step)) else {
                    return;
                };
                sample.reminders = sample.reminders.saturating_add(1);
                if sample.reminders >= REMINDERS && now.since(sample.sent) >= SLOW {
                    self.slow.insert(link, now);
                }
            }
            Note::Join { .. } if self.slow.contains_key(&link) => {
                let judged = samples.rev().filter(|it| now.since(it.sent) >= SLOW);
                if judged.take_while(|it| it.reminders <= 1).count() >= QUICK_ANSWERS {
                    self.slow.remove(&link);
                }
            }
            _ => {}
        }
    }

    pub fn relink(&mut self, earlier: Position, link: Position) {
        self.samples.remove(&earlier);
        let shown = self.slow.remove(&earlier);
        self.slow.extend(shown.map(|shown| (link, shown)));
    }

    pub fn expire(&mut self, now: Time) {
        let is_recent = |time: Time| now.since(time) < REMEMBERED;
        self.slow.retain(|_, shown| is_recent(*shown));
        self.samples.retain(|_, samples| samples.back().is_some_and(|last| is_recent(last.sent)));
    }
}

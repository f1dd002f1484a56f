//! What the witnesses have lately said of themselves.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::witness::{Epoch, Life};
use daybook_format::{LogId, Time};

use crate::Stream;

/// A witness that has not answered for this long is left out of new streams.
const MEMORY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Roll(BTreeMap<LogId, Report>);

#[derive(Debug)]
struct Report {
    at: Time,
    life: Life,
    silent: Vec<Epoch>,
}

impl Roll {
    pub fn hear(&mut self, now: Time, from: LogId, life: Life, silent: Vec<Epoch>) {
        self.0.insert(from, Report { at: now, life, silent });
    }

    pub fn forget_old(&mut self, now: Time) {
        self.0.retain(|_, report| now.since(report.at) < MEMORY);
    }

    /// The lives for a new stream, if they are a majority.
    pub fn lives(&self, logs: u8) -> Option<Vec<Option<Life>>> {
        let life = |id| self.0.get(&LogId(id)).map(|report| report.life);
        (self.0.len() > usize::from(logs) / 2).then(|| (0..logs).map(life).collect())
    }

    /// Whether a witness that answers could not acknowledge this stream.
    pub fn has_stranger_to(&self, stream: &Stream) -> bool {
        self.0.iter().any(|(log, report)| stream.life_of(*log) != Some(report.life))
    }

    /// Whether its writer is known to reach no majority. Witnesses that cannot be heard from here
    /// count for the writer, so a projection that is cut off suspects nobody.
    pub fn has_lost_writer_of(&self, stream: &Stream) -> bool {
        let is_silent = |log| self.0.get(&log).is_some_and(|it| it.silent.contains(&stream.epoch));
        stream.named().filter(|(log, _)| !is_silent(*log)).count() < stream.majority()
    }
}

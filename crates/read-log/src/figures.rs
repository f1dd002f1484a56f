//! What an operator can see of a projection's use of witnesses.

use std::time::Duration;

use crate::ReadLog;

#[derive(Clone, Copy, Debug, Default)]
pub struct WitnessFigures {
    /// The witnesses that its stream names, or 0 if it has none.
    pub witnesses: usize,
    /// Chunks of records that have become safe, and how long they took in all.
    pub chunks: u64,
    pub waited: Duration,
    /// Those whose commit came before a majority of witnesses did.
    pub chunks_committed_first: u64,
    /// Other processes' streams that it has recovered, whether or not it was the first to.
    pub recoveries: u64,
}

impl ReadLog {
    pub fn witness_figures(&self) -> WitnessFigures {
        let Some(witnessed) = &self.witnessed else { return WitnessFigures::default() };
        let state = witnessed.state.lock();
        let witnesses = state.agent.writer().stream().map_or(0, |it| it.named().count());
        WitnessFigures { witnesses, ..state.figures }
    }
}

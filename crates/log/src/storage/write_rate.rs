//! How fast the log grows, which a receiver that is behind must outrun.

use std::time::Duration;

use daybook_format::Time;

const PERIOD: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct WriteRate {
    since: Time,
    /// Committed since then.
    pub bytes: u64,
    pub bytes_per_second: u64,
}

impl WriteRate {
    pub fn advance(&mut self, now: Time) {
        let period = now.since(self.since);
        if period >= PERIOD {
            let latest = (std::mem::take(&mut self.bytes) as f64 / period.as_secs_f64()) as u64;
            (self.since, self.bytes_per_second) = (now, self.bytes_per_second.midpoint(latest));
        }
    }
}

//! How fast the log grows, which a receiver that is behind must outrun.

use std::time::Duration;

use daybook_format::Time;

const PERIOD: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct WriteRate {
    /// Committed since the replica started.
    pub bytes: u64,
    /// When the period began, and `bytes` then.
    since: (Time, u64),
    pub bytes_per_second: u64,
}

impl WriteRate {
    pub fn advance(&mut self, now: Time) {
        let period = now.since(self.since.0);
        if period >= PERIOD {
            let latest = ((self.bytes - self.since.1) as f64 / period.as_secs_f64()) as u64;
            self.since = (now, self.bytes);
            self.bytes_per_second = self.bytes_per_second.midpoint(latest);
        }
    }
}

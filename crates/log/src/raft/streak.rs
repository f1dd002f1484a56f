//! Acting on a condition only once it has lasted.

use std::time::Duration;

use daybook_format::Time;

/// Since when something has been so without a break.
#[derive(Debug, Default)]
pub struct Streak(Option<Time>);

impl Streak {
    /// Notes whether it is so now. Returns true each time that it has been for another `length`.
    pub fn reaches(&mut self, length: Duration, now: Time, is_so: bool) -> bool {
        self.0 = is_so.then(|| self.0.unwrap_or(now));
        self.0.take_if(|since| now.since(*since) >= length).is_some()
    }
}

//! Asking the other replicas for entries that cannot be read here.

use std::time::Duration;

use daybook_format::Time;

use crate::Config;
use crate::driver::Outbox;
use crate::message::{Fetch, Message};

/// The wait doubles this many times, in case the answer is merely large.
const MAX_DOUBLINGS: u32 = 3;

/// One question, put to every peer until one answers.
#[derive(Debug)]
pub struct Fetcher {
    pub fetch: Fetch,
    tries: u32,
    asked: Time,
    due: Time,
}

impl Fetcher {
    pub fn new(fetch: Fetch) -> Self {
        Self { fetch, tries: 0, asked: Time::default(), due: Time::default() }
    }

    /// Whether it has waited long enough that other work should have a turn.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.tries > MAX_DOUBLINGS && now >= self.due
    }

    /// Cuts the present wait to the shortest.
    pub fn hurry(&mut self, config: &Config) {
        self.due = self.due.min(self.asked + config.timing.retry);
    }

    pub fn ask_if_due(&mut self, now: Time, config: &Config, out: &mut Outbox) {
        if now >= self.due {
            (self.asked, self.due) = (now, now + self.wait(config));
            self.tries += 1;
            config.peers().for_each(|peer| out.peer(peer, Message::Fetch(self.fetch)));
        }
    }

    fn wait(&self, config: &Config) -> Duration {
        config.timing.retry * (1 << self.tries.min(MAX_DOUBLINGS))
    }
}

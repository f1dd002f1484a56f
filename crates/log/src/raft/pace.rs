//! How quickly one term's leader gets long batches to this follower.
//!
//! No ping passes one, so round trips cannot tell a leader whose link has failed from a cluster whose
//! links are all slow. What the same leader managed before can.

use std::time::Duration;

use daybook_format::Time;

/// A batch that takes this much longer than it would at a fair rate is crawling.
const SLACK: Duration = Duration::from_secs(2);
const FAIR_BYTES_PER_SECOND: f64 = 8e6;
/// A rate has fallen once it is under this share of the last batch's.
const FALLEN: f64 = 0.25;
/// A transport gives no sign of a message that takes less than about this.
const UNSEEN: Duration = Duration::from_millis(40);

#[derive(Debug, Default)]
pub struct Pace {
    arriving: Option<Arriving>,
    /// That of the last long batch, in bytes a second.
    last_rate: Option<f64>,
    /// How many long batches in a row have crawled.
    crawls: u32,
}

#[derive(Clone, Copy, Debug)]
struct Arriving {
    since: Time,
    /// On the wire, in the pieces that have come, and in the one that is coming.
    whole_bytes: usize,
    next_bytes: usize,
}

impl Arriving {
    fn rate(self, now: Time) -> f64 {
        (self.whole_bytes + self.next_bytes) as f64 / (now.since(self.since) + UNSEEN).as_secs_f64()
    }

    fn is_crawling(self, now: Time) -> bool {
        let fair = (self.whole_bytes + self.next_bytes) as f64 / FAIR_BYTES_PER_SECOND;
        now.since(self.since) >= SLACK + Duration::from_secs_f64(fair)
    }
}

impl Pace {
    fn arriving(&mut self, since: Time) -> &mut Arriving {
        self.arriving.get_or_insert(Arriving { since, whole_bytes: 0, next_bytes: 0 })
    }

    /// Part of a long message of `bytes` has come.
    pub fn hear_bytes(&mut self, now: Time, bytes: usize) {
        self.arriving(now).next_bytes = bytes;
    }

    pub fn hear_piece(&mut self, now: Time, bytes: usize) {
        let arriving = self.arriving(now);
        (arriving.whole_bytes, arriving.next_bytes) = (arriving.whole_bytes + bytes, 0);
    }

    /// The last piece has come. Returns whether this batch is long, and crawled as the last did.
    pub fn end_batch(&mut self, now: Time, long_bytes: usize) -> bool {
        let Some(batch) = self.arriving.take().filter(|it| it.whole_bytes >= long_bytes) else {
            return false;
        };
        self.last_rate = Some(batch.rate(now));
        self.crawls = if batch.is_crawling(now) { self.crawls.saturating_add(1) } else { 0 };
        self.crawls > 1
    }

    /// Whether a batch is crawling now, where the last came far more quickly.
    pub fn has_fallen(&self, now: Time) -> bool {
        let both = self.arriving.zip(self.last_rate);
        both.is_some_and(|(batch, last)| batch.is_crawling(now) && batch.rate(now) < last * FALLEN)
    }
}

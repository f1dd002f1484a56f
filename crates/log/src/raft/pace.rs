//! How quickly one term's leader gets long batches to this follower.
//!
//! No ping passes one, so round trips cannot tell a leader whose link has failed from a cluster whose
//! links are all slow. What the same leader managed before can, unless they all turn slow at once.

use std::time::Duration;

use daybook_format::Time;

/// A batch that takes this much longer than it would at a fair rate is crawling.
const SLACK: Duration = Duration::from_secs(2);
const FAIR_BYTES_PER_SECOND: f64 = 8e6;
/// A rate has fallen once it is under this share of the last batch's.
const FALLEN: f64 = 0.25;
/// The default wait limit. A change of leader starts a batch again, so one that is due sooner may finish.
const BEARABLE: Duration = Duration::from_secs(5);
/// A piece that takes this long is not waited for, to learn when its batch is due.
const LONGEST_PIECE: Duration = Duration::from_secs(3);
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
    next_since: Time,
    /// What the whole batch will take, at the rate of the pieces that have come.
    forecast: Duration,
}

impl Arriving {
    fn rate(self, now: Time) -> f64 {
        (self.whole_bytes + self.next_bytes) as f64 / (now.since(self.since) + UNSEEN).as_secs_f64()
    }

    fn is_crawling(self, now: Time) -> bool {
        let fair = (self.whole_bytes + self.next_bytes) as f64 / FAIR_BYTES_PER_SECOND;
        now.since(self.since) >= SLACK + Duration::from_secs_f64(fair)
    }

    fn is_bearable(self, now: Time) -> bool {
        self.forecast < BEARABLE && now.since(self.next_since) < LONGEST_PIECE
    }
}

impl Pace {
    fn arriving(&mut self, since: Time) -> &mut Arriving {
        let (whole_bytes, next_bytes, forecast) = Default::default();
        let first = Arriving { since, whole_bytes, next_bytes, next_since: since, forecast };
        self.arriving.get_or_insert(first)
    }

    /// Part of a long message of `bytes` has come.
    pub fn hear_bytes(&mut self, now: Time, bytes: usize) {
        self.arriving(now).next_bytes = bytes;
    }

    /// A piece of `bytes` has come, and with it `share` of its batch.
    pub fn hear_piece(&mut self, now: Time, bytes: usize, share: f64) {
        let arriving = self.arriving(now);
        (arriving.whole_bytes, arriving.next_bytes) = (arriving.whole_bytes + bytes, 0);
        let seconds = now.since(arriving.since).as_secs_f64() / share;
        arriving.forecast = Duration::try_from_secs_f64(seconds).unwrap_or_default();
        arriving.next_since = now;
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

    /// Whether a batch is crawling now and will be late, where the last came far more quickly.
    pub fn has_fallen(&self, now: Time) -> bool {
        let both = self.arriving.filter(|batch| !batch.is_bearable(now)).zip(self.last_rate);
        both.is_some_and(|(batch, last)| batch.is_crawling(now) && batch.rate(now) < last * FALLEN)
    }
}

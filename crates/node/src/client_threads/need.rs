//! How many threads of their own the writers and the readers need. It rises quickly and falls slowly.

use std::time::Duration;

use super::overload::Overload;

/// A thread's clients get more threads once it works for the share `busy` of the time. They give one
/// up once the others could do all the work in the share `easy`, for several reviews.
struct Limits {
    busy: f64,
    easy: f64,
}

/// All the work of the links' thread. It grows slowly, since the thread does more at each wake.
/// The way back has the higher limit, since the same work takes two threads a fifth longer than one.
const WITH_LINKS: Limits = Limits { busy: 0.8, easy: 0.9 };
/// Writers' own turns on that thread. With more, it falls behind whenever it has to share its core.
const WRITING_WITH_LINKS: Limits = Limits { busy: 0.34, easy: 0.3 };
/// Readers' own turns on that thread. Their records' messages come on top.
const READING_WITH_LINKS: Limits = Limits { busy: 0.25, easy: 0.2 };
const WRITERS: Limits = Limits { busy: 0.75, easy: 0.55 };
/// Readers wait for one sync together, and then queue for their thread, which has stood idle meanwhile.
const READERS: Limits = Limits { busy: 0.5, easy: 0.35 };
/// Readers whose turns take less of the links' thread stay there, whatever else fills it.
const FEW_READING: f64 = 0.15;
const EASY_REVIEWS: u32 = 10;
/// One review can find the links' thread full only because the machine stood still for a moment.
const FULL_REVIEWS: u32 = 2;

/// The share of the time for which each thread has worked since the last review.
pub struct Shares<'a> {
    pub links: f64,
    /// The same without its waits for a core, which another thread for readers would only add to.
    pub links_running: f64,
    /// The part of `links` that went to readers.
    pub links_reading: f64,
    /// Writers' turns, on whichever thread.
    pub writing: f64,
    pub writers: &'a [f64],
    /// The sum of `writers`, without their waits for a core.
    pub writers_running: f64,
    /// How long a writer waits for the slowest of the threads that have any.
    pub writers_wait: Duration,
    pub readers: &'a [f64],
}

pub struct Need {
    writers: Count,
    readers: Count,
    full_reviews: u32,
    overload: Overload,
}

impl Need {
    /// Takes the most that each may have.
    pub fn new(writers: usize, readers: usize) -> Self {
        let count = |most, limits| Count { threads: 0, most, limits, easy_reviews: 0 };
        let (writers, readers) = (count(writers, WRITERS), count(readers, READERS));
        Self { writers, readers, full_reviews: 0, overload: Overload::default() }
    }

    pub fn is_overloaded(&self) -> bool {
        self.overload.is_on()
    }

    /// Returns the writers' threads and the readers'. Those with none share the links' thread.
    /// Writers are the first to leave it, and the last to come back.
    pub fn review(&mut self, shares: Shares<'_>) -> (usize, usize) {
        let Shares { links, links_running, links_reading, writing, writers, readers, .. } = shares;
        // Writers would hold up many readers more than they gained.
        let has_few_readers = self.readers.threads == 0 && links_reading < READING_WITH_LINKS.busy;
        // Writers with fewer threads than they may have are not asking for all that they could get.
        let has_all = self.writers.threads == self.writers.most.max(1) && has_few_readers;
        self.overload.review(shares.writers_wait, has_all.then_some(shares.writers_running));
        if self.overload.must_share() && has_few_readers {
            self.writers.threads = 0;
            return (0, 0);
        }
        if self.writers.threads > 0 {
            let may_return = links_running + readers.iter().sum::<f64>() < READERS.easy;
            // Writers that have just been told to leave may still have filled the thread.
            let must_leave = links_running > READERS.busy && links_reading > FEW_READING;
            self.readers.review(readers, must_leave, may_return);
        }
        let is_full = links > WITH_LINKS.busy
            || links_reading > READING_WITH_LINKS.busy
            || writing > WRITING_WITH_LINKS.busy;
        self.full_reviews = if is_full { self.full_reviews + 1 } else { 0 };
        let may_return = self.readers.threads == 0
            && links_reading < READING_WITH_LINKS.easy
            && writing < WRITING_WITH_LINKS.easy
            && links + writing < WITH_LINKS.easy;
        self.writers.review(writers, self.full_reviews >= FULL_REVIEWS, may_return);
        (self.writers.threads, self.readers.threads)
    }
}

struct Count {
    threads: usize,
    most: usize,
    limits: Limits,
    easy_reviews: u32,
}

impl Count {
    /// The flags say whether they must leave the links' thread, and whether they may return to it.
    fn review(&mut self, own: &[f64], must_leave: bool, may_return: bool) {
        let Limits { busy, easy } = self.limits;
        let (work, is_full) = (own.iter().sum::<f64>(), own.iter().any(|&it| it > busy));
        let (is_busy, is_easy) = match self.threads {
            0 => (must_leave, false),
            1 => (is_full, may_return),
            threads => (is_full, work < easy * (threads - 1) as f64),
        };
        self.easy_reviews = if is_easy && !is_busy { self.easy_reviews + 1 } else { 0 };
        if is_busy {
            self.threads = self.most.min(self.threads + self.threads.div_ceil(2).max(1));
        } else if self.easy_reviews == EASY_REVIEWS {
            (self.threads, self.easy_reviews) = (self.threads - 1, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG_WAIT: Duration = Duration::from_millis(4);
    const IDLE: Shares<'_> = Shares {
        links: 0.0,
        links_running: 0.0,
        links_reading: 0.0,
        writing: 0.0,
        writers: &[],
        writers_running: 0.0,
        writers_wait: Duration::ZERO,
        readers: &[],
    };

    /// The threads in use after each review, for writes and reads that would each fill so many.
    fn follow(need: &mut Need, load: (f64, f64), reviews: usize) -> Vec<(usize, usize)> {
        follow_on(f64::INFINITY, need, load, reviews)
    }

    /// The same, if the writers' own threads can get only so many cores.
    fn follow_on(
        cores: f64,
        need: &mut Need,
        (writes, reads): (f64, f64),
        reviews: usize,
    ) -> Vec<(usize, usize)> {
        let review = |_| {
            let mut links = 0.05;
            let mut spread = |load: f64, threads: usize| {
                links += if threads == 0 { load } else { 0.0 };
                vec![(load / threads as f64).min(1.0); threads]
            };
            let links_reading = if need.readers.threads == 0 { reads.min(0.95) } else { 0.0 };
            let writers = &spread(writes, need.writers.threads);
            let readers = &spread(reads, need.readers.threads);
            let links = f64::min(links, 1.0);
            let is_full = *writers.first().unwrap_or(&links) == 1.0 && writes > 0.0;
            need.review(Shares {
                links,
                links_running: links,
                links_reading,
                writing: writes.min(writers.len().max(1) as f64),
                writers,
                writers_running: writers.iter().sum::<f64>().min(cores),
                writers_wait: if is_full { LONG_WAIT } else { Duration::ZERO },
                readers,
            })
        };
        (0..reviews).map(review).collect()
    }

    #[test]
    fn threads_follow_the_load_up_at_once_and_down_slowly() {
        let mut need = Need::new(8, 8);
        let mut writers = |load, reviews| {
            Vec::from_iter(follow(&mut need, (load, 0.0), reviews).iter().map(|it| it.0))
        };
        assert_eq!(writers(0.28, 3), [0, 0, 0]);
        assert_eq!(writers(3.0, 6), [0, 1, 2, 3, 5, 5]);
        assert_eq!(writers(20.0, 2), [8, 8]);
        let falling = writers(0.1, 80);
        assert_eq!([falling[8], falling[9], falling[78], falling[79]], [8, 7, 1, 0]);
    }

    #[test]
    fn writers_leave_the_links_thread_once_they_or_the_readers_take_their_share() {
        let settled = |load| follow(&mut Need::new(2, 2), load, 30)[29];
        assert_eq!([(0.28, 0.15), (0.35, 0.15), (0.1, 0.5)].map(settled), [(0, 0), (1, 0), (1, 1)]);
    }

    #[test]
    fn a_moment_s_rush_moves_no_writers() {
        let mut need = Need::new(2, 2);
        for load in [0.2, 2.0].repeat(10) {
            assert_eq!(follow(&mut need, (load, 0.0), 1), [(0, 0)]);
        }
    }

    #[test]
    fn readers_stay_with_the_links_however_many_write() {
        assert_eq!(
            follow(&mut Need::new(2, 2), (20.0, 0.2), 5)[1..],
            [(1, 0), (2, 0), (2, 0), (2, 0)]
        );
    }

    #[test]
    fn readers_stay_with_links_that_only_wait_for_a_core() {
        let mut need = Need::new(1, 2);
        let shares = || Shares { links: 0.9, links_running: 0.3, writers: &[1.0], ..IDLE };
        assert_eq!([(); 4].map(|()| need.review(shares()))[1..], [(1, 0); 3]);
    }

    #[test]
    fn a_few_readers_stay_with_links_that_writers_have_yet_to_leave() {
        let mut need = Need::new(1, 2);
        let shares = || Shares { links: 1.0, links_running: 0.9, links_reading: 0.08, ..IDLE };
        assert_eq!([(); 4].map(|()| need.review(shares()))[1..], [(1, 0); 3]);
    }

    #[test]
    fn many_readers_leave_the_links_last_and_come_back_first() {
        let mut need = Need::new(2, 2);
        assert_eq!(follow(&mut need, (0.0, 3.0), 5)[1..], [(1, 0), (1, 1), (1, 2), (1, 2)]);
        let mut falling = follow(&mut need, (0.1, 0.1), 40);
        falling.dedup();
        assert_eq!(falling, [(1, 2), (1, 1), (1, 0), (0, 0)]);
    }

    #[test]
    fn readers_get_a_second_thread_sooner_than_writers() {
        assert_eq!(follow(&mut Need::new(4, 4), (0.6, 0.6), 30)[29], (1, 2));
    }

    #[test]
    fn with_no_other_threads_all_stay_with_the_links() {
        assert_eq!(follow(&mut Need::new(0, 0), (5.0, 5.0), 3), [(0, 0); 3]);
    }

    #[test]
    fn writers_that_are_short_of_cores_share_the_links_thread_and_try_their_own_now_and_then() {
        let counts = follow_on(0.75, &mut Need::new(2, 2), (3.0, 0.1), 1000);
        let spells = Vec::from_iter(counts.chunk_by(|one, next| (one.0 == 0) == (next.0 == 0)));
        assert!(spells.len() > 10, "{counts:?}");
        assert!(counts.iter().filter(|it| it.0 == 0).count() > 900, "{counts:?}");
    }

    #[test]
    fn writers_keep_their_threads_if_those_have_cores_or_keep_up_or_leave_many_readers_room() {
        for (cores, load) in [(1.0, (3.0, 0.1)), (0.75, (0.9, 0.1)), (0.75, (3.0, 0.3))] {
            let counts = follow_on(cores, &mut Need::new(1, 2), load, 300);
            assert!(counts[2..].iter().all(|it| it.0 == 1), "{cores}, {load:?}: {counts:?}");
        }
    }

    #[test]
    fn writers_that_wait_long_for_threads_with_room_keep_them() {
        let mut need = Need::new(7, 7);
        let shares = || Shares {
            writing: 0.7,
            writers: &[0.7],
            writers_running: 0.6,
            writers_wait: LONG_WAIT,
            ..IDLE
        };
        assert_eq!([(); 20].map(|()| need.review(shares()))[1..], [(1, 0); 19]);
    }

    #[test]
    fn the_backlog_after_a_stall_is_no_overload_and_an_overload_ends_with_its_waits() {
        let mut need = Need::new(1, 1);
        let mut after = |writes, reviews| {
            let threads = follow_on(0.75, &mut need, (writes, 0.1), reviews)[reviews - 1].0;
            (need.is_overloaded(), threads)
        };
        assert_eq!([after(0.8, 9), after(2.0, 4), after(0.8, 1)], [(false, 1); 3]);
        assert_eq!([after(2.0, 5), after(0.8, 3)], [(true, 0), (false, 1)]);
    }

    #[test]
    fn a_steady_load_moves_no_connections() {
        let loads = || (0..60).map(|tenths| f64::from(tenths) / 10.0);
        for load in loads().flat_map(|writes| loads().map(move |reads| (writes, reads))) {
            let counts = follow(&mut Need::new(16, 16), load, 300);
            assert!(counts[100..].iter().all(|&count| count == counts[100]), "{load:?}");
        }
    }

    #[test]
    fn one_busy_connection_keeps_the_others_spread_out() {
        let mut need = Need::new(4, 4);
        follow(&mut need, (1.0, 0.0), 2);
        let shares = || Shares { writing: 1.0, writers: &[1.0, 0.0, 0.0, 0.0], ..IDLE };
        let counts: Vec<_> = (0..30).map(|_| need.review(shares()).0).collect();
        assert_eq!(counts[2..], [4; 28]);
    }
}

//! When a batch leaves for the log, unless it is hurried. Nothing here has a clock or does I/O.
//!
//! Every node stores every batch for ever, so few is cheap. Records that witnesses have are safe
//! already, and a query fetches them from there, so they can wait long for company.

use std::time::Duration;

use daybook_format::probe::reached;

use crate::Ticket;

/// Between looks at a waiting batch. A record that witnesses lack waits for two at most.
pub const LOOK_GAP: Duration = Duration::from_millis(100);
/// This leaves a second for the commit, so that a record is in the log within ten.
const LONGEST_WAIT: Duration = Duration::from_secs(9);
/// Half of what a witness can hold. While a stream is being replaced, it holds two copies.
const SHARED_BYTES: usize = 1 << 20;

/// What is known of the one batch that waits.
#[derive(Clone, Copy)]
pub struct Look {
    pub waited: Duration,
    /// Its last record.
    pub newest: Ticket,
    /// `None` if it has no stream, or some member expects every batch at once.
    pub witnessed: Option<AtWitnesses>,
}

#[derive(Clone, Copy)]
pub struct AtWitnesses {
    /// Every record up to this one has committed, or is with a majority of them.
    pub kept: Ticket,
    /// What they hold for this projection, by their own measure.
    pub held_bytes: usize,
    /// Those that have a stream.
    pub projections: usize,
    /// How many others have committed a start of the batch, to answer a query or seal a stream.
    pub pieces: usize,
}

#[derive(Default)]
pub struct Linger {
    /// The last record at the look before. Witnesses have had time to acknowledge it.
    seen: Option<Ticket>,
}

impl Linger {
    /// Call at each [`LOOK_GAP`].
    pub fn must_leave(&mut self, look: Look) -> bool {
        let Some(seen) = self.seen.replace(look.newest) else { return false };
        let may_wait = look.witnessed.is_some_and(|it| {
            it.kept >= seen
                && it.held_bytes < SHARED_BYTES / it.projections.max(1)
                // Each piece repeats the length of those before it.
                && it.pieces < 2
                && look.waited < LONGEST_WAIT
        });
        if may_wait {
            reached("batch-waits-at-witnesses");
        }
        !may_wait
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many milliseconds a batch leaves. It gains a record before each look, and `change`
    /// is given the look's number.
    fn leaves_at(change: impl Fn(u64, &mut Option<AtWitnesses>)) -> u64 {
        let mut linger = Linger::default();
        let must_leave = |&number: &u64| {
            let (kept, held_bytes, projections, pieces) = (Ticket(number - 1), 0, 12, 0);
            let mut witnessed = Some(AtWitnesses { kept, held_bytes, projections, pieces });
            change(number, &mut witnessed);
            let waited = LOOK_GAP * number as u32;
            linger.must_leave(Look { waited, newest: Ticket(number), witnessed })
        };
        100 * (1..1000).find(must_leave).unwrap()
    }

    fn leaves_with(change: impl Fn(u64, &mut AtWitnesses)) -> u64 {
        leaves_at(|number, it| change(number, it.as_mut().unwrap()))
    }

    #[test]
    fn a_batch_waits_long_though_its_newest_record_is_always_on_its_way() {
        assert_eq!(leaves_at(|_, _| {}), 9000);
    }

    #[test]
    fn a_record_that_witnesses_lack_waits_200_ms() {
        assert_eq!(leaves_at(|_, it| *it = None), 200);
        assert_eq!(leaves_with(|_, it| it.kept = Ticket(0)), 200);
        // The 31st record came just after 3 s.
        assert_eq!(leaves_with(|_, it| it.kept = it.kept.min(Ticket(30))), 3200);
    }

    #[test]
    fn a_batch_leaves_at_its_share_of_the_rings_but_never_before_200_ms() {
        assert_eq!(leaves_with(|number, it| it.held_bytes = number as usize * 10_000), 900);
        assert_eq!(leaves_with(|_, it| it.held_bytes = usize::MAX), 200);
    }

    #[test]
    fn a_batch_leaves_once_others_have_committed_two_pieces_of_it() {
        assert_eq!(leaves_with(|number, it| it.pieces = number as usize / 10), 2000);
    }
}

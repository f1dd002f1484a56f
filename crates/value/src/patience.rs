//! How long a read of the store may wait for bytes from another machine.
//!
//! The store is handed nothing. A long statement's thread goes by its [`Interrupt`], and a
//! connection's by the [`Client`] whose turn it is.

use std::cell::RefCell;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_runtime::{Instant, block_at_most};

use crate::Result;
use crate::interrupt::{self, Interrupt};

/// How often a waiting thread looks for a cancel.
pub const CHECK_GAP: Duration = Duration::from_millis(20);
/// A slow disk may take this long too, so no limit is shorter.
const LEAST: Duration = Duration::from_millis(250);

pub trait Client {
    /// What is left of its statement's wait limit.
    fn wait_left(&self) -> Duration;

    fn note_vain_wait(&self, waited: Duration);

    /// For the rest of its statement.
    fn interrupt(&self) -> Arc<Interrupt>;
}

thread_local! {
    static CLIENT: RefCell<Option<Arc<dyn Client>>> = const { RefCell::new(None) };
    /// Few turns wait, so it is made when one first does.
    static ITS_INTERRUPT: RefCell<Option<Arc<Interrupt>>> = const { RefCell::new(None) };
}

/// Runs one turn of a client's connection. Turns do not nest.
#[inline]
pub fn serving<T>(client: Arc<dyn Client>, turn: impl FnOnce() -> T) -> T {
    struct End;

    impl Drop for End {
        fn drop(&mut self) {
            CLIENT.set(None);
            ITS_INTERRUPT.set(None);
        }
    }

    CLIENT.set(Some(client));
    let _end = End;
    turn()
}

fn client() -> Option<Arc<dyn Client>> {
    CLIENT.with_borrow(Clone::clone)
}

/// The longest that one read may wait. Those that are answered are work, and take nothing off it.
pub(crate) fn wait_left() -> Duration {
    let of_thread = || interrupt::current().map_or(OWN_WAIT_LIMIT, |it| it.wait_limit);
    client().map_or_else(of_thread, |it| it.wait_left())
}

/// Fails if this thread's last wait was ended by a cancel or a timeout.
pub(crate) fn check() -> Result<()> {
    current_interrupt().map_or(Ok(()), |it| it.check())
}

fn current_interrupt() -> Option<Arc<Interrupt>> {
    interrupt::current().or_else(|| {
        let client = client()?;
        Some(
            ITS_INTERRUPT
                .with_borrow_mut(|it| it.get_or_insert_with(|| client.interrupt()).clone()),
        )
    })
}

/// That of one read.
pub struct Patience {
    began: Instant,
    limit: Duration,
    interrupt: Option<Arc<Interrupt>>,
}

impl Patience {
    pub fn begin() -> Self {
        Self {
            began: Instant::now(),
            limit: wait_left().max(LEAST),
            interrupt: current_interrupt(),
        }
    }

    pub fn is_for_client(&self) -> bool {
        self.interrupt.is_some()
    }

    pub fn has_ended(&self) -> bool {
        self.began.elapsed() >= self.limit
            || self.interrupt.as_ref().is_some_and(|it| it.check().is_err())
    }

    /// Blocks until `answer` comes, or `longest` has passed, or the patience ends.
    pub fn wait<F: Future>(&self, longest: Option<Duration>, answer: F) -> Option<F::Output> {
        let (asked, mut answer) = (Instant::now(), pin!(answer));
        while !self.has_ended() && longest.is_none_or(|longest| asked.elapsed() < longest) {
            if let Some(answer) = block_at_most(CHECK_GAP, &mut answer) {
                return Some(answer);
            }
        }
        None
    }
}

impl Drop for Patience {
    /// A statement may pass over a failed read and try again, which must not take as long again.
    fn drop(&mut self) {
        if let Some(client) = client().filter(|_| self.has_ended()) {
            client.note_vain_wait(self.began.elapsed());
        }
    }
}

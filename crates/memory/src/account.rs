//! One statement's total, and that of the whole process.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicIsize, AtomicUsize};

use crate::share::Member;

/// An account that holds no more than this is never refused for what the others hold.
const ASSURED_BYTES: usize = 2 << 20;

/// Invariant: the sum of every [`Held`], and of every [`Account`] that is above zero.
static PROCESS_BYTES: AtomicIsize = AtomicIsize::new(0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Allowance {
    /// What the account may hold at once.
    pub bytes: usize,
    /// What all the process's accounts may hold together.
    pub process_bytes: usize,
    /// What it may allocate in all, freed or not: a measure of its work.
    pub turnover_bytes: usize,
}

/// Which part of an [`Allowance`] was passed, with its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exceeded {
    #[error("the statement needs more than its {0} bytes of memory")]
    Account(usize),
    #[error("running statements need more than {0} bytes of memory")]
    Process(usize),
    #[error("this role's running statements need more than {0} bytes of memory")]
    Share(usize),
    #[error("the work has allocated more than {0} bytes")]
    Turnover(usize),
}

#[derive(Debug)]
pub struct Account {
    allowance: Allowance,
    /// Below zero if the work has freed what it did not allocate.
    bytes: AtomicIsize,
    turnover_bytes: AtomicUsize,
    is_crowded_out: AtomicBool,
    member: Option<Member>,
}

impl Account {
    #[inline]
    pub fn new(allowance: Allowance) -> Self {
        let (bytes, turnover_bytes, is_crowded_out) = Default::default();
        Self { allowance, bytes, turnover_bytes, is_crowded_out, member: Member::current() }
    }

    /// Runs `work` with this thread's allocations going to this account.
    #[inline]
    pub fn charge<T>(&self, work: impl FnOnce() -> T) -> T {
        crate::thread::working_for(Some(self), work)
    }

    /// What it holds, once no thread is working for it. Less than 4 KiB may count as nothing.
    pub fn bytes(&self) -> usize {
        self.bytes.load(Relaxed).max(0) as usize
    }

    pub fn is_past_turnover(&self) -> bool {
        self.turnover_bytes.load(Relaxed) > self.allowance.turnover_bytes
    }

    /// Whether it was last refused for what other accounts hold.
    pub fn is_crowded_out(&self) -> bool {
        self.is_crowded_out.load(Relaxed)
    }

    pub(crate) fn note_refusal(&self, why: Exceeded) {
        self.is_crowded_out
            .store(matches!(why, Exceeded::Process(_) | Exceeded::Share(_)), Relaxed);
    }

    /// Whether `more_bytes` would take it, its share or the process past two thirds of what is allowed.
    pub(crate) fn is_short_of(&self, more_bytes: usize) -> bool {
        let process = PROCESS_BYTES.load(Relaxed).max(0) as usize + more_bytes;
        let bytes = self.bytes() + more_bytes;
        let is_crowded = process > self.allowance.process_bytes / 3 * 2
            || self.share_usage().is_some_and(|(held, limit)| held + more_bytes > limit / 3 * 2);
        bytes > self.allowance.bytes / 3 * 2 || bytes > ASSURED_BYTES / 2 && is_crowded
    }

    fn share_usage(&self) -> Option<(usize, usize)> {
        self.member.as_ref().map(|member| member.usage(self.allowance))
    }

    /// Takes one thread's news, and says whether the work must stop.
    pub(crate) fn add(&self, allocated: usize, freed: usize) -> Option<Exceeded> {
        let change = allocated.wrapping_sub(freed) as isize;
        let before = self.bytes.fetch_add(change, Relaxed);
        let bytes = before.wrapping_add(change).max(0);
        let growth = bytes - before.max(0);
        let process = PROCESS_BYTES.fetch_add(growth, Relaxed).wrapping_add(growth);
        self.member.iter().for_each(|member| member.add(growth));
        self.turnover_bytes.fetch_add(allocated, Relaxed);
        let (Allowance { process_bytes, .. }, bytes) = (self.allowance, bytes as usize);
        if self.is_past_turnover() {
            Some(Exceeded::Turnover(self.allowance.turnover_bytes))
        } else if bytes > self.allowance.bytes {
            Some(Exceeded::Account(self.allowance.bytes))
        } else if bytes <= ASSURED_BYTES {
            None
        } else if process.max(0) as usize > process_bytes {
            Some(Exceeded::Process(process_bytes))
        } else {
            let (held, limit) = self.share_usage()?;
            (held > limit).then_some(Exceeded::Share(limit))
        }
    }
}

impl Drop for Account {
    #[inline]
    fn drop(&mut self) {
        if let bytes @ 1.. = *self.bytes.get_mut() {
            PROCESS_BYTES.fetch_sub(bytes, Relaxed);
            self.member.iter().for_each(|member| member.add(-bytes));
        }
    }
}

/// Memory that waits for a client, outside any account. It counts for the process until dropped.
#[derive(Debug, Default)]
pub struct Held(usize);

impl Held {
    /// Raises it to `bytes` in all, unless that takes the process past `process_bytes`.
    pub fn cover(&mut self, bytes: usize, process_bytes: usize) -> Result<(), Exceeded> {
        if bytes <= self.0.max(ASSURED_BYTES) {
            return Ok(());
        }
        let more = (bytes - self.0) as isize;
        let fits =
            |total: isize| Some(total + more).filter(|&sum| sum.max(0) as usize <= process_bytes);
        PROCESS_BYTES
            .fetch_update(Relaxed, Relaxed, fits)
            .map_err(|_| Exceeded::Process(process_bytes))?;
        self.0 = bytes;
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        if self.0 > 0 {
            PROCESS_BYTES.fetch_sub(self.0 as isize, Relaxed);
        }
    }
}

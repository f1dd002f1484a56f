//! The shortcuts that a query may take. A test can switch each off, and learn which ones ran.
//!
//! Both are for the calling thread, and only in a debug build.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rewrite {
    SharedRows,
    SharedGroups,
    SettledCondition,
    PushedFilter,
    UnnestedSubquery,
    ImpliedKey,
    ImpliedFilter,
    NarrowedPath,
    NarrowedMember,
    DrivenMember,
    ReorderedJoin,
    HashJoin,
    MergeJoin,
    ThinnedJoin,
    HashedRescan,
    DeferredDecoding,
    SkippedSort,
    TopWalk,
    NewestRows,
    FirstPage,
    RunningTotals,
}

thread_local! {
    static OFF: Cell<u32> = const { Cell::new(0) };
    static TAKEN: Cell<u32> = const { Cell::new(0) };
}

impl Rewrite {
    pub const ALL: [Self; Self::RunningTotals as usize + 1] = [
        Self::SharedRows,
        Self::SharedGroups,
        Self::SettledCondition,
        Self::PushedFilter,
        Self::UnnestedSubquery,
        Self::ImpliedKey,
        Self::ImpliedFilter,
        Self::NarrowedPath,
        Self::NarrowedMember,
        Self::DrivenMember,
        Self::ReorderedJoin,
        Self::HashJoin,
        Self::MergeJoin,
        Self::ThinnedJoin,
        Self::HashedRescan,
        Self::DeferredDecoding,
        Self::SkippedSort,
        Self::TopWalk,
        Self::NewestRows,
        Self::FirstPage,
        Self::RunningTotals,
    ];

    /// Does `work` without the rewrites that are `off`, and lists those that it took.
    pub fn without<T>(off: &[Self], work: impl FnOnce() -> T) -> (T, Vec<Self>) {
        OFF.set(off.iter().fold(0, |all, it| all | it.bit()));
        TAKEN.set(0);
        let result = work();
        OFF.set(0);
        (result, Self::ALL.into_iter().filter(|it| TAKEN.get() & it.bit() != 0).collect())
    }

    fn bit(self) -> u32 {
        1 << self as u32
    }

    #[inline]
    pub(crate) fn is_on(self) -> bool {
        !cfg!(debug_assertions) || OFF.get() & self.bit() == 0
    }

    #[inline]
    pub(crate) fn note_if(self, is_taken: bool) {
        if cfg!(debug_assertions) && is_taken {
            TAKEN.set(TAKEN.get() | self.bit());
        }
    }

    /// [`Rewrite::is_on`], for a caller that then takes it.
    #[inline]
    pub(crate) fn take(self) -> bool {
        self.note_if(self.is_on());
        self.is_on()
    }
}

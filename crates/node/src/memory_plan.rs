//! Fits a projection's budgets of memory into its container's limit.

use std::sync::LazyLock;

use daybook_cluster::Settings;
use daybook_session::Options;
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, get_current_pid};

/// For code, stacks, buffers and the allocator's waste: this much, or an eighth of the limit.
const LEAST_SPARE_MIB: usize = 256;
const LEAST_STORE_MIB: usize = 64;
const LEAST_QUERY_MIB: usize = 16;
const LEAST_SESSIONS_MIB: usize = 128;

/// The lowest limit of this process's control groups, if that is less than the machine has.
pub fn container_memory_mib() -> Option<usize> {
    static LIMIT: LazyLock<Option<usize>> = LazyLock::new(|| {
        let (mut system, pid) = (System::new().ok()?, get_current_pid().ok()?);
        let own = ProcessesToUpdate::Some(&[pid]);
        system.refresh_processes_specifics(own, false, ProcessRefreshKind::nothing());
        system.refresh_memory();
        let bytes = system.process(pid)?.cgroup_limits()?.total_memory;
        (bytes < system.total_memory()).then_some((bytes >> 20) as usize)
    });
    *LIMIT
}

/// What spill files may keep in the system's cache. By default, Linux starts to write in bursts
/// when a tenth of the available memory is waiting for a disk.
fn spill_cache_bytes() -> Option<u64> {
    let mut system = System::new().ok()?;
    system.refresh_memory();
    Some(container_memory_mib().map_or(system.total_memory(), |mib| (mib as u64) << 20) / 32)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MemoryPlan {
    pub store_mib: usize,
    pub query_mib: usize,
    /// For all that sessions keep between statements.
    pub sessions_mib: usize,
}

impl MemoryPlan {
    pub fn of_process(settings: &Settings) -> Self {
        let wanted = Self::wanted(settings);
        container_memory_mib().map_or(wanted, |limit_mib| wanted.within(limit_mib))
    }

    pub(crate) fn wanted(settings: &Settings) -> Self {
        let usual = Options::default();
        let sessions_bytes = usual.transaction_memory_bytes
            + usual.cursor_memory_bytes
            + usual.statement_memory_bytes
            + usual.message_memory_bytes
            + 2 * usual.plan_memory_bytes
            + usual.pinned_memory_bytes as usize;
        let (store_mib, query_mib) = (settings.store_memory_mib, settings.query_memory_mib);
        Self { store_mib, query_mib, sessions_mib: sessions_bytes >> 20 }
    }

    /// Sessions seldom use their budgets, so they give up all but a third before the others any.
    fn within(self, limit_mib: usize) -> Self {
        let usable = limit_mib.saturating_sub(LEAST_SPARE_MIB.max(limit_mib / 8));
        let set = self.store_mib + self.query_mib;
        let given = set.min(usable - self.sessions_mib.min(usable / 3));
        Self {
            store_mib: (self.store_mib * given / set).max(LEAST_STORE_MIB),
            query_mib: (self.query_mib * given / set).max(LEAST_QUERY_MIB),
            sessions_mib: (usable - given).clamp(LEAST_SESSIONS_MIB, self.sessions_mib),
        }
    }

    /// The default options, with each budget of memory fitted to this.
    pub(crate) fn session_options(self) -> Options {
        let whole = Self::wanted(&Settings::default()).sessions_mib;
        let (mut usual, part) = (Options::default(), |bytes| bytes * self.sessions_mib / whole);
        usual.limits.process_memory_bytes = self.query_mib << 20;
        usual.limits.memory_bytes = usual.limits.process_memory_bytes / 4 * 3;
        usual.scratch.cached_bytes = spill_cache_bytes().unwrap_or(0);
        Options {
            transaction_memory_bytes: part(usual.transaction_memory_bytes),
            cursor_memory_bytes: part(usual.cursor_memory_bytes),
            statement_memory_bytes: part(usual.statement_memory_bytes),
            message_memory_bytes: part(usual.message_memory_bytes),
            plan_memory_bytes: part(usual.plan_memory_bytes),
            pinned_memory_bytes: part(usual.pinned_memory_bytes as usize) as u64,
            ..usual
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_budgets_fit_any_limit_and_a_large_one_changes_none() {
        let large = Settings { store_memory_mib: 40_000, ..Settings::default() };
        for wanted in [Settings::default(), large].iter().map(MemoryPlan::wanted) {
            for limit in (512..70_000).step_by(97) {
                let MemoryPlan { store_mib, query_mib, sessions_mib } = wanted.within(limit);
                assert!(store_mib + query_mib + sessions_mib <= limit - limit / 8, "{limit}");
            }
            assert_eq!(wanted.within(65_536), wanted);
        }
    }
}

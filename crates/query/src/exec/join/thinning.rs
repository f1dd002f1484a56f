//! Inner rows that a hash join need not keep.

use hashbrown::HashSet;

use super::keys::{Keys, hash_keys};
use crate::env::Mode;
use crate::exec::records::Records;
use crate::exec::{Halt, Row, open};
use crate::plan::{JoinStep, cost};
use crate::{Env, Expr, Rewrite};

/// Fewer inner rows than this are not worth any trouble.
const MANY_ROWS: usize = 4_096;

/// The hashes of all the outer rows' keys, if that side is so much smaller that running it twice pays.
pub(super) fn outer_hashes(
    join: &JoinStep,
    keys: &[Expr],
    row: &Row,
    env: &Env,
) -> Option<HashSet<u64>> {
    const TIMES_SMALLER: f64 = 30.0;
    let JoinStep { outer, inner, .. } = join;
    let pays = inner.rows > MANY_ROWS as f64 + TIMES_SMALLER * outer.rows
        && inner.rows * cost::HASH_BUILD > TIMES_SMALLER * outer.cost;
    // In the other modes, a second run would be counted, or hold up its thread.
    if !(pays && join.is_repeatable && env.mode == Mode::Parallel) {
        return None;
    }
    let (mut hashes, row) = (HashSet::new(), &mut row.clone());
    let mut rows_left = (env.context.limits.memory_bytes / 1024).min(inner.rows as usize / 4);
    let flow = open(outer, row, env).ok()?.drain(row, &mut |row| {
        hashes.extend(hash_keys(&mut Keys::new(), keys, row, env)?);
        rows_left = rows_left.checked_sub(1).ok_or(Halt::Enough)?;
        Ok(())
    });
    (flow.is_ok() && Rewrite::ThinnedJoin.take()).then_some(hashes)
}

/// Some of one thread's records, by hash, for a join that asks only whether a key is there.
#[derive(Default)]
pub(super) struct Recent(Vec<u32>);

impl Recent {
    /// Whether `records` is known to have the key. If not, push it next.
    #[inline]
    pub fn has(&mut self, hash: u64, key: &[u8], records: &Records) -> bool {
        const PLACES: usize = 1 << 15;
        if records.entries.len() < MANY_ROWS {
            return false;
        }
        self.0.resize(2 * PLACES, 0);
        let [check, number] = &mut self.0.as_chunks_mut().0[hash as usize % PLACES];
        let entry = records.entries.get(*number as usize).filter(|_| *check == (hash >> 32) as u32);
        if entry.is_some_and(|entry| records.record(entry).key == key) {
            return true;
        }
        (*check, *number) = ((hash >> 32) as u32, records.entries.len() as u32);
        false
    }
}

//! Finding out which unanswered writes committed, so that the model is complete.
//!
//! The server is trusted only for *where* such a write landed. Its values still come from the
//! seed, and no write is admitted more often than it was sent.

use std::collections::{BTreeMap, BTreeSet};

use crate::cluster::Cluster;
use crate::engine::{Ack, Doubt, Record};
use crate::error::Result;
use crate::load::{Position, Rows, Rx, WriteKind};

/// Adds the doubtful writes that committed to `record.acks`. Nothing after `horizon` has expired.
pub fn resolve_doubts(
    cluster: &Cluster,
    rows: &Rows,
    horizon: Position,
    record: &mut Record,
) -> Result<()> {
    if record.doubts.is_empty() {
        return Ok(());
    }
    let mut traces = BTreeMap::new();
    // Bumps share one query, which reads the busy row's whole round.
    let earliest = record.doubts.iter().map(|doubt| doubt.floor).min().unwrap_or_default();
    let query = |doubt: &Doubt| {
        let floor = match doubt.write.kind {
            WriteKind::Bump => Some(earliest.max(horizon)),
            _ => Some(doubt.floor).filter(|floor| *floor >= horizon),
        };
        doubt.write.trace_query(cluster.dialect, rows, floor)
    };
    let queries: Vec<_> = record.doubts.iter().map(query).collect();
    cluster.persistently(|connection| {
        for sql in &queries {
            if !traces.contains_key(sql) {
                traces.insert(sql, connection.query(sql, &[])?.integers()?);
            }
        }
        Ok(())
    })?;
    let traced = record.doubts.iter().zip(&queries).map(|(doubt, sql)| (*doubt, &traces[sql][..]));
    admit(traced.collect(), &mut record.acks);
    Ok(())
}

/// Gives each doubt the earliest versions bearing its traces that no other write accounts for.
pub(super) fn admit(mut traced: Vec<(Doubt, &[u64])>, acks: &mut Vec<Ack>) {
    let touched: BTreeSet<Rx> = traced.iter().map(|(doubt, _)| doubt.write.rx).collect();
    let relevant = acks.iter().filter(|ack| touched.contains(&ack.write.rx));
    let mut taken: BTreeSet<_> = relevant.map(|ack| (ack.write.rx, ack.position)).collect();
    // Later versions inherit a change's traces, so writes with surer traces claim theirs first.
    traced.sort_by_key(|(doubt, _)| (doubt.write.kind, doubt.floor));
    for (Doubt { write, floor, sendings }, positions) in traced {
        let (candidates, limit) = match write.kind {
            WriteKind::Dispense | WriteKind::Prescribe => (&positions[..positions.len().min(1)], 1),
            WriteKind::Change | WriteKind::Bump => (positions, sendings as usize),
        };
        let later = &candidates[candidates.partition_point(|position| *position <= floor.0)..];
        let free = later
            .iter()
            .map(|position| Position(*position))
            .filter(|at| taken.insert((write.rx, *at)));
        acks.extend(free.take(limit).map(|position| Ack { write, position }));
    }
}

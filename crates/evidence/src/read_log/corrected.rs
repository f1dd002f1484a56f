//! Reads that may have been answered before `diff()` and the feed were corrected.
//!
//! Such a statement may have picked its rows by a diff's hidden columns, or followed another table
//! while none had its name. Running it again today could miss a row that it showed, so it settles
//! nothing.

use std::collections::BTreeSet;

use daybook_format::{ClusterVersion, Position, key};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError};

use super::meaning::Names;
use crate::words::{name_in, tokens, views_in};

/// A read of any earlier position may have had 0.4.0's answer.
pub fn corrected_at(snapshot: &Snapshot) -> Result<Position> {
    reached_at(snapshot, ClusterVersion::SIXTH, key::SIXTH_SINCE)
}

/// A refusal in an earlier entry may be 0.5.0's of a `FETCH`, which has no statement.
pub fn fetches_named_at(snapshot: &Snapshot) -> Result<Position> {
    reached_at(snapshot, ClusterVersion::SEVENTH, key::SEVENTH_SINCE)
}

/// The entry that took the cluster to `version` or beyond. Later rises keep it under the key `since`.
/// Before that entry, no record can be told to be older than it, so `readers()` is refused.
fn reached_at(snapshot: &Snapshot, version: ClusterVersion, since: &[u8]) -> Result<Position> {
    let has_risen = |value: &[u8]| ClusterVersion::decode(value).is_ok_and(|it| it >= version);
    let rise = match snapshot.get(since)? {
        Some(kept) => key::horizon_from(&kept.value),
        None => snapshot.get(key::VERSION)?.filter(|it| has_risen(&it.value)).map(|it| it.position),
    };
    rise.ok_or_else(|| {
        SqlError::unsupported("readers() at a position before cluster version 7")
            .with_hint("Ask at the present, with a condition on time or entry.")
    })
}

/// Whether the statement, or a view beneath it, has the name of either.
pub fn was_corrected(sql: &str, meant: &Names<'_>) -> bool {
    let names = |sql: &str| BTreeSet::from_iter(tokens(sql).iter().flatten().filter_map(name_in));
    let own = names(sql);
    let relations = own.iter().flat_map(|name| meant.called(name));
    let mut views = relations.flat_map(|relation| views_in(relation, meant.catalog));
    let has_either = |names: &BTreeSet<String>| names.contains("diff") || names.contains("changes");
    has_either(&own) || views.any(|view| has_either(&names(&view.sql)))
}

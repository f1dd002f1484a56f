//! Reads that may have been answered before `diff()` was corrected.
//!
//! Such a statement may have picked its rows by a diff's hidden columns. Running it again today
//! could miss a row that it showed, so it settles nothing.

use std::collections::BTreeSet;

use daybook_catalog::Catalog;
use daybook_format::{ClusterVersion, Position, key};
use daybook_store::{Reader, Snapshot};
use daybook_value::Result;

use crate::words::{name_in, tokens, views_in};

/// A read of any earlier position may have had 0.4.0's answer. Until the version has risen, running
/// it again gives that too, and this is the origin.
pub fn corrected_at(snapshot: &Snapshot) -> Result<Position> {
    let has_risen =
        |value: &[u8]| ClusterVersion::decode(value).is_ok_and(|it| it >= ClusterVersion::SIXTH);
    let rise = snapshot.get(key::VERSION)?.filter(|found| has_risen(&found.value));
    Ok(rise.map_or(Position::ORIGIN, |found| found.position))
}

/// Whether the statement, or a view beneath it, has that word.
pub fn may_use_diff(sql: &str, catalog: &Catalog) -> bool {
    let names = |sql: &str| BTreeSet::from_iter(tokens(sql).iter().flatten().filter_map(name_in));
    let own = names(sql);
    let relations = own.iter().filter_map(|name| catalog.relation(name));
    let mut views = relations.flat_map(|relation| views_in(relation, catalog));
    own.contains("diff") || views.any(|view| names(&view.sql).contains("diff"))
}

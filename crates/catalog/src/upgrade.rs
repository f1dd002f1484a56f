//! Mending what releases up to 0.3.0 stored, in the entry that first raises the cluster version.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_format::{Actor, KeyRange, Op, Position, Space};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Result, SqlError};
use serde::de::DeserializeOwned;

use crate::directory::Kind;
use crate::lineage::definition_key;
use crate::record::{access_key, decode};
use crate::{Access, Catalog, CatalogCache, QualifiedName, Relation, Replay, RoleId, Table, View};

impl Catalog {
    /// How far the log must be replayed for [`Catalog::mended`]: to the last expired change of a
    /// superuser's view. `self` is the catalog of `at`.
    pub fn replay_needed(&self, at: &Snapshot) -> Result<Position> {
        let mut needed = Position::ORIGIN;
        for (id, access) in self.accesses() {
            if self.table_by_id(id).is_none() && self.is_superuser(access.owner) {
                let changed = last_authored(id, &views(at, id)?, at)?;
                needed =
                    changed.filter(|&it| it <= at.horizon()).map_or(needed, |it| it.max(needed));
            }
        }
        Ok(needed)
    }

    /// `self` is the catalog of `at`.
    pub fn mended(&self, at: &Snapshot, catalogs: &CatalogCache, replay: &Replay) -> Result<Self> {
        let mut mended = self.clone();
        for (id, access) in self.accesses() {
            if self.table_by_id(id).is_some() {
                continue;
            }
            let views = views(at, id)?;
            let Some((_, last)) = views.last() else { continue };
            // 0.1.0 marked only the definition.
            if access.dropped_as.is_some() && last.was_replaced && !access.was_replaced {
                mended.access_mut(id).was_replaced = true;
            }
            if self.is_superuser(access.owner)
                && let Some(changed) = last_authored(id, &views, at)?
                && let Some(author) = borrower(id, changed, at, catalogs, replay)?
            {
                mended.access_mut(id).reads_as = Some(author);
            }
        }
        mended.name_clashing_sequences();
        Ok(mended)
    }

    /// Up to 0.2.0 a sequence had no name of its own, and two could be given the same.
    pub fn name_clashing_sequences(&mut self) {
        if self.relations_of(Kind::WithUnnamedSequence).next().is_none() {
            return;
        }
        let mut taken = BTreeSet::from_iter(self.relations().map(Relation::qualified_name));
        for table in self.tables() {
            let indexes = table.indexes.iter().map(|index| &index.name).chain([&table.key_name]);
            let sequences = table.columns.iter().filter_map(|column| column.sequence.as_ref());
            taken.extend(
                indexes.chain(sequences).map(|name| QualifiedName::new(&table.schema, name)),
            );
        }
        let mut clashes = Vec::new();
        for table in self.tables() {
            for (place, column) in table.columns.iter().enumerate() {
                if let (None, Some(name)) = (&column.sequence, table.sequence_name(column))
                    && !taken.insert(QualifiedName::new(&table.schema, &*name))
                {
                    clashes.push((table.id, place, name.into_owned()));
                }
            }
        }
        for (id, place, name) in clashes {
            let mut table = Table::clone(self.table_by_id(id).expect("it was just seen"));
            let mut numbered = (1..).map(|number| format!("{name}{number}"));
            table.columns[place].sequence =
                numbered.find(|name| taken.insert(QualifiedName::new(&table.schema, name)));
            self.put_relation(table);
        }
    }
}

/// The retained definitions of a relation, if it is a view.
fn views(at: &Snapshot, id: Space) -> Result<Vec<(Position, Arc<View>)>> {
    let versions = retained::<Relation>(at, &definition_key(id))?.into_iter();
    Ok(versions.filter_map(|(since, it)| Some((since, Arc::clone(it.as_view()?)))).collect())
}

/// The entry that last gave a view its query or its owner. If that has expired, this may be a later
/// expired entry, such as a grant or a rename.
fn last_authored(
    id: Space,
    views: &[(Position, Arc<View>)],
    at: &Snapshot,
) -> Result<Option<Position>> {
    let accesses = retained::<Access>(at, &access_key(id))?;
    let written = last_change(views, |old, new| old.has_query_of(new));
    let given = last_change(&accesses, |old, new| !new.is_given_since(old));
    Ok((!views.is_empty()).then_some(written.max(given)))
}

/// The role that borrowed `SUPERUSER` by the change that [`last_authored`] gave.
fn borrower(
    id: Space,
    position: Position,
    at: &Snapshot,
    catalogs: &CatalogCache,
    replay: &Replay,
) -> Result<Option<RoleId>> {
    if position <= at.horizon() {
        if replay.through() < position {
            return Err(SqlError::internal("the log has not been replayed far enough"));
        }
        return Ok(replay.borrower(id));
    }
    let actor = at.stamp(position)?.actor;
    // The entry itself may have taken its author's powers.
    let before = catalogs.of(&at.snapshot_at(position.previous())?)?;
    let after = catalogs.of(&at.snapshot_at(position)?)?;
    let author = before.role_named(Actor::decode(&actor).role);
    let member = author.filter(|role| !role.superuser).map(|role| role.id);
    Ok(member.filter(|_| after.is_superuser(after.owner(id))))
}

/// The oldest version counts as a change.
fn last_change<T>(versions: &[(Position, T)], is_same: impl Fn(&T, &T) -> bool) -> Position {
    let changed = versions.windows(2).rfind(|pair| !is_same(&pair[0].1, &pair[1].1));
    changed.map(|pair| &pair[1]).or(versions.first()).map_or(Position::ORIGIN, |it| it.0)
}

/// A record's retained values, oldest first.
fn retained<T: DeserializeOwned>(at: &Snapshot, key: &[u8]) -> Result<Vec<(Position, T)>> {
    let (mut records, mut values) = (at.history(&KeyRange::single(key))?, Vec::new());
    while let Some(record) = records.next()? {
        if record.op != Op::Delete {
            values.push((record.position, decode(record.value)?));
        }
    }
    Ok(values)
}

//! What each read is to the transaction's sweeps, which decides whether they can be mended.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::{KeyRange, Space};

use super::{ReadKind, ReadSet};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(in crate::client) enum Role {
    /// It cannot have seen a sweep's writes.
    #[default]
    Earlier,
    /// By it a sweep finds the rows of its driver.
    Picks,
    /// Any other read, from the first sweep's start on.
    Later,
    /// It was made for a write that mending has taken back.
    Void,
}

/// The roles that reads are being given.
#[derive(Clone, Debug, Default)]
pub(super) struct Roles {
    /// The spaces of a driver and its indexes, while a sweep picks its rows.
    picked: Box<[Space]>,
    otherwise: Role,
}

impl Roles {
    #[inline]
    pub fn of(&self, key: &[u8]) -> Role {
        let is_picked = self.picked.iter().any(|&space| Space::of(key) == Some(space));
        if is_picked { Role::Picks } else { self.otherwise }
    }
}

impl ReadSet {
    pub fn begin_picking(&mut self, spaces: Box<[Space]>) {
        self.roles = Roles { picked: spaces, otherwise: Role::Later };
    }

    pub fn end_picking(&mut self) {
        self.roles.picked = Box::default();
    }

    pub fn forget_roles(&mut self) {
        self.roles = Roles::default();
        self.keys.iter_mut().for_each(|read| read.role = Role::Earlier);
        self.ranges.iter_mut().for_each(|read| read.1 = Role::Earlier);
        self.spaces.iter_mut().for_each(|read| read.1 = Role::Earlier);
        self.watched.iter_mut().for_each(|read| read.role = Role::Earlier);
    }

    /// The picks in these spaces become later reads, which must hold.
    pub fn forget_picks(&mut self, spaces: &BTreeSet<Space>) {
        let forget = |space: Option<Space>, role: &mut Role| {
            if *role == Role::Picks && space.is_none_or(|space| spaces.contains(&space)) {
                *role = Role::Later;
            }
        };
        for index in 0..self.keys.len() {
            forget(Space::of(self.key(index)), &mut self.keys[index].role);
        }
        self.ranges.iter_mut().for_each(|(range, role)| forget(Space::of(&range.start), role));
        self.spaces.iter_mut().for_each(|(space, role)| forget(Some(*space), role));
        self.watched.iter_mut().for_each(|it| forget(Space::of(&it.range.start), &mut it.role));
    }

    pub fn later_keys(&self) -> impl Iterator<Item = (&[u8], ReadKind)> {
        let later = self.keys.iter().enumerate().filter(|(_, read)| read.role == Role::Later);
        later.map(|(index, read)| (self.key(index), read.kind))
    }

    pub fn later_ranges(&self) -> impl Iterator<Item = KeyRange> {
        let all = self.unwatched().chain(self.watched.iter().map(|it| (it.range.clone(), it.role)));
        all.filter_map(|(range, role)| (role == Role::Later).then_some(range))
    }

    /// Voids the reads that were made for the rows of `part` alone. Any other read that it made, such
    /// as a subquery's, may have served the other rows too.
    pub fn void(&mut self, part: &Self) {
        let mut counts = BTreeMap::<_, usize>::new();
        for (key, kind) in part.later_keys() {
            if let ReadKind::ForRows(rows) = kind {
                *counts.entry(key).or_default() += usize::from(rows);
            }
        }
        for index in (0..self.keys.len()).take(if counts.is_empty() { 0 } else { usize::MAX }) {
            if let (Role::Later, ReadKind::ForRows(rows)) =
                (self.keys[index].role, self.keys[index].kind)
                && let Some(count @ 1..) = counts.get_mut(self.key(index))
            {
                let taken = rows.min((*count).try_into().unwrap_or(u16::MAX));
                *count -= usize::from(taken);
                match rows - taken {
                    0 => self.keys[index].role = Role::Void,
                    left => self.keys[index].kind = ReadKind::ForRows(left),
                }
            }
        }
    }

    /// Adds the later reads of `other`.
    pub fn absorb(&mut self, other: &Self) {
        other.later_keys().for_each(|(key, kind)| self.add_key(key, kind));
        for (range, _) in other.unwatched().filter(|&(_, role)| role == Role::Later) {
            self.add_range(&range);
        }
        for read in other.watched.iter().filter(|read| read.role == Role::Later) {
            self.add_watched(&read.range, || read.watch.clone());
        }
    }
}

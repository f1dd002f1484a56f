//! The inner side of a merge join: lookups by the start of a key, served by one moving cursor.
//!
//! It is right for outer rows in any order, and fast when their keys rise in small steps.

use daybook_format::{KeyRange, Op, Position};
use daybook_store::{Cursor, VersionRef};
use daybook_value::Result;

use super::{Flow, Out, Row, ScanPlan};
use crate::Env;

/// Stepping over this many versions costs about as much as opening a cursor.
const MOST_STEPS: usize = 64;

pub(super) struct Merge<'a> {
    scan: &'a ScanPlan,
    cursor: Option<Box<dyn Cursor>>,
    /// The cursor has given its last version.
    is_spent: bool,
    /// The prefix last looked up, and the versions that have it.
    prefix: Vec<u8>,
    group: Copies,
    /// The version after them, if the cursor has given it.
    ahead: Copies,
    /// For a group of one, whether that version passed and so is still in the row's slots.
    outcome: Option<bool>,
    /// False where rows without a match go on, since an outer join then empties those slots.
    keeps_slots: bool,
    wanted: Vec<u8>,
}

#[derive(Default)]
pub(super) struct Copies {
    bytes: Vec<u8>,
    /// Where each version's key and value start, where it ends, and the rest of it.
    versions: Vec<([usize; 3], Position, Op)>,
}

impl Copies {
    #[inline]
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.versions.clear();
    }

    #[inline]
    pub fn push(&mut self, version: &VersionRef) {
        let start = self.bytes.len();
        self.bytes.extend_from_slice(version.key);
        self.bytes.extend_from_slice(version.value);
        self.versions.push((
            [start, start + version.key.len(), self.bytes.len()],
            version.position,
            version.op,
        ));
    }

    pub fn len(&self) -> usize {
        self.versions.len()
    }

    #[inline]
    pub fn get(&self, index: usize) -> Option<VersionRef<'_>> {
        let &([key, value, end], position, op) = self.versions.get(index)?;
        Some(VersionRef {
            key: &self.bytes[key..value],
            position,
            op,
            value: &self.bytes[value..end],
        })
    }
}

impl<'a> Merge<'a> {
    pub fn new(scan: &'a ScanPlan, keeps_slots: bool) -> Self {
        let (group, ahead) = Default::default();
        Self {
            scan,
            cursor: None,
            is_spent: false,
            prefix: Vec::new(),
            group,
            ahead,
            outcome: None,
            keeps_slots,
            wanted: Vec::new(),
        }
    }

    /// Gives `found` each version that the outer row's values select and the scan's filter passes.
    #[inline]
    pub fn matches(&mut self, row: &mut Row, env: &Env, found: &mut Out) -> Flow {
        self.wanted.clear();
        match self.scan.put_prefix(&mut self.wanted, row, env) {
            Ok(true) => {}
            Ok(false) => return Ok(()),
            Err(error) => {
                self.outcome = None;
                return self.scan.run_after(error, row, env, found);
            }
        }
        if self.wanted != self.prefix {
            self.advance(row, env)?;
        }
        match self.outcome {
            Some(false) => return Ok(()),
            Some(true) if self.keeps_slots => {
                row.doubt = None;
                return found(row);
            }
            _ => {}
        }
        for index in 0..self.group.versions.len() {
            row.tick(env)?;
            let Some(version) = self.group.get(index) else { break };
            let until = self
                .group
                .get(index + 1)
                .filter(|next| next.key == version.key)
                .map(|next| next.position);
            let passes = self.scan.load(&version, until, row, env)?;
            self.outcome =
                (self.group.versions.len() == 1 && row.doubt.is_none()).then_some(passes);
            if passes {
                found(row)?;
            }
        }
        Ok(())
    }

    /// Makes `group` the versions that start with `wanted`.
    fn advance(&mut self, row: &Row, env: &Env) -> Result<()> {
        if self.wanted < self.prefix {
            self.cursor = None;
        }
        std::mem::swap(&mut self.prefix, &mut self.wanted);
        self.outcome = None;
        self.group.clear();
        while !self.gather()? {
            let range =
                KeyRange { start: self.prefix.clone(), ..self.scan.scan.table.space().range() };
            self.cursor = Some(self.scan.cursor(&range, row, env)?);
            self.is_spent = false;
            self.ahead.clear();
        }
        Ok(())
    }

    /// Reads on to the end of the group. False if there is no cursor, or it is too far behind.
    fn gather(&mut self) -> Result<bool> {
        let Some(cursor) = &mut self.cursor else { return Ok(false) };
        let prefix = self.prefix.as_slice();
        if let Some(ahead) = self.ahead.get(0) {
            if ahead.key.starts_with(prefix) {
                std::mem::swap(&mut self.group, &mut self.ahead);
            } else if ahead.key > prefix {
                return Ok(true);
            }
            self.ahead.clear();
        }
        if self.group.versions.is_empty() && !self.is_spent {
            cursor.skip_to(prefix)?;
        }
        let mut steps = 0;
        while !(self.is_spent || self.scan.is_point && self.group.versions.len() == 1) {
            let Some(version) = cursor.next()? else {
                self.is_spent = true;
                break;
            };
            match version.key[..prefix.len().min(version.key.len())].cmp(prefix) {
                std::cmp::Ordering::Less if steps == MOST_STEPS => return Ok(false),
                std::cmp::Ordering::Less => steps += 1,
                std::cmp::Ordering::Equal => {
                    self.group.push(&version);
                    daybook_memory::check()?;
                }
                std::cmp::Ordering::Greater => {
                    self.ahead.push(&version);
                    break;
                }
            }
        }
        Ok(true)
    }
}

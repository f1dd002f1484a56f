//! What a table's policies ask of a statement that writes it. A cascade is under none.

use std::sync::Arc;

use daybook_catalog::{Command, Table};
use daybook_query::{Aim, Binder, Env, RowTest};
use daybook_value::{Result, Value};

/// Each is `None` if the role is under no policy, or if the statement has no such row.
#[derive(Clone, Default)]
pub(super) struct Policies {
    /// For a stored row that it would update or delete.
    pub found: Option<Arc<RowTest>>,
    pub inserted: Option<Arc<RowTest>>,
    pub updated: Option<Arc<RowTest>>,
}

impl Policies {
    /// A statement that `reads` a column of its table is under the policies for `SELECT` too.
    pub fn bind(
        binder: &mut Binder<'_>,
        table: &Table,
        commands: &[Command],
        reads: bool,
    ) -> Result<Self> {
        let mut test = |aim| binder.row_test(table, &[aim, Aim::READ][..=usize::from(reads)]);
        let mut policies = Self::default();
        for &command in commands {
            if command != Command::Insert {
                policies.found = test(Aim::Find(command))?;
            }
            match command {
                Command::Insert => policies.inserted = test(Aim::Write(command))?,
                Command::Update => policies.updated = test(Aim::Write(command))?,
                _ => {}
            }
        }
        Ok(policies)
    }

    pub fn are_brief(&self) -> bool {
        [&self.found, &self.inserted, &self.updated].into_iter().flatten().all(|it| it.is_brief())
    }
}

/// Refuses a new row that does not pass.
#[inline]
pub(super) fn require(
    test: &Option<Arc<RowTest>>,
    row: (&Table, &[Value]),
    env: &Env<'_>,
) -> Result<()> {
    test.as_ref().map_or(Ok(()), |test| test.require(row, "", env))
}

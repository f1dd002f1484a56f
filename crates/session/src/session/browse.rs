//! What a program that only looks needs of a session: the tables, the clock, and one query.

use std::sync::Arc;

use daybook_catalog::{Command, Lineage, Privileges, SearchPath, Table};
use daybook_format::{Position, Timestamp};
use daybook_query::ReadPoint;
use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState, Type};

use super::{Session, Then};
use crate::witness::Refused;
use crate::{Call, RowStream};

/// A position, and the range that may be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Moment {
    pub position: Position,
    /// Of its entry.
    pub time: Timestamp,
    pub horizon: Position,
    pub latest: Position,
}

impl Session {
    /// `None` asks for the present.
    pub async fn locate(&self, point: Option<ReadPoint>) -> Result<Moment> {
        let snapshot = self.snapshot(point).await?;
        let (position, latest) = (snapshot.position(), snapshot.view().tip().position);
        let time = snapshot.stamp(position)?.time;
        Ok(Moment { position, time, horizon: snapshot.horizon(), latest })
    }

    /// Those of today's tables that are wanted and that this role may read, each with what it has been.
    pub async fn readable_tables(
        &self,
        is_wanted: impl Fn(&Table) -> bool + Send + 'static,
    ) -> Result<Vec<(Arc<Table>, Lineage)>> {
        let snapshot = self.snapshot(Some(ReadPoint::AtLeast(Position::ORIGIN))).await?;
        let today = self.shared().catalogs.of(&snapshot)?;
        let (role, limits) = (self.role(), self.shared().options.limits);
        let list = move || {
            let may_read = |table: &&Arc<Table>| {
                is_wanted(table) && today.allows(role, table.id, Privileges::SELECT)
            };
            let with_lineage =
                |table: &Arc<Table>| Ok((table.clone(), Lineage::read(&snapshot, table.id)?));
            today.tables().filter(may_read).map(with_lineage).collect()
        };
        self.caller().on_thread(move || limits.account().charge(list)).await?
    }

    /// Since when a table has had every column that the role's policies use, unless it always has.
    pub fn readable_since(&self, table: &Table, lineage: &Lineage) -> Result<Position> {
        let guard = self.shared().local_catalog()?.guard(self.role(), table.id);
        let for_reads =
            guard.iter().flatten().filter(|it| it.command.is_none_or(|it| it == Command::Select));
        let used = for_reads.flat_map(|it| &it.using).flat_map(|it| &it.table.columns);
        let added = used.map(|(cell, _)| lineage.first(|then| then.place_of_cell(*cell).is_some()));
        Ok(added.max().filter(|&last| last > lineage.first(|_| true)).unwrap_or(Position::ORIGIN))
    }

    /// Whether policies decide which of a table's rows this role sees.
    pub fn is_guarded(&self, table: &Table) -> Result<bool> {
        Ok(self.shared().local_catalog()?.is_guarded(self.role(), table.id))
    }

    /// The `search_path` with the role's name filled in, as the part that applies at a position,
    /// and the schemas that are skipped there for want of `USAGE`.
    pub async fn path_at(&self, position: Position) -> Result<(SearchPath, Vec<String>)> {
        let snapshot = self.snapshot(Some(ReadPoint::AsOf(position))).await?;
        let (catalogs, path) = (&self.shared().catalogs, &self.settings().search_path);
        let (then, today) = (catalogs.of(&snapshot)?, catalogs.of(&snapshot.view().latest())?);
        let used = path.in_effect(self.role(), &then, &today);
        let is_skipped =
            |name: &String| then.schema(name).is_some() && used.iter().all(|it| it != name);
        let names = path.names(self.role(), &today).map(str::to_owned);
        let (skipped, kept): (Vec<_>, _) = names.partition(is_skipped);
        Ok((kept.into(), skipped))
    }

    async fn bind_named(
        &mut self,
        sql: &str,
        types: &[String],
        arguments: &[Option<&str>],
    ) -> Result<Call> {
        // No statement can declare an enum, so that of a recorded parameter is inferred again.
        let types =
            types.iter().take(arguments.len()).map(|name| match name.starts_with("enum ") {
                true => Ok(Type::Unknown),
                false => Type::parse(name).map(Type::base),
            });
        self.bind_text(sql, &types.collect::<Result<Vec<_>>>()?, arguments).await
    }

    /// If this query reads the records of reads, commits those that a query of the present would
    /// see. One that is wrong is left to be refused when it is started.
    pub async fn commit_records_for(
        &mut self,
        sql: &str,
        types: &[String],
        arguments: &[Option<&str>],
    ) -> Result<()> {
        self.snapshot(None).await?;
        if let Ok(call) = self.bind_named(sql, types, arguments).await {
            self.floor_for_records(&call).await?;
        }
        Ok(())
    }

    /// Starts one query, with its arguments in text form and any names of their types. Any other statement is refused. After
    /// an error from this or from the rows, call [`Session::abort`].
    pub async fn start_query(
        &mut self,
        sql: &str,
        types: &[String],
        arguments: &[Option<&str>],
    ) -> Result<RowStream> {
        let call = self.bind_named(sql, types, arguments).await?;
        if !call.is_query() || call.locks_rows() {
            self.at_fault = Some(Refused::text(sql));
            let message = match call.is_query() {
                true => "FOR UPDATE cannot be run here",
                false => "only a query can be run here",
            };
            return Err(SqlError::new(SqlState::READ_ONLY_SQL_TRANSACTION, message));
        }
        let rows = self.start_rows(Call { only_looks: true, ..call }, Then::Sync).await?;
        match self.clear_output(rows.permit().as_slice(), false).await? {
            Some(denial) => Err(denial.error),
            None => Ok(rows),
        }
    }
}

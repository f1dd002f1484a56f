//! `daybook.reads` and `daybook.readers()`, as far as the role may see them.

use daybook_catalog::{Catalog, Privileges, spaces};
use daybook_evidence::read_log::{ReadLogNames, ReadLogRows, keys_before};
use daybook_format::Position;
use daybook_query::{Bounds, Extensions, Host};
use daybook_value::{Result, Value, interrupt};

use super::{Emit, SessionHost};
use crate::permit::Ground;

/// The columns of `readers()` that have nothing which a reader wrote as part of a statement.
const WITHOUT_STATEMENT: [&str; 9] = [
    "time",
    "role",
    "person",
    "certainty",
    "address",
    "position",
    "session",
    "projection",
    "entry",
];

impl SessionHost<'_> {
    pub(super) fn check_may_read_reads(&self, today: &Catalog) -> Result<()> {
        ReadLogNames::check_privilege(today, self.job.role())
    }

    /// A statement may have values of any table. So a role that is under some table's row security
    /// gets only `readers()` of a table that it reads whole, and no statement ever reaches its query.
    pub(super) fn records(
        &self,
        id: u32,
        args: &[Value],
        bounds: &Bounds,
        emit: &mut Emit<'_>,
    ) -> Result<()> {
        let (today, role) = (self.today, self.job.role());
        today.check(role, spaces::READ_LOG, "daybook.reads", Privileges::SELECT)?;
        let sees_statements = match self.check_may_read_reads(today) {
            Err(error) if !ReadLogNames::is_readers(id) => return Err(error),
            verdict => verdict.is_ok(),
        };
        let (catalogs, check) = (&self.job.shared().catalogs, &|| interrupt::advance(1));
        // Later reads, its own among them, come after the transaction. So do their batches.
        self.view.depend_on(keys_before(self.job.now.into()));
        let snapshot = &self.snapshot_of_records()?;
        let set = &self.job.settings.search_path;
        let path = &self.job.path(&*catalogs.definitions_under(snapshot, set, role)?, today);
        let entries = &|positions: &[Position]| self.entries(positions);
        let (rows, edition) =
            (ReadLogRows { snapshot, catalogs, path, entries, check }, self.view.edition()?);
        if sees_statements {
            self.job.rely_on(Ground::Log(spaces::READ_LOG));
            return rows.rows(edition, id, args, bounds, emit);
        }
        let catalog = catalogs.of(snapshot)?;
        let table = catalog.table_given(path, &args[0])?;
        today.check_whole(role, table.id, &table.name)?;
        self.job.rely_on(Ground::Select(table.id));
        self.job.rely_on(Ground::Policies {
            id: table.id,
            through: None,
            digest: None,
            decides: false,
        });
        let declared = ReadLogNames.table(Some("daybook"), "readers", Some(args.len()));
        let columns = declared.expect("its statement was bound").columns;
        let is_shown = Vec::from_iter(columns.iter().map(|it| WITHOUT_STATEMENT.contains(&&*it.0)));
        let shown =
            |(value, &is_shown): (&Value, _)| if is_shown { value.clone() } else { Value::Null };
        rows.rows(edition, id, args, bounds, &mut |row| {
            emit(&Vec::from_iter(row.iter().zip(&is_shown).map(shown)))
        })
    }
}

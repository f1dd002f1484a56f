//! A writing statement, bound against one catalog.

use std::sync::Arc;

use daybook_catalog::{Catalog, RoleId, Table};
use daybook_query::{Binder, Bound, Extensions, OutputColumn, RelationUse, Viewer};
use daybook_value::{Result, SqlError, Type};
use sqlparser::ast::{self, Statement};

use crate::dml::{Dml, Stamp, TableAs, has_only_with};
use crate::retention::Procedure;
use crate::setval::{self, Setval};
use crate::{Execution, Outcome, ddl};

/// Whether [`Plan::new`] is the place for a statement.
pub fn is_write(statement: &Statement) -> bool {
    use Statement::{Call, Delete, Insert, Update};
    matches!(without_with(statement).1, Insert(_) | Update(_) | Delete(_) | Call(_))
        || ddl::command(statement).is_some()
        || setval::of(statement).is_some()
}

/// Whether it stores the rows of a query, which may then have `AS OF`.
pub fn is_insert(statement: &Statement) -> bool {
    matches!(
        without_with(statement).1,
        Statement::Insert(_) | Statement::CreateTable(ast::CreateTable { query: Some(_), .. })
    )
}

pub fn not_for_parts() -> SqlError {
    SqlError::unsupported("this statement, in parts,")
        .with_hint("Give daybook.in_parts one UPDATE, DELETE or INSERT ... SELECT.")
}

/// The parser reads `WITH ... INSERT` and its like as a query.
fn without_with(statement: &Statement) -> (Option<&ast::With>, &Statement) {
    use ast::SetExpr::{Delete, Insert, Update};
    match statement {
        Statement::Query(query)
            if let Insert(inner) | Update(inner) | Delete(inner) = &*query.body
                && has_only_with(query) =>
        {
            (query.with.as_ref(), inner)
        }
        _ => (None, statement),
    }
}

/// It depends on one set of policies, and on no role or setting. It may only run in a transaction that
/// sees the catalog that it was made with.
pub struct Plan {
    catalog: Arc<Catalog>,
    bound: Bound,
    work: Work,
}

enum Work {
    Rows(Box<Dml>),
    TableAs(Box<TableAs>),
    Call(Procedure),
    Setval(Box<Setval>),
    /// Bound as it runs, since its steps change the catalog under each other.
    Schema {
        statement: Box<Statement>,
        command: &'static str,
    },
}

impl Plan {
    /// `declared` has the types that the client gave its parameters. It has no policies.
    pub fn new(
        statement: &Statement,
        catalog: &Arc<Catalog>,
        extensions: &dyn Extensions,
        declared: Vec<Option<Type>>,
    ) -> Result<Self> {
        Self::bind(statement, (catalog, None), (extensions, None), declared)
    }

    /// The same, but with a `past` catalog for the query of an `INSERT`, if that has `AS OF`.
    /// The plan must then be given [`Execution::past`].
    pub fn bind(
        statement: &Statement,
        (catalog, past): (&Arc<Catalog>, Option<&Catalog>),
        (extensions, viewer): (&dyn Extensions, Option<Viewer>),
        declared: Vec<Option<Type>>,
    ) -> Result<Self> {
        let mut binder =
            Binder::new(past.unwrap_or(catalog), extensions, declared).with_viewer(viewer);
        let (with, statement) = without_with(statement);
        with.into_iter().try_for_each(|with| binder.add_with(with))?;
        let work = match (statement, ddl::command(statement)) {
            (Statement::CreateTable(create), _) if let Some(query) = &create.query => {
                Work::TableAs(Box::new(TableAs::bind(create, query, &mut binder)?))
            }
            (_, Some(command)) => Work::Schema { statement: Box::new(statement.clone()), command },
            (Statement::Call(call), _) => Work::Call(Procedure::bind(call, &mut binder)?),
            _ if let Some((query, given)) = setval::of(statement) => {
                Work::Setval(Box::new(Setval::bind(query, &given, &mut binder)?))
            }
            _ => Work::Rows(Box::new(Dml::bind(
                statement,
                (catalog, past.is_some()),
                extensions,
                &mut binder,
            )?)),
        };
        let bound = binder.finish()?;
        if let (Work::Rows(dml), Some(past)) = (&work, past) {
            dml.check_pairing(&bound, past, catalog)?;
        }
        if matches!(work, Work::Schema { .. }) && !bound.parameters.is_empty() {
            return Err(SqlError::unsupported("a parameter in a schema or role statement"));
        }
        Ok(Self { catalog: Arc::clone(catalog), bound, work })
    }

    pub fn parameters(&self) -> &[Type] {
        &self.bound.parameters
    }

    /// What it reads besides its own table. The caller checks the host's tables among those.
    pub fn bound(&self) -> &Bound {
        &self.bound
    }

    /// `None` unless it writes the rows of one table.
    pub fn target(&self) -> Option<crate::Target<'_>> {
        if let Work::Rows(dml) = &self.work { Some(dml.target()) } else { None }
    }

    /// The table whose rows it goes through one by one, if it can be run again on just some.
    pub fn driver_for_mending(&self) -> Option<&Arc<Table>> {
        let Work::Rows(dml) = &self.work else { return None };
        dml.driver_for_mending(&self.bound)
    }

    /// The table whose rows it goes through one by one, if it means the same when each range of
    /// them has a transaction of its own.
    pub fn driver_for_parts(&self) -> Result<&Arc<Table>> {
        let Work::Rows(dml) = &self.work else { return Err(not_for_parts()) };
        dml.driver_for_parts(&self.bound, &self.catalog)
    }

    /// The columns of `RETURNING`. Empty if there is none.
    pub fn columns(&self) -> &[OutputColumn] {
        match &self.work {
            Work::Rows(dml) => &dml.returning().columns,
            Work::Setval(setval) => &setval.columns,
            _ => &[],
        }
    }

    /// The columns that come back NULL, for the caller to fill in once the entry has committed.
    pub fn stamps(&self) -> &[(usize, Stamp)] {
        if let Work::Rows(dml) = &self.work { &dml.returning().stamps } else { &[] }
    }

    /// Whether it touches a few keys and waits for nothing. Any other plan may block its thread.
    pub fn is_direct(&self) -> bool {
        matches!(&self.work, Work::Rows(dml) if dml.is_direct())
    }

    /// The same for a later run, which has drawn its values. It fails if it needs others.
    pub fn is_direct_again(&self) -> bool {
        matches!(&self.work, Work::Rows(dml) if dml.is_direct_again())
    }

    /// Whether its count of rows depends on the rows that its table has.
    pub fn counts_stored_rows(&self) -> bool {
        matches!(&self.work, Work::Rows(dml) if dml.counts_stored_rows())
    }

    pub fn creates_table_from_query(&self) -> bool {
        matches!(self.work, Work::TableAs(_))
    }

    /// [`Plan::bound`], and its own table if it needs `SELECT` on that.
    pub fn reads(&self) -> Bound {
        let mut reads = self.bound.clone();
        if let Work::Rows(dml) = &self.work
            && dml.needs_select()
        {
            let table = dml.target().table;
            let name = table.name.clone();
            reads.relations.push(RelationUse { id: table.id, name, through: None });
        }
        reads
    }

    /// Whether `role` may use every table whose rows the statement reads or writes.
    pub fn check(&self, role: RoleId) -> Result<()> {
        self.bound.check(&self.catalog, role)?;
        if let Work::Rows(dml) = &self.work {
            dml.check(&self.catalog, role, &self.bound)
        } else {
            Ok(())
        }
    }

    /// Checks privileges, then runs the statement. After an error the transaction may hold part
    /// of its writes, and must discard them.
    pub fn execute(&self, run: &mut Execution<'_>) -> Result<Outcome> {
        self.check(run.role)?;
        if !self.bound.guards.is_empty() {
            self.bound.guards.enter(&run.env())?;
        }
        if !self.bound.history.is_empty() {
            self.bound.history.check(run.past.unwrap_or(&run.env()), false)?;
        }
        match &self.work {
            Work::Rows(dml) => dml.execute(&self.catalog, &self.bound, run),
            Work::TableAs(create) => create.execute(&self.catalog, run),
            Work::Setval(setval) => setval.execute(&self.catalog, run),
            Work::Call(procedure) => procedure.execute(&self.catalog, run),
            Work::Schema { statement, command } => {
                ddl::execute(statement, command, &self.catalog, run)
            }
        }
    }
}

//! `CREATE TABLE ... AS`: a change of schema and an insert, in one statement.

use daybook_catalog::Catalog;
use daybook_query::{Binder, Plan};
use daybook_value::{Result, Value};
use sqlparser::ast;

use super::rules::Rules;
use super::staging::Staging;
use crate::{Execution, Outcome, ddl};

/// Its query is bound as any other, so privileges, policies and the record of reads apply to it.
pub(crate) struct TableAs {
    create: ast::CreateTable,
    query: Plan,
}

impl TableAs {
    pub fn bind(
        create: &ast::CreateTable,
        query: &ast::Query,
        binder: &mut Binder<'_>,
    ) -> Result<Self> {
        Ok(Self {
            query: binder.query(query)?,
            create: ast::CreateTable { query: None, ..create.clone() },
        })
    }

    pub fn execute(&self, before: &Catalog, run: &mut Execution<'_>) -> Result<Outcome> {
        let (created, id) = ddl::create_table_for(&self.create, self.query.columns(), before, run)?;
        let wants_rows = self.create.with_data.as_ref().is_none_or(|with| with.data);
        let (Some(catalog), Some(id), true) = (&created.catalog, id, wants_rows) else {
            return Ok(created);
        };
        let table = catalog.table_by_id(id).expect("it has just been created");
        let rules = Rules::new(catalog, run.extensions, table)?;
        let mut staging = Staging::new((catalog, run.role), &rules, None);
        let count = self.stage(run, &mut staging)?;
        staging.write(run)?;
        Ok(Outcome { command: "SELECT", count: Some(count), ..created.clone() })
    }

    fn stage(&self, run: &Execution<'_>, staging: &mut Staging<'_>) -> Result<u64> {
        let mut count = 0;
        run.query(&self.query, &run.env(), &mut |row| {
            count += 1;
            row.iter().try_for_each(Value::check_limits)?;
            staging.insert(run, row)
        })?;
        Ok(count)
    }
}

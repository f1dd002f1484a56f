//! Making formulas, and keeping their meaning as their table changes.

use std::sync::Arc;

use daybook_catalog::{Catalog, Formula, Table};
use daybook_query::{BoundFormula, BoundIndex, Reach, Yield, parse_expr};
use daybook_value::{Result, SqlError};
use sqlparser::ast;

use super::{Editor, checks, stored_text};

impl Editor<'_, '_> {
    pub(super) fn formula(
        &self,
        table: &Table,
        written: &ast::Expr,
        wanted: Yield,
    ) -> Result<(Formula, BoundFormula)> {
        let (ref written, zone) =
            self.zoned(written, Reach::Constants, "an index or a generated column")?;
        BoundFormula::check_new(self.definition_binder(), table, (written, &zone), wanted)?;
        let expression = stored_text(&checks::unqualified(unnested(written).clone()), parse_expr)?;
        let formula = Formula { expression, zone, reading: self.reading()? };
        BoundFormula::bind(&self.catalog, table, &formula, wanted).map(|bound| (formula, bound))
    }
}

pub(super) fn unnested(mut expr: &ast::Expr) -> &ast::Expr {
    while let ast::Expr::Nested(inner) = expr {
        expr = inner;
    }
    expr
}

pub(super) fn follow_rename(table: &mut Table, old: &str, new: &str) -> Result<()> {
    let computed = table.indexes.iter_mut().filter_map(|index| index.computed.as_mut());
    let generated = table.columns.iter_mut().filter_map(|column| column.generated.as_deref_mut());
    for formula in computed.flat_map(|it| Arc::make_mut(it).formulas_mut()).chain(generated) {
        formula.expression = checks::renamed(&formula.expression, old, new)?;
    }
    Ok(())
}

/// No entry is rewritten, so this refuses a new type under which a row could have another.
pub(super) fn follow_retype(
    catalog: &Catalog,
    before: &Table,
    after: &mut Table,
    place: usize,
) -> Result<()> {
    let is_converted = before.columns[place].earlier != after.columns[place].earlier;
    for (number, index) in before.indexes.iter().enumerate() {
        let Some(computed) = index.computed.as_ref().filter(|_| index.columns.contains(&place))
        else {
            continue;
        };
        let (old, new) =
            (BoundIndex::bind(catalog, before, index)?, BoundIndex::bind(catalog, after, index)?);
        if is_converted || !old.zip(new).is_some_and(|(old, new)| old.is_alike(&new)) {
            let (column, index) = (&before.columns[place].name, &index.name);
            let change =
                format!("this change to column \"{column}\", which index \"{index}\" reads,");
            return Err(SqlError::unsupported(change)
                .with_hint("Drop the index, and create it again afterwards."));
        }
        let mut computed = Arc::clone(computed);
        for part in &mut Arc::make_mut(&mut computed).parts {
            part.ty = BoundFormula::bind(catalog, after, &part.formula, Yield::IndexPart)?.ty;
        }
        after.indexes[number].computed = Some(computed);
    }
    Ok(())
}

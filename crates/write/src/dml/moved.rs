//! An insert from the past pairs that day's columns with today's by place. Where a table's columns
//! have moved between the two, the same text would put one column's values into another.

use daybook_catalog::{Catalog, Relation, Table};
use daybook_query::{Bound, OutputColumn};
use daybook_value::{Result, SqlError, quote_identifier};
use sqlparser::ast;

/// A relation's columns in order. Only a table's have cells.
type Columns<'a> = Vec<(&'a str, Option<u16>)>;

/// What a query of the past gives, and the target's places that it goes to.
pub(super) struct Pairing<'a> {
    pub outputs: &'a [OutputColumn],
    pub target: &'a Table,
    pub given: &'a [usize],
}

impl Pairing<'_> {
    pub fn check(&self, bound: &Bound, past: &Catalog, today: &Catalog) -> Result<()> {
        let target = Relation::from(self.target.clone());
        let read = bound.relations.iter().filter_map(|used| past.relation_by_id(used.id));
        for old in read
            .chain(past.relation_by_id(target.id()))
            .chain(past.relation_in(target.schema(), target.name()))
        {
            // One that has gone lives on, if anywhere, in the target.
            let heirs =
                [today.relation_by_id(old.id()), today.relation_in(old.schema(), old.name())];
            let is_gone = heirs.iter().all(Option::is_none);
            for new in heirs.into_iter().flatten().chain(is_gone.then_some(&target)) {
                self.check_change(old, new, is_gone)?;
            }
        }
        Ok(())
    }

    fn check_change(&self, old: &Relation, new: &Relation, is_gone: bool) -> Result<()> {
        let (then, now) = (columns(old), columns(new));
        if then.len() <= now.len() && then.iter().zip(&now).all(|(then, now)| then.0 == now.0) {
            return Ok(());
        }
        let cell = |columns: &Columns, name| columns.iter().find(|it| it.0 == name).map(|it| it.1);
        for (output, &place) in self.outputs.iter().zip(self.given) {
            let (name, to) = (output.name.as_str(), self.target.columns[place].name.as_str());
            let is_like_target = !is_gone && now.get(place).is_some_and(|it| it.0 == to);
            // An expression or an alias has only its place to say which column it stands for.
            let is_unnamed = is_like_target && name != to && cell(&then, name).is_none();
            let from = then.get(place).filter(|_| is_unnamed).map_or(name, |it| it.0);
            let (Some(was), Some(is)) = (cell(&then, from), cell(&now, to)) else { continue };
            let is_elsewhere = cell(&now, from).is_some() || cell(&then, to).is_some();
            let is_renamed = is_gone || old.id() == new.id() && was.is_some() && was == is;
            if from != to && (is_elsewhere || !is_renamed) {
                return Err(self.refusal(old.name(), from, to));
            }
        }
        Ok(())
    }

    fn refusal(&self, relation: &str, from: &str, to: &str) -> SqlError {
        let target = quote_identifier(&self.target.name);
        SqlError::unsupported(format!("pairing \"{from}\" of the past with \"{to}\" by place"))
            .with_detail(format!("The columns of \"{relation}\" have changed since that position."))
            .with_hint(format!(
                "Name the columns on both sides, with no *: INSERT INTO {target} (a, b) SELECT a, b ..."
            ))
    }
}

fn columns(relation: &Relation) -> Columns<'_> {
    match relation {
        Relation::Table(table) => {
            table.columns.iter().map(|it| (it.name.as_str(), Some(it.cell))).collect()
        }
        Relation::View(view) => view.columns.iter().map(|it| (it.name.as_str(), None)).collect(),
        Relation::Sequence(_) | Relation::Type(_) => Vec::new(),
    }
}

/// Whether an insert itself says which value goes to which column.
pub(super) fn names_both_sides(insert: &ast::Insert) -> bool {
    use ast::SelectItem::{ExprWithAlias, UnnamedExpr};
    let mut bodies = Vec::from_iter(insert.source.iter().map(|query| &*query.body));
    while let Some(body) = bodies.pop() {
        match body {
            ast::SetExpr::Query(query) => bodies.push(&query.body),
            ast::SetExpr::SetOperation { left, right, .. } => bodies.extend([&**left, &**right]),
            ast::SetExpr::Values(_) => {}
            ast::SetExpr::Select(select)
                if (select.projection.iter())
                    .all(|item| matches!(item, UnnamedExpr(_) | ExprWithAlias { .. })) => {}
            _ => return false,
        }
    }
    !insert.columns.is_empty()
}

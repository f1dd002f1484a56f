//! WITH queries. Each use is bound afresh, in slots of its own, and is planned where it stands.
//! Nothing in a query can tell that from working it out once.
//!
//! Where that would multiply, because the query itself repeats another, its later uses share one
//! result instead. So do those of a `MATERIALIZED` one. Other uses may still share a grouping.

use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use daybook_value::{Result, SqlError, SqlState};
use sqlparser::ast;
use sqlparser::tokenizer::Location;

use super::coerce::{check_ordered, shared_type};
use super::query::{keeps_duplicates, slots_in};
use super::scope::{Column, rename};
use super::{Binder, Part, Purpose, Query, refuse};
use crate::expr::SubqueryKind;
use crate::tree::{Generator, Node, Source, Twin};
use crate::{Expr, Rewrite, Slot, identifier};

pub(super) struct Cte {
    name: String,
    meaning: Meaning,
}

enum Meaning {
    Query {
        syntax: Rc<ast::Cte>,
        recursive: bool,
        /// How many levels were in scope where it was defined.
        levels: usize,
        /// What checking the definition gave, until the first use takes it.
        unused: Option<Box<Query>>,
        /// Its rows as one array, and its columns.
        shared: Option<(Expr, Vec<Column>)>,
        uses: Arc<AtomicUsize>,
    },
    /// Within its own recursive part, the name means the last round's rows.
    Work { slot: Slot, columns: Vec<Column>, used: bool },
    /// Under `RECURSIVE`, a name hides a table even before it is defined.
    Undefined,
}

/// Copies syntax on a stack deep enough for the longest chain of operators.
pub(super) fn copy_syntax<T: Clone>(syntax: &T) -> T {
    stacker::maybe_grow(16 << 20, 16 << 20, || syntax.clone())
}

/// Those of other WITH queries have their marks already.
fn mark_groupings(node: &mut Node, uses: &Arc<AtomicUsize>) {
    uses.fetch_add(1, Relaxed);
    let mut pending = vec![node];
    while let Some(node) = pending.pop() {
        if let Node::Group { grouping, .. } = node
            && grouping.twin.is_none()
        {
            grouping.twin = Some(Twin { uses: Arc::clone(uses), shape: None });
        }
        pending.extend(node.inputs_mut());
    }
}

impl Binder<'_> {
    pub(super) fn bind_with(&mut self, with: &ast::With) -> Result<()> {
        let ast::With { with_token: _, recursive, cte_tables } = with;
        if *recursive && self.purpose() != Purpose::StoredDefinition {
            let names = cte_tables.iter().map(|cte| identifier(&cte.alias.name));
            self.ctes.extend(names.map(|name| Cte { name, meaning: Meaning::Undefined }));
        }
        let first = self.ctes.len();
        for cte in cte_tables {
            let ast::Cte { alias, query: _, from, materialized, closing_paren_token: _ } = cte;
            refuse([(from.is_some(), "FROM after a WITH query")])?;
            let name = identifier(&alias.name);
            if self.ctes[first..].iter().any(|known| known.name == name) {
                let message = format!("WITH query name \"{name}\" specified more than once");
                return Err(SqlError::new(SqlState::DUPLICATE_ALIAS, message));
            }
            let was_volatile = std::mem::take(&mut self.is_volatile);
            let (repeats, query) = (self.repeated_uses, self.define(cte, *recursive)?);
            let shares = self.repeated_uses > repeats
                || *materialized == Some(ast::CteAsMaterialized::Materialized);
            let shared = if shares { self.share(&query)? } else { None };
            let (unused, levels) = (Some(Box::new(query)), self.levels.len());
            refuse([(
                std::mem::replace(&mut self.is_volatile, was_volatile),
                "a function with effects in a WITH query",
            )])?;
            let syntax = Rc::new(copy_syntax(cte));
            let meaning = Meaning::Query {
                syntax,
                recursive: *recursive,
                levels,
                unused,
                shared,
                uses: Arc::default(),
            };
            self.ctes.push(Cte { name, meaning });
        }
        Ok(())
    }

    /// `None` if the query depends on an outer one's row.
    pub(super) fn share(&mut self, query: &Query) -> Result<Option<(Expr, Vec<Column>)>> {
        let branch = query.clone().into_branch();
        if branch.outputs.is_empty() || !branch.node.free(&branch.outputs).is_empty() {
            return Ok(None);
        }
        Ok(Some((self.enclose(SubqueryKind::Array, branch, Vec::new())?, query.columns.clone())))
    }

    /// The rows whose values are in `array`, in new slots.
    pub(super) fn rows_in(&mut self, array: Expr, like: &[Column]) -> Result<Query> {
        let columns = self.fresh_columns(like)?;
        let generator =
            Generator { source: Source::Work, args: vec![array], slots: slots_in(&columns) };
        Ok(Query { node: Node::Generate(generator), columns })
    }

    /// `None` if no WITH query has this name.
    pub(super) fn use_cte(&mut self, name: &str) -> Result<Option<Query>> {
        let Some(index) = self.ctes.iter().rposition(|cte| cte.name == name) else {
            return Ok(None);
        };
        let mut query = self.bind_use(index, name)?;
        if let (Some(query), Meaning::Query { uses, .. }) = (&mut query, &self.ctes[index].meaning)
        {
            mark_groupings(&mut query.node, uses);
        }
        Ok(query)
    }

    fn bind_use(&mut self, index: usize, name: &str) -> Result<Option<Query>> {
        match &mut self.ctes[index].meaning {
            Meaning::Query { unused: unused @ Some(_), .. } => {
                Ok(unused.take().map(|query| *query))
            }
            Meaning::Query { shared: Some(shared), .. } if Rewrite::SharedRows.take() => {
                let (array, like) = shared.clone();
                self.repeated_uses += 1;
                self.rows_in(array, &like).map(Some)
            }
            Meaning::Query { syntax, recursive, levels, .. } => {
                self.repeated_uses += 1;
                let (syntax, recursive, levels) = (Rc::clone(syntax), *recursive, *levels);
                let later = self.ctes.split_off(index);
                let query = self.apart(levels.min(self.levels.len()), |binder| {
                    binder.define(&syntax, recursive)
                });
                self.ctes.extend(later);
                query.map(Some)
            }
            Meaning::Undefined => {
                Err(SqlError::unsupported(format_args!("using the WITH query \"{name}\" here"))
                    .with_hint("Define it earlier, or use it on the right of its own UNION."))
            }
            Meaning::Work { used: true, .. } => {
                let message = format!(
                    "recursive reference to query \"{name}\" must not appear more than once"
                );
                Err(SqlError::new(SqlState::INVALID_RECURSION, message))
            }
            Meaning::Work { slot, columns, used } => {
                *used = true;
                let (array, like) = (Expr::Slot(*slot), columns.clone());
                self.rows_in(array, &like).map(Some)
            }
        }
    }

    /// Where the WITH query of this name is defined, unless this is its own recursive part.
    pub(super) fn cte_at(&self, name: &str) -> Option<Location> {
        match &self.ctes.iter().rfind(|cte| cte.name == name)?.meaning {
            Meaning::Query { syntax, .. } => Some(syntax.alias.name.span.start),
            Meaning::Work { .. } | Meaning::Undefined => None,
        }
    }

    fn define(&mut self, cte: &ast::Cte, recursive: bool) -> Result<Query> {
        self.in_part(Part::WithQuery(cte.alias.name.span.start), |binder| {
            if recursive && let Some(query) = binder.recursion(cte)? {
                return Ok(query);
            }
            let mut query = binder.settled_query(&cte.query)?;
            rename(&mut query.columns, &cte.alias).map(|()| query)
        })
    }

    /// `None` unless the query is a UNION whose right side names it.
    fn recursion(&mut self, cte: &ast::Cte) -> Result<Option<Query>> {
        let ast::SetExpr::SetOperation { left, op: ast::SetOperator::Union, set_quantifier, right } =
            &*cte.query.body
        else {
            return Ok(None);
        };
        let outer_ctes = self.ctes.len();
        cte.query.with.iter().try_for_each(|with| self.bind_with(with))?;
        let seed = self.body(left, &[])?;
        let seed = self.settle_query(seed)?;
        let mut columns = self.fresh_columns(&seed.columns)?;
        rename(&mut columns, &cte.alias)?;
        let work = self.new_slot("last round")?;
        let meaning = Meaning::Work { slot: work, columns: columns.clone(), used: false };
        self.ctes.push(Cte { name: identifier(&cte.alias.name), meaning });
        let round = self.body(right, &[])?;
        let used =
            matches!(self.ctes.pop(), Some(Cte { meaning: Meaning::Work { used: true, .. }, .. }));
        self.ctes.truncate(outer_ctes);
        if !used {
            return Ok(None);
        }
        // Written out, a query with no other clause is just its body.
        let with = cte.query.with.as_ref().map_or(String::new(), |with| format!("{with} "));
        refuse([
            (
                cte.query.to_string() != format!("{with}{}", cte.query.body),
                "ORDER BY or LIMIT on a recursive query",
            ),
            (columns.is_empty(), "a recursive query without columns"),
        ])?;
        let distinct = !keeps_duplicates(*set_quantifier)?;
        for (column, again) in columns.iter().zip(&round.columns) {
            let (ty, overall) =
                (column.value.ty, shared_type("UNION", &[column.value.ty, again.value.ty])?);
            if overall != ty {
                let message = format!(
                    "column \"{}\" has type {ty} in the non-recursive term but type {overall} overall",
                    column.name
                );
                return Err(SqlError::new(SqlState::DATATYPE_MISMATCH, message));
            }
            if distinct {
                check_ordered(ty)?;
            }
        }
        let (seed, round) =
            (Box::new(seed.into_branch()), Box::new(self.branch_as("UNION", round, &columns)?));
        Ok(Some(Query {
            node: Node::Recursive { slots: slots_in(&columns), seed, round, work, distinct },
            columns,
        }))
    }
}

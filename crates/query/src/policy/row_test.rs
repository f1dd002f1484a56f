//! What a table's policies ask of one row.

use daybook_catalog::Table;
use daybook_format::Space;
use daybook_value::{Dependence, Result, SqlError, SqlState, Value};

use crate::expr::SubqueryKind;
use crate::tree::Node;
use crate::{Comparison, Env, Expr, Slot, TableSlots};

/// Its slots are the table's places.
#[derive(Clone, Debug, Default)]
pub struct RowTest {
    /// All must hold.
    pub(crate) terms: Vec<Term>,
    /// Those that it reads, in rising order.
    pub places: Vec<usize>,
    /// What its subqueries read, directly or not.
    pub(crate) lookups: Vec<Space>,
    /// As in 0.5.0, a permissive policy that fails on a row keeps the others from admitting it.
    pub(crate) ends_at_error: bool,
}

#[derive(Clone, Debug)]
pub(crate) struct Term {
    pub test: Expr,
    /// Set if one restrictive policy asks for it.
    pub policy: Option<String>,
}

/// Whether values alone can give this error, and not the state of the node.
fn is_of_values(error: &SqlError) -> bool {
    matches!(&error.code.as_str()[..2], "0A" | "21" | "22" | "3F" | "42")
}

/// One permissive policy that admits the row is enough, whichever others fail on it.
#[inline]
fn passes(test: &Expr, row: &[Value], env: &Env, ends_at_error: bool) -> Result<bool> {
    match (test.is_true(row, env), test) {
        (Err(error), Expr::Or(arms)) if is_of_values(&error) && !ends_at_error => {
            let mut each = arms.iter().map(|arm| passes(arm, row, env, false));
            each.find(|it| !matches!(it, Ok(false))).unwrap_or(Ok(false))
        }
        (Err(error), _) if is_of_values(&error) => Ok(false),
        (verdict, _) => verdict,
    }
}

fn reads_row(expr: &Expr) -> bool {
    expr.has_correlated_subquery() || expr.any(|term| matches!(term, Expr::Slot(_)))
}

impl RowTest {
    /// Whether it takes a short time that is known in advance.
    pub fn is_brief(&self) -> bool {
        !self.terms.iter().any(|term| term.test.may_be_slow())
    }

    pub fn reads(&self, table: Space) -> bool {
        self.lookups.contains(&table)
    }

    /// A row on which a policy fails is not admitted. An error would tell that the row exists.
    #[inline]
    pub fn admits(&self, row: &[Value], env: &Env) -> Result<bool> {
        self.first_unmet(row, env).map(|unmet| unmet.is_none())
    }

    #[inline]
    fn first_unmet(&self, row: &[Value], env: &Env) -> Result<Option<&Term>> {
        for term in &self.terms {
            if !passes(&term.test, row, env.of_policies(), self.ends_at_error)? {
                return Ok(Some(term));
            }
        }
        Ok(None)
    }

    /// Refuses a row that a statement would write. `clause` goes into the message.
    pub fn require(&self, (table, row): (&Table, &[Value]), clause: &str, env: &Env) -> Result<()> {
        let Some(Term { policy, .. }) = self.first_unmet(row, env)? else { return Ok(()) };
        let policy = policy.as_ref().map_or(String::new(), |name| format!(" \"{name}\""));
        let message = format!(
            "new row violates row-level security policy{policy}{clause} for table \"{}\"",
            table.name
        );
        Err(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message))
    }

    pub(super) fn try_fixed_parts(&self, env: &Env) -> Result<()> {
        try_until(self.terms.iter().map(|term| &term.test), |it| !it.is_true(), env.of_policies())
    }

    /// The same for one execution, with what is the same for every row worked out.
    pub(crate) fn folded(&self, env: &Env) -> Self {
        let (mut folded, env) = (self.clone(), env.of_policies());
        for Term { test, .. } in &mut folded.terms {
            test.replace(&mut |term| answered(term, env));
            test.fold(env);
        }
        folded
    }

    /// Conditions in a scan's slots that every admitted row passes, and that need nothing but the row.
    pub(crate) fn plain_parts(&self, slots: TableSlots) -> impl Iterator<Item = Expr> {
        let plain = self.terms.iter().filter(|term| term.test.is_plain());
        plain.map(move |term| {
            let mut test = term.test.clone();
            test.replace(&mut |it| it.as_slot().map(|Slot(place)| Expr::Slot(slots.column(place))));
            test
        })
    }

    /// The same for conditions that give a column's value, in any execution.
    pub(crate) fn equalities(&self, slots: TableSlots) -> impl Iterator<Item = Expr> {
        // Anything else that is fixed may be there to keep the rest from being tried.
        let tried = self.terms.iter().take_while(|term| reads_row(&term.test));
        tried.filter_map(move |term| {
            let Expr::Compare { op: Comparison::Eq, left, right } = &term.test else { return None };
            // Outside this test it would get the statement's time.
            let is_of_clock = |it: &Expr| {
                matches!(it, Expr::Call { .. } | Expr::Cast { .. })
                    && it.own_dependence() == Dependence::Clock
            };
            [(left, right), (right, left)].into_iter().find_map(|(column, value)| {
                let column = Expr::Slot(slots.column(column.as_slot()?.0));
                (!reads_row(value) && !value.any(is_of_clock))
                    .then(|| Expr::compare(Comparison::Eq, column, Expr::clone(value)))
            })
        })
    }
}

/// What an uncorrelated subquery comes to.
fn answered(term: &Expr, env: &Env) -> Option<Expr> {
    let Expr::Subquery { query, operands } = term else { return None };
    match (query.kind, &operands[..]) {
        _ if !query.free.is_empty() => None,
        (_, []) => term.eval(&[], env).ok().map(Expr::constant),
        (kind, operands) => {
            let set = query.columns(env).ok()?.pop()?;
            let ([input], SubqueryKind::Any(Comparison::Eq)) = (operands, kind) else {
                return None;
            };
            Some(Expr::In { input: Box::new(input.clone()), set })
        }
    }
}

/// Evaluates the parts that read no row, as far as some row could reach them. Gives the value of the
/// whole, if that is such a part.
fn try_fixed(expr: &Expr, env: &Env) -> Result<Option<Value>> {
    match expr {
        _ if !reads_row(expr) => return expr.eval(&[], env).map(Some),
        Expr::And(parts) => try_until(parts, |it| !it.is_true(), env)?,
        Expr::Or(parts) => try_until(parts, Value::is_true, env)?,
        Expr::Coalesce(parts) => try_until(parts, |it| !it.is_null(), env)?,
        Expr::Case(parts) => {
            for arm in parts.chunks(2) {
                let holds = try_fixed(&arm[0], env)?.map(|it| it.is_true());
                if holds != Some(false) {
                    try_until(&arm[1..], |_| false, env)?;
                }
                if holds == Some(true) {
                    break;
                }
            }
        }
        Expr::Subquery { query, operands } => {
            try_until(operands, |_| false, env)?;
            match query.free.is_empty() {
                true => drop(query.columns(env)?),
                false => (query.node.nodes().filter(|node| matches!(node, Node::Join(_))))
                    .try_for_each(|join| try_until(join.exprs(), |it| !it.is_true(), env))?,
            }
        }
        _ => try_until(expr.children(), |_| false, env)?,
    }
    Ok(None)
}

fn try_until<'e>(
    parts: impl IntoIterator<Item = &'e Expr>,
    is_decisive: fn(&Value) -> bool,
    env: &Env,
) -> Result<()> {
    for part in parts {
        if try_fixed(part, env)?.is_some_and(|value| is_decisive(&value)) {
            break;
        }
    }
    Ok(())
}

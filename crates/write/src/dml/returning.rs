//! `RETURNING`. Its hidden columns describe the entry that the statement is in.

use daybook_query::limits::RowBytes;
use daybook_query::{Binder, Env, Expr, OutputColumn, TableSlots};
use daybook_value::{Result, Value};
use sqlparser::ast;

use crate::errors::refuse_if;

/// Something about an entry that is known only once it has committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stamp {
    Position,
    Time,
}

pub(crate) struct Returning {
    pub columns: Vec<OutputColumn>,
    pub stamps: Vec<(usize, Stamp)>,
    pub slots: TableSlots,
    /// One for each column. A stamp has none.
    outputs: Vec<Option<Expr>>,
}

impl Returning {
    pub(super) fn bind(
        items: Option<&[ast::SelectItem]>,
        slots: TableSlots,
        binder: &mut Binder<'_>,
    ) -> Result<Self> {
        let mut bound =
            Self { columns: Vec::new(), stamps: Vec::new(), slots, outputs: Vec::new() };
        let Some(items) = items else { return Ok(bound) };
        let stamp_in = |slot| match slot {
            _ if slot == slots.position() => Some(Stamp::Position),
            _ if slot == slots.time() => Some(Stamp::Time),
            _ => None,
        };
        for (column, expr) in binder.select_list(items)? {
            let stamp = expr.as_slot().and_then(stamp_in);
            let reads_stamp = expr.slots().into_iter().any(|slot| stamp_in(slot).is_some());
            refuse_if(
                reads_stamp && stamp.is_none(),
                "_position or _time inside an expression here",
            )?;
            refuse_if(expr.slots().contains(&slots.reason()), "RETURNING _reason")?;
            refuse_if(expr.slots().contains(&slots.person()), "RETURNING _person")?;
            bound.stamps.extend(stamp.map(|stamp| (bound.columns.len(), stamp)));
            bound.outputs.push(stamp.is_none().then_some(expr));
            bound.columns.push(column);
        }
        Ok(bound)
    }

    pub(super) fn exprs(&self) -> impl Iterator<Item = &Expr> {
        self.outputs.iter().flatten()
    }

    /// Each output but the stamps, with the slot that it shows. `None` if one is computed.
    pub(super) fn bare_slots(&self) -> Option<Vec<(usize, usize)>> {
        let outputs = self.outputs.iter().enumerate();
        let exprs = outputs.filter_map(|(column, output)| Some((column, output.as_ref()?)));
        exprs.map(|(column, expr)| Some((column, expr.as_slot()?.0))).collect()
    }

    pub(super) fn eval(&self, row: &mut [Value], actor: &str, env: &Env<'_>) -> Result<Vec<Value>> {
        row[self.slots.actor().0] = Value::text(actor);
        let eval =
            |expr: &Option<Expr>| expr.as_ref().map_or(Ok(Value::Null), |e| e.eval(row, env));
        let mut bytes = RowBytes::default();
        self.outputs.iter().map(|output| bytes.add(eval(output)?)).collect()
    }
}

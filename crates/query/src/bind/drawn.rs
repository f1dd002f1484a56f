//! Values that are drawn, such as those of `gen_random_uuid()`.
//!
//! Any other expression may be copied, or merged with an equal one. One that draws is worked out in
//! one place, and its other uses read the value from there.

use daybook_value::Result;
use sqlparser::ast;

use super::scope::Column;
use super::{Binder, Typed};
use crate::tree::SortKey;
use crate::{Expr, Slot};

impl Binder<'_> {
    /// A value that may be copied within the expression that is being bound.
    pub(super) fn hold(&mut self, mut value: Typed) -> Typed {
        if self.draws(&value.expr) {
            let stand_in = Expr::Held(usize::MAX - self.held.len());
            self.held.push((stand_in.clone(), std::mem::replace(&mut value.expr, stand_in)));
        }
        value
    }

    /// Binds an expression, which first works out the values that `bind` holds.
    pub(super) fn holding(
        &mut self,
        bind: impl FnOnce(&mut Self) -> Result<Typed>,
    ) -> Result<Typed> {
        let outer = self.held.len();
        let bound = bind(self);
        let own = self.held.drain(outer..).rev();
        let Typed { expr, ty } = bound?;
        let expr = own.fold(expr, |mut body, (stand_in, value)| {
            // So one text always gives one expression, and no name hides an outer one.
            let name = body.terms().filter(|term| matches!(term, Expr::Let { .. })).count();
            body.replace(&mut |term| (*term == stand_in).then_some(Expr::Held(name)));
            Expr::Let { name, value: Box::new(value), body: Box::new(body) }
        });
        Ok(Typed { expr, ty })
    }

    /// A key to sort or group by that has the same value as `output`.
    pub(super) fn key_of(&mut self, output: &mut Column) -> Result<Typed> {
        self.settle_columns(std::slice::from_mut(output))?;
        self.draw_ahead(&mut output.value.expr)?;
        self.copy(&output.value)
    }

    /// A key to sort by that is written out. As in PostgreSQL, it means an output or an earlier key
    /// that is written the same.
    pub(super) fn written_key(&mut self, key: &ast::Expr, outputs: &mut [Column]) -> Result<Typed> {
        self.level().is_in_sort_key = true;
        let mut key = self.bind_expr(key)?;
        self.level().is_in_sort_key = false;
        if !self.draws(&key.expr) {
            return Ok(key);
        }
        if let Some((slot, _)) = self.level().drawn.iter().find(|(_, known)| *known == key.expr) {
            return Ok(Typed { expr: Expr::Slot(*slot), ..key });
        }
        match outputs.iter_mut().find(|output| output.value == key) {
            Some(output) => self.key_of(output),
            None => self.draw_ahead(&mut key.expr).map(|()| key),
        }
    }

    /// If an aggregate's argument draws and is also a key of its `ORDER BY`, the slot for them both.
    /// It is worked out only for the rows that pass `filter`, which gets a slot too.
    pub(super) fn share_with_order(
        &mut self,
        arg: &Expr,
        order: &mut [SortKey],
        filter: Option<&mut Expr>,
    ) -> Result<Option<Slot>> {
        if !(self.draws(arg) && order.iter().any(|key| key.expr == *arg)) {
            return Ok(None);
        }
        let slot = self.new_slot(arg.show(&self.names))?;
        order.iter_mut().filter(|key| key.expr == *arg).for_each(|key| key.expr = Expr::Slot(slot));
        let mut value = arg.clone();
        if let Some(filter) = filter {
            if filter.as_slot().is_none() {
                let passes = self.new_slot(filter.show(&self.names))?;
                let test = std::mem::replace(filter, Expr::Slot(passes));
                self.level().aggregate_inputs.push((passes, test));
            }
            value = Expr::Case(vec![filter.clone(), value, Expr::NULL]);
        }
        self.level().aggregate_inputs.push((slot, value));
        Ok(Some(slot))
    }

    /// Whether an aggregate or a window with this input must be kept apart from an equal one.
    pub(super) fn draws_anew(&mut self, input: &Expr) -> bool {
        self.draws(input) && !self.level().is_in_sort_key
    }

    fn draw_ahead(&mut self, expr: &mut Expr) -> Result<()> {
        if self.draws(expr) {
            let slot = self.new_slot(expr.show(&self.names))?;
            self.level().drawn.push((slot, std::mem::replace(expr, Expr::Slot(slot))));
        }
        Ok(())
    }

    pub(super) fn draws(&self, expr: &Expr) -> bool {
        self.is_volatile && expr.is_volatile()
    }
}

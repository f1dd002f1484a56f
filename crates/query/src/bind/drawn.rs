//! Values that are drawn, such as those of `gen_random_uuid()`.
//!
//! Any other expression may be copied, or merged with an equal one. One that draws is worked out in
//! one place, and its other uses read the value from there.

use daybook_value::Result;

use super::scope::Column;
use super::{Binder, Typed};
use crate::Expr;

impl Binder<'_> {
    /// A value that may be copied within the expression that is being bound.
    pub(super) fn hold(&mut self, mut value: Typed) -> Result<Typed> {
        if self.draws(&value.expr) {
            let name = self.new_slot(value.expr.show(&self.names))?;
            self.held.push((name, std::mem::replace(&mut value.expr, Expr::Held(name))));
        }
        Ok(value)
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
        let expr = own.fold(expr, |body, (name, value)| Expr::Let {
            name,
            value: Box::new(value),
            body: Box::new(body),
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
    pub(super) fn written_key(&mut self, mut key: Typed, outputs: &mut [Column]) -> Result<Typed> {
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

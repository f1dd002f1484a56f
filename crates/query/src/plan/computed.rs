//! A scan's conditions as a partial index, or one over expressions, sees them.
//!
//! Each of the index's parts gets a made-up slot, so that a path is found as for plain columns.
//!
//! A partial index leaves out only rows that some condition rejects, and a condition that fails rejects
//! none. So only one that cannot fail proves the predicate. The index's own expressions cannot: every
//! live row has been through them.

use crate::{BoundIndex, Expr, Slot, Slots};

/// A longer list of conditions is looked at only so far.
const MOST_CONDITIONS: usize = 256;

pub(super) struct Restated {
    /// One for each of the index's parts.
    pub parts: Vec<Slot>,
    /// Those, and the scan's own.
    pub own: Slots,
    /// The first of the conditions, over those slots.
    pub conditions: Vec<Expr>,
}

impl Restated {
    /// `None` if the index may lack a row that the conditions need.
    pub fn of(index: &BoundIndex, conditions: &[Expr], scanned: &Slots) -> Option<Self> {
        let parts = Vec::from_iter((0..index.parts.len()).map(|number| Slot(usize::MAX - number)));
        let own: Slots = scanned.iter().chain(&parts).copied().collect();
        let (mut unproved, mut restated) = (Vec::from_iter(&index.predicate), Vec::new());
        for condition in conditions.iter().take(MOST_CONDITIONS) {
            let is_known = |part: &Expr| {
                part.reads_any(scanned) && (unproved.is_empty() || !may_fail(part, scanned))
            };
            let mut seen = condition.clone();
            seen.replace(&mut |term| {
                let number = index.parts.iter().position(|part| part == term && is_known(part))?;
                Some(Expr::Slot(parts[number]))
            });
            let is_total = |it: &Expr| unproved.first() == Some(&it) || !may_fail(it, &own);
            if condition.is_volatile() {
                break;
            }
            if is_total(condition) || is_total(&seen) {
                unproved.retain(|wanted| !condition.implies(wanted));
            }
            restated.push(seen);
        }
        unproved.is_empty().then_some(Self { parts, own, conditions: restated })
    }
}

/// [`Expr::can_fail`] also fixes the order of conditions, so it cannot learn that a field of JSON
/// is always there to be taken, or NULL.
fn may_fail(expr: &Expr, varying: &Slots) -> bool {
    fn without_fields(expr: &mut Expr) {
        expr.children_mut().for_each(without_fields);
        if let Expr::Call { function, args } = expr
            && ["->", "->>"].contains(&function.name)
            && function.args[0] == daybook_value::Type::Jsonb
        {
            *expr = Expr::Coalesce(std::mem::take(args));
        }
    }
    expr.can_fail(varying) && {
        let mut plain = expr.clone();
        without_fields(&mut plain);
        plain.can_fail(varying)
    }
}

//! An update of one row by its key. It decodes only the columns that it needs, copies the other
//! cells as they are, and lets the leader move it onto a newer version of the row.

use std::sync::Arc;

use daybook_catalog::Table;
use daybook_format::row::{self, Cell};
use daybook_query::{Env, Expr, Target};
use daybook_value::{Result, Value};
use smallvec::SmallVec;

use super::assignments::Assignments;
use super::late::LateRow;
use super::policies;
use super::rebase::Shape;
use super::returning::Returning;
use super::rules::Rules;
use super::staging::{CELL_CAPACITY, KEY_CAPACITY, Staging};
use crate::Execution;

pub(super) struct Point {
    shape: Shape,
    /// The places to decode.
    wanted: Vec<bool>,
    /// How many slots its expressions need.
    width: usize,
    late: Option<Late>,
}

/// The part of a [`LateRow`] that needs no parameters.
struct Late {
    /// It reads no place that the stricter shape does not.
    shape: Shape,
    columns: Arc<[(usize, usize)]>,
}

impl Point {
    pub fn plan(
        rules: &Rules,
        target: &Target,
        assignments: &Assignments,
        returning: &Returning,
    ) -> Option<Self> {
        let shape = Shape::of(rules, target, assignments, returning, true)?;
        let wanted = (0..rules.table.columns.len()).map(|place| shape.reads(place)).collect();
        let slots = returning.slots;
        let width = if returning.columns.is_empty() { slots.position().0 } else { slots.width() };
        let late =
            returning.bare_slots().filter(|columns| !columns.is_empty()).and_then(|columns| {
                let shape = Shape::of(rules, target, assignments, returning, false)?;
                Some(Late { shape, columns: columns.into() })
            });
        Some(Self { shape, wanted, width, late })
    }

    /// Returns false, having staged nothing, if the statement must take the general way.
    pub fn try_stage(
        &self,
        target: &Target,
        assignments: &Assignments,
        (run, env): (&Execution<'_>, &Env<'_>),
        staging: &mut Staging<'_>,
    ) -> Result<bool> {
        let table = staging.table();
        let mut key = Vec::with_capacity(KEY_CAPACITY);
        match target.point_key(env, &mut key) {
            Ok(true) => {}
            missing => return Ok(missing.is_ok()),
        }
        let Some(stored) = run.txn.peek(&key)? else { return Ok(true) };
        let cells: SmallVec<[Cell<'_>; 16]> =
            row::cells(&stored.value).collect::<Result<_, _>>()?;
        if cells.len() != usize::from(table.width) {
            // Written before a column was added or retyped.
            return Ok(false);
        }
        let mut old = Vec::with_capacity(self.width);
        table.decode(&key, &stored.value, Some(&self.wanted), &mut old)?;
        old.resize(self.width, Value::Null);
        if let Some(test) = &staging.rules.policies.found
            && !test.admits(&old, env)?
        {
            return Ok(true);
        }
        if !Expr::all_hold(target.residual(), &old, env)? {
            return Ok(true);
        }
        let mut new = assignments.apply(&old, (run, env), staging)?;
        policies::require(&staging.rules.policies.updated, (table, &new), env)?;
        if staging.rules.test(&new, Some(&assignments.places), env).is_err() {
            // The error shows the whole row.
            return Ok(false);
        }
        let mut image = Vec::with_capacity(stored.value.len() + 2 * CELL_CAPACITY);
        splice(table, &cells, &assignments.places, &new, &mut image)?;
        let steps = self.shape.steps(table, &cells, &new, env);
        if let Some(late) = &self.late
            && let Some(steps) = late.shape.steps(table, &cells, &new, env)
        {
            let (table, columns) = (Arc::clone(&staging.rules.table), Arc::clone(&late.columns));
            staging.late = Some(Box::new(LateRow { table, key: key.clone(), steps, columns }));
        }
        staging.replace(key, &old, &new, image, steps)?;
        staging.report(run, env, &mut new)?;
        Ok(true)
    }
}

/// Appends `cells` with the `assigned` places, which are in order, taken from `new`.
fn splice(
    table: &Table,
    cells: &[Cell<'_>],
    assigned: &[usize],
    new: &[Value],
    image: &mut Vec<u8>,
) -> Result<()> {
    let mut columns = table.columns.iter().enumerate().peekable();
    let mut assigned = assigned.iter().peekable();
    for (number, &cell) in cells.iter().enumerate() {
        match columns.next_if(|(_, column)| usize::from(column.cell) == number) {
            Some((place, _)) if assigned.next_if_eq(&&place).is_some() => {
                table.encode_cell(place, &new[place], image)?;
            }
            Some(_) => row::put_cell(image, cell),
            // A dropped column's value is not carried into new versions.
            None => row::put_cell(image, None),
        }
    }
    Ok(())
}

//! Whether a value that was given for one day's type is the same argument under another day's.

use daybook_value::{Cast, Coercion, Context, Result, Type, Value};

use super::{Arguments, about_parameter, assign};
use crate::description::stale;
use crate::errors::unless_final;

impl Arguments {
    /// Call before a plan of the past reads them as `types`. It refuses any value for which that
    /// day's client might have sent another. `prepared` are the types that `PREPARE` found.
    pub fn check_for_past(&self, [types, prepared]: [&[Type]; 2], context: &Context) -> Result<()> {
        let (context, (given, values)) = (self.context(context), self.given());
        for (place, ((&from, value), &to)) in given.iter().zip(values).zip(types).enumerate() {
            let is_as_prepared = self.are_assigned() && prepared.get(place) == Some(&to);
            if from == to || self.is_text(place) || self.are_texts(place, to) || is_as_prepared {
                continue;
            }
            let is_same = (self.are_assigned() || encodes_all_of(from, to))
                && unless_final(fits(value, (from, to), &context))? == Some(true);
            if !is_same {
                let why = format!("It was given as {from}, and is {to} at the position read.");
                return Err(about_parameter(stale(why), place));
            }
        }
        Ok(())
    }
}

/// Whether a driver that encodes for `told` keeps all that it would have kept for `then`.
fn encodes_all_of(told: Type, then: Type) -> bool {
    use Type::*;
    match (told, then) {
        (Array(told), Array(then)) => encodes_all_of(told.get(), then.get()),
        (Int2 | Int4 | Int8 | Numeric(_), Int2 | Int4 | Int8)
        | (Float8, Int2 | Int4 | Float4)
        | (Float4, Int2)
        | (Numeric(_), Float4 | Float8)
        | (Timestamp(_), Date)
        | (Json, Jsonb) => true,
        _ => false,
    }
}

/// A float stands for every number that is nearest to it. Any other type must hold the very value.
fn fits(value: &Value, (from, to): (Type, Type), context: &Context) -> Result<bool> {
    let read = assign(value, (from, to), context)?;
    Ok(matches!(to.element().unwrap_or(to), Type::Float4 | Type::Float8)
        || Cast::resolve(to, from, Coercion::Explicit)?.apply(read, context)? == *value)
}

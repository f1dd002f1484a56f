//! Whether every row that passes one condition passes another. "No" only means that it is not proved.

use daybook_value::Value;

use super::{Comparison, Expr};

impl Expr {
    /// Both should have their constants folded.
    pub(crate) fn implies(&self, other: &Self) -> bool {
        match (self, other) {
            _ if self == other => true,
            (_, Self::And(all)) => all.iter().all(|part| self.implies(part)),
            (Self::Or(arms), _) => arms.iter().all(|arm| arm.implies(other)),
            (_, Self::Or(arms)) if arms.iter().any(|arm| self.implies(arm)) => true,
            (Self::And(parts), _) => parts.iter().any(|part| part.implies_directly(other)),
            _ => self.implies_directly(other),
        }
    }

    /// It takes neither apart, so that the work is at most the product of their sizes.
    fn implies_directly(&self, other: &Self) -> bool {
        if let Self::Not(negated) = other
            && let Self::IsNull(term) = &**negated
            && self.needs_value(term)
        {
            return true;
        }
        let (Some((term, known)), Some((same, wanted))) = (self.as_limit(), other.as_limit())
        else {
            return self == other;
        };
        term == same && known.is_within(&wanted)
    }

    /// Whether it cannot be true if `term` is NULL.
    fn needs_value(&self, term: &Self) -> bool {
        match self {
            Self::In { input, .. } => input.is_null_with(term),
            _ => self.is_null_with(term),
        }
    }

    fn is_null_with(&self, term: &Self) -> bool {
        let is_strict = match self {
            Self::Compare { .. } | Self::Cast { .. } | Self::Not(_) => true,
            Self::Call { function, .. } => function.strict,
            _ => false,
        };
        self == term || is_strict && self.children().any(|child| child.is_null_with(term))
    }

    /// The term that it compares with constants, and the values of that which pass.
    fn as_limit(&self) -> Option<(&Self, Values<'_>)> {
        static TRUTHS: [Value; 2] = [Value::Bool(false), Value::Bool(true)];
        Some(match self {
            Self::Compare { op, left, right } => {
                let (term, op, value) = match right.as_const() {
                    Some(value) => (left, *op, value),
                    None => (right, op.flipped(), left.as_const()?),
                };
                match op {
                    _ if value.is_null() => return None,
                    Comparison::Eq => (term, Values::Among(std::slice::from_ref(value))),
                    Comparison::NotEq => (term, Values::Besides(std::slice::from_ref(value))),
                    op => (term, Values::Beyond(op, value)),
                }
            }
            Self::In { input, set } if !set.last().is_some_and(Value::is_null) => {
                (input, Values::Among(set))
            }
            Self::Slot(_) => (self, Values::Among(&TRUTHS[1..])),
            Self::Not(negated) => match &**negated {
                Self::Slot(_) => (negated, Values::Among(&TRUTHS[..1])),
                Self::In { input, set } if !set.last().is_none_or(Value::is_null) => {
                    (input, Values::Besides(set))
                }
                _ => return None,
            },
            _ => return None,
        })
    }
}

/// Invariant: lists are sorted, and NULL is neither named nor included.
enum Values<'a> {
    Among(&'a [Value]),
    Besides(&'a [Value]),
    /// To one side of a value.
    Beyond(Comparison, &'a Value),
}

impl Values<'_> {
    fn has(&self, value: &Value) -> bool {
        match self {
            Self::Among(set) => set.binary_search(value).is_ok(),
            Self::Besides(set) => set.binary_search(value).is_err(),
            Self::Beyond(op, edge) => op.holds(value.cmp(edge)),
        }
    }

    fn is_within(&self, other: &Self) -> bool {
        let is_upward = |op: &Comparison| matches!(op, Comparison::Gt | Comparison::GtEq);
        match (self, other) {
            (Self::Among(own), _) => own.iter().all(|value| other.has(value)),
            (_, Self::Besides(left_out)) => !left_out.iter().any(|value| self.has(value)),
            (Self::Beyond(op, edge), Self::Beyond(other_op, other_edge)) => {
                is_upward(op) == is_upward(other_op)
                    && (other.has(edge) || edge == other_edge && !self.has(edge))
            }
            _ => false,
        }
    }
}

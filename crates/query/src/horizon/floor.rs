//! The least value that a join may compare a version's stamp with.

use std::cmp::Ordering;
use std::sync::Arc;

use daybook_format::Position;
use daybook_value::{Result, Value};

use super::{Question, Stretch, Term};
use crate::tree::Scan;
use crate::{Comparison, Env, Expr};

/// For `term op value`.
#[derive(Debug, PartialEq)]
pub struct Floor {
    pub(crate) term: Term,
    pub(crate) op: Comparison,
    /// The statement's other conditions on that history.
    asked: Vec<Expr>,
}

impl Floor {
    pub(crate) fn new(term: Term, op: Comparison, scan: &Scan) -> Self {
        Self { term, op, asked: scan.asked.concat() }
    }

    pub(crate) fn put_under(self, value: &mut Expr) {
        *value = Expr::Unexpired {
            value: Box::new(std::mem::replace(value, Expr::NULL)),
            or_equal: matches!(self.op, Comparison::LtEq | Comparison::Gt),
            floor: Box::new(Expr::AtHorizon(Arc::new(self))),
        };
    }

    /// NULL if no version that the statement asks for can have expired.
    pub(crate) fn value(&self, env: &Env) -> Result<Value> {
        if env.reader.horizon() == Position::ORIGIN {
            return Ok(Value::Null);
        }
        let stretches = Question { slots: self.term.slots, env }.all(&self.asked, false)?;
        if !stretches.contains(&Stretch::Open) {
            Ok(Value::Null)
        } else if self.op.holds(Ordering::Less) {
            self.term.first_retained(env)
        } else {
            self.term.last_expired(env)
        }
    }
}

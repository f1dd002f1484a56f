//! A driver's own retry must not write without the request id and the reason of its first try.
//!
//! Outside `BEGIN`, some drivers answer the error of [`is_stale`] by preparing their statement
//! again and sending it, unasked. The failed try has used up the id and the reason. A new write
//! with the same text and arguments must not get them, and looks the same, so both are refused.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};

use daybook_value::{Result, SqlError, SqlState, Type};
use foldhash::fast::FixedState;

use super::{Session, TransactionStatus};
use crate::request::put_row;
use crate::statement::Action;
use crate::{Call, is_stale};

/// More than a driver has in flight.
const MAX_AWAITED: usize = 1024;
const MAX_COMPARED_ARGUMENTS: usize = 64;

#[derive(Default)]
pub(super) struct Retry {
    /// The transaction's first write.
    first: Option<Call>,
    /// One for each failure that a driver may yet answer, oldest first.
    awaited: VecDeque<Failed>,
}

struct Failed {
    write: Write,
    /// A hash of its id and reason.
    label: u64,
}

/// Hashes of a write's text and arguments.
struct Write {
    text: u64,
    arguments: Vec<(Type, u64)>,
}

impl Retry {
    /// Call when a transaction has ended, so that its arguments are freed.
    pub fn forget_first(&mut self) {
        self.first = None;
    }
}

impl Write {
    fn of(call: &Call) -> Self {
        let Action::Planned(source) = call.action() else { unreachable!("a write has a plan") };
        let (types, values) = call.arguments.given();
        let argument = |(&ty, value)| {
            let mut bytes = Vec::new();
            put_row(&mut bytes, [ty].into_iter(), std::slice::from_ref(value));
            (ty, hash(bytes))
        };
        // The expressions of `EXECUTE` may give other values each time.
        let count = if call.arguments.are_assigned() { 0 } else { MAX_COMPARED_ARGUMENTS };
        let arguments = types.iter().zip(values).take(count).map(argument).collect();
        Self { text: hash(&source.sql), arguments }
    }

    /// A retry may encode an argument for another type.
    fn may_be(&self, other: &Self) -> bool {
        let mut pairs = self.arguments.iter().zip(&other.arguments);
        self.text == other.text && pairs.all(|(one, other)| one.0 != other.0 || one.1 == other.1)
    }
}

impl Session {
    /// Call before each call runs.
    pub(super) fn may_be_retry(&mut self, call: &Call) -> bool {
        if !matches!(call.action(), Action::Planned(source) if source.is_write) {
            return false;
        }
        if self.status == TransactionStatus::Idle {
            self.retry.first.get_or_insert_with(|| call.clone());
        }
        !self.retry.awaited.is_empty()
    }

    pub(super) fn refuse_retry(&mut self, call: &Call) -> Result<()> {
        let (write, label) = (Write::of(call), self.label());
        if label.is_some() || self.status != TransactionStatus::Idle {
            // The application has sent it again, so its driver has not.
            self.retry.awaited.retain(|it| (it.write.text, Some(it.label)) != (write.text, label));
            return Ok(());
        }
        let place = self.retry.awaited.iter().position(|it| it.write.may_be(&write));
        place.and_then(|place| self.retry.awaited.remove(place)).map_or(Ok(()), |_| Err(refusal()))
    }

    /// Call at each error, before its transaction ends.
    pub(super) fn await_retry(&mut self, error: &SqlError) {
        let may_come =
            is_stale(error) && self.status == TransactionStatus::Idle && self.has_tried_to_write;
        let first = self.retry.first.take().filter(|_| may_come);
        if let Some((first, label)) = first.zip(self.label()) {
            if self.retry.awaited.len() == MAX_AWAITED {
                self.retry.awaited.pop_front();
            }
            self.retry.awaited.push_back(Failed { write: Write::of(&first), label });
        }
    }

    fn label(&self) -> Option<u64> {
        let settings = self.settings();
        settings.has_label().then(|| hash((&settings.request_id, &settings.reason)))
    }
}

fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

fn refusal() -> SqlError {
    let message = "this write has come again without its daybook.request_id and daybook.reason";
    SqlError::new(SqlState::SERIALIZATION_FAILURE, message)
        .with_detail("A try that had been prepared under an earlier schema used them up.")
        .with_hint("Nothing was written. Set any that it should have, and send it again.")
}

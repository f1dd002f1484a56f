//! A driver's own retry must not write without the request id and the reason of its first try.
//!
//! Outside `BEGIN`, some drivers answer the error of [`is_stale`] by preparing their statement
//! again and sending it, unasked. The failed try has used up the id and the reason. Nothing tells
//! such a retry from a new write of the same text, which must not get them, so it is refused.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use daybook_value::{Result, SqlError, SqlState};
use foldhash::fast::FixedState;

use super::{Session, TransactionStatus};
use crate::plans::Source;
use crate::statement::Action;
use crate::{Call, is_stale};

/// More than a driver has in flight.
const MAX_AWAITED: usize = 1024;

#[derive(Default)]
pub(super) struct Retry {
    /// The transaction's first write.
    first: Option<Arc<Source>>,
    /// One for each failure that a driver may yet answer, oldest first.
    awaited: VecDeque<Failed>,
}

/// Hashes of a write's text, and of its id and reason.
struct Failed {
    text: u64,
    label: u64,
}

impl Session {
    /// Call before each call runs.
    pub(super) fn refuse_retry(&mut self, call: &Call) -> Result<()> {
        self.retry.first.take_if(|_| self.work.is_none());
        let Action::Planned(source) = call.action() else { return Ok(()) };
        if !source.is_write {
            return Ok(());
        }
        self.retry.first.get_or_insert_with(|| Arc::clone(source));
        if self.retry.awaited.is_empty() {
            return Ok(());
        }
        let (text, label) = (hash(&source.sql), self.label());
        if label.is_some() || self.status != TransactionStatus::Idle {
            // The application has sent it again, so its driver has not.
            self.retry.awaited.retain(|it| (it.text, Some(it.label)) != (text, label));
            return Ok(());
        }
        let place = self.retry.awaited.iter().position(|it| it.text == text);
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
            self.retry.awaited.push_back(Failed { text: hash(&first.sql), label });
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

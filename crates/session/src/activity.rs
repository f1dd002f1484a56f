//! What a session is doing, for other sessions to see.

use std::sync::{Arc, Weak};

use daybook_queue::Ticket;
use daybook_read_log::wall_clock;
use daybook_value::Timestamp;

use crate::settings::Settings;
use crate::statement::Action;
use crate::{Call, Statement, TransactionStatus};

#[derive(Clone)]
pub(crate) struct Activity {
    pub connected: Timestamp,
    /// `None` while a request is being answered.
    pub idle_in: Option<TransactionStatus>,
    pub changed: Timestamp,
    pub transaction_began: Option<Timestamp>,
    /// The latest query or write, and when it began.
    pub statement: Option<(Statement, Timestamp)>,
    pub settings: Option<Arc<Settings>>,
    /// That of the long query whose rows it last asked for, during this request.
    pub ticket: Weak<Ticket>,
}

impl Activity {
    pub fn new() -> Self {
        let now = wall_clock().into();
        Self {
            connected: now,
            idle_in: Some(TransactionStatus::Idle),
            changed: now,
            transaction_began: None,
            statement: None,
            settings: None,
            ticket: Weak::new(),
        }
    }

    pub fn begin(&mut self, call: &Call) {
        let now = wall_clock().into();
        (self.idle_in, self.changed) = (None, now);
        self.transaction_began.get_or_insert(now);
        if let Action::Planned(_) = call.action() {
            self.statement = Some((call.statement.clone(), now));
        }
    }

    pub fn rest(&mut self, status: TransactionStatus, settings: &Arc<Settings>) {
        (self.idle_in, self.changed) = (Some(status), wall_clock().into());
        self.transaction_began.take_if(|_| status == TransactionStatus::Idle);
        self.ticket = Weak::new();
        // A long one is no part of any budget.
        self.statement.take_if(|(statement, _)| statement.memory_bytes() > MAX_KEPT_BYTES);
        if !self.settings.as_ref().is_some_and(|known| Arc::ptr_eq(known, settings)) {
            self.settings = Some(Arc::clone(settings));
        }
    }
}

const MAX_KEPT_BYTES: usize = 32 << 10;

//! A `SELECT` of nothing but calls that take or free advisory locks.

use daybook_value::Type;

use crate::syntax::{Operand, SettingCall};

#[derive(Debug)]
pub struct AdvisoryCalls {
    /// Kysely sets `lock_timeout` in a `WITH` query of the same statement.
    pub timeout: Option<SettingCall>,
    pub calls: Vec<AdvisoryCall>,
}

#[derive(Debug)]
pub struct AdvisoryCall {
    pub column: String,
    pub verb: AdvisoryVerb,
    /// One `bigint` or two integers, or nothing for [`AdvisoryVerb::UnlockAll`].
    pub key: Vec<Operand>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdvisoryVerb {
    Lock,
    TryLock,
    Unlock,
    UnlockAll,
}

impl AdvisoryCall {
    pub fn key_type(&self) -> Type {
        if self.key.len() == 1 { Type::Int8 } else { Type::Int4 }
    }

    pub fn result_type(&self) -> Type {
        match self.verb {
            AdvisoryVerb::Lock | AdvisoryVerb::UnlockAll => Type::Void,
            AdvisoryVerb::TryLock | AdvisoryVerb::Unlock => Type::Bool,
        }
    }
}

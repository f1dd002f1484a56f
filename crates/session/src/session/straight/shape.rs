//! The statements that a request on the straight path may have.

use crate::settings::Settings;
use crate::statement::Action;
use crate::syntax::{Command, Operand, SettingCall};
use crate::{Detour, Statement};

/// Accepts one whole transaction: writes that return no rows, and settings of labels among them.
/// It ends with a write, or else it lies between `BEGIN` and `COMMIT`.
#[derive(Default)]
pub struct Shape {
    last: Option<Kind>,
    is_block: bool,
    has_write: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
    Begin,
    Setting,
    Write,
    Commit,
}

impl Shape {
    /// Call with each statement in turn.
    pub fn add(&mut self, statement: &Statement) -> Result<(), Detour> {
        let kind = kind_of(statement).ok_or(Detour::Statement)?;
        let fits = match kind {
            _ if self.last == Some(Kind::Commit) => false,
            Kind::Begin => self.last.is_none(),
            Kind::Commit => self.is_block,
            Kind::Setting | Kind::Write => true,
        };
        self.last = Some(kind);
        self.is_block |= kind == Kind::Begin;
        self.has_write |= kind == Kind::Write;
        if fits { Ok(()) } else { Err(Detour::Statement) }
    }

    /// Call at the request's Sync.
    pub fn end(self) -> Result<(), Detour> {
        match self.last {
            Some(Kind::Commit) if self.has_write => Ok(()),
            Some(Kind::Commit) => Err(Detour::Statement),
            _ if self.is_block => Err(Detour::Part),
            Some(Kind::Write) => Ok(()),
            _ => Err(Detour::Statement),
        }
    }
}

fn kind_of(statement: &Statement) -> Option<Kind> {
    let is_inert = |call: &SettingCall| matches!(&call.name, Operand::Constant(Some(name)) if Settings::is_inert(name));
    match &statement.0.action {
        Action::Planned(source) => {
            let is_plain = source.is_write && source.at.is_none() && !source.sets_constraints;
            (is_plain && matches!(statement.0.description, Ok(None))).then_some(Kind::Write)
        }
        Action::Command(Command::Begin { .. }) => Some(Kind::Begin),
        Action::Command(Command::Commit { chains: false }) => Some(Kind::Commit),
        Action::Command(Command::Set { name, .. }) if Settings::is_inert(name) => {
            Some(Kind::Setting)
        }
        Action::Command(Command::Settings(calls)) if calls.iter().all(is_inert) => {
            Some(Kind::Setting)
        }
        Action::Command(_) | Action::Load { .. } => None,
    }
}

//! Portals: calls that have been bound, and results that their client takes in parts.

use daybook_memory::Footprint;
use daybook_session::{Call, Claim, Expected, Permit, RowStream, Session, Spoilt, Statement};
use daybook_value::{Result, SqlError, SqlState, Text};

use crate::frontend::Formats;

const MAX_PORTALS: usize = 1000;

pub struct Portal {
    pub name: Text,
    /// From [`daybook_session::Session::open_portal`].
    pub number: u64,
    pub statement: Statement,
    pub formats: Formats,
    /// What the client has been told of this portal. Otherwise it goes by the statement.
    pub told: Option<Expected>,
    /// Its statement is one that a pooler shares among its clients.
    pub is_pooled: bool,
    /// Ends the connection if it is run with no description of its own.
    pub doubt: Option<Box<SqlError>>,
    /// A Describe waits for the Execute that follows it.
    pub is_description_due: bool,
    pub state: State,
    pub _arguments: Option<Claim>,
}

pub enum State {
    Bound(Call),
    Suspended(Box<RowStream>),
    /// It was started before its client asked, which has yet to be given this error.
    Spoilt(Box<Spoilt>),
    /// Its client has had all of the result.
    Done {
        returned_rows: bool,
    },
    /// A portal is in this state while it runs, so that no error can leave it in another.
    Failed,
}

impl Portal {
    pub fn cannot_run(&self) -> SqlError {
        let why = if matches!(self.state, State::Failed) { "after its error" } else { "again" };
        let message = format!("portal \"{}\" cannot be run {why}", self.name);
        SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
    }
}

/// The open portals. They end with the transaction or savepoint that they were bound in.
#[derive(Default)]
pub struct Portals(Vec<Portal>);

impl Portals {
    pub fn add_to(&self, footprint: &mut Footprint) {
        footprint.add_room(&self.0, 1);
    }

    pub fn close_from(&mut self, first: u64) {
        self.0.retain(|portal| portal.number < first);
    }

    /// Call when rows with this permit have been dropped unsent, so that no portal goes on past them.
    pub fn note_withheld(&mut self, permit: &Permit) {
        for portal in &mut self.0 {
            let may_have_lost = match &portal.state {
                State::Suspended(rows) => rows.permit().is_some_and(|it| it.is_shared_with(permit)),
                State::Done { returned_rows } => *returned_rows,
                _ => false,
            };
            if may_have_lost {
                portal.state = State::Failed;
            }
        }
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn is_newest(&self, name: &str) -> bool {
        self.0.iter().max_by_key(|portal| portal.number).is_some_and(|it| it.name == name)
    }

    pub fn close(&mut self, name: &str) {
        self.0.retain(|portal| portal.name != name);
    }

    /// A query that has been bound and not started.
    pub fn bound_query(&self, session: &Session) -> Option<(Text, Call)> {
        self.0.iter().find_map(|portal| {
            let State::Bound(call) = &portal.state else { return None };
            session.names_query(call).then(|| (portal.name.clone(), call.clone()))
        })
    }

    /// Call when a statement is replaced in order to be described: its portals go by that too.
    pub fn follow(&mut self, old: &Statement, new: &Statement) {
        let portals = self.0.iter_mut().filter(|portal| portal.statement.is(old));
        portals.for_each(|portal| portal.statement = new.clone());
    }

    /// Call when a statement is described. A client that asks after Bind, as tokio-postgres does,
    /// reads the portal's rows by that answer.
    pub fn clear_doubts(&mut self, statement: &Statement) {
        let portals = self.0.iter_mut().filter(|portal| portal.statement.is(statement));
        portals.for_each(|portal| portal.doubt = None);
    }

    pub fn get(&mut self, name: &str) -> Result<&mut Portal> {
        self.find(name).ok_or_else(|| {
            SqlError::new(
                SqlState::INVALID_CURSOR_NAME,
                format!("portal \"{name}\" does not exist"),
            )
        })
    }

    pub fn find(&mut self, name: &str) -> Option<&mut Portal> {
        self.0.iter_mut().find(|portal| portal.name == name)
    }

    pub fn insert(&mut self, portal: Portal) -> Result<()> {
        match self.0.iter().position(|open| open.name == portal.name) {
            Some(place) if portal.name.is_empty() => self.0[place] = portal,
            Some(_) => {
                let message = format!("portal \"{}\" already exists", portal.name);
                return Err(SqlError::new(SqlState::DUPLICATE_CURSOR, message));
            }
            None if self.0.len() < MAX_PORTALS => self.0.push(portal),
            None => {
                return Err(SqlError::limit(format!("at most {MAX_PORTALS} portals may be open")));
            }
        }
        Ok(())
    }
}

//! What stands for a statement in a request's record.

use std::borrow::Cow;

use daybook_value::{Context, Type, Value, text};
use ring::hmac;
use serde::{Deserialize, Serialize};

use super::put_row;
use crate::job::Job;
use crate::statement::Action;
use crate::syntax;

/// A hash of a statement and its arguments. It is keyed, since a statement may hold a password
/// and the log is shown to outsiders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 12]);

impl Fingerprint {
    /// Stands for the commit, in the record of one that failed.
    pub const COMMIT: Self = Self([0; 12]);

    pub fn of(job: &Job) -> Self {
        let (call, mut hash) = (&job.call, Hasher::new(job));
        match call.action() {
            Action::Planned(source) => {
                let (types, arguments) = call.arguments.given();
                source.outline.fill(types, arguments, |part| hash.0.update(part));
                return hash.finish();
            }
            Action::Load { copy, data } => {
                copy.table.iter().chain(&copy.columns).for_each(|name| hash.part(name.as_bytes()));
                hash.part(data);
            }
            // Savepoints. Drivers number their names, so a repeat may use others.
            Action::Command(command) => {
                hash.part(command.savepoint_verb().unwrap_or("").as_bytes())
            }
        }
        let (types, arguments) = call.arguments.given();
        hash.finish_with(types, arguments)
    }

    /// The same, once the arguments have been read as `types`. `None` if they cannot be.
    pub fn read_as(job: &Job, types: &[Type]) -> Option<Self> {
        let (Action::Planned(source), mut hash) = (job.call.action(), Hasher::new(job)) else {
            return None;
        };
        let (types, arguments) = read_as(job, types)?;
        source.outline.fill(&types, &arguments, |part| hash.0.update(part));
        Some(hash.finish())
    }

    /// Whether a record of version 1 could have this for the job. Those hashed a statement's exact
    /// text, with its literals lifted or not.
    pub(super) fn fits_version_1(self, job: &Job) -> bool {
        let Action::Planned(source) = job.call.action() else { return false };
        let Some((types, arguments)) = &read_as(job, job.call.statement.parameters()) else {
            return false;
        };
        let fits = |sql: &str, types: &[Type], arguments: &[Value]| {
            let mut hash = Hasher::new(job);
            hash.part(sql.as_bytes());
            hash.finish_with(types, arguments) == self
        };
        fits(&source.sql, types, arguments)
            || syntax::lift(&source.sql).is_some_and(|l| fits(&l.sql, &l.types, &l.arguments))
            || unlifted(&source.sql, types, arguments).is_some_and(|sql| fits(&sql, &[], &[]))
    }
}

/// A value whose type the client chose keeps it.
fn read_as<'a>(job: &'a Job, types: &[Type]) -> Option<(Vec<Type>, Cow<'a, [Value]>)> {
    let (call, (given, _)) = (&job.call, job.call.arguments.given());
    let is_chosen = |place| {
        call.arguments.are_literals() || call.statement.declared_type(place) != Type::Unknown
    };
    let of = |place| if is_chosen(place) { given.get(place) } else { types.get(place) };
    let types: Vec<_> = (0..given.len()).map(|place| of(place).copied()).collect::<Option<_>>()?;
    let values = call.arguments.convert(&types, &job.context()).ok()?;
    Some((types, values))
}

/// The text that [`syntax::lift`] was given, if its numbers were spelt in the usual way.
fn unlifted(mut lifted: &str, types: &[Type], arguments: &[Value]) -> Option<String> {
    let mut sql = String::new();
    for (number, (&ty, value)) in (1..).zip(types.iter().zip(arguments)) {
        let (before, after) = lifted.split_once(&format!(" ${number} "))?;
        sql += before;
        sql += &match value.as_str() {
            Some(string) => format!("'{}'", string.replace('\'', "''")),
            None => text::to_string(ty, value, &Context::default()),
        };
        lifted = after;
    }
    Some(sql + lifted)
}

struct Hasher(hmac::Context);

impl Hasher {
    fn new(job: &Job) -> Self {
        Self(hmac::Context::with_key(&job.shared().secret))
    }

    fn part(&mut self, bytes: &[u8]) {
        self.0.update(&(bytes.len() as u64).to_le_bytes());
        self.0.update(bytes);
    }

    fn finish_with(mut self, types: &[Type], arguments: &[Value]) -> Fingerprint {
        let mut row = Vec::new();
        put_row(&mut row, types.iter().copied(), arguments);
        self.part(&row);
        self.finish()
    }

    fn finish(self) -> Fingerprint {
        Fingerprint(*self.0.sign().as_ref().first_chunk().expect("SHA-256 gives 32 bytes"))
    }
}

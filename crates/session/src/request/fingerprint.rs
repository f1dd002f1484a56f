//! What stands for a statement in a request's record.

use std::borrow::Cow;

use daybook_copy::{Chosen, CopyOptions};
use daybook_value::{Context, Type, Value, text};
use ring::hmac;
use serde::{Deserialize, Serialize};

use super::put_row;
use crate::copy::CopyFrom;
use crate::engine::Shared;
use crate::job::Job;
use crate::plans::Source;
use crate::statement::Action;
use crate::syntax::{self, Command, Outline};
use crate::table_lock::TableLock;

/// A hash of a statement and its arguments. It is keyed, since a statement may hold a password
/// and the log is shown to outsiders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint([u8; 12]);

impl Fingerprint {
    /// Of no statement. In versions 1 and 2 it stood for a commit that failed.
    pub const NONE: Self = Self([0; 12]);

    /// Statements are taken apart field by field, so that a new one cannot be left out.
    pub fn of(job: &Job) -> Self {
        let mut hash = Hasher::new(job.shared());
        match job.call.action() {
            Action::Planned(source) => {
                let (types, arguments) = job.call.arguments.given();
                return Self::of_planned(job, source, types, arguments);
            }
            Action::Load { copy, data } => {
                hash.copy(copy);
                hash.part(data);
            }
            Action::Command(Command::Lock(TableLock { tables, mode, may_wait })) => {
                tables.iter().for_each(|table| hash.names(table));
                hash.part(&[*mode as u8, (*may_wait).into()]);
            }
            // No record has a command about a savepoint.
            Action::Command(_) => {}
        }
        hash.finish()
    }

    /// The same, once the arguments have been read as `types`. `None` if they cannot be.
    pub fn read_as(job: &Job, types: &[Type]) -> Option<Self> {
        let Action::Planned(source) = job.call.action() else { return None };
        let (types, arguments) = read_as(job, types)?;
        Some(Self::of_planned(job, source, &types, &arguments))
    }

    /// [`Fingerprint::read_as`], unless the arguments would mean something else today than they do
    /// as `types`: 1.5 does not repeat 2.
    pub(super) fn read_whole_as(job: &Job, types: &[Type]) -> Option<Self> {
        let Action::Planned(source) = job.call.action() else { return None };
        let (types, arguments) = read_as(job, types)?;
        let today = job
            .shared()
            .local_catalog()
            .and_then(|catalog| source.plan_briefly(&catalog, &job.path(&catalog, &catalog), None));
        let today = today.ok().flatten().filter(|today| today.parameters.len() == types.len());
        let wanted = today.as_ref().map_or(job.call.statement.parameters(), |it| &it.parameters);
        let is_whole = job.call.arguments.survive(&types, wanted, &job.context());
        is_whole.then(|| Self::of_planned(job, source, &types, &arguments))
    }

    fn of_planned(job: &Job, source: &Source, types: &[Type], arguments: &[Value]) -> Self {
        let mut hash = Hasher::new(job.shared());
        let (types, arguments) = job.call.arguments.without_clock(types, arguments);
        source.outline.fill(&types, &arguments, |part| hash.0.update(part));
        job.settings.as_of.iter().for_each(|past| hash.part(&past.get().to_le_bytes()));
        hash.finish()
    }

    /// The same for any values of a statement.
    pub fn shape(shared: &Shared, outline: &Outline) -> Self {
        let mut hash = Hasher::new(shared);
        outline.without_values(|part| hash.0.update(part));
        hash.finish()
    }

    /// The same for any arguments of a statement, whose literals count.
    pub fn text(shared: &Shared, outline: &Outline) -> Self {
        let mut hash = Hasher::new(shared);
        outline.fill(&[], &[], |part| hash.0.update(part));
        hash.finish()
    }

    /// Of a `COPY` that has no data yet.
    pub(crate) fn of_invitation(shared: &Shared, copy: &CopyFrom) -> Self {
        let mut hash = Hasher::new(shared);
        hash.copy(copy);
        hash.finish()
    }

    pub fn bytes(shared: &Shared, bytes: &[u8]) -> Self {
        let mut hash = Hasher::new(shared);
        hash.part(bytes);
        hash.finish()
    }

    /// Of the job's role, person and path, and of the values of these settings.
    pub(super) fn of_circumstances(job: &Job, settings: &[String]) -> Self {
        let mut hash = Hasher::new(job.shared());
        hash.part(&job.role().0.to_le_bytes());
        hash.part(job.settings.person.as_bytes());
        for name in settings {
            let value = job.settings.get(name).ok().map(|(_, value)| value);
            hash.part(&[value.is_some().into()]);
            hash.part(value.unwrap_or_default().as_bytes());
        }
        if !job.settings.search_path.is_initial() {
            hash.names(&Vec::from(job.settings.search_path.clone()));
        }
        hash.finish()
    }

    pub(super) fn text_of(job: &Job) -> Option<Self> {
        let Action::Planned(source) = job.call.action() else { return None };
        Some(Self::text(job.shared(), &source.outline))
    }

    pub fn shape_of(job: &Job) -> Option<Self> {
        let Action::Planned(source) = job.call.action() else { return None };
        Some(*source.shape.get_or_init(|| Self::shape(job.shared(), &source.outline)))
    }

    /// Whether a record of version 1 or 2 could have this for a `COPY` or a `LOCK`. Those hashed
    /// no options, and nothing of a lock.
    pub(super) fn fits_version_2(self, job: &Job) -> bool {
        let mut hash = Hasher::new(job.shared());
        match job.call.action() {
            Action::Planned(_) => return false,
            Action::Load { copy, data } => {
                copy.table.iter().chain(&copy.columns).for_each(|name| hash.part(name.as_bytes()));
                hash.part(data);
            }
            Action::Command(_) => hash.part(b""),
        }
        hash.finish_with(&[], &[]) == self
    }

    /// Whether a record of version 1 could have this for the job. Those hashed a statement's exact
    /// text, with its literals lifted or not.
    pub(super) fn fits_version_1(self, job: &Job) -> bool {
        let Action::Planned(source) = job.call.action() else { return false };
        let Some((types, arguments)) = &read_as(job, job.call.statement.parameters()) else {
            return false;
        };
        let fits = |sql: &str, types: &[Type], arguments: &[Value]| {
            let mut hash = Hasher::new(job.shared());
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
    fn new(shared: &Shared) -> Self {
        Self(hmac::Context::with_key(&shared.secret))
    }

    fn part(&mut self, bytes: &[u8]) {
        self.0.update(&(bytes.len() as u64).to_le_bytes());
        self.0.update(bytes);
    }

    fn names(&mut self, names: &[String]) {
        self.part(&(names.len() as u64).to_le_bytes());
        names.iter().for_each(|name| self.part(name.as_bytes()));
    }

    fn copy(&mut self, CopyFrom { table, columns, options }: &CopyFrom) {
        self.names(table);
        self.names(columns);
        self.options(options);
    }

    fn options(&mut self, options: &CopyOptions) {
        let CopyOptions {
            format,
            header,
            delimiter,
            quote,
            escape,
            null,
            force_quote,
            force_not_null,
            force_null,
        } = options;
        self.part(&[*format as u8, *header as u8, *delimiter, *quote, *escape]);
        self.part(null.as_bytes());
        for chosen in [force_quote, force_not_null, force_null] {
            match chosen {
                Chosen::Named(names) => self.names(names),
                Chosen::All => self.part(b""),
            }
        }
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

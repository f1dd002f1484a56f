//! Whether a role may still read what a statement read, once the catalog of that time has expired.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{Catalog, Privileges, RecordOf, RoleId, Route, SearchPath, spaces};
use daybook_format::{Position, Space};
use daybook_store::Snapshot;
use daybook_value::{Result, SqlError, SqlState};

use crate::permit::{Beyond, Needs};
use crate::plans::Source;
use crate::request::Relied;

pub(super) struct Expired<'a> {
    /// The position that the statement read.
    pub at: Position,
    pub today: &'a Arc<Catalog>,
    pub latest: &'a Snapshot,
    pub role: RoleId,
}

impl Expired<'_> {
    /// Whether the role may read these, by way of views that are as they were. It needs no names.
    pub fn allows_all(&self, relations: Option<&[Relied]>) -> Result<bool> {
        let (Some(relations), today) = (relations, self.today) else { return Ok(false) };
        for &Relied { id, through } in relations {
            let (id, through) = (Space(id), through.map(Space));
            let is_table = today.relation_by_id(id).is_some_and(|it| it.as_view().is_none());
            for view in through.into_iter().chain((!is_table).then_some(id)) {
                let is_there = today.relation_by_id(view).is_some();
                if !is_there || !self.is_unchanged(RecordOf::Definition(view))? {
                    return Ok(false);
                }
            }
            let (reader, route) = through
                .map_or((self.role, Route::Direct), |view| (today.reader(view), Route::View));
            if today.decide(reader, id, Privileges::SELECT, route).is_err()
                || today.is_guarded(reader, id)
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Why the role may not be given the statement's result, if it may not.
    pub fn denial(
        &self,
        source: &Source,
        path: &SearchPath,
        is_of_own_schema: bool,
    ) -> Result<Option<SqlError>> {
        let today = self.today;
        let needs =
            source.plan(today, path).map_or_else(|_| Needs::unknown(), |it| Arc::clone(&it.needs));
        let shows_log = needs.beyond != Beyond::Nothing;
        let reads_all = self.all().all(|id| self.allows(id))
            && (!shows_log || self.allows(spaces::LOG) && self.allows(spaces::READ_LOG));
        // Nothing says whether the role was a superuser then.
        if !needs.shows_sessions && (needs.is_nothing() || reads_all) {
            return Ok(None);
        }
        if !shows_log
            && !needs.shows_sessions
            && !is_of_own_schema
            && self.has_same_schemas()?
            && (self.names_the_same(&needs)? || self.has_lost_nothing_redefined()?)
        {
            return Ok(needs.check((today, today), self.role).err());
        }
        let message = "permission denied: this role may have lost a privilege since the first try";
        Ok(Some(SqlError::new(SqlState::INSUFFICIENT_PRIVILEGE, message)))
    }

    /// Whether the role may use the schemas that it could, and no name can have been in another.
    fn has_same_schemas(&self) -> Result<bool> {
        let all = || self.today.schemas().chain(self.today.dropped_schemas());
        if self.today.unrecorded_schema().is_some() && all().count() == 1 {
            return Ok(true);
        }
        for schema in all().filter(|&it| Some(it) != self.today.unrecorded_schema()) {
            if !self.is_unchanged(RecordOf::Access(schema.id))? {
                return Ok(false);
            }
        }
        Ok(self.has_same_roles()? && self.has_lost_nothing_redefined()?)
    }

    fn names_the_same(&self, needs: &Needs) -> Result<bool> {
        for id in needs.relations() {
            if !self.is_unchanged(RecordOf::Definition(id))? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// A name can have meant another relation only if that has been redefined or dropped since.
    /// Nothing says what such a view showed, and a dropped relation may have been a view.
    fn has_lost_nothing_redefined(&self) -> Result<bool> {
        let has_same_roles = self.has_same_roles()?;
        for id in self.all() {
            let has_same_grants = self.is_unchanged(RecordOf::Access(id))?;
            let was_never_allowed = has_same_roles
                && has_same_grants
                && self
                    .today
                    .decide_columns(self.role, id, (Privileges::SELECT, []), Route::Direct)
                    .is_err();
            let is_harmless = match self.today.relation_by_id(id) {
                None => has_same_grants,
                Some(_) if self.is_unchanged(RecordOf::Definition(id))? => true,
                Some(relation) if relation.as_view().is_some() => false,
                Some(_) => self.allows(id) || was_never_allowed,
            };
            if !is_harmless {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Whether the role, and all that it inherits, are as they were.
    fn has_same_roles(&self) -> Result<bool> {
        let (mut waiting, mut seen) = (vec![self.role], BTreeSet::new());
        while let Some(id) = waiting.pop() {
            if !self.is_unchanged(RecordOf::Role(id))? {
                return Ok(false);
            }
            let groups = self.today.role(id).into_iter().flat_map(|role| &role.member_of);
            waiting.extend(groups.filter(|&&group| seen.insert(group)));
        }
        Ok(true)
    }

    fn all(&self) -> impl Iterator<Item = Space> {
        self.today.accesses().map(|(id, _)| id).filter(|&id| self.today.schema_of(id).is_some())
    }

    fn allows(&self, id: Space) -> bool {
        self.today.reads_whole(self.role, id)
    }

    fn is_unchanged(&self, record: RecordOf) -> Result<bool> {
        record.dates_from(self.at, self.latest)
    }
}

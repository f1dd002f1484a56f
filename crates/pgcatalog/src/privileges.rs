//! Grants, as PostgreSQL spells them and as its functions ask about them.

use std::collections::BTreeMap;

use daybook_catalog::{DefaultGrants, Privileges, Role, RoleId};
use daybook_format::Space;
use daybook_value::{Result, SqlError, SqlState, Value, quote_identifier};

use crate::Listing;
use crate::objects::attnum;

type Grant = (RoleId, Privileges);

/// Each privilege's letter, in the order in which PostgreSQL writes them.
const LETTERS: [(Privileges, char); 8] = [
    (Privileges::INSERT, 'a'),
    (Privileges::SELECT, 'r'),
    (Privileges::UPDATE, 'w'),
    (Privileges::DELETE, 'd'),
    (Privileges::TRUNCATE, 'D'),
    (Privileges::REFERENCES, 'x'),
    (Privileges::USAGE, 'U'),
    (Privileges::CREATE, 'C'),
];
const ON_SEQUENCE: Privileges =
    Privileges::SELECT.union(Privileges::UPDATE).union(Privileges::USAGE);

impl Listing<'_> {
    /// The owner's privileges on a relation or a schema, and then the grants.
    pub(crate) fn all_grants(self, object: Space) -> Vec<Grant> {
        let owner = self.catalog.owner(object);
        let mut granted =
            self.catalog.access(object).map(|access| access.grants.clone()).unwrap_or_default();
        granted.remove(&owner);
        if self.catalog.unrecorded_schema().is_some_and(|first| first.id == object) {
            granted.entry(RoleId::PUBLIC).or_default().insert(Privileges::USAGE);
        }
        let is_schema = self.catalog.schema_by_id(object).is_some();
        let all = if is_schema { Privileges::ON_SCHEMA } else { Privileges::ON_TABLE };
        [(owner, all)].into_iter().chain(granted).collect()
    }

    /// The owner sees all of those, and any other role the owner's and its own.
    pub(crate) fn grants(self, object: Space) -> impl Iterator<Item = Grant> {
        let (owner, owns) = (self.catalog.owner(object), self.today.owns(self.role, object));
        let all = self.all_grants(object).into_iter();
        all.filter(move |&(role, _)| owns || role == owner || self.acts_as(role))
    }

    /// Those on single columns, each with its cell.
    pub(crate) fn all_column_grants(self, table: Space) -> impl Iterator<Item = (u16, Grant)> {
        let columns = self.catalog.access(table).into_iter().flat_map(|access| &access.columns);
        columns.flat_map(|(&cell, all)| all.iter().map(move |(&role, &held)| (cell, (role, held))))
    }

    pub(crate) fn column_grants(self, table: Space) -> impl Iterator<Item = (u16, Grant)> {
        let owns = self.today.owns(self.role, table);
        self.all_column_grants(table).filter(move |(_, (role, _))| owns || self.acts_as(*role))
    }

    pub(crate) fn column_acl(self, table: Space, cell: u16) -> Value {
        let grants =
            Vec::from_iter(self.column_grants(table).filter(|it| it.0 == cell).map(|it| it.1));
        (!grants.is_empty()).then(|| self.spell_from(self.catalog.owner(table), &grants)).into()
    }

    /// NULL if nothing has been granted.
    pub(crate) fn acl(self, object: Space) -> Value {
        self.unless_default(self.grants(object).collect())
    }

    /// Whoever may write a table may draw from its sequences. In PostgreSQL a serial column takes
    /// `USAGE` for that, so a restored role needs it.
    pub(crate) fn serial_acl(self, table: Space) -> Value {
        let writes = Privileges::INSERT | Privileges::UPDATE;
        let all = self.grants(table).skip(1).chain(self.column_grants(table).map(|it| it.1));
        let writers = all.filter(|(_, held)| held.intersects(writes));
        let users = BTreeMap::from_iter(writers.map(|(role, _)| (role, Privileges::USAGE)));
        let owner = (self.catalog.owner(table), ON_SEQUENCE);
        self.unless_default([owner].into_iter().chain(users).collect())
    }

    fn unless_default(self, grants: Vec<Grant>) -> Value {
        (grants.len() > 1).then(|| self.spell(&grants)).into()
    }

    /// An array of `grantee=letters/owner`. The first grantee is the owner.
    pub(crate) fn spell(self, grants: &[Grant]) -> Value {
        self.spell_from(grants.first().map_or(RoleId::PUBLIC, |owner| owner.0), grants)
    }

    pub(crate) fn spell_from(self, owner: RoleId, grants: &[Grant]) -> Value {
        let name =
            |id| self.catalog.role(id).map_or(String::new(), |it| quote_identifier(&it.name));
        let item = |&(role, held): &Grant| {
            let letters = LETTERS.iter().filter(|(one, _)| held.contains(*one)).map(|one| one.1);
            format!("{}={}/{}", name(role), String::from_iter(letters), name(owner)).into()
        };
        grants.iter().map(item).collect::<Vec<Value>>().into()
    }

    /// Whether a role holds any of the listed privileges today. The arguments are the role, unless
    /// it is the session's, the object and the list. NULL for a role whose grants may not be known.
    /// A grant on any one of `cells` counts too.
    fn holds_any(
        self,
        (object, cells): (Option<Space>, &[u16]),
        args: &[Value],
        known: Privileges,
    ) -> Result<Value> {
        let role = match args {
            [Value::Int(oid), _, _] => self.role(*oid).map(|role| role.id),
            [name, _, _] if name.as_str() == Some("public") => Some(RoleId::PUBLIC),
            [name, _, _] => name.as_str().and_then(|it| Some(self.today.role_named(it)?.id)),
            _ => Some(self.role),
        };
        let Some(role) = role.filter(|&role| self.acts_as(role)) else { return Ok(Value::Null) };
        let mut is_held = false;
        for name in args.last().and_then(Value::as_str).unwrap_or_default().split(',') {
            let one = Privileges::from_name(&name.trim().to_ascii_uppercase());
            let one = one.filter(|&one| known.contains(one)).ok_or_else(|| {
                let name = name.trim();
                SqlError::invalid_parameter(format!("unrecognized privilege type: \"{name}\""))
            })?;
            is_held |= match object {
                Some(object) if role == RoleId::PUBLIC => {
                    let today = Self { catalog: self.today, ..self };
                    let on_columns =
                        today.all_column_grants(object).filter(|it| cells.contains(&it.0));
                    let mut all = on_columns.map(|it| it.1).chain(today.all_grants(object));
                    all.any(|grant| grant.0 == role && grant.1.contains(one))
                }
                Some(object) => {
                    self.today.holds(role, object, one)
                        || cells
                            .iter()
                            .any(|&cell| self.today.holds_columns(role, object, one, [cell]))
                }
                // A schema of the system's.
                None => one == Privileges::USAGE,
            };
        }
        Ok(is_held.into())
    }
}

impl<'a> Listing<'a> {
    /// Those of the roles that it acts as.
    pub(crate) fn default_grants(self) -> impl Iterator<Item = (&'a Role, &'a DefaultGrants)> {
        let all =
            self.catalog.roles().flat_map(|role| role.defaults.iter().map(move |it| (role, it)));
        all.filter(move |(role, _)| self.acts_as(role.id))
    }
}

/// What an owner holds where nothing has been granted. Empty for kinds that Daybook lacks.
pub fn default_acl(listing: Listing, args: &[Value]) -> Result<Value> {
    let held = match args[0].as_str() {
        Some("r") => Some(Privileges::ON_TABLE),
        Some("n") => Some(Privileges::ON_SCHEMA),
        Some("s") => Some(ON_SEQUENCE),
        _ => None,
    };
    let owner = args[1].as_int().and_then(|oid| listing.role(oid)).map(|role| role.id);
    Ok(listing.spell(owner.zip(held).as_slice()))
}

pub fn has_table_privilege(listing: Listing, args: &[Value]) -> Result<Value> {
    let holder =
        |oid| listing.relation(oid).map(|it| it.id()).or_else(|| listing.holder_of_sequence(oid));
    match args[args.len() - 2].as_int().and_then(holder) {
        Some(id) => listing.holds_any((Some(id), &[]), args, Privileges::ON_TABLE),
        None => Ok(Value::Null),
    }
}

pub fn has_any_column_privilege(listing: Listing, args: &[Value]) -> Result<Value> {
    let relation = args[args.len() - 2].as_int().and_then(|oid| listing.relation(oid));
    let Some(id) = relation.map(|it| it.id()) else { return Ok(Value::Null) };
    let cells = listing.today.access(id).into_iter().flat_map(|it| it.columns.keys().copied());
    listing.holds_any((Some(id), &Vec::from_iter(cells)), args, Privileges::ON_COLUMN)
}

/// The column is a name or a number.
pub fn has_column_privilege(listing: Listing, args: &[Value]) -> Result<Value> {
    let mut args = args.to_vec();
    let column = args.remove(args.len() - 2);
    let relation = args[args.len() - 2].as_int().and_then(|oid| listing.relation(oid));
    let Some(relation) = relation else { return Ok(Value::Null) };
    let mut cell = None;
    if let Some(table) = relation.as_table() {
        let mut all = table.columns.iter();
        let found =
            all.find(|it| column.as_str() == Some(&it.name) || column.as_int() == Some(attnum(it)));
        cell = match (found, column.as_str()) {
            (Some(found), _) => Some(found.cell),
            (None, None) => return Ok(Value::Null),
            (None, Some(name)) => {
                let message =
                    format!("column \"{name}\" of relation \"{}\" does not exist", table.name);
                return Err(SqlError::new(SqlState::UNDEFINED_COLUMN, message));
            }
        };
    }
    listing.holds_any((Some(relation.id()), cell.as_slice()), &args, Privileges::ON_COLUMN)
}

pub fn has_schema_privilege(listing: Listing, args: &[Value]) -> Result<Value> {
    let given = &args[args.len() - 2];
    let is_it = |oid, name| given.as_int() == Some(oid) || given.as_str() == Some(name);
    let schema = match (listing.namespaces().find(|it| is_it(it.oid, it.name)), given.as_str()) {
        (Some(found), _) => found.schema,
        (None, Some(name)) => Some(listing.catalog.schema(name).ok_or_else(|| no_schema(name))?),
        (None, None) => return Ok(Value::Null),
    };
    listing.holds_any((schema.map(|it| it.id), &[]), args, Privileges::ON_SCHEMA)
}

pub fn no_schema(name: &str) -> SqlError {
    SqlError::new(SqlState::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"))
}

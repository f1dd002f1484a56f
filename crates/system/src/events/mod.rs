//! `daybook.events(after)`: who logged in, read, or changed the rules, worked out from the entries.
//!
//! An entry's events depend on that entry and the state just before it, and on nothing else. So
//! `(position, n)` names the same event on every projection, for every role and from any start.
//!
//! Events leave for systems that must not hold patients. A visible column may have the name of a
//! role or an object, a number or a word of Daybook's own, and the `person`. It never has a value,
//! an expression, a comment, a reason, a request's id or a hold's name.

mod access;
mod definitions;
mod facts;
mod names;
mod output;
mod records;
mod retention;

use daybook_catalog::{Catalog, Privileges, spaces};
use daybook_evidence::read_log::{ReadLogNames, Scratch};
use daybook_format::destruction::Destruction;
use daybook_format::excuse::Excuse;
use daybook_format::{Entry, Kind, Op, Position, Space, key, reads};
use daybook_query::Bounds;
use daybook_value::{Result, SqlError, SqlState, Type, Value};

use self::names::Sides;
use self::output::{COLUMNS, Flow, Output, Stop};
use crate::changes::start;
use crate::{Emit, Shown, System, SystemTable};

pub(crate) const AFTER: SystemTable =
    SystemTable { name: "events", parameters: Some(&[Type::Int8]), columns: COLUMNS, rows: events };

/// It also takes the chain hash that the caller has for that position.
pub(crate) const AFTER_HASH: SystemTable =
    SystemTable { parameters: Some(&[Type::Int8, Type::Bytea]), ..AFTER };

fn events(system: &System<'_>, args: &[Value], bounds: &Bounds, emit: &mut Emit<'_>) -> Result<()> {
    system.today.check(system.role, spaces::EVENTS, "daybook.events", Privileges::SELECT)?;
    (system.rely_on)(Shown::Events);
    let mut output = Output::new(bounds, emit);
    if output.wants_texts() {
        ReadLogNames::check_privilege(system.today, system.role).map_err(|error| {
            error.with_detail("_statement and _parameters need what daybook.reads does.")
        })?;
        (system.rely_on)(Shown::Records);
    }
    let after = start(system.snapshot, "events", &args[0])?;
    if let Some(hash) = args.get(1) {
        check_history(system, after, hash)?;
    }
    let mut walk = Walk { system, catalog: None, scratch: Scratch::default() };
    system.for_each_entry(after, bounds.of(0), |entry, _, tip| {
        output.begin(tip);
        match walk.give(entry, &mut output) {
            Ok(()) => Ok(true),
            Err(Stop::Enough) => Ok(false),
            Err(Stop::Failed(error)) => Err(error),
        }
    })
}

fn check_history(system: &System<'_>, position: Position, hash: &Value) -> Result<()> {
    if hash.is_null() {
        return Err(SqlError::invalid_parameter("the hash given to events cannot be NULL"));
    }
    if *hash == Value::bytes(&system.tip_at(position)?.hash.0) {
        return Ok(());
    }
    let message = format!("position {position} has another hash in this log");
    Err(SqlError::new(SqlState::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_detail("The cluster has been restored to an earlier position, or is another one."))
}

struct Walk<'a> {
    system: &'a System<'a>,
    /// Loaded for the first entry that needs it. From then on it follows the entries, so that a
    /// change costs what it touches, and the catalogs of the past crowd none out of the cache.
    catalog: Option<Catalog>,
    scratch: Scratch,
}

impl Walk<'_> {
    fn give(&mut self, entry: &Entry<'_>, out: &mut Output<'_>) -> Flow {
        let Self { system, catalog, scratch } = self;
        let before = || system.snapshot.view().at(entry.header.position.previous());
        let load = |catalog: &mut Option<Catalog>| -> Result<Catalog> {
            let loaded = || Ok(Catalog::clone(&*system.catalogs.of(&before()?)?));
            catalog.take().map_or_else(loaded, Ok)
        };
        let mut has_followed = false;
        if let Kind::Genesis { cluster, .. } = entry.header.kind {
            retention::genesis(entry, cluster, out)?;
        }
        if let Some(excuse) = Excuse::in_body(&entry.body)? {
            retention::excuse(entry, &excuse, out)?;
        }
        for write in entry.body.writes() {
            match Space::of(write.key).unwrap_or(Space::RESERVED) {
                Space::CLUSTER if write.key == key::HORIZON => {
                    retention::horizon(entry, &before()?, out)?;
                }
                Space::CLUSTER if write.key.starts_with(Destruction::KEY_PREFIX) => {
                    retention::destruction(entry, &write, out)?;
                }
                Space::CLUSTER if write.key == key::VERSION => {
                    retention::version(entry, &write, &before()?, out)?;
                }
                spaces::CATALOG if !has_followed => {
                    let old = load(catalog)?;
                    let new = catalog.insert(old.clone());
                    let touched = new.follow(&entry.body)?;
                    let sides = Sides { old: &old, new };
                    has_followed = true;
                    for &role in &touched.roles {
                        (system.check)()?;
                        access::role(entry, sides, role, out)?;
                    }
                    for &object in &touched.objects {
                        (system.check)()?;
                        definitions::object(entry, sides, object, out)?;
                        access::object(entry, sides, object, out)?;
                    }
                }
                spaces::HOLDS => retention::hold(entry, &write, &before()?, out)?,
                spaces::READ_LOG if write.op != Op::Delete && is_batch(write.key) => {
                    let loaded = load(catalog)?;
                    records::batch(&write, catalog.insert(loaded), scratch, out)?;
                }
                spaces::RETENTION if write.key.len() == Space::PREFIX_BYTES => {
                    retention::period(entry, &before()?, out)?;
                }
                spaces::PASSWORDS if write.op != Op::Delete => {
                    let loaded = load(catalog)?;
                    access::password(entry, &write, catalog.insert(loaded), out)?;
                }
                space if space >= spaces::FIRST_USER => break,
                _ => {}
            }
        }
        Ok(())
    }
}

fn is_batch(key: &[u8]) -> bool {
    reads::meets_batches(key, key)
}

//! The tables and functions of the schema `daybook` that show the log. To add a table, give it a
//! row in `TABLES`.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod changes;
mod destructions;
mod document;
mod events;
mod log;
mod named;
mod proofs;
mod schema_changes;
mod waits;

use daybook_catalog::{Catalog, CatalogCache, RoleId, SearchPath};
use daybook_format::Position;
use daybook_format::protocol::Stretch;
use daybook_projection::Projection;
use daybook_query::{Bounds, Extensions, Host, HostFunction, VirtualTable};
use daybook_store::Snapshot;
use daybook_value::{Context, Result, Type, Value};

pub use self::proofs::position_from;
pub use self::waits::LogWaits;

/// Tables take the ids from here up. The only function, `checkpoint`, takes this one too.
const FIRST_ID: u32 = 1 << 14;

/// Takes a row, and says whether to go on.
type Emit<'a> = dyn FnMut(&[Value]) -> Result<bool> + 'a;

struct SystemTable {
    name: &'static str,
    /// `None` for a table, which is named without brackets.
    parameters: Option<&'static [Type]>,
    /// If the first is named `position`, the rows are sorted by it, and by `n` if that comes next.
    columns: &'static [(&'static str, Type)],
    /// Runs on a thread that may block. It checks privileges itself.
    rows: fn(&System<'_>, &[Value], &Bounds, &mut Emit<'_>) -> Result<()>,
}

static TABLES: &[SystemTable] = &[
    log::LOG,
    log::APPLIED,
    changes::OF_ALL,
    changes::OF_NAMED,
    schema_changes::SCHEMA_CHANGES,
    proofs::CHECKPOINT,
    proofs::CHECKPOINT_OF_SIZE,
    proofs::INCLUSION_PROOF,
    proofs::CONSISTENCY_PROOF,
    events::AFTER,
    events::AFTER_HASH,
    destructions::DESTRUCTIONS,
];

/// The declarations, for binding.
pub struct SystemNames;

impl SystemNames {
    pub fn has(id: u32) -> bool {
        (FIRST_ID..FIRST_ID + TABLES.len() as u32).contains(&id)
    }
}

impl Extensions for SystemNames {
    fn table(&self, schema: Option<&str>, name: &str, args: Option<usize>) -> Option<VirtualTable> {
        // A feed may name any number of tables.
        let declared = if name == changes::OF_NAMED.name { args.map(|it| it.min(2)) } else { args };
        let (table, id) = TABLES.iter().zip(FIRST_ID..).find(|(table, _)| {
            (Some("daybook"), table.name, table.parameters.map(<[_]>::len))
                == (schema, name, declared)
        })?;
        let mut parameters = table.parameters.unwrap_or_default().to_vec();
        parameters.resize(args.unwrap_or(0), Type::Text);
        Some(VirtualTable {
            id,
            parameters,
            columns: table.columns.iter().map(|&(name, ty)| (name.to_owned(), ty)).collect(),
            keys: &[],
            ordered_by: match table.columns {
                [("position", _), ("n", _), ..] => &[0, 1],
                [("position", _), ..] => &[0],
                _ => &[],
            },
        })
    }

    fn function(&self, schema: Option<&str>, name: &str, args: usize) -> Option<HostFunction> {
        matches!((schema, name, args), (Some("daybook"), "checkpoint", 0 | 1)).then(|| {
            let parameters = vec![Type::Int8; args];
            HostFunction { id: FIRST_ID, parameters, result: Type::Text, volatile: true }
        })
    }
}

/// What a system table shows that needs a privilege.
pub enum Shown {
    Log,
    Events,
    /// The statements and parameters in the records of reads.
    Records,
    AllChanges,
    ChangesOf(daybook_format::Space),
    SchemaOf(daybook_format::Space),
}

/// What one statement's system tables may look at.
pub struct System<'a> {
    pub projection: &'a Projection,
    pub catalogs: &'a CatalogCache,
    pub snapshot: &'a Snapshot,
    /// Told each space in which a later write would change the answer.
    pub depend_on: &'a (dyn Fn(daybook_format::Space) + Sync),
    /// Told each privilege that a row needs, before that row is given.
    pub rely_on: &'a (dyn Fn(Shown) + Sync),
    /// Privileges are today's, whatever position is read.
    pub today: &'a Catalog,
    pub role: RoleId,
    /// As the session has set it.
    pub search_path: &'a SearchPath,
    pub context: Context,
    pub waits: &'a LogWaits<'a>,
    /// Fails once the statement should stop. For loops that may give no row for a long time.
    pub check: &'a (dyn Fn() -> Result<()> + Sync),
}

impl Host for System<'_> {
    fn call(&self, _: u32, args: &[Value]) -> Result<Value> {
        proofs::checkpoint(self, args)
    }

    fn rows(&self, id: u32, args: &[Value], bounds: &Bounds, emit: &mut Emit<'_>) -> Result<()> {
        (TABLES[(id - FIRST_ID) as usize].rows)(self, args, bounds, emit)
    }

    fn entries(&self, positions: &[Position]) -> Result<Vec<Vec<u8>>> {
        let stretches =
            self.fetch_all(&Vec::from_iter(positions.iter().map(|&it| (it.previous(), it))))?;
        let only = |stretch: &Stretch| {
            Ok(stretch.entries.entries().next().expect("a checked stretch is not empty")?.to_vec())
        };
        stretches.iter().map(only).collect()
    }
}

//! Schemas, tables, views, roles and grants, and how they and their rows are stored.
//!
//! The catalog is ordinary keys in [`spaces::CATALOG`], so the past is read with the schema of
//! its day. Every transaction that changes it also writes [`daybook_format::key::SCHEMA`], whose
//! version therefore names one [`Catalog`]. Expressions and views are kept as SQL text, and are
//! bound by the crates above. `docs/formats.md` specifies the bytes.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod access;
mod added_key;
mod cache;
mod catalog;
mod columns;
mod decision;
mod defaults;
mod directory;
mod duties;
mod edits;
mod formula;
mod genesis;
mod lineage;
mod login_method;
mod names;
mod password;
mod path;
mod policy;
mod record;
mod replay;
mod rows;
mod saslprep;
mod schema;
mod secret;
mod sequence;
mod size;
pub mod spaces;
mod table;
mod types;
mod upgrade;
mod view;

pub use access::{Access, Privileges, ReadLogMode, ReadRate, Role, RoleId};
pub use cache::CatalogCache;
pub use catalog::{Catalog, Relation};
pub use columns::Grants;
pub use decision::{Denial, Route};
pub use defaults::{DefaultGrants, NewObjects};
pub use duties::Duty;
pub use formula::{Computed, Formula, IndexPart};
pub use genesis::{genesis, genesis_after, is_key_of_genesis, is_password_of_genesis};
pub use lineage::{
    Definitions, Lineage, all_definitions, bearers, defined_by, existed_before, meant_since,
    namesakes, tables_since,
};
pub use login_method::LoginMethod;
pub use names::{QualifiedName, name_in_text, split_name};
pub use path::SearchPath;
pub use policy::{Command, Condition, Guard, Policy, RowSecurity};
pub use record::{CATALOG_VERSION, Change, RecordOf, Touched};
pub use replay::Replay;
pub use rows::encode_key;
pub use saslprep::is_portable_password;
pub use schema::{PUBLIC, SYSTEM_SCHEMAS, Schema};
pub use secret::{ClusterKey, Verifier};
pub use sequence::{Identity, Sequence};
pub use table::{
    Action, Check, Column, Constraint, EarlierType, ForeignKey, Index, IndexNotes, Table, Timing,
    UniqueKey,
};
pub use types::{Domain, TypeKind, UserType};
pub use view::{Source, View, ViewColumn};

//! SQL types and values, and everything that PostgreSQL defines on them.
//!
//! Names and types are resolved once, when a statement is bound ([`Cast`], [`Function`],
//! [`Aggregate`]); evaluating is then a call through a pointer. Every result depends only on the
//! arguments and the [`Context`], so it is the same on every machine. `docs/types.md` lists what
//! is supported and specifies the stored bytes.

#![cfg_attr(not(test), deny(clippy::disallowed_macros, clippy::disallowed_methods))]

mod aggregate;
pub mod binary;
mod cast;
pub mod cell;
mod context;
mod datetime;
mod error;
mod functions;
pub mod interrupt;
mod json;
pub mod key;
mod label;
mod layout;
mod numeric;
pub mod patience;
mod reading;
pub mod setting;
mod store_error;
pub mod text;
mod types;
mod value;

pub use aggregate::{Accumulator, Aggregate};
pub use cast::{Cast, Coercion, common_type};
pub use context::{Context, Dependence, ObjectNames, OwnZone};
pub use datetime::parse::mentions_clock;
pub use datetime::{Date, Interval, TimeOfDay, TimeZone, Timestamp};
pub use error::{ErrorFields, Result, SqlError, SqlState};
pub use functions::{
    Function, KEYWORDS, ScalarFn, SetFunction, like_prefix, quote_identifier, quote_literal,
};
pub use json::Json;
pub use label::{Label, Labels};
pub use layout::{Column, Layout};
pub use numeric::Numeric;
pub use reading::Reading;
pub use types::{Element, Precision, Type};
pub use value::{MAX_VALUE_BYTES, Text, Value};

//! A small PostgreSQL client whose connections work both blocking and inside an event loop.

mod cell;
mod connection;
mod login;
mod query;
mod tls;
mod url;

pub use cell::{Cell, Type};
pub use connection::{Connection, affected_rows, server_error};
pub use login::{Connector, Login};
pub use query::{Reply, first_cell, first_integer};
pub use url::Url;

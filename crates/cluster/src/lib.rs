//! Who belongs to a cluster, how they prove it, and how they talk.
//!
//! - [`Config`] is `cluster.toml`. Its [`Roster`] lists every member's address and public keys.
//! - [`Home`] is the folder around that file, and [`Authority`] makes the keys in it.
//! - [`Membership`] is one member's live view of both.
//! - [`Network`] carries messages between members. It knows nothing of their contents.

mod address;
mod authority;
mod company;
mod config;
mod database;
mod error;
pub mod frame;
pub mod handshake;
mod home;
mod member;
mod membership;
mod network;
mod peer;
mod revoked;
mod roster;
mod secret;
mod sites;
mod tls;

pub use address::Address;
pub use authority::{Ancestor, Authority, CERTIFICATE_DAYS, NewKeys};
pub use company::{ClientAuthority, CompanyCertificate};
pub use config::{Clients, Config, Layout, MAX_LOGS, MAX_PROJECTIONS, Settings};
pub use database::DatabaseName;
pub use error::ClusterError;
pub use home::{ADMIN_ROLE, Home, KeyFile};
pub use member::Member;
pub use membership::Membership;
pub use network::{Dispatch, Event, Lane, Network, Traffic};
pub use peer::Peer;
pub use roster::Roster;
pub use secret::{PublicKey, Secret};
pub use sites::{Location, Site, Sites};
pub use tls::Credentials;

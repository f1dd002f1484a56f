//! The tree against `ct-merkle`, an RFC 6962 implementation that shares no code with it.

mod made_log;
mod notes;
mod tree;

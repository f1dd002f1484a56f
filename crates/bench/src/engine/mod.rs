//! Sends one round of load and records what came back. Nothing here judges an answer's content.
//!
//! A round is divided among *lanes*: threads, perhaps on several machines, that each run an event
//! loop over their own connections and share nothing but the latest position seen.

mod alarm;
mod exchange;
mod lane;
mod lines;
mod machine;
mod record;
mod team;
mod watch;

pub use record::{Ack, Answer, Class, Doubt, ErrorCount, Outcome, Record, Sample, Seen, Wrong};
pub use team::{Team, follow};
pub use watch::{HorizonMove, Watched};

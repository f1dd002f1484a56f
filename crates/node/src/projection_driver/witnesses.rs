//! The read log's way to the witnesses.

use std::fmt;

use daybook_cluster::{Dispatch, Lane, Network, Peer};
use daybook_format::LogId;
use daybook_format::protocol::ToLog;
use daybook_format::witness::ToWitness;
use daybook_read_log::Witnesses;

pub(super) struct Link {
    pub network: Network,
    pub logs: u8,
}

impl fmt::Debug for Link {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} witnesses", self.logs)
    }
}

impl Witnesses for Link {
    fn count(&self) -> u8 {
        self.logs
    }

    fn send(&self, to: LogId, message: ToWitness) {
        Dispatch::new(&self.network).send(Peer::Log(to), Lane::Main, &ToLog::Witness(message));
    }
}

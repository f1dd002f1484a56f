//! A start that has met a file which the log needs, and which is too damaged to open.
//!
//! Without that file the disk is an old one, which the others can mend. But the fault may pass, and may
//! have struck most disks at once. So the file is set aside only while the others have a quorum and a
//! leader without it, and so hold every committed entry.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_disk::{Disk, is_damage};
use daybook_format::{LogId, Term, Time};

use crate::message::{Message, Says};
use crate::storage::set_aside;
use crate::{Config, Input, LogError, PeerMessage};

#[derive(Debug)]
pub struct Quarantine {
    pub data: Arc<dyn Disk>,
    pub marker: Arc<dyn Disk>,
    pub file: String,
    /// The confirmed peers heard since the last look: each one's term, and whether it leads.
    heard: BTreeMap<LogId, (Term, bool)>,
    looked_at: Time,
}

impl Quarantine {
    pub fn new(data: Arc<dyn Disk>, marker: Arc<dyn Disk>, file: String, now: Time) -> Self {
        Self { data, marker, file, heard: BTreeMap::new(), looked_at: now }
    }

    pub fn handle(&mut self, input: Input) {
        if let Input::Peer { from, message: PeerMessage(message) } = input
            && let Message::Raft { term, says: Says::Ping(ping), .. } = message
            && ping.confirmed
        {
            self.heard.insert(from, (term, ping.leads));
        }
    }

    /// Returns whether to try the start again, since the file now opens or has been set aside.
    pub fn advance(&mut self, config: &Config, now: Time) -> Result<bool, LogError> {
        if now.since(self.looked_at) < config.timing.retry {
            return Ok(false);
        }
        self.looked_at = now;
        if !self.data.open(&self.file).is_err_and(|error| is_damage(&error)) {
            return Ok(true);
        }
        let heard = std::mem::take(&mut self.heard);
        let in_term = |term| heard.values().filter(|it| it.0 == term).count();
        let is_spare =
            heard.values().any(|&(term, leads)| leads && in_term(term) >= config.majority());
        if is_spare {
            set_aside(&*self.data, &self.file)?;
        }
        Ok(is_spare)
    }
}

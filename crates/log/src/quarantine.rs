//! A start that has met a file which the log needs, and which is too damaged to open.
//!
//! Without that file the disk is an old one, which the others can mend. But the fault may pass, and may
//! have struck most disks at once. So the file is set aside only once a majority of the replicas, without
//! this one, holds every committed entry that it may have had. A `vote` holds no entries, and
//! need not wait for that if a vote at least as late is known.

use std::sync::Arc;

use daybook_disk::{Disk, is_damage};
use daybook_format::{ClusterId, Time};

use crate::driver::Outbox;
use crate::hard_state::Marker;
use crate::others::{Others, PATIENCE};
use crate::storage::segment::Segment;
use crate::storage::vote::{self, Vote};
use crate::storage::{ceiling, set_aside};
use crate::{Config, Input, LogError};

#[derive(Debug)]
pub struct Quarantine {
    pub data: Arc<dyn Disk>,
    pub marker: Arc<dyn Disk>,
    pub file: String,
    others: Others,
    began: Time,
}

impl Quarantine {
    pub fn new(
        data: Arc<dyn Disk>,
        marker: Arc<dyn Disk>,
        file: String,
        config: &Config,
        now: Time,
    ) -> Self {
        Self { data, marker, file, others: Others::new(config, None, now), began: now }
    }

    pub fn handle(&mut self, input: Input) {
        self.others.hear(&input);
    }

    /// Returns whether to try the start again, since the file now opens or has been set aside.
    pub fn advance(
        &mut self,
        config: &Config,
        now: Time,
        out: &mut Outbox,
    ) -> Result<bool, LogError> {
        let Some(is_spare) = self.others.look(config, now, out) else { return Ok(false) };
        if !self.data.open(&self.file).is_err_and(|error| is_damage(&error)) {
            return Ok(true);
        }
        if is_spare {
            return set_aside(&*self.data, &self.file).map(|()| true);
        }
        let is_due = self.file == vote::FILE && now.since(self.began) >= PATIENCE;
        Ok(is_due && self.replace_vote(config)?)
    }

    fn replace_vote(&self, config: &Config) -> Result<bool, LogError> {
        let ceiling = ceiling::load(&*self.data, config.cluster);
        // Another cluster's folder must not get this one's vote.
        if ceiling.is_none() && !self.is_marked(config.cluster)? {
            return Ok(false);
        }
        let last = Marker::open(&*self.marker, config)?.vote();
        let Some(vote) = last.or(ceiling.map(|term| Vote { term, choice: None })) else {
            return Ok(false);
        };
        match vote::replace(&*self.data, config.cluster, vote) {
            Err(error) if error.is_disk_full() => Ok(false),
            replaced => replaced.map(|()| true),
        }
    }

    /// Whether it has open segments, and all are this cluster's.
    fn is_marked(&self, cluster: ClusterId) -> Result<bool, LogError> {
        let mut open = Segment::list(&*self.data)?;
        open.retain(|segment| !segment.is_sealed());
        Ok(!open.is_empty() && open.iter().all(|segment| segment.is_marked(cluster)))
    }
}

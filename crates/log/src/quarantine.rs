//! A start that has met a file which the log needs, and which is too damaged to open.
//!
//! Without that file the disk is an old one, which the others can mend. But the fault may pass, and may
//! have struck most disks at once. So the file is set aside only once a majority of the replicas, without
//! this one, holds every committed entry that it may have had.

use std::sync::Arc;

use daybook_disk::{Disk, is_damage};
use daybook_format::Time;

use crate::driver::Outbox;
use crate::others::Others;
use crate::storage::set_aside;
use crate::{Config, Input, LogError};

#[derive(Debug)]
pub struct Quarantine {
    pub data: Arc<dyn Disk>,
    pub marker: Arc<dyn Disk>,
    pub file: String,
    others: Others,
}

impl Quarantine {
    pub fn new(data: Arc<dyn Disk>, marker: Arc<dyn Disk>, file: String, others: Others) -> Self {
        Self { data, marker, file, others }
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
            set_aside(&*self.data, &self.file)?;
        }
        Ok(is_spare)
    }
}

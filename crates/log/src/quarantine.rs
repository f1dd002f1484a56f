//! A start that has met a file which the log needs, and which is too damaged to open.
//!
//! Without that file the disk is an old one, which the others can mend. But the fault may pass, and may
//! have struck most disks at once. So the file is set aside only while a majority takes part without it.
//! If they need this replica too, as after a reboot, the fault first gets time to pass.

use std::sync::Arc;

use daybook_disk::{Disk, is_damage};
use daybook_format::Time;

use crate::others::{Company, Others, PATIENCE};
use crate::storage::set_aside;
use crate::{Config, Input, LogError};

#[derive(Debug)]
pub struct Quarantine {
    pub data: Arc<dyn Disk>,
    pub marker: Arc<dyn Disk>,
    pub file: String,
    others: Others,
    /// When they were last found too few.
    few_at: Time,
}

impl Quarantine {
    pub fn new(data: Arc<dyn Disk>, marker: Arc<dyn Disk>, file: String, now: Time) -> Self {
        Self { data, marker, file, others: Others::new(now), few_at: now }
    }

    pub fn handle(&mut self, input: Input) {
        self.others.hear(&input);
    }

    /// Returns whether to try the start again, since the file now opens or has been set aside.
    pub fn advance(&mut self, config: &Config, now: Time) -> Result<bool, LogError> {
        let Some(company) = self.others.look(config, now) else { return Ok(false) };
        if !self.data.open(&self.file).is_err_and(|error| is_damage(&error)) {
            return Ok(true);
        }
        if company == Company::Minority {
            self.few_at = now;
        }
        let is_spare = company == Company::Sufficient || now.since(self.few_at) >= PATIENCE;
        if is_spare {
            set_aside(&*self.data, &self.file)?;
        }
        Ok(is_spare)
    }
}

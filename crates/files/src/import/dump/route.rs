//! Which parts a dump's name stands for: its own, or those of a stopped load that had no name.

use super::Loader;
use crate::import::error::ImportError;
use crate::import::name::{Claim, Name};
use crate::import::options::Options;
use crate::import::parts::END;
use crate::import::series::Standing;
use crate::import::server::Slot;

impl<'a> Loader<'a> {
    /// Starts at the first part of the name's load.
    pub(super) async fn take_name(
        &mut self,
        name: Name<'a>,
        options: &Options,
    ) -> Result<(), ImportError> {
        let claim = match name.find(&mut self.server).await? {
            Some(claim) => claim,
            None if self.outline.rows == 0 => return Ok(()),
            None => self.stopped_load(options).await?.unwrap_or_else(|| name.own()),
        };
        self.start(&claim.seed)?;
        self.series.clone_from(&claim.series);
        (self.spare_series, self.older_series) = (None, None);
        self.name = Some((name, claim));
        Ok(())
    }

    pub(super) async fn claim_name(&mut self, table: &str) -> Result<(), ImportError> {
        if let Some((name, claim)) = &self.name {
            name.claim(&mut self.server, claim, table).await?;
            self.name = None;
        }
        Ok(())
    }

    async fn stopped_load(&mut self, options: &Options) -> Result<Option<Claim>, ImportError> {
        for label in options.labels() {
            self.start(label)?;
            match self.standing().await {
                Ok(Standing::Continues(series)) => {
                    return Ok(Some(Claim { series, seed: label.into() }));
                }
                Ok(Standing::Known) => self.rules.is_known |= label == options.label(),
                Err(error) if !error.is_refusal() => return Err(error),
                Ok(Standing::New | Standing::Departs) | Err(_) => {}
            }
        }
        Ok(None)
    }

    /// Passes the parts that are loaded.
    async fn standing(&mut self) -> Result<Standing, ImportError> {
        while self.item(0)?.is_some()
            && let Slot::Taken(receipt) = self.slot().await?
        {
            self.pass(receipt).await?;
        }
        let after = self.server.receipt(&self.chain, 1).await?;
        // 0.4.0 ended a dump with a note under its series.
        let is_ended = after.as_ref().is_some_and(|it| it.digest == END)
            || !self.server.notes(&self.series).await?.is_empty();
        Ok(match () {
            () if self.is_first => Standing::New,
            () if self.queue.is_empty() => Standing::Known,
            () if !is_ended && after.is_none() => Standing::Continues(self.series.clone()),
            () => Standing::New,
        })
    }
}

//! The start of a `COPY ... FROM`, which invites the data.

use std::sync::Arc;

use daybook_catalog::Catalog;
use daybook_value::Result;

use super::Session;
use crate::copy::CopyFrom;
use crate::transaction::Work;
use crate::{Call, CopyIn, Reply};

impl Session {
    pub(super) async fn copy_in(&mut self, copy: &Arc<CopyFrom>, call: &Call) -> Result<Reply> {
        self.check_writable(self.settings().as_of.is_some())?;
        let catalog = self.catalog(false).await?;
        let job = self.job(call.clone());
        let committed = self.work.as_ref().and_then(Work::committed_catalog).unwrap_or(&catalog);
        let invited = match copy.invite(&catalog, committed) {
            // Its record will answer it, whatever has become of the table.
            Err(_) if self.repeated_request()?.is_some() => copy.invite_repeat(),
            invited => {
                let copy = Arc::clone(copy);
                let invite =
                    move |own: &Arc<Catalog>, committed: &Catalog| copy.invite(own, committed);
                self.or_in_transaction(invited, invite, (call.memory_bytes(), true)).await?
            }
        };
        if let Some(described) = self.described.take() {
            invited.check_types(&described, &catalog)?;
        }
        Ok(Reply::CopyIn(Box::new(CopyIn::new(invited, job))))
    }
}

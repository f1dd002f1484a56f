//! The start of a `COPY ... FROM`, which invites the data.

use std::sync::Arc;

use daybook_value::Result;

use super::Session;
use crate::copy::CopyFrom;
use crate::{Call, CopyIn, Reply};

impl Session {
    pub(super) async fn copy_in(&mut self, copy: &Arc<CopyFrom>, call: &Call) -> Result<Reply> {
        self.check_writable(self.settings().as_of.is_some())?;
        let catalog = self.catalog(false).await?;
        let copy = CopyIn::new(Arc::clone(copy), &catalog, self.job(call.clone()))?;
        Ok(Reply::CopyIn(Box::new(copy)))
    }
}

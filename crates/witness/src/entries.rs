//! Reading, opening and sealing streams in the log.

use daybook_format::DecodeError;
use daybook_projection::{Transaction, WriteError};
use daybook_store::{Reader, StoreError};

use crate::{Census, Opening, Stream};

#[derive(Debug, thiserror::Error)]
pub enum CensusError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
}

impl Census {
    pub fn read(reader: &dyn Reader) -> Result<Self, CensusError> {
        let (mut keys, mut open) = (reader.scan(&Stream::keys())?, Vec::new());
        while let Some(key) = keys.next()? {
            open.push(Stream::decode(key.position, key.value)?);
        }
        Ok(Self { at: reader.position(), open })
    }
}

impl Opening {
    /// Writes nothing if an earlier try has committed.
    pub fn write(&self, txn: &mut Transaction) -> Result<(), WriteError> {
        match txn.get(&self.key())? {
            Some(_) => Ok(()),
            None => Ok(txn.insert(self.key(), self.value())?),
        }
    }
}

impl Stream {
    /// Returns false if another has sealed it. Otherwise the same entry must get the findings.
    pub fn seal(&self, txn: &mut Transaction) -> Result<bool, WriteError> {
        let key = self.opening.key();
        match txn.get(&key)?.filter(|found| found.position == self.epoch) {
            Some(found) => txn.delete(key, found.value).map(|()| true),
            None => Ok(false),
        }
    }
}

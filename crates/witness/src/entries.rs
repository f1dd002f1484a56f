//! Reading, opening and sealing streams in the log.

use daybook_format::excuse::Excuse;
use daybook_format::probe::reached;
use daybook_format::{DecodeError, Position};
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
        let excuse = if open.is_empty() { None } else { latest_excuse(reader)? };
        let excuse = excuse.map(|(_, value)| Excuse::decode(&value)).transpose()?;
        Ok(Self { at: reader.position(), open, excuse })
    }
}

/// Its position and value.
fn latest_excuse(reader: &dyn Reader) -> Result<Option<(Position, Vec<u8>)>, StoreError> {
    let (mut keys, mut latest) = (reader.scan(&Excuse::keys())?, None);
    while let Some(key) = keys.next()? {
        latest = Some((key.position, key.value.to_vec()));
    }
    Ok(latest)
}

impl Opening {
    /// Writes nothing if an earlier try has committed. Nor if there has been an excuse since the
    /// position at which it was `drawn`: it may name lives that have ended, and that excuse would not
    /// help to recover it.
    pub fn write(&self, txn: &mut Transaction, drawn: Position) -> Result<(), WriteError> {
        if latest_excuse(txn)?.is_some_and(|(position, _)| position > drawn) {
            reached("witness-opening-outdated");
            return Ok(());
        }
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

//! What a client is told when the store refuses or fails a read.

use daybook_store::StoreError;

use crate::{SqlError, SqlState, patience};

impl From<StoreError> for SqlError {
    #[cold]
    fn from(error: StoreError) -> Self {
        let code = match error {
            StoreError::BeforeHorizon { .. } => SqlState::BEFORE_HORIZON,
            StoreError::BeyondTip { .. } => SqlState::BEYOND_COMMIT,
            StoreError::Backward { .. } => SqlState::INVALID_PARAMETER_VALUE,
            StoreError::ReadsLeft { .. } => SqlState::SERIALIZATION_FAILURE,
            StoreError::Damaged { .. } => SqlState::DATA_CORRUPTED,
            StoreError::DiskFull { .. } => SqlState::DISK_FULL,
            StoreError::Unfetched { .. } | StoreError::Unrepaired { .. } => match patience::check()
            {
                Err(stop) => return stop,
                Ok(()) => SqlState::WAIT_LIMIT,
            },
            _ => SqlState::IO_ERROR,
        };
        Self::new(code, error.to_string())
    }
}

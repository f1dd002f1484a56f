//! Passwords that have been changed. They are kept outside the catalog, so that a change restarts
//! no transaction and outdates no plan.

use daybook_format::{DecodeError, Space, Write};
use daybook_store::Reader;
use daybook_value::Result;

use crate::record::{decode, encode};
use crate::{Change, Role, RoleId, spaces};

impl RoleId {
    pub fn password_key(self) -> Vec<u8> {
        [spaces::PASSWORDS.prefix(), self.0.to_be_bytes()].concat()
    }

    /// Reads a write of a [`RoleId::password_key`]: whose it is, and whether it leaves a password.
    pub fn of_password(write: &Write<'_>) -> Result<(Self, bool), DecodeError> {
        let id = write.key[Space::PREFIX_BYTES..].try_into();
        let id = id.map_err(|_| DecodeError::Invalid("key of a password"))?;
        Ok((Self(u32::from_be_bytes(id)), decode::<Option<String>>(write.value)?.is_some()))
    }
}

impl Role {
    /// A copy with the password that it has for `reader`.
    pub fn with_current_password(&self, reader: &dyn Reader) -> Result<Self> {
        let changed = reader.get(&self.id.password_key())?.map(|found| decode(&found.value));
        let sealed_verifier: Result<_, DecodeError> =
            changed.unwrap_or_else(|| Ok(self.sealed_verifier.clone()));
        Ok(Self { sealed_verifier: sealed_verifier?, ..self.clone() })
    }

    /// The write that makes this copy's password the current one.
    pub fn password_change(&self) -> Change {
        Change { key: self.id.password_key(), value: Some(encode(&self.sealed_verifier)) }
    }
}

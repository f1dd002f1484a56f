//! The memory that settings take.

use std::sync::Arc;

use super::Settings;

/// About what the map takes for a setting, besides its name and value.
const ENTRY_BYTES: usize = 64;

impl Settings {
    /// Of the application's own.
    pub fn custom_bytes(&self) -> usize {
        self.custom_bytes
    }

    /// The same, once `name` has this value.
    pub fn custom_bytes_with(&self, name: &str, value: &str) -> usize {
        if !Self::is_custom(name) {
            return self.custom_bytes;
        }
        match self.custom.get(&name.to_ascii_lowercase()) {
            Some(old) => self.custom_bytes - old.len() + value.len(),
            None => self.custom_bytes + ENTRY_BYTES + name.len() + value.len(),
        }
    }

    /// What keeping these takes, for one who keeps `other` too.
    pub fn bytes_beside(&self, other: &Self) -> usize {
        if std::ptr::eq(self, other) {
            return 0;
        }
        let mut bytes = size_of::<Self>() + self.reason.len() + self.person.len();
        if !Arc::ptr_eq(&self.texts, &other.texts) {
            let changed = self.texts.iter().zip(&*other.texts).filter(|(own, its)| own != its);
            bytes +=
                size_of_val(&self.texts[..]) + changed.map(|(own, _)| own.len()).sum::<usize>();
        }
        if Arc::ptr_eq(&self.custom, &other.custom) {
            return bytes;
        }
        // A copy of the map has its own names, but shares the long values.
        let shared = self.custom.iter().filter(|&(name, own)| {
            other.custom.get(name).is_some_and(|its| std::ptr::eq(own.as_str(), its.as_str()))
        });
        bytes + self.custom_bytes - shared.map(|(_, own)| own.len()).sum::<usize>()
    }
}

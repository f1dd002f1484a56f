//! Comparing a run that took a shortcut with one that took none.

use daybook_format::Space;
use daybook_store::{Reader, Result, Snapshot};

use super::Transaction;

impl Transaction {
    /// Whether the leader has moved any of its updates onto a newer row. `before` is the state just
    /// before its entry.
    pub fn was_rebased(&self, before: &Snapshot) -> bool {
        let is_newer =
            |key| before.get(key).ok().flatten().is_some_and(|row| row.position > self.position());
        self.writes.by_key.iter().any(|(key, own)| own.rebase.is_some() && is_newer(key))
    }

    /// A key, in `first` or a later space, that `plain` writes otherwise. If `after` is given, it is
    /// the state that this run's entry left, and has the rows as the leader rebased them.
    pub fn differs_from(
        &self,
        plain: &Self,
        first: Space,
        after: Option<&Snapshot>,
    ) -> Result<Option<Vec<u8>>> {
        let (ours, theirs) = (&self.writes.by_key, &plain.writes.by_key);
        for key in ours.keys().chain(theirs.keys()).filter(|key| Space::of(key) >= Some(first)) {
            let Some((own, other)) = ours.get(key).zip(theirs.get(key)) else {
                return Ok(Some(key.clone()));
            };
            let stored = match after.filter(|_| own.rebase.is_some()) {
                Some(after) => after.get(key)?.map(|row| row.value),
                None => Some(own.value.clone()),
            };
            if own.op != other.op || stored.as_ref() != Some(&other.value) {
                return Ok(Some(key.clone()));
            }
        }
        Ok(None)
    }
}

//! Memory that all of a projection's sessions draw on, and of which no one role can take the whole.

use std::sync::{Arc, Weak};

use daybook_catalog::RoleId;
use daybook_lock::Mutex;
use daybook_value::{Result, SqlError};
use foldhash::HashMap;

/// Cloning shares it.
#[derive(Clone)]
pub(crate) struct Pool(Arc<Inner>);

struct Inner {
    contents: &'static str,
    hint: &'static str,
    limit_bytes: usize,
    used: Mutex<Used>,
}

#[derive(Default)]
struct Used {
    /// Invariant: the sum of `by_role`, each up to a role's limit. So a role's excess, which came
    /// too late to be refused, refuses only that role.
    all: usize,
    /// Invariant: each is the sum of the role's [`Share`]s.
    by_role: HashMap<RoleId, usize>,
}

/// A part of one pool, for one role. It counts until it is dropped.
#[derive(Default)]
pub struct Share {
    bytes: usize,
    /// `None` until it first has a size, so that an empty one touches nothing shared.
    source: Option<(Pool, RoleId)>,
}

/// The one share for something that sessions have in common, while any of them holds it.
#[derive(Default)]
pub(crate) struct CommonShare(Mutex<(usize, Weak<Share>)>);

impl CommonShare {
    /// `take` makes it, unless one is held for this very `thing`. Keep that as long as the share.
    pub fn of<T: ?Sized>(&self, thing: &T, take: impl FnOnce() -> Share) -> Arc<Share> {
        let (mut known, address) = (self.0.lock(), std::ptr::from_ref(thing).addr());
        let held = known.1.upgrade().filter(|_| known.0 == address);
        let share = held.unwrap_or_else(|| Arc::new(take()));
        *known = (address, Arc::downgrade(&share));
        share
    }

    pub fn is_held(&self) -> bool {
        self.0.lock().1.strong_count() > 0
    }
}

impl Pool {
    pub fn new(contents: &'static str, hint: &'static str, limit_bytes: usize) -> Self {
        Self(Arc::new(Inner { contents, hint, limit_bytes, used: Mutex::default() }))
    }

    /// Refuses if the role or the projection has reached its limit.
    pub fn check(&self, role: RoleId) -> Result<()> {
        self.fits(&self.0.used.lock(), role, 1)
    }

    /// Refuses a session that holds its quarter already.
    pub fn check_session(&self, held_bytes: usize) -> Result<()> {
        let limit = self.0.limit_bytes / 4;
        if held_bytes < limit { Ok(()) } else { Err(self.refusal("a session's", limit)) }
    }

    /// Grows `share` to `bytes` in all, or refuses and changes nothing.
    pub fn cover(&self, share: &mut Share, role: RoleId, bytes: usize) -> Result<()> {
        if bytes > share.bytes {
            let mut used = self.0.used.lock();
            self.fits(&used, role, bytes - share.bytes)?;
            self.record(&mut used, share, role, bytes);
        }
        Ok(())
    }

    /// Gives `share` this size, whatever the limits: the memory has been taken.
    pub fn set(&self, share: &mut Share, role: RoleId, bytes: usize) {
        if bytes != share.bytes {
            self.record(&mut self.0.used.lock(), share, role, bytes);
        }
    }

    /// A new share, as [`Pool::set`] would make it.
    pub fn take(&self, role: RoleId, bytes: usize) -> Share {
        let mut share = Share::default();
        self.set(&mut share, role, bytes);
        share
    }

    fn record(&self, used: &mut Used, share: &mut Share, role: RoleId, bytes: usize) {
        self.change(used, role, share.bytes, bytes);
        share.bytes = bytes;
        share.source.get_or_insert_with(|| (self.clone(), role));
    }

    fn fits(&self, used: &Used, role: RoleId, more_bytes: usize) -> Result<()> {
        let (limit, of_role) = (self.0.limit_bytes, used.by_role.get(&role).copied().unwrap_or(0));
        for (holder, held, limit) in
            [("a role's", of_role, self.role_limit_bytes()), ("a projection's", used.all, limit)]
        {
            if held + more_bytes > limit {
                return Err(self.refusal(holder, limit));
            }
        }
        Ok(())
    }

    fn refusal(&self, holder: &str, limit_bytes: usize) -> SqlError {
        let message = format!("{holder} {} may take {} MiB", self.0.contents, limit_bytes >> 20);
        SqlError::limit(message).with_hint(self.0.hint)
    }

    fn role_limit_bytes(&self) -> usize {
        self.0.limit_bytes / 4 * 3
    }

    fn change(&self, used: &mut Used, role: RoleId, from: usize, to: usize) {
        let before = used.by_role.get(&role).copied().unwrap_or(0);
        let (after, limit) = (before - from + to, self.role_limit_bytes());
        used.all = used.all - before.min(limit) + after.min(limit);
        match after {
            0 => used.by_role.remove(&role),
            bytes => used.by_role.insert(role, bytes),
        };
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        if let Some((pool, role)) = &self.source {
            pool.change(&mut pool.0.used.lock(), *role, self.bytes, 0);
        }
    }
}

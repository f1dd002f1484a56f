//! What has gone wrong with each projection. A fault excuses only the errors that it can cause.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::Time;

/// A client's wait for one response.
#[derive(Clone, Copy)]
pub struct Wait {
    pub projection: usize,
    pub began: Time,
    pub lasted: Duration,
    pub limit: Duration,
}

#[derive(Clone, Copy, Default)]
pub struct Trouble {
    /// When it last was recovering, being rebuilt, or too stale to answer.
    pub last_unfit: Option<Time>,
    /// When it last could not get a part of a file that it caches.
    pub last_failed_fetch: Option<Time>,
    /// Its disk has been given wrong bytes at some time.
    pub is_damaged: bool,
    /// Its disk has been made to give errors at some time.
    pub has_failing_disk: bool,
}

#[derive(Default)]
pub struct Troubles(BTreeMap<usize, Trouble>);

impl Troubles {
    pub fn of(&mut self, projection: usize) -> &mut Trouble {
        self.0.entry(projection).or_default()
    }

    pub(super) fn explain(&self, code: &str, wait: Wait) -> bool {
        let trouble = self.0.get(&wait.projection).copied().unwrap_or_default();
        let was_unfit = trouble.last_unfit >= Some(wait.began);
        // The setting is in whole milliseconds, and the projection's clock may run fast.
        let limit = Duration::from_millis(wait.limit.as_millis() as u64) * 99 / 100;
        match code {
            "YD003" => wait.lasted >= limit || was_unfit,
            "57P03" => was_unfit,
            "58030" => trouble.has_failing_disk || trouble.is_damaged,
            "XX001" => trouble.is_damaged,
            _ => false,
        }
    }

    pub(super) fn has_failed_fetch_since(&self, projection: usize, since: Time) -> bool {
        self.0.get(&projection).is_some_and(|it| it.last_failed_fetch >= Some(since))
    }

    /// Whether any such error may have stopped the work, whatever its client was then told.
    pub(super) fn may_have_stopped(&self, wait: Wait) -> bool {
        ["YD003", "58030"].iter().any(|code| self.explain(code, wait))
    }
}

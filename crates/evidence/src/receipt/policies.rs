//! What a receipt keeps of the policies that it was made under, so that it still replays.

use std::collections::{BTreeMap, BTreeSet};

use daybook_format::{KeyRange, Position};
use daybook_lock::Mutex;
use daybook_query::{Guards, Occasion, Viewer};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Context, Result, Timestamp, Type, Value, interrupt, text};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Policies {
    /// The role that was under them.
    pub role: String,
    /// Where they, and the rows that they looked up, are as they were when the receipt was made. It is
    /// the first such position from the receipt's own on, so that projections agree on it.
    pub position: Position,
    /// Of the entry there.
    pub chain_hash: String,
    /// What `now()` gave them, if they may have asked.
    pub now: Option<String>,
    /// Those that they asked for.
    pub settings: BTreeMap<String, Option<String>>,
}

/// What policies go by, for one answer.
#[derive(Clone, Copy)]
pub struct Present<'a> {
    pub snapshot: &'a Snapshot,
    pub now: Timestamp,
    pub occasion: &'a dyn Occasion,
}

impl Policies {
    /// Its fields, for a digest.
    pub(super) fn texts(&self) -> Vec<Option<String>> {
        let Self { role, position, chain_hash, now, settings } = self;
        let settings =
            settings.iter().flat_map(|(name, value)| [Some(name.clone()), value.clone()]);
        let first = [role.clone(), position.to_string(), chain_hash.clone()].map(Some);
        first.into_iter().chain([now.clone()]).chain(settings).collect()
    }

    pub(super) fn time(&self) -> Result<Timestamp> {
        let parse = |now| text::parse(Type::TIMESTAMPTZ, now, &Context::default());
        Ok(match self.now.as_deref().map(parse).transpose()? {
            Some(Value::TimestampTz(now)) => now,
            _ => Timestamp(0),
        })
    }
}

/// A session's occasion, noting what is asked of it.
pub struct Recording<'a> {
    session: &'a dyn Occasion,
    settings: Mutex<BTreeMap<String, Option<String>>>,
    lookups: Mutex<BTreeSet<KeyRange>>,
}

impl<'a> Recording<'a> {
    pub fn of(session: &'a dyn Occasion) -> Self {
        Self { session, settings: Mutex::default(), lookups: Mutex::default() }
    }

    /// For an answer `at` a position, whose policies read `present`. `hash_at` asks the log.
    pub fn finish(
        &self,
        (at, present): (Position, &Snapshot),
        now: Option<Timestamp>,
        hash_at: impl FnOnce(Position) -> Result<String>,
    ) -> Result<Policies> {
        let Viewer { today, role, .. } = self.viewer();
        let mut position = at.max(today.version());
        for range in std::mem::take(&mut *self.lookups.lock()) {
            let mut versions = present.history_within(&range, position, present.position())?;
            while let Some(version) = versions.next()? {
                interrupt::check()?;
                position = position.max(version.position);
            }
        }
        let spelt =
            |now| text::to_string(Type::TIMESTAMPTZ, &Value::TimestampTz(now), &Context::default());
        Ok(Policies {
            role: today.role(role).map(|role| role.name.clone()).unwrap_or_default(),
            position,
            chain_hash: hash_at(position)?,
            now: now.map(spelt),
            settings: self.settings.lock().clone(),
        })
    }
}

impl Occasion for Recording<'_> {
    fn begin(&self, guards: &Guards) -> Result<()> {
        self.session.begin(guards)
    }

    fn viewer(&self) -> Viewer<'_> {
        self.session.viewer()
    }

    fn login(&self) -> &str {
        self.session.login()
    }

    fn setting(&self, name: &str) -> Option<Value> {
        let value = self.session.setting(name);
        let text = value.as_ref().and_then(Value::as_str).map(String::from);
        self.settings.lock().insert(name.to_ascii_lowercase(), text);
        value
    }

    fn has_role(&self, group: &str, kinds: &str) -> Result<bool> {
        self.session.has_role(group, kinds)
    }

    fn notes_lookups(&self) -> bool {
        true
    }

    fn note_lookup(&self, range: KeyRange) {
        self.session.note_lookup(range.clone());
        self.lookups.lock().insert(range);
    }
}

/// The same occasion, from a receipt.
pub(super) struct Recorded<'a> {
    pub policies: &'a Policies,
    pub viewer: Viewer<'a>,
    pub login: &'a str,
    /// As in 0.5.0, nobody has a role that does not exist. That is now an error.
    pub allows_missing_roles: bool,
}

impl Occasion for Recorded<'_> {
    fn begin(&self, _: &Guards) -> Result<()> {
        Ok(())
    }

    fn viewer(&self) -> Viewer<'_> {
        self.viewer
    }

    fn login(&self) -> &str {
        self.login
    }

    fn setting(&self, name: &str) -> Option<Value> {
        self.policies.settings.get(&name.to_ascii_lowercase())?.as_deref().map(Value::text)
    }

    fn has_role(&self, group: &str, kinds: &str) -> Result<bool> {
        if self.allows_missing_roles && self.viewer.today.role_named(group).is_none() {
            return Ok(false);
        }
        self.viewer.today.has_role(self.viewer.role, group, kinds)
    }
}

//! What a statement's result depends on besides its text, its values and the data.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::{RoleId, SearchPath};
use daybook_format::{KeyRange, Position, Space};
use daybook_lock::Mutex;
use daybook_query::Guards;
use daybook_value::Text;
use serde::{Deserialize, Serialize};

use super::Fingerprint;
use crate::job::Job;
use crate::permit::Permit;
use crate::settings::Settings;

/// `daybook import` reads such a setting back from a repeat, to learn what the first try had.
const IMPORT_SETTINGS: &str = "daybook_import.";

/// Past this many ranges, a lookup counts as one of its whole table or index.
const MAX_LOOKUPS: usize = 16;

/// What any run of a statement has read of the application's settings, and by its policies.
#[derive(Clone)]
pub struct SettingsRead(Option<Arc<Mutex<Read>>>);

#[derive(Clone, Default)]
struct Read {
    names: BTreeSet<String>,
    policies: Option<PoliciesUsed>,
    /// That of a query of the past, whose error cannot carry it.
    permit: Option<Permit>,
}

/// What it takes to tell whether a statement's policies would still admit the same rows.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct PoliciesUsed {
    /// That of the catalog which had them.
    pub version: Position,
    /// Where they made their lookups, unless that was in the transaction.
    pub looked_at: Position,
    pub lookups: BTreeSet<KeyRange>,
    /// They asked the time, or their own transaction went on to change a lookup.
    pub is_fleeting: bool,
}

impl SettingsRead {
    /// Only a request with an id needs them.
    pub fn under(settings: &Settings) -> Self {
        Self((!settings.request_id.is_empty()).then(Arc::default))
    }

    /// For work in parts, which needs them too.
    pub fn kept() -> Self {
        Self(Some(Arc::default()))
    }

    pub fn note(&self, name: &str) {
        let Some(read) = &self.0 else { return };
        let name = name.to_ascii_lowercase();
        if Settings::is_custom(&name) && !name.starts_with(IMPORT_SETTINGS) {
            read.lock().names.insert(name);
        }
    }

    pub fn is_kept(&self) -> bool {
        self.0.is_some()
    }

    /// For a policy, which may go by one of Daybook's or PostgreSQL's own settings.
    pub fn note_any(&self, name: &str) {
        self.0.iter().for_each(|read| _ = read.lock().names.insert(name.to_ascii_lowercase()));
    }

    pub fn note_policies(&self, positions: (Position, Position), guards: &Guards) {
        self.with_policies(|used| {
            (used.version, used.looked_at) = positions;
            used.is_fleeting |= guards.uses_clock;
        });
    }

    pub fn note_lookup(&self, range: KeyRange) {
        self.with_policies(|PoliciesUsed { lookups, .. }| {
            let space = Space::of(&range.start).filter(|_| lookups.len() >= MAX_LOOKUPS);
            if !lookups.contains(&range) {
                lookups.insert(space.map_or(range, Space::range));
            }
        });
    }

    pub fn lookups(&self) -> Vec<KeyRange> {
        let all = |read: &Read| Some(read.policies.as_ref()?.lookups.iter().cloned().collect());
        self.0.as_ref().and_then(|read| all(&read.lock())).unwrap_or_default()
    }

    pub fn note_permit(&self, permit: &Permit) {
        self.0.iter().for_each(|read| read.lock().permit = Some(permit.clone()));
    }

    pub fn take_permit(&self) -> Option<Permit> {
        self.0.as_ref()?.lock().permit.take()
    }

    fn with_policies(&self, note: impl FnOnce(&mut PoliciesUsed)) {
        if let Some(read) = &self.0 {
            note(read.lock().policies.get_or_insert_default());
        }
    }
}

/// A session's latest digest of a statement that read no setting, with its role, person and path.
#[derive(Default)]
pub struct UsualDigest(Mutex<Option<(RoleId, Text, SearchPath, Fingerprint)>>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Circumstances {
    settings: Vec<String>,
    /// Of the role, the person and the values of those settings.
    digest: Fingerprint,
    pub policies: Option<Box<PoliciesUsed>>,
}

impl Circumstances {
    /// Call it once the job has run.
    pub fn of(job: &Job) -> Self {
        let read = job.settings_read.0.as_ref().map(|it| it.lock().clone()).unwrap_or_default();
        let settings = Vec::from_iter(read.names);
        Self { digest: digest(job, &settings), settings, policies: read.policies.map(Box::new) }
    }

    /// Counts its settings as read by a job that goes on with the same work.
    pub fn note_in(&self, read: &SettingsRead) {
        self.settings.iter().for_each(|name| read.note(name));
    }

    pub fn hold_for(&self, job: &Job) -> bool {
        self.digest == digest(job, &self.settings)
    }
}

fn digest(job: &Job, settings: &[String]) -> Fingerprint {
    let hash = || Fingerprint::of_circumstances(job, settings);
    if !settings.is_empty() {
        return hash();
    }
    let (mut usual, person) = (job.caller.usual_digest.0.lock(), &job.settings.person);
    let path = &job.settings.search_path;
    usual.take_if(|known| (known.0, &known.1, &known.2) != (job.role(), person, path));
    usual.get_or_insert_with(|| (job.role(), person.clone(), path.clone(), hash())).3
}

//! What a statement's result depends on besides its text, its values and the data.

use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::SearchPath;
use daybook_lock::Mutex;
use daybook_value::Text;
use serde::{Deserialize, Serialize};

use super::Fingerprint;
use crate::job::Job;
use crate::settings::Settings;

/// `daybook import` reads such a setting back from a repeat, to learn what the first try had.
const IMPORT_SETTINGS: &str = "daybook_import.";

/// The names of the application's settings that any run of a statement has read.
#[derive(Clone)]
pub struct SettingsRead(Option<Arc<Mutex<BTreeSet<String>>>>);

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
        let Some(names) = &self.0 else { return };
        let name = name.to_ascii_lowercase();
        if Settings::is_custom(&name) && !name.starts_with(IMPORT_SETTINGS) {
            names.lock().insert(name);
        }
    }
}

/// A session's latest digest of a statement that read no setting, with its person and path.
#[derive(Default)]
pub struct UsualDigest(Mutex<Option<(Text, SearchPath, Fingerprint)>>);

#[derive(Clone, Serialize, Deserialize)]
pub struct Circumstances {
    settings: Vec<String>,
    /// Of the role, the person and the values of those settings.
    digest: Fingerprint,
}

impl Circumstances {
    /// Call it once the job has run.
    pub fn of(job: &Job) -> Self {
        let names = job.settings_read.0.as_ref();
        let settings = names.map_or_else(Vec::new, |it| it.lock().iter().cloned().collect());
        Self { digest: digest(job, &settings), settings }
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
    usual.take_if(|known| (&known.0, &known.1) != (person, path));
    usual.get_or_insert_with(|| (person.clone(), path.clone(), hash())).2
}

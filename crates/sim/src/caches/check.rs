//! A snapshot is whole while the log keeps it, and while a cache that stays in touch may read it.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_archive::blocking;
use daybook_archive::snapshot::{Loan, Manifest, Named, Register};
use daybook_format::Time;

use super::HASTE;
use crate::archives::{PLACES, keys};
use crate::world::{CLUSTER, World};

/// A lease is renewed once a third of it is spent. The rest covers a view this old and two such rounds.
const IN_TOUCH: Duration = Duration::from_secs(6);

/// The files of each snapshot that the log has kept, by its manifest's name.
#[derive(Default)]
pub struct Contents {
    files: BTreeMap<String, Vec<String>>,
    /// The bucket's version when each was last found whole.
    whole_at: BTreeMap<String, u64>,
}

/// What one cache's process is owed.
#[derive(Default)]
pub struct Owed {
    /// When its last round of renewals that worked began.
    pub renewed_at: Time,
    /// Those that it has used since they were kept, with their places.
    snapshots: Vec<(usize, Named)>,
}

impl World {
    fn kept(&self, place: usize) -> Vec<(usize, Named)> {
        let checker = self.checker.borrow();
        let row = checker.model.get(&Register::key(&place.to_string()), checker.commit());
        let register = row.and_then(|row| Register::decode(&row.value, CLUSTER));
        register.iter().flat_map(Register::kept).map(|named| (place, named)).collect()
    }

    pub(super) fn check_snapshots(&mut self, index: usize) {
        let node = &self.projections[index];
        let Some(projection) = node.projection().filter(|_| self.profile.caches(index)) else {
            return;
        };
        let (kept, limit) =
            (Vec::from_iter((0..PLACES).flat_map(|it| self.kept(it))), IN_TOUCH / HASTE);
        let labels = projection.store().labels_in_use();
        let used =
            Vec::from_iter(labels.iter().map(|it| Loan::decode(it).expect("it is one").named));
        let lately = Time(self.now.0.saturating_sub(limit.as_micros() as u64));
        let mut owed = node.snapshots.owed.borrow_mut();
        let is_in_touch = owed.renewed_at >= lately
            && self.has_applied(index, self.checker.borrow().commit_at(lately));
        owed.snapshots.retain(|it| is_in_touch && used.contains(&it.1) && !kept.contains(it));
        let retired = owed.snapshots.clone();
        owed.snapshots.extend(kept.iter().filter(|it| used.contains(&it.1)));
        drop(owed);
        for (place, named) in kept {
            let lost = self.lost_file(place, named);
            assert_eq!(lost, None, "archive {place} lacks a file of a snapshot that the log keeps");
        }
        for (place, named) in retired {
            let lost = self.lost_file(place, named);
            assert_eq!(
                lost,
                None,
                "a snapshot was deleted under proj{}, which is in touch",
                index + 1
            );
        }
    }

    /// Whether it is a cache that has no snapshot, has lost that or its lender, or has no room for more runs.
    pub fn needs_base(&self, index: usize) -> bool {
        let projection = self.projections[index].projection();
        let Some(store) = projection.map(|it| it.store()).filter(|it| it.is_caching()) else {
            return false;
        };
        let Some(loan) = store.label().and_then(|it| Loan::decode(&it)) else { return true };
        store.is_full()
            || self.projections[index].snapshots.has_lost_lender(&loan)
            || !self.is_whole(loan.place.parse().expect("it is a number"), loan.named)
    }

    fn is_whole(&self, place: usize, named: Named) -> bool {
        let bucket = self.bucket(place, false);
        let present = &bucket.contents.lock().files;
        let mut files = self.snapshots.files.get(&named.file_name()).into_iter().flatten();
        present.contains_key(&named.file_name()) && files.all(|it| present.contains_key(it))
    }

    fn lost_file(&mut self, place: usize, named: Named) -> Option<String> {
        let (bucket, name) = (self.bucket(place, false), named.file_name());
        let version = bucket.contents.lock().version;
        if self.snapshots.whole_at.insert(name.clone(), version) == Some(version) {
            return None;
        }
        if !self.snapshots.files.contains_key(&name) {
            self.checker.borrow().log.expect(named.tip, || "a snapshot".to_owned());
            let Ok(manifest) = blocking(Manifest::read(&bucket, &keys(), &named)) else {
                return Some(name);
            };
            let files = manifest.piece_names().chain([name.clone()]).collect();
            self.snapshots.files.insert(name.clone(), files);
            *self.checker.borrow_mut().outcomes.entry("snapshot taken").or_default() += 1;
        }
        let present = &bucket.contents.lock().files;
        self.snapshots.files[&name].iter().find(|it| !present.contains_key(*it)).cloned()
    }

    /// So that a test can tell that the checks have had deletions to judge.
    pub fn count_deleted_snapshots(&mut self) {
        for name in self.snapshots.files.keys() {
            if !(0..PLACES)
                .any(|it| self.bucket(it, false).contents.lock().files.contains_key(name))
            {
                *self.checker.borrow_mut().outcomes.entry("snapshot deleted").or_default() += 1;
            }
        }
    }
}

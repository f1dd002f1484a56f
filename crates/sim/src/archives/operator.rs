//! An operator who starts trimming, and then moves from archive to archive as soon as that is allowed.

use daybook_archive::{ReadBack, Settings};
use daybook_format::{Label, Position};
use daybook_store::Reader;
use rand::Rng;

use super::PLACES;
use super::places::keys;
use crate::world::{CLUSTER, World};

pub const REASON: &str = "archive settings";

impl World {
    /// The archives of the settings in force at a committed position.
    pub fn listed_at(&self, position: Position) -> Vec<usize> {
        let checker = self.checker.borrow();
        let row = checker.model.get(Settings::KEY, position);
        let settings = row.and_then(|row| Settings::decode(&row.value, CLUSTER));
        settings.iter().flat_map(|it| &it.places).flat_map(|name| name.parse()).collect()
    }

    pub(super) fn change_archives(&mut self) {
        let commit = self.checker.borrow().commit();
        let (mut places, mut read) = (self.listed_at(commit), ReadBack::default());
        match places[..] {
            [] => places = vec![0, 1],
            _ if self.profile.faults.is_empty() || self.rng.random_ratio(7, 8) => return,
            [_, last] if last + 1 < PLACES => places.push(last + 1),
            _ => {
                places.remove(0);
                let upto = self.archives().settings_at;
                let is_whole = |&&place: &&usize| {
                    self.archives().sites[place].spell.is_none()
                        && self.holds(place, Position::ORIGIN, upto)
                };
                let places = places.iter().filter(is_whole).map(usize::to_string).collect();
                read = ReadBack { places, upto };
            }
        }
        let places = places.iter().map(usize::to_string).collect();
        let mut new = Settings::new(CLUSTER, places, &keys(), (0, []));
        new.keep_bytes = Some(self.archives().how.keep_bytes);
        let (index, limit) = (self.random_member(), self.profile.wait_limit);
        self.spawn(index, |projection, _| async move {
            let attempt = async {
                let mut attempts = projection.attempts(limit);
                let mut txn = attempts.begin(Position::ORIGIN).await.ok()?;
                if let Some(row) = txn.get(Settings::KEY).ok()? {
                    let old = Settings::decode(&row.value, CLUSTER)?;
                    old.check_successor(row.position, &new, &read).ok()?;
                    (old.places < new.places).then_some(())?;
                }
                txn.put(Settings::KEY.to_vec(), new.encode()).ok()?;
                attempts.finish(&txn, Label { reason: REASON, ..Label::default() }).await.ok()
            };
            attempt.await;
        });
    }
}

//! Archives that are out of reach, lose parts, or are swapped for another history's.
//!
//! Any number may lose what no replica has trimmed. What one has, one archive always keeps.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use daybook_archive::{End, Writer, blocking};
use daybook_format::protocol::Stretch;
use daybook_format::{BatchBuilder, Body, Header, Kind, Position, Time, Tip};
use daybook_proof::{Entries, EntriesError};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::places::{Signing, Site, keys, signers};
use crate::check::count_to;
use crate::profile::{pick, up_to};
use crate::world::World;

/// What every request of a replica meets.
#[derive(Clone, Copy)]
pub enum Outage {
    Silent = 1,
    /// As a folder that is not mounted.
    SeemsEmpty,
}

/// A fault that ends. Nothing is uploaded meanwhile.
pub struct Spell {
    until: Time,
    /// What was there before it was swapped.
    files: Option<Files>,
}

type Files = BTreeMap<String, (Bytes, u64)>;

/// Replaces all but the snapshots, and returns what was there.
fn swap_log(files: &mut Files, mut log: Files) -> Files {
    let is_of_snapshot = |name: &str| name.starts_with("snapshots/") || name.starts_with("store/");
    log.extend(files.extract_if(.., |name, _| is_of_snapshot(name)));
    std::mem::replace(files, log)
}

/// Each entry, with the tip after it.
struct Fork(Vec<(Vec<u8>, Tip)>);

impl Entries for Fork {
    fn read(&self, after: Position, last: Position) -> Result<Stretch, EntriesError> {
        let tip = |count: usize| self.0[..count].last().map_or(Tip::ORIGIN, |it| it.1);
        let (start, end) = (count_to(after), count_to(last.min(after.plus(16))));
        let mut batch = BatchBuilder::default();
        self.0[start..end].iter().for_each(|(entry, _)| batch.push(entry));
        Ok(Stretch { before: tip(start), entries: batch.finish(), after: tip(end) })
    }
}

impl World {
    pub(super) fn strike_archive(&mut self) {
        let listed = self.listed_at(self.checker.borrow().commit());
        let Some(&place) = listed.choose(&mut self.rng) else { return };
        if self.profile.faults.is_empty() || self.archives().sites[place].spell.is_some() {
            return;
        }
        let until = self.now + up_to(&mut self.rng, self.profile.outage);
        let fault = match self.rng.random_range(0..8) {
            0 => self.swap_for_a_fork(place, until).then_some("archive-of-another-history"),
            1 | 2 => {
                let outage = pick(&mut self.rng, &[Outage::Silent, Outage::SeemsEmpty]);
                let site = &mut self.archives_mut().sites[place];
                site.outage.store(outage as u8, Relaxed);
                site.spell = Some(Spell { until, files: None });
                Some("archive-outage")
            }
            _ => self.lose_a_part(place, &listed).then_some("archive-loses-a-part"),
        };
        if let Some(fault) = fault {
            self.note(|| format!("FAULT {fault} at archive {place}"));
            *self.tally.faults.entry(fault).or_default() += 1;
        }
    }

    pub(super) fn end_archive_faults_that_are_due(&mut self) {
        let (now, is_healed) = (self.now, self.profile.faults.is_empty());
        let bad_replies = if is_healed { 0.0 } else { self.archives().how.bad_replies };
        for site in &mut self.archives_mut().sites {
            let mut contents = site.bucket.contents.lock();
            contents.faults = bad_replies;
            if let Some(spell) = site.spell.take_if(|spell| is_healed || now >= spell.until) {
                site.outage.store(0, Relaxed);
                spell.files.into_iter().for_each(|files| _ = swap_log(&mut contents.files, files));
            }
        }
    }

    fn lose_a_part(&mut self, place: usize, listed: &[usize]) -> bool {
        let contents = self.archives().sites[place].bucket.contents.clone();
        let first = |name: &String| Some((name.strip_prefix("part-")?.parse().ok()?, name.clone()));
        let parts: Vec<(u64, _)> = contents.lock().files.keys().filter_map(first).collect();
        let from = if self.rng.random() { parts.len().saturating_sub(4) } else { 0 };
        let Some((first, name)) = parts[from..].choose(&mut self.rng) else { return false };
        // Archives are added and left in order, so the one listed second stays through the next change.
        let trimmed = self.archives().trimmed;
        let may_lose = Position::new(*first) > trimmed
            || (place == listed[0] && self.holds(listed[1], Position::ORIGIN, trimmed))
                && self.archives().sites[listed[1]].spell.is_none();
        if may_lose {
            // A stale answer would stand for a loss just after the read, which the budget has not allowed.
            contents.lock().written.remove(name);
            contents.lock().files.remove(name);
        }
        may_lose
    }

    /// As if a copy of the cluster had run on from a position that no replica has trimmed.
    fn swap_for_a_fork(&mut self, place: usize, until: Time) -> bool {
        let (trimmed, commit) = (self.archives().trimmed, self.checker.borrow().commit());
        if trimmed >= commit {
            return false;
        }
        let (mut fork, mut tip) = (Fork(Vec::new()), Tip::ORIGIN);
        for entry in self.checker.borrow().log.entries() {
            let mut entry = entry.to_vec();
            if tip.position == trimmed {
                let (header, _) = Header::decode(&entry).expect("it has committed");
                entry.clear();
                Header { kind: Kind::Mark, ..header }
                    .encode_salted(&Default::default(), &mut entry);
                entry.extend_from_slice(Body::EMPTY);
            }
            tip = tip.extend(&entry);
            fork.0.push((entry, tip));
        }
        let (objects, log, mut end) =
            (&Site::new(0).bucket, &Signing(&fork, signers()), End::default());
        let part_bytes = self.archives().how.part_bytes;
        let writer = Writer { objects, log, keys: &keys(), part_bytes };
        while end.tip.position < commit {
            blocking(writer.add(&mut end, commit)).expect("nothing fails there");
        }
        blocking(writer.publish(&mut end)).expect("nothing fails there");
        let (site, files) =
            (&mut self.archives_mut().sites[place], objects.contents.lock().files.clone());
        let files = Some(swap_log(&mut site.bucket.contents.lock().files, files));
        site.bucket.contents.lock().written.clear();
        site.spell = Some(Spell { until, files });
        true
    }
}

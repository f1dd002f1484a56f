//! Every committed entry is on the replicas, or was in two archives when it left them.

use std::sync::Arc;

use daybook_archive::{Archive, Settings};
use daybook_fetch::Found;
use daybook_format::pull::WantedEntries;
use daybook_format::{Position, Tip};
use daybook_log::{Effect, LogReader, Surplus};
use daybook_proof::Walk;

use super::places::keys;
use crate::world::World;

impl World {
    /// Whether a restore's reader, with no fault in its way, finds `after + 1..=last` there.
    pub(super) fn holds(&self, place: usize, after: Position, last: Position) -> bool {
        let bucket = self.archives().sites[place].bucket.link(false, false);
        let Ok(archive) = Archive::open(bucket, keys()) else { return false };
        let mut walk = Walk::from_position(&archive, after);
        while let Ok(Some(_)) = walk.next(last) {}
        after == last || walk.tip().position == last && self.checker.borrow().log.has(walk.tip())
    }

    pub(super) fn check_order(&mut self, index: usize, surplus: Surplus, searched: Position) {
        let (id, after, last) = (self.logs[index].id, surplus.after, surplus.tip.position);
        self.note(|| format!("{id} is to trim from {after} to {last}"));
        let listed = self.listed_at(searched.max(last));
        let lacking: Vec<_> = listed.iter().filter(|&&it| !self.holds(it, after, last)).collect();
        assert!(listed.len() >= 2, "{id} trims with only the archives {listed:?}");
        assert!(lacking.is_empty(), "{id} trims to {last}, but the archives {lacking:?} lack some");
        self.archives_mut().trimmed = self.archives().trimmed.max(last);
    }

    /// A floor is committed, has been read back by some replica, and would survive a power cut.
    pub(super) fn check_floor(&mut self, index: usize) {
        let (trimmed, log) = (self.archives().trimmed, &mut self.logs[index]);
        let (Some(replica), Some(node)) = (&log.replica, &mut log.trim) else { return };
        let floor = replica.floor().map_or(Tip::ORIGIN, |floor| floor.tip());
        let (id, position) = (log.id, floor.position);
        let last = node.floor.get_or_insert(Position::ORIGIN);
        if std::mem::replace(last, position) == position {
            return;
        }
        self.checker.borrow().log.expect(floor, || format!("{id}'s floor"));
        assert!(position <= trimmed, "{id}'s floor is {position}, which nobody has read back");
        if !log.machine.damaged {
            let survivor = LogReader::open(Arc::new(log.machine.disk.copy_synced(0))).ok();
            let kept = survivor.and_then(|it| Some(it.floor()?.tip().position));
            assert!(kept >= Some(position), "a power cut would leave {id} the floor {kept:?}");
        }
    }

    /// New settings leave no trimmed entry behind.
    pub(super) fn check_settings(&mut self) {
        let commit = self.checker.borrow().commit();
        let written = self.checker.borrow().model.get(Settings::KEY, commit).map(|it| it.position);
        if let Some(written) = written.filter(|&it| it > self.archives().settings_at) {
            self.archives_mut().settings_at = written;
            self.check_trimmed_is_archived();
        }
    }

    pub(super) fn check_trimmed_is_archived(&self) {
        let (listed, trimmed) =
            (self.listed_at(self.checker.borrow().commit()), self.archives().trimmed);
        // Only the first may lose what has been trimmed, and a third may be new.
        let is_held =
            listed.get(1).is_none_or(|&place| self.holds(place, Position::ORIGIN, trimmed));
        assert!(is_held, "entries up to {trimmed} are trimmed, and not in two of {listed:?}");
    }

    /// A replica calls nothing below its floor unreadable.
    pub fn check_word_on_archived(&self, index: usize, effect: &Effect) {
        let log = &self.logs[index];
        if let Some(floor) = log.trim.as_ref().and_then(|it| it.floor)
            && let Effect::SendPeer { message, .. } = effect
            && let Some(at) = message.calls_unreadable()
        {
            assert!(at > floor, "{} calls the archived entry {at} unreadable", log.id);
        }
    }

    /// Nor does it call any of that absent. It had `floor` when it began to make this parcel.
    pub fn check_parcel(
        &self,
        index: usize,
        floor: Option<Position>,
        wanted: WantedEntries,
        parcel: &[u8],
    ) {
        if let Some(floor) = floor
            && let Ok(Found::Absent { last, .. }) = postcard::from_bytes(parcel)
        {
            let (id, after) = (self.logs[index].id, wanted.after);
            assert!(
                last >= floor && after >= floor.min(wanted.last),
                "{id} calls the entries after {after} absent, and {last} its last, with the floor {floor}"
            );
        }
    }
}

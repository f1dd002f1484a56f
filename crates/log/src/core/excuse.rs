//! The operator's excuse, while this process holds one.
//!
//! It is kept in memory only. Whatever could change a disk ends the process, and the excuse with it.

use daybook_format::excuse::{Excuse, ExcuseId};
use daybook_format::probe::{planted, reached};
use daybook_format::{Incarnation, LogId};

use super::{Core, Latencies, Member};
use crate::ExcuseRefused;

#[derive(Debug)]
pub struct HeldExcuse {
    pub excuse: Excuse,
    pub reason: String,
}

impl Core {
    pub fn accept_excuse(&mut self, excuse: Excuse, reason: String) -> Result<(), ExcuseRefused> {
        let vouched = excuse.replicas.iter().flatten().count();
        if excuse.replicas.len() != self.config.replicas || vouched < self.config.majority() {
            return Err(ExcuseRefused::Malformed);
        }
        if !excuse.vouches_for(self.config.id, self.me.incarnation) {
            return Err(ExcuseRefused::Restarted);
        }
        self.excuse = Some(HeldExcuse { excuse, reason });
        Ok(())
    }

    /// Whether it is known that an operator could not truly vouch for this replica's disk.
    pub fn has_forgotten(&self) -> bool {
        self.me.has_forgotten || self.has_retired(self.config.id, self.me.incarnation)
    }

    /// Whether it has dropped a bad end of its log, and has not caught up with a leader since.
    pub fn has_dropped_end(&self) -> bool {
        self.tear.is_some_and(|tear| tear.is_open(self.config.id, &self.storage))
    }

    /// What this replica's votes and acknowledgements say that they were given under.
    pub fn excuse_id(&self) -> Option<ExcuseId> {
        self.excuse.as_ref().map(|held| held.excuse.id)
    }

    /// Its excuse, if its own log has all that the operator saw.
    pub fn usable_excuse(&self) -> Option<&HeldExcuse> {
        self.excuse.as_ref().filter(|HeldExcuse { excuse: Excuse { best, .. }, .. }| {
            self.storage.tail.tip_at(best.position) == Some(*best) || planted("excuse-names-seats")
        })
    }

    /// Whether these are all the processes that its excuse vouches for, each answering under it.
    /// An earlier answer may date from when that disk was still catching up on what it had lost.
    pub fn has_all_vouched(&self, members: impl Iterator<Item = Member>) -> bool {
        let Some(HeldExcuse { excuse, .. }) = self.usable_excuse() else { return false };
        let is_vouched = |it: &Member| {
            if planted("excuse-names-seats") {
                return excuse.vouched(it.id).is_some();
            }
            it.excuse == Some(excuse.id)
                && excuse.vouches_for(it.id, it.incarnation)
                && !self.has_retired(it.id, it.incarnation)
        };
        members.filter(is_vouched).count() == excuse.replicas.iter().flatten().count()
    }

    /// Call before answering a leader. An unconfirmed replica's answer promises that it will not
    /// count without that leader's entry. An excuse would break the promise, unless it needs that
    /// leader's vote too.
    pub fn end_excuse_unless_for(&mut self, (id, incarnation): (LogId, Incarnation)) {
        if self.excuse.take_if(|held| !held.excuse.vouches_for(id, incarnation)).is_some() {
            reached("log-excuse-ended-by-leader");
        }
    }

    /// Call before naming these. Once a vouched process has a successor, that could count in a quorum
    /// with the excused, while the process itself went on answering under the excuse.
    pub fn end_excuse_if_replaced(&mut self, mut named: impl Iterator<Item = Member>) {
        let is_replaced = |HeldExcuse { excuse, .. }: &mut HeldExcuse| {
            named.any(|it| {
                excuse.vouched(it.id).is_some() && !excuse.vouches_for(it.id, it.incarnation)
            })
        };
        if !planted("excuse-names-seats") && self.excuse.take_if(is_replaced).is_some() {
            reached("log-excuse-ended-by-successor");
        }
    }

    /// Ends the excuse once a majority counts, so that no later leader records it again.
    pub fn end_spent_excuse(&mut self) {
        let replicas = (0..self.config.replicas as u8).map(LogId);
        if self.excuse.is_some()
            && replicas.filter(|&id| Latencies::is_ready(self, id)).count()
                >= self.config.majority()
        {
            reached("log-excuse-spent");
            self.excuse = None;
        }
    }
}

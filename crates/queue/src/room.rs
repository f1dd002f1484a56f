//! Memory and disk, and who gives way when there is too little.
//!
//! A role's oldest report is its *senior*. Others give way to any senior, and to a role that holds
//! less than theirs. A senior gives way only to an older senior. So the oldest of all always ends.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use daybook_runtime::Instant;

use crate::line::{Line, Number, Report, Role};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Resource {
    Memory,
    Disk,
}

impl Resource {
    pub(crate) const BOTH: [Self; 2] = [Self::Memory, Self::Disk];
}

/// A grant is rounded up to one in this many of all that there is, so that it is seldom asked for.
const STEPS: u64 = 512;

/// As much as one report may have. For the disk, that keeps changing.
const ALL: u64 = u64::MAX;

/// One report's bytes of each resource.
#[derive(Default)]
pub(crate) struct Room {
    pub granted: [u64; 2],
    /// The grant is kept for it, but those who must give way have not yet let go.
    is_promised: [bool; 2],
    /// What it takes from the start of a run, since an earlier run had too little. It may be [`ALL`].
    needed: [u64; 2],
    has_asked_for_all_memory: bool,
    /// What it is waiting for, or was recalled for.
    pub lacks: Option<Resource>,
    /// Whether others have held disk during this run.
    has_shared_disk: bool,
}

impl Room {
    pub fn is_empty(&self) -> bool {
        self.granted == [0; 2]
    }

    pub fn release(&mut self) {
        (self.granted, self.is_promised, self.has_shared_disk) = Default::default();
    }
}

pub(crate) enum Grant {
    Given,
    /// Ask again, unless the report has been recalled.
    Later,
    /// Waiting would not help. It has the limit that was met.
    Refused(u64),
}

/// What stands between a report and some room.
struct Shortage<'l> {
    limit: u64,
    /// Those that hold what it needs.
    holders: Vec<&'l Report>,
    /// Those of them that must give way, if that is enough.
    losers: Option<Vec<Number>>,
}

impl Shortage<'_> {
    /// Whether some holder will let go, whatever the report and the clients do.
    fn will_ease_for(&self, report: &Report, now: Instant) -> bool {
        let ends = |it: &&Report| it.id.can_restart || report.id.can_restart && !it.is_away(now);
        self.holders.iter().any(ends)
    }
}

impl Line {
    /// What one role's reports may hold, and what all may.
    fn limits(&self, resource: Resource) -> (u64, u64) {
        let (role, all) = (self.capacity.role_memory_bytes, self.capacity.memory_bytes);
        match resource {
            // The rest is for writes and lookups.
            Resource::Memory => (role, role.max(all / 8 * 7)),
            Resource::Disk => (self.capacity.disk_bytes, self.capacity.disk_bytes),
        }
    }

    /// One that has the whole disk keeps the whole, so that it finds out whether it fits alone.
    pub(crate) fn set_disk_bytes(&mut self, bytes: u64) {
        let kind = Resource::Disk as usize;
        self.capacity.disk_bytes = bytes;
        for Report { room, .. } in self.reports.values_mut() {
            if room.needed[kind] == ALL && room.granted[kind] > 0 {
                room.granted[kind] = room.granted[kind].max(bytes);
            }
        }
    }

    fn other_holders(&self, number: Number, resource: Resource) -> impl Iterator<Item = &Report> {
        let holds = move |it: &&Report| it.room.granted[resource as usize] > 0;
        self.reports.values().filter(holds).filter(move |it| it.id.number != number)
    }

    pub(crate) fn held_by_others(&self, number: Number, resource: Resource) -> u64 {
        self.other_holders(number, resource).map(|it| it.room.granted[resource as usize]).sum()
    }

    /// The memory above which a report should spill, so that a third of each limit stays free.
    pub(crate) fn comfortable_memory(&self, number: Number) -> u64 {
        let (report, kind) = (&self.reports[&number], Resource::Memory);
        let own_role = self.other_holders(number, kind).filter(|it| it.id.role == report.id.role);
        let of_role: u64 = own_role.map(|it| it.room.granted[kind as usize]).sum();
        let (role_limit, limit) = self.limits(kind);
        let left = (limit / 3 * 2).saturating_sub(self.held_by_others(number, kind));
        left.min((role_limit / 3 * 2).saturating_sub(of_role))
    }

    fn shortage(&self, report: &Report, resource: Resource, bytes: u64) -> Option<Shortage<'_>> {
        let (own, held) = (&report.id, |it: &Report| it.room.granted[resource as usize]);
        let mut holders: Vec<_> = self.other_holders(own.number, resource).collect();
        // Each role's bytes, and its senior.
        let mut roles = BTreeMap::<Role, _>::from([(own.role, (bytes, own.number))]);
        for holder in &holders {
            let (sum, senior) = roles.entry(holder.id.role).or_insert((0, holder.id.number));
            (*sum, *senior) = (*sum + held(holder), holder.id.number.min(*senior));
        }
        let (role_limit, limit) = self.limits(resource);
        let mut over_role = roles[&own.role].0.saturating_sub(role_limit);
        let mut over_all = roles.values().map(|it| it.0).sum::<u64>().saturating_sub(limit);
        match (over_role, over_all) {
            _ if bytes == 0 => return None,
            (0, 0) => return None,
            (_, 0) => holders.retain(|it| it.id.role == own.role),
            _ => {}
        }
        let limit = if over_role > 0 { role_limit } else { limit };
        let is_senior = |it: &Report| roles[&it.id.role].1 == it.id.number;
        let gives_way = |it: &Report| match (it.id.role == own.role, is_senior(it)) {
            (true, _) => it.id.number > own.number,
            (false, true) => it.id.number > own.number && is_senior(report),
            (false, false) => is_senior(report) || roles[&it.id.role].0 > roles[&own.role].0,
        };
        holders.sort_by_key(|it| {
            let is_staying = !it.id.bell.is_recalled();
            (is_staying, is_senior(it), Reverse((roles[&it.id.role].0, it.id.number)))
        });
        let mut losers = Vec::new();
        for holder in &holders {
            let of_role = if holder.id.role == own.role { held(holder) } else { 0 };
            let helps = over_all > 0 || over_role.min(of_role) > 0;
            if helps && (holder.id.bell.is_recalled() || holder.id.can_restart && gives_way(holder))
            {
                over_role = over_role.saturating_sub(of_role);
                over_all = over_all.saturating_sub(held(holder));
                losers.push(holder.id.number);
            }
        }
        Some(Shortage { limit, holders, losers: (over_role + over_all == 0).then_some(losers) })
    }

    /// Whether a report that waits could have what it needs, or has nothing to gain by waiting.
    pub(crate) fn may_try(&self, report: &Report, now: Instant) -> bool {
        Resource::BOTH.into_iter().all(|resource| {
            let bytes = report.room.needed[resource as usize].min(self.limits(resource).0);
            let shortage = (bytes > 0).then(|| self.shortage(report, resource, bytes)).flatten();
            shortage.is_none_or(|it| it.losers.is_some() || !it.will_ease_for(report, now))
        })
    }

    /// Fits a report's grant to what it uses. Past one statement's limit, it is refused elsewhere.
    pub(crate) fn grant(
        &mut self,
        number: Number,
        resource: Resource,
        used: u64,
        now: Instant,
    ) -> Grant {
        let (kind, (most, all)) = (resource as usize, self.limits(resource));
        let report = &self.reports[&number];
        let bytes = used.next_multiple_of(all / STEPS + 1).max(report.room.needed[kind]).min(most);
        let grows = bytes > report.room.granted[kind] || report.room.is_promised[kind];
        let Some(shortage) = grows.then(|| self.shortage(report, resource, bytes)).flatten() else {
            let is_shared = resource == Resource::Disk && self.held_by_others(number, resource) > 0;
            let room = &mut self.known(number).room;
            (room.granted[kind], room.is_promised[kind]) = (bytes, false);
            room.has_shared_disk |= is_shared;
            room.lacks.take_if(|it| *it == resource);
            return Grant::Given;
        };
        let (will_ease, can_restart) = (shortage.will_ease_for(report, now), report.id.can_restart);
        match shortage.losers {
            Some(losers) => {
                losers.into_iter().for_each(|loser| self.recall(loser, resource, 0));
                let room = &mut self.known(number).room;
                (room.granted[kind], room.is_promised[kind]) = (bytes, true);
            }
            None if !will_ease && report.room.needed[kind] > 0 => {
                self.known(number).room.needed[kind] = 0;
                return self.grant(number, resource, used, now);
            }
            None if !will_ease => return Grant::Refused(shortage.limit),
            None if can_restart => self.recall(number, resource, bytes),
            None => {}
        }
        self.known(number).room.lacks = Some(resource);
        Grant::Later
    }

    /// For a report that the allocator's count or the disk itself has refused. It is recalled if it
    /// might pass with fewer others beside it.
    pub(crate) fn retry_with_more(&mut self, number: Number, resource: Resource) {
        let (room, (most, _)) = (&self.reports[&number].room, self.limits(resource));
        let is_alone = self.held_by_others(number, resource) == 0;
        match resource {
            Resource::Memory if room.has_asked_for_all_memory => {}
            Resource::Disk if is_alone && !room.has_shared_disk => {}
            Resource::Memory if is_alone => self.recall(number, resource, most),
            _ => self.recall(number, resource, most / 16),
        }
    }

    /// It will come back for twice what it held or wanted, so it is recalled only a few times.
    fn recall(&mut self, number: Number, resource: Resource, wanted: u64) {
        let (kind, (most, _)) = (resource as usize, self.limits(resource));
        let Report { id, room, .. } = self.known(number);
        if !id.bell.is_recalled() {
            let twice = wanted.max(room.granted[kind]).saturating_mul(2);
            room.needed[kind] = if twice < most { twice } else { ALL };
            room.has_asked_for_all_memory |= room.needed[Resource::Memory as usize] == ALL;
            room.lacks = Some(resource);
            id.bell.recall();
        }
    }
}

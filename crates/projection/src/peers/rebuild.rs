//! Deciding to copy a peer, choosing which, and installing the copy.
//!
//! A projection that is far behind replays the log and copies a peer at once, for a short trial.
//! If the copy will end sooner, it stops replaying and follows the log from the copy's position,
//! so that it is current when the last file arrives. Damage that no repair can mend first empties it.
//! So does a replay that has filled the disk, and it then replays nothing until its copy has ended.
//! One that caches copies no peer, and starts from a published state instead.
//!
//! Entries that a cut has destroyed cannot be replayed, so a replay from before it begins by loading
//! the base. A peer that still has what the cut destroyed is copied only if the base cannot be had.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::{Position, ProjectionId, Time};
use daybook_lock::Mutex;
use daybook_store::{Importer, Published, StoreError};

use super::PeerStatus;
use super::base_load::BaseLoad;
use super::donor::PIN_LIFE;
use super::jam::Jam;
use super::transfer::Transfer;
use crate::feed::Feed;
use crate::shared::Shared;
use crate::{Effect, LackOfRoom, PeerMessage, RebuildProgress};

const SURVEY_EVERY: Duration = Duration::from_millis(100);
/// While there is too little room.
const MEASURE_EVERY: Duration = Duration::from_secs(1);
/// How long a peer's answer is believed.
const STATUS_LIFE: Duration = Duration::from_millis(500);
/// A copy is not tried if it has more bytes than this for each entry that it saves replaying.
const BYTES_PER_ENTRY: u64 = 400;
/// No copy takes less than this many trials' time, so none is tried if replaying, at its rate so
/// far, will fill an empty store sooner.
const TRIALS_IN_A_COPY: u32 = 3;
/// After a copy has proved slower than replaying, or too large, no other is tried for this long.
const REPLAY_FOR: Duration = Duration::from_secs(30);
/// After a load of the base has failed on this disk, the next waits this long.
const LOAD_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// A peer that was made from an earlier base is not asked again for this long.
const OUTDATED_FOR: Duration = Duration::from_secs(10);

pub(super) struct Rebuild {
    feed: Arc<Mutex<Feed>>,
    /// Since when it has been filling an empty store, until it serves.
    emptied: Option<Time>,
    /// The durable position that damage took away, or a later one. It serves again only once that is
    /// back. `None` too after a restart in mid-repair, until it has applied a fresh commit point.
    lost: Option<Position>,
    surveyed: Time,
    statuses: BTreeMap<ProjectionId, (Time, PeerStatus)>,
    /// How often each donor has let a copy down. The least tried goes first.
    failures: BTreeMap<ProjectionId, u32>,
    transfer: Option<(Transfer, Race)>,
    replay_until: Time,
    /// Whether the files of unfinished copies have been removed.
    swept: bool,
    jam: Jam,
    /// When the room was last measured.
    measured: Time,
    base_load: Option<BaseLoad>,
    /// No load of the base begins before this.
    load_at: Time,
    /// The peers that were made from an earlier base, and when that was found.
    outdated: BTreeMap<ProjectionId, Time>,
}

#[derive(Clone, Copy)]
enum Race {
    /// The copy's [`Transfer::spent`] when it began, and the backlog then.
    Trial(Duration, u64),
    /// The copy won. This is how long replaying was going to take.
    Following(Duration),
    /// The replay has no room, and is held.
    Alone,
}

/// What is applied, and how many entries are known to be committed after it.
fn backlog(shared: &Shared) -> (Position, u64) {
    let desk = shared.desk.lock();
    let applied = desk.view().tip().position;
    (applied, desk.commit().since(applied))
}

impl Rebuild {
    pub fn new(now: Time, is_empty: bool, feed: Arc<Mutex<Feed>>) -> Self {
        let (surveyed, statuses, failures, transfer, replay_until, swept) = Default::default();
        let emptied = is_empty.then_some(now);
        Self {
            feed,
            emptied,
            lost: None,
            surveyed,
            statuses,
            failures,
            transfer,
            replay_until,
            swept,
            jam: Jam::default(),
            measured: now,
            base_load: None,
            load_at: now,
            outdated: BTreeMap::new(),
        }
    }

    pub fn progress(&self) -> Option<RebuildProgress> {
        self.transfer.as_ref()?.0.progress()
    }

    pub fn heard(&mut self, now: Time, peer: ProjectionId, status: PeerStatus) {
        self.statuses.insert(peer, (now, status));
    }

    pub fn tick(
        &mut self,
        shared: &Shared,
        is_beyond_repair: bool,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let now = shared.host.now();
        if is_beyond_repair && shared.store.damage().is_some() {
            reached("store-damage-found");
            if !shared.desk.lock().is_repairing() {
                shared.desk.lock().compare_again();
            }
            if !self.empty(shared, effects)? {
                return Ok(());
            }
        }
        if now.since(self.measured) >= MEASURE_EVERY && shared.gauges.lock().lack_of_room.is_some()
        {
            self.measure_room(shared);
        }
        self.clear_jam(shared, effects)?;
        self.load_base(shared, effects)?;
        self.finish_repair(shared, now)?;
        let is_serving = shared.desk.lock().serving(Position::ORIGIN).is_some();
        // Replaying has filled it. A copy would now only leave its clients' writes in doubt.
        if self.emptied.take_if(|_| is_serving).is_some() {
            self.end_transfer(shared, false, effects);
        }
        if self.transfer.is_some() {
            self.judge(shared, effects);
            return self.advance(shared, Ok(()), effects);
        }
        let ((applied, backlog), config) = (backlog(shared), &shared.config);
        let is_slow_to_fill = self.emptied.map(|since| now.since(since)).is_some_and(|spent| {
            let replayed = applied.since(Position::ORIGIN) as f64;
            let shortest_copy = (config.copy_trial * TRIALS_IN_A_COPY).as_secs_f64();
            spent >= config.copy_trial
                && spent.as_secs_f64() * backlog as f64 >= shortest_copy * replayed
        });
        if backlog < config.rebuild_backlog && !is_slow_to_fill {
            let sweep = is_serving && !std::mem::replace(&mut self.swept, true);
            return if sweep { shared.store.abandon_import() } else { Ok(()) };
        }
        // A source with nothing more is about to be replaced, which is the quicker cure.
        let is_source_spent = shared.gauges.lock().source_commit.is_some_and(|it| it <= applied);
        if now < self.replay_until || is_source_spent || !self.survey(shared, effects) {
            return Ok(());
        }
        let helps = |peer: &PeerStatus| {
            let saved = peer.durable.since(applied);
            let is_worthwhile =
                saved >= config.rebuild_backlog / 2 && peer.disk_bytes / BYTES_PER_ENTRY < saved;
            saved > 0 && (is_worthwhile || self.emptied.is_some())
        };
        if let Some(donor) = self.choose_donor(shared, helps)
            && self.make_way(shared, effects)?
        {
            let backlog = self::backlog(shared).1;
            self.begin_transfer(shared, donor, Race::Trial(Duration::ZERO, backlog));
        }
        self.advance(shared, Ok(()), effects)
    }

    /// Goes on loading the base, for as long as the store is short of the cut and no copy has won.
    fn load_base(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> Result<(), StoreError> {
        let (now, applied) = (shared.host.now(), shared.store.view().tip().position);
        let is_copying = matches!(self.transfer, Some((_, Race::Following(_) | Race::Alone)));
        let may_load = !is_copying && !shared.store.is_caching() && now >= self.load_at;
        let missed = shared.missed_cut.lock().filter(|cut| may_load && applied < cut.position());
        let load = self.base_load.take().filter(|load| Some(load.cut) == missed);
        let Some(cut) = missed else { return Ok(()) };
        if !self.make_way(shared, effects)? {
            return Ok(());
        }
        let mut load = load.unwrap_or_else(|| BaseLoad::new(cut, now));
        let outcome = match load.advance(shared) {
            Ok(None) => {
                self.base_load = Some(load);
                return Ok(());
            }
            Ok(Some(loader)) => replace_store(shared, &self.feed, effects, || {
                let is_short = shared.store.view().tip().position < cut.position();
                is_short.then(|| loader.install()).transpose().map(|it| it.is_some())
            }),
            Err(error) => Err(error),
        };
        if outcome.is_err() {
            self.load_at = now + LOAD_AGAIN_AFTER;
        }
        // Its own rows are in the way, and no entry will ever follow them.
        if matches!(outcome, Err(StoreError::DiskFull { .. })) && applied > Position::ORIGIN {
            self.empty(shared, effects)?;
        }
        outcome
    }

    /// A copy must be made from the base of this cut, or of a later one.
    fn least_cut(&self, shared: &Shared) -> Position {
        if self.base_load.as_ref().is_some_and(|load| load.is_stalled(shared.host.now())) {
            return Position::ORIGIN;
        }
        let missed = shared.missed_cut.lock().map(|cut| cut.position());
        shared.store.view().cut().max(missed.unwrap_or_default())
    }

    /// Stops answering, and returns whether the store has been emptied.
    pub fn empty(
        &mut self,
        shared: &Shared,
        effects: &mut Vec<Effect>,
    ) -> Result<bool, StoreError> {
        let (now, mut desk) = (shared.host.now(), shared.desk.lock());
        if !desk.is_repairing() {
            desk.begin_repair();
            self.lost = Some(shared.store.durable().position);
        }
        // A store that is ahead of the log or of another history could never be filled again.
        let must_keep = desk.cannot_compare();
        if !desk.has_met_log() || !(desk.is_of_log() || must_keep) {
            return Ok(false);
        }
        drop(desk);
        self.end_transfer(shared, false, effects);
        if must_keep {
            shared.store.set_tables_aside()?;
        }
        replace_store(shared, &self.feed, effects, || shared.store.reset().map(|()| true))?;
        (self.emptied, self.replay_until, self.jam) = (Some(now), now, Jam::default());
        Ok(true)
    }

    /// Returns whether a later state may replace the store. One that cannot be compared is set aside.
    fn make_way(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> Result<bool, StoreError> {
        if shared.desk.lock().cannot_compare() {
            return self.empty(shared, effects);
        }
        Ok(shared.desk.lock().is_of_log())
    }

    /// A store that has not got as far skips the entries between. Otherwise no client notices.
    pub fn adopt(
        &mut self,
        shared: &Shared,
        published: Published,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        if !self.make_way(shared, effects)? {
            return Ok(());
        }
        let (store, position) = (&shared.store, published.tip().position);
        let has_passed = || store.label().is_some() && store.view().tip().position >= position;
        if has_passed() {
            store.adopt(published);
            return Ok(());
        }
        let start =
            || if has_passed() { Ok(false) } else { store.start_from(published).map(|()| true) };
        let outcome = replace_store(shared, &self.feed, effects, start);
        // The runs that it was going to replace are in the way.
        if let Err(StoreError::DiskFull { .. }) = outcome {
            self.empty(shared, effects)?;
        }
        outcome
    }

    /// Whether it takes no clients, and cannot until its store, or the copy that it follows, has written something.
    fn is_held_up(&self, shared: &Shared) -> bool {
        let needs_room =
            shared.store.is_full() || matches!(self.transfer, Some((_, Race::Following(_))));
        let desk = shared.desk.lock();
        let is_out = desk.serving(Position::ORIGIN).is_none() || desk.is_cut_off(shared.host.now());
        desk.has_met_log() && is_out && (needs_room || desk.is_repairing())
    }

    /// Throws away a replay that has no room to go on, if a peer's later store fits in its place.
    fn clear_jam(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> Result<(), StoreError> {
        let Some(room) = self.jam.room_bytes(backlog(shared).0) else { return Ok(()) };
        if !self.is_held_up(shared) || matches!(self.transfer, Some((_, Race::Alone))) {
            self.jam = Jam::default();
            return Ok(());
        }
        self.survey(shared, effects);
        let durable = shared.store.durable().position;
        let fits = |peer: &PeerStatus| {
            peer.durable > durable && Importer::room_for(peer.disk_bytes) <= room
        };
        if let Some(donor) = self.choose_donor(shared, fits)
            && self.empty(shared, effects)?
        {
            self.feed.lock().is_held = true;
            self.begin_transfer(shared, donor, Race::Alone);
        }
        Ok(())
    }

    /// Asks the peers how they are, and returns true, unless it has just done so.
    fn survey(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> bool {
        let now = shared.host.now();
        if now.since(self.surveyed) < SURVEY_EVERY {
            return false;
        }
        self.surveyed = now;
        let peers = shared.desk.lock().roll_call().members();
        effects.extend(peers.iter().map(|&to| Effect::ToPeer(to, PeerMessage::AskPeerStatus)));
        self.statuses.retain(|_, (heard, _)| now.since(*heard) < STATUS_LIFE);
        self.outdated.retain(|_, found| now.since(*found) < OUTDATED_FOR);
        true
    }

    fn begin_transfer(&mut self, shared: &Shared, donor: ProjectionId, race: Race) {
        reached("rebuild-begun");
        let copy = shared.desk.lock().number();
        self.transfer = Some((Transfer::new(donor, copy, shared.host.now()), race));
        self.swept = false;
    }

    fn finish_repair(&mut self, shared: &Shared, now: Time) -> Result<(), StoreError> {
        let desk = shared.desk.lock();
        let applied = desk.view().tip().position;
        if desk.is_repairing() && desk.staleness(now).is_some() {
            self.lost.get_or_insert(applied);
        }
        drop(desk);
        let Some(lost) = self.lost.filter(|&lost| lost <= applied) else { return Ok(()) };
        if shared.store.durable().position < lost {
            shared.store.flush()?;
        }
        shared.store.end_repair()?;
        self.lost = None;
        shared.desk.lock().end_repair(now);
        Ok(())
    }

    fn choose_donor(
        &self,
        shared: &Shared,
        helps: impl Fn(&PeerStatus) -> bool,
    ) -> Option<ProjectionId> {
        let helps = |status| helps(status) && !shared.store.is_caching();
        let donors = self.statuses.iter().filter(|(_, (_, status))| helps(status));
        let donors = donors.filter(|(peer, _)| !self.outdated.contains_key(peer));
        // Peers that rebuild together start at different donors, and return to the same one.
        let order = |peer: &ProjectionId| {
            (self.failures.get(peer).copied(), peer.0.wrapping_sub(shared.config.id.0))
        };
        donors.map(|(peer, _)| *peer).min_by_key(order)
    }

    /// Compares the copy's time with the replay's, both as measured. A stall starts another trial.
    fn judge(&mut self, shared: &Shared, effects: &mut Vec<Effect>) {
        let now = shared.host.now();
        let left = self.progress().and_then(|progress| progress.time_left);
        let Some((transfer, race)) = &mut self.transfer else { return };
        let (spent, (_, backlog)) = (transfer.spent, backlog(shared));
        let Some(left) = left else { return };
        let is_slower = match *race {
            Race::Following(_) if transfer.is_stalled(now) => {
                reached("rebuild-stalled");
                *race = Race::Trial(spent, backlog);
                self.feed.lock().redirect(shared, None, effects);
                false
            }
            Race::Trial(since, _)
                if spent - since < shared.config.copy_trial || transfer.is_stalled(now) =>
            {
                false
            }
            Race::Trial(since, at_start) => {
                let share = backlog as f64 / at_start.saturating_sub(backlog) as f64;
                let replay = Duration::try_from_secs_f64((spent - since).as_secs_f64() * share);
                let replay = replay.unwrap_or(Duration::MAX);
                // A copy must still be checked, synced and installed, so a near tie goes to replaying.
                let wins = left + shared.config.copy_trial < replay;
                if let Some(importer) = transfer.importer().filter(|_| wins) {
                    reached("rebuild-follows-the-log");
                    *race = Race::Following(replay);
                    self.feed.lock().redirect(shared, Some(importer.follower()), effects);
                }
                !wins
            }
            Race::Following(replay) => spent.min(left) > replay,
            Race::Alone => false,
        };
        if is_slower {
            reached("rebuild-slower-than-replay");
            self.replay_until = now + REPLAY_FOR;
            self.end_transfer(shared, true, effects);
        }
    }

    /// A removed donor sends no more, though its last pieces may hide that for a while.
    pub fn keep_to_members(
        &mut self,
        shared: &Shared,
        members: &[ProjectionId],
        effects: &mut Vec<Effect>,
    ) {
        self.statuses.retain(|peer, _| members.contains(peer));
        if self.transfer.as_ref().is_some_and(|(transfer, _)| !members.contains(&transfer.donor)) {
            self.end_transfer(shared, false, effects);
        }
    }

    /// Takes a donor's message.
    pub fn hear(
        &mut self,
        shared: &Shared,
        from: ProjectionId,
        message: PeerMessage,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let least_cut =
            matches!(message, PeerMessage::Manifest { .. }).then(|| self.least_cut(shared));
        let Some((transfer, _)) = self.transfer.as_mut().filter(|it| it.0.donor == from) else {
            return Ok(());
        };
        let taken = match message {
            PeerMessage::Manifest { copy, manifest } if copy == transfer.copy => {
                let (is_first, taken) =
                    (transfer.cut().is_none(), transfer.manifest(shared, &manifest));
                if is_first && transfer.cut().is_some() && transfer.cut() < least_cut {
                    reached("donor-has-an-earlier-base");
                    self.outdated.insert(from, shared.host.now());
                    self.end_transfer(shared, true, effects);
                    return shared.store.abandon_import();
                }
                taken
            }
            PeerMessage::Chunk(piece) => transfer.piece(shared.host.now(), piece),
            PeerMessage::Gone { copy } if copy == transfer.copy => {
                reached("donor-gone");
                // A pin may lapse through no fault of the donor, who alone has the same files.
                let has_failed = shared.host.now().since(transfer.started) < PIN_LIFE;
                self.end_transfer(shared, has_failed, effects);
                return Ok(());
            }
            _ => return Ok(()),
        };
        self.advance(shared, taken, effects)
    }

    /// Goes on with the copy, unless `so_far` is an error that ends it.
    pub fn advance(
        &mut self,
        shared: &Shared,
        so_far: Result<(), StoreError>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let Some((transfer, _)) = &mut self.transfer else { return so_far };
        // That is no fault of the donor's, and is for `make_room`.
        if let Err(StoreError::DiskFull { .. }) = so_far {
            return so_far;
        }
        if so_far.is_err() || !transfer.advance(shared, effects) {
            self.end_transfer(shared, true, effects);
            return so_far;
        }
        let Some(importer) = transfer.importer() else { return Ok(()) };
        if importer.is_complete() {
            install(shared, &self.feed, importer, effects)?;
        } else if importer.tip().position > backlog(shared).0 {
            return Ok(());
        }
        self.end_transfer(shared, false, effects);
        Ok(())
    }

    /// Gives up any copy, and the files of earlier ones. Replaying needs no room for a second store.
    ///
    /// But an empty store that has yet to replay expired history keeps its copy, and waits for space.
    /// That history may be far larger than the copy, and none of it goes until the replay has passed it.
    /// A copy that has replaced a replay waits too.
    pub fn make_room(
        &mut self,
        shared: &Shared,
        effects: &mut Vec<Effect>,
    ) -> Result<(), StoreError> {
        let applied = backlog(shared).0;
        shared.store.evict_all();
        if let Some(room) = self.measure_room(shared).filter(|_| self.is_held_up(shared)) {
            self.jam.note_full_disk(shared.host.now(), applied, room);
        }
        if let Some((transfer, race)) = &self.transfer {
            let has_history_ahead = transfer.horizon().is_none_or(|it| it > applied);
            if matches!(race, Race::Alone) || (self.emptied.is_some() && has_history_ahead) {
                return Ok(());
            }
            reached("rebuild-has-no-room");
            self.replay_until = shared.host.now() + REPLAY_FOR;
            self.end_transfer(shared, false, effects);
        }
        shared.store.abandon_import()
    }

    /// Also reports whether the latest copy would fit.
    fn measure_room(&mut self, shared: &Shared) -> Option<u64> {
        let room = shared.store.room_bytes();
        self.measured = shared.host.now();
        let needed = self.progress().map(|copy| Importer::room_for(copy.total_bytes));
        let lack = &mut shared.gauges.lock().lack_of_room;
        *lack = (needed.or(lack.map(|it| it.needed_bytes)).zip(room))
            .filter(|(needed, room)| room < needed)
            .map(|(needed_bytes, room_bytes)| LackOfRoom { needed_bytes, room_bytes });
        room
    }

    fn end_transfer(&mut self, shared: &Shared, failed: bool, effects: &mut Vec<Effect>) {
        if let Some((Transfer { donor, copy, .. }, race)) = self.transfer.take() {
            effects.push(Effect::ToPeer(donor, PeerMessage::Release { copy }));
            self.statuses.remove(&donor);
            if failed {
                *self.failures.entry(donor).or_default() += 1;
            }
            match race {
                Race::Trial(..) => {}
                Race::Following(_) => self.feed.lock().redirect(shared, None, effects),
                Race::Alone => self.feed.lock().is_held = false,
            }
        }
    }
}

/// Takes the copy, unless replaying has got further.
fn install(
    shared: &Shared,
    feed: &Mutex<Feed>,
    importer: &Importer,
    effects: &mut Vec<Effect>,
) -> Result<(), StoreError> {
    replace_store(shared, feed, effects, || {
        if importer.tip().position <= shared.store.view().tip().position {
            return Ok(false);
        }
        reached("rebuild-installed");
        importer.install().map(|()| true)
    })
}

/// Applies nothing while `replace` runs, which says whether it replaced the store. It syncs, so the
/// feed is not locked meanwhile: the thread that ends clients' waits takes that lock.
fn replace_store(
    shared: &Shared,
    feed: &Mutex<Feed>,
    effects: &mut Vec<Effect>,
    replace: impl FnOnce() -> Result<bool, StoreError>,
) -> Result<(), StoreError> {
    feed.lock().is_held = true;
    let replaced = replace();
    let mut feed = feed.lock();
    feed.is_held = false;
    if replaced? {
        shared.desk.lock().replaced(shared.host.now(), shared.store.view());
        feed.redirect(shared, None, effects);
    }
    Ok(())
}

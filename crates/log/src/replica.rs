//! The replica as its driver sees it.

use std::sync::Arc;
use std::time::Duration;

use daybook_disk::{Disk, is_damage};
use daybook_format::excuse::Excuse;
use daybook_format::protocol::{Leadership, Stretch};
use daybook_format::{Incarnation, LogId, Now, Position, Tip};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::core::Preference;
use crate::driver::Outbox;
use crate::hard_state::Marker;
use crate::mend::Mending;
use crate::quarantine::Quarantine;
use crate::raft::is_blank_under_leader;
use crate::running::Running;
use crate::storage::{Scan, Storage, end};
use crate::{
    Account, Config, Counters, Effect, ExcuseRefused, Floor, Input, LogError, MAX_REPLICAS,
    Measurements, Ranks, Role, Status, Trouble,
};

/// One log replica. It is `Send`; one thread owns it.
#[derive(Debug)]
pub struct Replica {
    config: Config,
    ranks: Ranks,
    phase: Phase,
}

#[derive(Debug)]
enum Phase {
    Quarantine(Quarantine),
    Mending(Box<Mending>, Box<Marker>),
    Running(Box<Running>),
    /// A step has failed.
    Stopped,
}

impl Replica {
    /// Recovers from `data`, which may be empty.
    ///
    /// `marker` is this replica's own folder in memory-backed storage, outside the data folder.
    /// It should outlive the process, and must never be copied or restored. A replica without
    /// one starts unconfirmed, so a new cluster first elects once all its replicas run.
    pub fn open(
        config: Config,
        data: Arc<dyn Disk>,
        marker: Arc<dyn Disk>,
        now: Now,
    ) -> Result<Self, LogError> {
        if config.id.index() >= config.replicas || config.replicas > MAX_REPLICAS {
            return Err(LogError::BadShape {
                id: config.id.index() + 1,
                replicas: config.replicas,
            });
        }
        let phase = Phase::first(&config, data, marker, now)?;
        Ok(Self { phase, config, ranks: Ranks::default() })
    }

    /// Says which replicas had better lead. Replicas that are told otherwise lose only time.
    pub fn prefer(&mut self, ranks: Ranks) {
        self.ranks = ranks;
    }

    /// Handles every input that is waiting, as one batch, then the timers, and appends the
    /// resulting work to `effects`. Call it with no inputs at least every [`crate::TICK`].
    ///
    /// Once it takes part, it never waits for the data folder's disk. After an
    /// error the replica does nothing more, and the node must stop.
    pub fn step(
        &mut self,
        now: Now,
        inputs: impl IntoIterator<Item = Input>,
        effects: &mut Vec<Effect>,
    ) -> Result<(), LogError> {
        let (id, replicas) = (self.config.id, self.config.replicas);
        let mut inputs = inputs.into_iter().filter(|input| match input {
            Input::Peer { from, .. } => *from != id && from.index() < replicas,
            _ => true,
        });
        self.phase = match std::mem::replace(&mut self.phase, Phase::Stopped) {
            Phase::Running(mut running) => {
                running.core.now = now;
                let leadership = running.raft.leadership(&running.core);
                Preference::observe(&mut running.core, self.ranks, leadership);
                let outcome = inputs.try_for_each(|input| running.handle(input));
                let outcome = outcome.and_then(|()| running.end_step(effects));
                running.blame_foreign_log(outcome)?;
                Phase::Running(running)
            }
            Phase::Mending(mut mending, marker) => {
                let mut out = Outbox::default();
                inputs.try_for_each(|input| mending.handle(now.time, input))?;
                mending.end_step(now.time, &mut out);
                let phase = Phase::of(mending, marker, now)?;
                effects.append(&mut out.0);
                phase
            }
            Phase::Quarantine(mut quarantine) => {
                inputs.for_each(|input| quarantine.handle(input));
                let mut out = Outbox::default();
                let is_over = quarantine.advance(&self.config, now.time, &mut out)?;
                effects.append(&mut out.0);
                match is_over {
                    true => Phase::first(&self.config, quarantine.data, quarantine.marker, now)?,
                    false => Phase::Quarantine(quarantine),
                }
            }
            Phase::Stopped => Phase::Stopped,
        };
        Ok(())
    }

    fn running(&self) -> Option<&Running> {
        match &self.phase {
            Phase::Running(running) => Some(running),
            _ => None,
        }
    }

    fn tip(&self, which: impl Fn(&Storage) -> Tip) -> Tip {
        self.running().map_or(Tip::ORIGIN, |running| which(&running.core.storage))
    }

    /// Cheap enough to call many times a second.
    pub fn status(&self) -> Status {
        let trouble = match &self.phase {
            Phase::Running(running) => return running.status(),
            Phase::Mending(mending, _) => mending
                .scan
                .holes
                .front()
                .map(|hole| Trouble::Damaged { after: hole.before.position }),
            Phase::Quarantine(it) => Some(Trouble::Unopenable { file: it.file.clone() }),
            Phase::Stopped => None,
        };
        Status {
            role: Role::Mending,
            term: self.leadership().term,
            leader: None,
            incarnation: None,
            confirmed: false,
            has_forgotten: false,
            has_dropped_end: false,
            commit: Position::ORIGIN,
            durable: Position::ORIGIN,
            last: Position::ORIGIN,
            floor: Position::ORIGIN,
            sealed_segments: 0,
            open_segments: 0,
            feeds: 0,
            sound: Vec::new(),
            drained: crate::Drained::Idle,
            wrong_clocks: Vec::new(),
            is_disk_slow: false,
            measured: Measurements::default(),
            troubles: trouble.into_iter().collect(),
            counters: Counters::default(),
        }
    }

    pub fn leadership(&self) -> Leadership {
        self.running().map(|running| running.raft.leadership(&running.core)).unwrap_or_default()
    }

    /// Whether this log has named a later incarnation of that replica. A process in that state
    /// no longer counts, though its own status may still say that it is confirmed.
    pub fn has_retired(&self, id: LogId, incarnation: Incarnation) -> bool {
        self.running().is_some_and(|it| it.core.storage.incarnations.has_retired(id, incarnation))
    }

    /// How loosely it knows that peer's clock. It is zero if it has not read that.
    pub fn clock_round_trip(&self, peer: LogId) -> Duration {
        self.running().map(|it| it.core.clock.round_trip(peer)).unwrap_or_default()
    }

    /// For drawing up an excuse, with its hashes at `positions`. `None` while it takes no part.
    pub fn account(&self, positions: &[Position]) -> Option<Account> {
        self.running().map(|running| Account::of(&running.core, positions))
    }

    /// Holds the operator's excuse from the next step on, in place of any other. The cluster's
    /// version must be 8 or later. If this replica leads while it holds it, it records it.
    pub fn accept_excuse(&mut self, excuse: Excuse, reason: String) -> Result<(), ExcuseRefused> {
        match &mut self.phase {
            Phase::Running(running) => running.core.accept_excuse(excuse, reason),
            _ => Err(ExcuseRefused::Restarted),
        }
    }

    /// After [`Input::HandOver`]: whether it has passed on the leadership and finished writing.
    pub fn can_stop(&self) -> bool {
        self.running().is_none_or(|it| it.raft.leader.is_none() && it.core.storage.is_quiet())
    }

    /// The last entry that it knows to be committed. A restart may lower it. Like the other
    /// tips, it is the origin while mending.
    pub fn commit(&self) -> Tip {
        self.tip(Storage::known_commit)
    }

    /// The last entry that is synced to its disk.
    pub fn durable(&self) -> Tip {
        self.tip(Storage::durable)
    }

    pub fn last(&self) -> Tip {
        self.tip(Storage::last)
    }

    /// What it leaves to the archives, if anything.
    pub fn floor(&self) -> Option<Arc<Floor>> {
        self.running()?.core.storage.floor().cloned()
    }

    /// The first entries of `after + 1..=last`, committed or not, or only the tip if the two are
    /// equal. For inspection: it may block on the disk, or on the archives.
    pub fn entries(&self, after: Position, last: Position) -> Result<Stretch, LogError> {
        match self.running() {
            Some(running) => running.core.storage.read_now(after, last),
            None if last == Position::ORIGIN => Ok(Stretch::default()),
            None => Err(LogError::PastEnd { requested: last, last: Position::ORIGIN }),
        }
    }
}

/// A lone replica has nobody to mend it, so it must have all that it `had`.
fn check_lone(scan: &Scan, had: Position) -> Result<(), LogError> {
    scan.loss().map_or(Ok(()), Err)?;
    // It never refills, so its log always has its genesis.
    if !scan.is_founded() && scan.last != Tip::ORIGIN {
        return Err(LogError::ForeignLog);
    }
    // A segment is sealed only once a later one has been written to.
    let (sealed, open) = (scan.catalog.sealed_end(), &scan.catalog.open);
    if sealed > Position::ORIGIN && open.iter().all(|segment| segment.used_bytes() == 0) {
        return Err(scan.lost_end());
    }
    (scan.last.position >= had).then_some(()).ok_or(LogError::Forgotten { had })
}

impl Phase {
    fn first(
        config: &Config,
        data: Arc<dyn Disk>,
        marker: Arc<dyn Disk>,
        now: Now,
    ) -> Result<Self, LogError> {
        let scan = match Scan::of(data.clone(), Some(config.cluster), &config.sizes) {
            Err(LogError::Io { action: "open", file, source })
                if config.replicas > 1 && is_damage(&source) =>
            {
                return Ok(Self::Quarantine(Quarantine::new(data, marker, file, config, now.time)));
            }
            scan => scan?,
        };
        if config.replicas == 1 {
            check_lone(&scan, end::load(&*data, config.cluster)?)?;
        }
        let marker = Marker::open(&*marker, config)?;
        let mending =
            Mending::new(config.clone(), scan, ChaCha8Rng::seed_from_u64(config.seed), now.time);
        Self::of(Box::new(mending), Box::new(marker), now)
    }

    fn of(mending: Box<Mending>, marker: Box<Marker>, now: Now) -> Result<Self, LogError> {
        if !mending.is_finished() {
            return Ok(Self::Mending(mending, marker));
        }
        let has_dropped_entries = mending.has_dropped_entries;
        let mut running = Box::new(Running::new(*mending, *marker, now)?);
        let core = &mut running.core;
        core.me.has_forgotten |=
            !core.me.confirmed && (has_dropped_entries || is_blank_under_leader(core));
        Ok(Self::Running(running))
    }
}

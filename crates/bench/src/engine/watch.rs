//! What runs beside the load: a lag probe for each reading host, the mover of the horizon, and
//! the changer of passwords.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use crate::cluster::{Cluster, LagProbe, Role};
use crate::error::{Error, Result};
use crate::load::sql::Dialect;
use crate::load::{Load, Micros, Plan, Position, SECOND};
use crate::logins::{self, Password};
use crate::pg::Connection;

const TICK: Duration = Duration::from_millis(100);
const TICKS_A_MOVE: usize = 10;
/// The horizon follows the position of this many ticks ago, so that it overtakes no prompt lookup.
const TICKS_BEHIND: usize = 30;

/// From `at`, a host took `lag` to show what had been acknowledged by then.
#[derive(Clone, Copy)]
pub struct LagSample {
    pub host: usize,
    pub at: Micros,
    pub lag: Micros,
}

/// The first time that a host could not be probed.
pub struct Outage {
    pub host: usize,
    pub at: Micros,
    pub error: String,
}

#[derive(Clone, Copy)]
pub struct HorizonMove {
    pub horizon: Position,
    /// Reads at this position or later see the move.
    pub visible_from: Position,
}

#[derive(Default)]
pub struct Watched {
    pub lags: Vec<LagSample>,
    pub down: Vec<Outage>,
    pub moves: Vec<HorizonMove>,
    /// The highest horizon asked for, confirmed or not.
    pub horizon_asked: Position,
    /// Why the last attempt to move the horizon failed, if it did.
    pub horizon_error: Option<String>,
    /// The pharmacies whose passwords were changed.
    pub passwords_changed: Vec<u32>,
}

struct Watch<'a> {
    cluster: &'a Cluster,
    start: Instant,
    latest: &'a AtomicU64,
    ended: AtomicBool,
}

/// Watches the cluster while `load` runs.
pub fn during<T>(
    cluster: &Cluster,
    plan: &Plan,
    start: Instant,
    latest: &AtomicU64,
    load: impl FnOnce() -> T,
) -> (T, Watched) {
    let watch = &Watch { cluster, start, latest, ended: AtomicBool::new(false) };
    let moving = plan.load.move_horizon && cluster.dialect == Dialect::Daybook;
    thread::scope(|scope| {
        let hosts = cluster.hosts(Role::Auditor);
        let probes: Vec<_> =
            hosts.iter().map(|&host| scope.spawn(move || watch.lag(host))).collect();
        let mover = moving.then(|| scope.spawn(|| watch.move_horizon(plan)));
        let changer = scope.spawn(|| watch.change_passwords(plan));
        let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(load));
        watch.ended.store(true, Ordering::Relaxed);
        let result = result.unwrap_or_else(|panic| std::panic::resume_unwind(panic));
        let mut watched =
            mover.map_or_else(Watched::default, |m| m.join().expect("the mover panicked"));
        watched.passwords_changed = changer.join().expect("the changer panicked");
        for probe in probes {
            let (lags, outage) = probe.join().expect("a lag probe panicked");
            watched.lags.extend(lags);
            watched.down.extend(outage);
        }
        (result, watched)
    })
}

impl Watch<'_> {
    fn running(&self) -> bool {
        !self.ended.load(Ordering::Relaxed)
    }

    fn latest(&self) -> Position {
        Position(self.latest.load(Ordering::Relaxed))
    }

    fn now(&self) -> Micros {
        self.start.elapsed().as_micros() as Micros
    }

    fn lag(&self, host: usize) -> (Vec<LagSample>, Option<Outage>) {
        let (mut samples, mut outage) = (Vec::new(), None);
        while let Err(error) = self.probe_until_lost(host, &mut samples) {
            outage.get_or_insert_with(|| Outage { host, at: self.now(), error: error.to_string() });
            if !self.running() {
                break;
            }
            thread::sleep(5 * TICK);
        }
        (samples, outage)
    }

    fn probe_until_lost(&self, host: usize, samples: &mut Vec<LagSample>) -> Result<()> {
        let mut probe = LagProbe::open(self.cluster, host)?;
        while self.running() {
            let at = self.now();
            // A probe that gave up has waited for seconds, which is a lower bound on the lag.
            probe.catches_up(self.latest())?;
            samples.push(LagSample { host, at, lag: self.now() - at });
            thread::sleep(TICK);
        }
        Ok(())
    }

    /// A connection to a host that takes writes and is expected to be well.
    fn writer(&self, plan: &Plan, turn: usize) -> Result<Connection> {
        let all = self.cluster.hosts(Role::Pharmacy);
        let well: Vec<_> =
            all.iter().copied().filter(|host| !plan.load.apart.contains(host)).collect();
        self.cluster.client(Role::Pharmacy, None, if well.is_empty() { all } else { &well }, turn)
    }

    fn change_passwords(&self, plan: &Plan) -> Vec<u32> {
        let Load { password_changes_a_second: rate, pharmacies, .. } = plan.load;
        let (mut changed, mut connection, mut turn) = (Vec::new(), None, 0);
        while rate > 0 && pharmacies > 0 && self.running() {
            let count = changed.len() as u64;
            if count * u64::from(SECOND) > u64::from(self.now()) * u64::from(rate) {
                thread::sleep(TICK / 10);
                continue;
            }
            let pharmacy = ((plan.id + count) % u64::from(pharmacies)) as u32;
            let change = |mut admin| {
                logins::set_password(self.cluster, &mut admin, pharmacy, Password::Changed)
                    .map(|()| admin)
            };
            connection =
                connection.map_or_else(|| self.writer(plan, turn), Ok).and_then(change).ok();
            if connection.is_some() {
                changed.push(pharmacy);
            } else {
                turn += 1;
                thread::sleep(TICK);
            }
        }
        changed
    }

    fn move_horizon(&self, plan: &Plan) -> Watched {
        let mut watched = Watched::default();
        let mut positions = VecDeque::from([plan.marks.position; TICKS_BEHIND]);
        let mut confirmed = plan.marks.horizon_confirmed;
        let mut connection = None;
        for tick in (0..).take_while(|_| self.running()) {
            positions.push_back(self.latest());
            let horizon =
                plan.marks.horizon_for(positions.pop_front().expect("one was just added"));
            if tick % TICKS_A_MOVE == 0 && horizon > confirmed {
                watched.horizon_asked = horizon;
                let mut advance = || {
                    let open = || self.writer(plan, tick / TICKS_A_MOVE);
                    let mut writer = connection.take().map_or_else(open, Ok)?;
                    writer.execute(&format!("CALL daybook.advance_horizon({horizon})"))?;
                    let visible_from = self.cluster.position(&mut writer)?;
                    watched.moves.push(HorizonMove { horizon, visible_from });
                    (confirmed, connection) = (horizon, Some(writer));
                    Ok::<_, Error>(())
                };
                watched.horizon_error = advance().err().map(|error| error.to_string());
            }
            thread::sleep(TICK);
        }
        watched
    }
}

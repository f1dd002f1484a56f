//! What every simulated node stands on: a disk, clocks, and a process that may be paused.

use std::time::Duration;

use daybook_disk::{Disk, SimDisk};
use daybook_format::{Now, Time, Timestamp};
use rand::Rng;

use super::Work;

/// The simulation's wall clock at its start: 2026-01-01.
pub const EPOCH: Timestamp = Timestamp(1_767_225_600_000_000);

/// A time service steps a wall clock back once it has drifted this far.
const TIME_SERVICE_STEP_MICROS: i64 = 50_000;
const FIRST_OFFSET_MICROS: i64 = 2000;

pub struct Machine {
    pub disk: SimDisk,
    /// Rises with each start and stop. Work that belongs to an earlier life is dropped.
    pub life: u64,
    /// Rises with each loss of power, from 1.
    pub boot: u64,
    /// While the process is paused, the work that has piled up.
    pub held: Option<Vec<Work>>,
    /// Whether the process runs for only the last 10 ms of every 50.
    pub starved: bool,
    /// When the processor will have finished the last step's work.
    pub busy_until: Time,
    pub disk_time: Duration,
    /// Copies of the disk, from earlier times.
    pub backups: Vec<SimDisk>,
    pub full: bool,
    /// Whether reads in the background fail now and then.
    pub flaky: bool,
    /// A sync, or all from some I/O on, has been set to fail at some time.
    pub may_fail_io: bool,
    /// The disk has been given wrong bytes at some time.
    pub damaged: bool,
    /// The files of another cluster that it has been given.
    pub foreign_files: Vec<(String, Vec<u8>)>,
    /// Whether one of those was on its disk when its process started.
    pub has_foreign_file: bool,
    /// Whether the coming crash of the disk takes the power with it.
    pub crash_cuts_power: bool,
    /// Whether it stays down once stopped.
    pub kept_down: bool,
    /// When the last message that it has sent arrives.
    pub heard_until: Time,
    pub wall_offset_micros: i64,
    /// Without one, the wall clock drifts for good.
    pub has_time_service: bool,
    drift_per_million: i64,
}

impl Machine {
    pub fn new(rng: &mut impl Rng, disk_time: Duration) -> Self {
        Self {
            disk: SimDisk::new(rng.random()),
            life: 0,
            boot: 1,
            held: None,
            starved: false,
            busy_until: Time::default(),
            disk_time,
            backups: Vec::new(),
            full: false,
            flaky: false,
            may_fail_io: false,
            damaged: false,
            foreign_files: Vec::new(),
            has_foreign_file: false,
            crash_cuts_power: false,
            kept_down: false,
            heard_until: Time::default(),
            has_time_service: false,
            wall_offset_micros: rng.random_range(-FIRST_OFFSET_MICROS..=FIRST_OFFSET_MICROS),
            drift_per_million: rng.random_range(-5000..=5000),
        }
    }

    /// Whether it has a foreign file's bytes, which may since have been renamed, cut or damaged.
    /// An open segment's name is enough, since that names its cluster.
    pub fn holds_foreign_file(&self) -> bool {
        let names = self.disk.list().unwrap_or_default();
        self.foreign_files.iter().any(|(given, foreign)| {
            let is_copy = |name: &String| {
                let file = self.disk.read(name).ok().flatten().unwrap_or_default();
                (name == given && given.ends_with(".open"))
                    || is_like(&file, foreign, name == given)
            };
            names.iter().any(is_copy)
        })
    }

    /// Whether its wall clock will stay in agreement with every other such.
    pub fn has_right_clock(&self) -> bool {
        self.has_time_service && self.wall_offset_micros.abs() <= FIRST_OFFSET_MICROS
    }

    /// What this machine's clocks show at a true time.
    pub fn clocks(&self, now: Time) -> Now {
        let drift = now.0 as i64 * self.drift_per_million / 1_000_000;
        let kept = if self.has_time_service { drift % TIME_SERVICE_STEP_MICROS } else { drift };
        let wall = Timestamp(EPOCH.0 + now.0 as i64 + kept + self.wall_offset_micros);
        Now { time: Time((now.0 as i64 + drift) as u64), wall }
    }

    /// How long the process must wait for the processor.
    pub fn wait_to_run(&self, now: Time) -> Duration {
        let stopped_micros =
            if self.starved { 40_000u64.saturating_sub(now.0 % 50_000) } else { 0 };
        Duration::from_micros(stopped_micros)
    }

    pub fn end_life(&mut self, power_lost: bool) {
        self.life += 1;
        self.boot += u64::from(power_lost);
        self.held = None;
        if power_lost { self.disk.lose_power() } else { self.disk.restart() }
    }
}

/// Whether `file` is mostly `foreign`. Any two segments begin alike, so under another name it must
/// match most of both, or be the other cut short.
fn is_like(file: &[u8], foreign: &[u8], has_its_name: bool) -> bool {
    let filled = |bytes: &[u8]| bytes.iter().filter(|&&it| it != 0).count();
    let pairs = || file.iter().zip(foreign).filter(|(a, b)| **a != 0 && **b != 0);
    let is_known = has_its_name || foreign.starts_with(file);
    let compared = if is_known { pairs().count() } else { filled(file).max(filled(foreign)) };
    pairs().filter(|(a, b)| a == b).count() * 4 > compared * 3
}

#[cfg(test)]
mod tests {
    use super::is_like;

    #[test]
    fn a_like_header_does_not_make_a_file_foreign() {
        let foreign = b"header, and another cluster's entries";
        assert!(!is_like(b"header\0\0\0\0", foreign, false));
        assert!(is_like(b"header, and anoth", foreign, false));
        assert!(is_like(b"header, and another cluster's entr###", foreign, false));
    }
}

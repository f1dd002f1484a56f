//! CPU time from Linux's `/proc`. On a busy machine it says more than the clock does.

use std::time::Duration;

/// The unit of `/proc/PID/stat`.
const TICK: Duration = Duration::from_millis(10);

/// What a process and all its descendants, running or ended, have used.
pub fn used_by(pid: u32) -> Duration {
    let read = |path| std::fs::read_to_string(path).unwrap_or_default();
    let stat = read(format!("/proc/{pid}/stat").into());
    // After the name in brackets come eleven other fields, then the four times.
    let fields = stat.rsplit(')').next().unwrap_or_default().split_whitespace();
    let own: u32 = fields.skip(11).take(4).filter_map(|ticks| ticks.parse::<u32>().ok()).sum();
    let processes = std::fs::read_dir("/proc").into_iter().flatten().flatten();
    let children = processes.filter_map(|process| {
        let stat = read(process.path().join("stat"));
        let parent: u32 = stat.rsplit(')').next()?.split_whitespace().nth(1)?.parse().ok()?;
        process.file_name().to_str()?.parse().ok().filter(|_| parent == pid)
    });
    TICK * own + children.map(used_by).sum::<Duration>()
}

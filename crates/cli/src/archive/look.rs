//! Checking what the projections say of the archives, which may be some seconds old.

use std::path::Path;
use std::sync::mpsc::sync_channel;
use std::time::{Duration, Instant};

use daybook_archive::snapshot::newest_present;
use daybook_archive::{ArchiveError, Place, blocking, reached};
use daybook_cluster::Home;
use daybook_format::{ClusterId, Position};
use daybook_node::Survey;
use daybook_node::report::{ArchiveReport, ArchiveState};

use super::{POLL_GAP, survey};
use crate::common::block_on;

/// A place that is slower than this has not been shown to have lost anything.
const LOOK_LIMIT: Duration = Duration::from_secs(2);
/// Within this time, every projection looks at an idle archive.
const NEXT_REPORT: Duration = Duration::from_secs(7);

/// As much of a report as the place bears out.
#[derive(Default)]
pub struct Found {
    pub archived: u64,
    snapshot: u64,
}

pub fn at(cluster: ClusterId, report: &ArchiveReport) -> Result<Found, ArchiveError> {
    let place = Place::open(Path::new(&report.url))?;
    let archived = blocking(reached(&place, cluster))?.get().min(report.archived_position);
    let snapshot = match report.snapshot_position.min(archived) {
        0 => 0,
        named => blocking(newest_present(&place, Position::new(named)))?.get(),
    };
    Ok(Found { archived, snapshot })
}

/// A survey that claims no more than each place holds now. If this machine finds no archive there,
/// it may only lack the mount or the credentials, so it waits for the projections to look again.
pub fn checked_survey(home: &Home) -> anyhow::Result<Survey> {
    let (cluster, mut seen) = (home.config()?.cluster, block_on(survey(home))?);
    let start = |ArchiveState { whole, .. }| {
        let ((reply, outcome), report) = (sync_channel(1), whole.clone());
        std::thread::spawn(move || _ = reply.send(at(cluster, &report)));
        (whole, outcome)
    };
    let claims = seen.archives().into_iter().filter(|it| it.whole.archived_position > 0);
    let (looks, began) = (Vec::from_iter(claims.map(start)), Instant::now());
    let (mut unseen, mut absent, mut known) = (Vec::new(), Vec::new(), Vec::new());
    for (report, outcome) in looks {
        match outcome.recv_timeout(LOOK_LIMIT.saturating_sub(began.elapsed())) {
            _ if report.damage.is_some() => known.push((report.url, Found::default(), None)),
            Ok(Ok(found)) => known.push((report.url, found, None)),
            Ok(Err(damage @ ArchiveError::Damaged { .. })) => {
                known.push((report.url, Found::default(), Some(damage.to_string())));
            }
            Ok(Err(ArchiveError::Empty(_) | ArchiveError::OtherCluster { .. })) => {
                absent.push(report.url.clone());
                unseen.push(report);
            }
            Ok(Err(_)) => unseen.push(report),
            Err(_) => {}
        }
    }
    let is_stale = |now: &ArchiveState| {
        let then = unseen.iter().find(|it| it.url == now.whole.url && !now.working.is_empty());
        then.is_some_and(|then| then.archived_position == now.whole.archived_position)
    };
    while began.elapsed() < NEXT_REPORT && seen.archives().iter().any(is_stale) {
        std::thread::sleep(POLL_GAP);
        seen = block_on(survey(home))?;
    }
    // One that reports neither a problem nor progress may be held up, and not have looked.
    let is_lost = |it: &ArchiveState| {
        absent.contains(&it.whole.url)
            && !it.failing.is_empty()
            && (it.working.is_empty() || is_stale(it))
    };
    let lost = seen.archives().into_iter().filter(is_lost);
    known.extend(lost.map(|it| (it.whole.url, Found::default(), None)));
    for (url, found, damage) in known {
        for report in seen.archive_reports().filter(|it| it.url == url) {
            report.archived_position = report.archived_position.min(found.archived);
            report.snapshot_position = report.snapshot_position.min(found.snapshot);
            report.damage = report.damage.take().or(damage.clone());
        }
    }
    Ok(seen)
}

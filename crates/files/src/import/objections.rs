//! Why a file or a dump that continues no earlier load must not be loaded as a new one.
//!
//! A correction can change every row, so nothing in a file shows that it is not a stopped load's.
//! That load holds back all others. One that has finished holds back those that are like it.

use std::time::{Duration, Instant};

use super::error::ImportError;
use super::loads::{Load, Loads};
use super::server::{RowsFate, Server};
use super::{Event, Watcher};

/// A load that adds no part for so long counts as stopped.
const QUIET: Duration = Duration::from_secs(15);
const PAUSE: Duration = Duration::from_millis(250);
/// One part may have been on its way when the load was killed.
const PARTS_OF_A_RUNNING_LOAD: usize = 2;

/// For a load that the one at hand is like, if the table may still have its rows.
pub async fn to_copy_of(
    server: &mut Server,
    loads: &Loads<'_>,
    load: &Load,
) -> Result<Option<ImportError>, ImportError> {
    for part in load.parts(server).await? {
        if load.table_id != loads.table_id {
            return Ok(Some(ImportError::Replaced(loads.table.into())));
        }
        match server.fate(&part, loads.table).await? {
            RowsFate::Empty => break,
            fate if fate.may_be_there() => return Ok(Some(ImportError::Edited(part.position))),
            _ => {}
        }
    }
    Ok(None)
}

/// Waits to see whether an unfinished load is running, since large files are loaded side by side.
/// A dry run has no `reason`, and writes nothing.
pub async fn to_stopped_load(
    server: &mut Server,
    loads: &Loads<'_>,
    reason: Option<&str>,
    watcher: &Watcher,
) -> Result<Option<ImportError>, ImportError> {
    let objection = ImportError::AfterStopped(loads.table.into());
    let mut unfinished = Vec::new();
    for load in loads.latest_first() {
        if let Some((count, last)) = load.progress(server).await? {
            if load.table_id != loads.table_id {
                return Ok(Some(objection));
            } else if may_have_rows(server, loads.table, load).await? {
                unfinished.push((load, count, count + PARTS_OF_A_RUNNING_LOAD));
            } else if let Some(reason) = reason {
                loads.close(server, &last, reason).await?;
            }
        }
        // Whoever gave `--again` has answered for those before.
        if load.has_label
            && loads.label.is_empty()
            && server.receipt(&load.series, 0).await?.is_some()
        {
            break;
        }
    }
    if !unfinished.is_empty() {
        let note = "another load into the table is unfinished; waiting to see whether it goes on";
        watcher(Event::Note(note.into()));
    }
    let mut moved = Instant::now();
    while !unfinished.is_empty() {
        if moved.elapsed() > QUIET {
            return Ok(Some(objection));
        }
        tokio::time::sleep(PAUSE).await;
        for (load, before, goal) in std::mem::take(&mut unfinished) {
            let count = load.progress(server).await?.map(|(count, _)| count);
            if count != Some(before) {
                moved = Instant::now();
            }
            unfinished.extend(count.filter(|it| *it < goal).map(|it| (load, it, goal)));
        }
    }
    Ok(None)
}

/// Those of a table that was emptied and filled again may have been put back.
async fn may_have_rows(server: &mut Server, table: &str, load: &Load) -> Result<bool, ImportError> {
    for part in load.parts(server).await? {
        match server.fate(&part, table).await? {
            RowsFate::Empty => break,
            RowsFate::Unknown => {}
            RowsFate::Kept | RowsFate::Expired | RowsFate::Replaced | RowsFate::Refilled => {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

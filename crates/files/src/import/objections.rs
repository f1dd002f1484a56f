//! Why a file or a dump that continues no earlier load must not be loaded as a new one.
//!
//! A correction can change every row, so nothing in a file shows that it is not a stopped load's.
//! That load holds back all others. One that has finished holds back those that are like it.

use std::time::{Duration, Instant};

use super::error::ImportError;
use super::loads::{Load, Loads};
use super::parts::Stamp;
use super::server::{Receipt, RowsFate, Server};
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
    let (mut unfinished, mut labelled) = (Vec::new(), Vec::new());
    for load in loads.latest_first() {
        if let Some((count, last)) = load.progress(server).await?
            && !is_answered(server, loads, &labelled, (load, &last)).await?
        {
            if load.table_id != loads.table_id {
                if !is_redone(server, loads, load).await? {
                    return Ok(Some(objection));
                }
            } else if may_have_rows(server, loads.table, load).await? {
                unfinished.push((load, count, count + PARTS_OF_A_RUNNING_LOAD));
            } else if let Some(reason) = reason {
                loads.close(server, &last, reason).await?;
            }
        }
        if load.has_label && loads.label.is_empty() {
            labelled.push(load);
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

/// For a run that no stopped load holds back. Once it has added rows, nothing shows that theirs went.
pub async fn close_emptied(
    server: &mut Server,
    loads: &Loads<'_>,
    reason: &str,
) -> Result<(), ImportError> {
    for load in loads.latest_first().filter(|it| it.table_id == loads.table_id) {
        if let Some((_, last)) = load.progress(server).await?
            && server.fate(&last, loads.table).await? == RowsFate::Empty
        {
            loads.close(server, &last, reason).await?;
        }
    }
    Ok(())
}

/// Whoever gave `--again` has answered for the parts that its table had by then.
async fn is_answered(
    server: &mut Server,
    loads: &Loads<'_>,
    labelled: &[&Load],
    (load, last): (&Load, &Receipt),
) -> Result<bool, ImportError> {
    let is_here = |it: &Load| it.table_id == loads.table_id;
    for later in labelled.iter().filter(|it| is_here(it) || !is_here(load)) {
        if server.receipt(&later.series, 0).await?.is_some_and(|it| it.position > last.position) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether a file that stopped in a table which had the name has been loaded into this one: the
/// same bytes, or the same parts and more. That load then speaks for both.
///
/// That this table was empty under another name would not do, since rows can be copied afterwards.
async fn is_redone(
    server: &mut Server,
    loads: &Loads<'_>,
    load: &Load,
) -> Result<bool, ImportError> {
    if load.is_dump {
        return Ok(false);
    }
    let parts = load.parts(server).await?;
    let is_same = |(one, other): (&Receipt, &Receipt)| {
        Stamp::read(&one.digest).has_rows_of(&Stamp::read(&other.digest))
    };
    for other in loads.latest_first().filter(|it| it.table_id == loads.table_id && !it.is_dump) {
        let others = other.parts(server).await?;
        let Some(first) = others.first() else { continue };
        let goes_on = others.len() > parts.len() && parts.iter().zip(&others).all(is_same);
        if (goes_on || other.bytes == load.bytes)
            && server.fate(first, loads.table).await?.may_be_there()
        {
            return Ok(true);
        }
    }
    Ok(false)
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

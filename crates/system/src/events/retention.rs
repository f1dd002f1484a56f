//! The events about the history itself: its start, restores, excuses, upgrades, holds, expiry and destruction.

use daybook_format::destruction::{Destruction, Step, When};
use daybook_format::excuse::Excuse;
use daybook_format::{ClusterId, ClusterVersion, Entry, Op, Position, Write, key};
use daybook_store::{Reader, Snapshot};
use daybook_value::{Context, Result, Type, text};
use daybook_write::{decode_hold, retention_period, stored_horizon};

use super::output::{Flow, Output, member};

pub(super) fn genesis(entry: &Entry<'_>, cluster: ClusterId, out: &mut Output<'_>) -> Flow {
    let kind = if is_first(entry) { "create cluster" } else { "restore" };
    out.change(entry, kind, "", vec![member("cluster", cluster.to_string())])
}

pub(super) fn excuse(entry: &Entry<'_>, excuse: &Excuse, out: &mut Output<'_>) -> Flow {
    let names = Vec::from_iter(excuse.excused().map(|it| it.to_string()));
    out.change(entry, "excuse", &names.join(", "), Vec::new())
}

fn is_first(entry: &Entry<'_>) -> bool {
    entry.header.position.previous() == Position::ORIGIN
}

pub(super) fn version(
    entry: &Entry<'_>,
    write: &Write<'_>,
    before: &Snapshot,
    out: &mut Output<'_>,
) -> Flow {
    let old = before.get(key::VERSION)?.map(|it| ClusterVersion::decode(&it.value)).transpose()?;
    let sides = [old.unwrap_or(ClusterVersion::FIRST), ClusterVersion::decode(write.value)?];
    if is_first(entry) || sides[0] == sides[1] {
        return Ok(());
    }
    out.change(entry, "upgrade", "", vec![member("version", sides.map(|it| u32::from(it.0)))])
}

/// What `read` gives before the entry that follows `before`, and after it.
fn sides<T>(before: &Snapshot, read: fn(&dyn Reader) -> Result<T>) -> Result<[T; 2]> {
    Ok([read(before)?, read(&before.view().at(before.position().next())?)?])
}

pub(super) fn horizon(entry: &Entry<'_>, before: &Snapshot, out: &mut Output<'_>) -> Flow {
    match sides(before, stored_horizon)? {
        [old, new] if old == new => Ok(()),
        moved => out.change(entry, "advance horizon", "", vec![member("horizon", moved)]),
    }
}

/// Setting the same period again counts, since it ends the pause that follows a restore.
pub(super) fn period(entry: &Entry<'_>, before: &Snapshot, out: &mut Output<'_>) -> Flow {
    let shown = sides(before, retention_period)?.map(|period| {
        period.map(|it| text::to_string(Type::Interval, &it.into(), &Context::default()))
    });
    out.change(entry, "set retention", "", vec![member("period", shown)])
}

/// A hold's name may be a patient's, so the position that placed it stands for it. One transaction
/// may release a hold, and place another under its name.
pub(super) fn hold(
    entry: &Entry<'_>,
    write: &Write<'_>,
    before: &Snapshot,
    out: &mut Output<'_>,
) -> Flow {
    if let Some(old) = before.get(write.key)? {
        let kept = member("keeps", decode_hold(write.key, &old.value)?.0);
        out.change(entry, "release hold", "", vec![kept, member("placed_at", old.position)])?;
    }
    if write.op != Op::Delete {
        let kept = member("keeps", decode_hold(write.key, write.value)?.0);
        out.change(entry, "place hold", "", vec![kept])?;
    }
    Ok(())
}

pub(super) fn destruction(entry: &Entry<'_>, write: &Write<'_>, out: &mut Output<'_>) -> Flow {
    let own = When { entry: entry.header.position, time: entry.header.time };
    let record = Destruction::decode(write.value, own)?;
    for (step, _) in record.steps.iter().filter(|(_, when)| *when == own) {
        let kind = match step {
            Step::Proposed => "propose destruction",
            Step::Approved(_) => "approve destruction",
            Step::Cancelled => "cancel destruction",
            Step::Cut => "begin destruction",
            Step::Finished => "finish destruction",
            _ => continue,
        };
        out.change(entry, kind, "", vec![member("through", record.position())])?;
    }
    Ok(())
}

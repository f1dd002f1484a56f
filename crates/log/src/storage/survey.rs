//! Which of a folder's segments make up the log, and what the sealed ones amount to.
//!
//! Names only propose an order. A folder may also hold files from its own past, or from another
//! cluster, so marks and footers decide. A file that is left out is kept unless it is known to be spare.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::probe::reached;
use daybook_format::{ClusterId, Header, Kind, Tip};

use super::Floor;
use super::catalog::Catalog;
use super::sealed::{self, Summary};
use super::segment::Segment;
use crate::LogError;

#[derive(Debug)]
pub struct Survey {
    /// Its open segments have not been read.
    pub catalog: Catalog,
    /// Of the log up to the end of the sealed segments.
    pub base: Summary,
    /// Whether that had to be worked out from the newest one's entries.
    pub is_footer_damaged: bool,
    /// Segments that are not this log's, too damaged to tell, or a short copy of an open one.
    pub rejected: Vec<Segment>,
    /// Segments that begin inside others.
    pub overlapped: Vec<Segment>,
}

impl Survey {
    /// `cluster` is whose log this should be, if that is known.
    pub fn of(
        disk: Arc<dyn Disk>,
        cluster: Option<ClusterId>,
        is_all_marked: bool,
    ) -> Result<Self, LogError> {
        let floor = Floor::load(&*disk, cluster)?.map(Arc::new);
        let is_foreign = |it: &Segment| {
            is_all_marked && !it.is_sealed() && cluster.is_some_and(|id| !it.is_marked(id))
        };
        let mut listed = Segment::list(&*disk)?;
        if let Some(floor) = &floor {
            listed.retain(|segment| !segment.is_below(floor.tip().position));
        }
        let (mut rejected, mut segments): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(is_foreign);
        loop {
            let (mut catalog, overlapped) = Catalog::of(disk.clone(), floor.clone(), &segments);
            let unfit = match newest_summary(&catalog, cluster)? {
                Ok((base, is_footer_damaged)) => {
                    catalog.seal_to(&base);
                    let outrun = outrun(&catalog, base.tip, &overlapped)?;
                    match usurper(&catalog, &overlapped)?.or(outrun) {
                        Some(usurper) => usurper,
                        None => {
                            return Ok(Self {
                                catalog,
                                base,
                                is_footer_damaged,
                                rejected,
                                overlapped,
                            });
                        }
                    }
                }
                Err(newest) => newest,
            };
            reached("log-sealed-segment-rejected");
            let place = segments.iter().position(|segment| segment.name() == unfit.name());
            segments.remove(place.expect("only a listed file can be newest, or overlap another"));
            rejected.push(unfit);
        }
    }
}

/// The summary at the end of the newest sealed segment, and whether its footer is damaged. Or
/// else that segment, if the log cannot rest on it.
fn newest_summary(
    catalog: &Catalog,
    cluster: Option<ClusterId>,
) -> Result<Result<(Summary, bool), Segment>, LogError> {
    let Some(number) = catalog.sealed_count().checked_sub(1) else {
        return Ok(Ok((at_floor(catalog), false)));
    };
    let (disk, newest) = (&*catalog.disk, catalog.sealed(number));
    let previous = || match number.checked_sub(1) {
        Some(number) => read_summary(catalog, &catalog.sealed(number)),
        None => Ok(Some(at_floor(catalog))),
    };
    let is_founded =
        |it: &Summary| cluster.is_some_and(|id| it.incarnations.founded_at(id).is_some());
    let found = match read_summary(catalog, &newest)? {
        Some(summary) if is_founded(&summary) => Some((summary, false)),
        // A restored cluster's first segments come before its genesis. No later one does.
        Some(summary) => {
            (!previous()?.is_some_and(|it| is_founded(&it))).then_some((summary, false))
        }
        None => {
            reached("log-footer-damaged-at-start");
            let summary = previous()?.map(|before| sealed::summarise(disk, &newest, before));
            summary.transpose()?.flatten().map(|summary| (summary, true))
        }
    };
    Ok(found.ok_or(newest))
}

/// A footer from before 0.4.0 does not list the geneses. The floor tells of those up to it, and
/// the entries of the rest, so nothing is needed from the archives.
fn read_summary(catalog: &Catalog, segment: &Segment) -> Result<Option<Summary>, LogError> {
    let mut summary = sealed::read_summary(&*catalog.disk, segment)?;
    let Some(Summary { incarnations, .. }) = summary.as_mut() else { return Ok(None) };
    if !incarnations.geneses.is_empty() {
        return Ok(summary);
    }
    let Summary { tip: floor, incarnations: below, .. } = at_floor(catalog);
    if incarnations.lineage(floor.position) != below.lineage(floor.position) {
        return Ok(None);
    }
    incarnations.geneses = below.geneses;
    let possible = incarnations.possible_geneses(segment.last);
    for at in possible.into_iter().filter(|&at| at > floor.position) {
        let stretch = match catalog.read(at.previous(), at, 1) {
            Err(LogError::Damaged { .. }) => continue,
            stretch => stretch?,
        };
        let header = stretch.entries.entries().flatten().flat_map(Header::decode).next();
        let is_genesis = header.is_some_and(|(it, _)| matches!(it.kind, Kind::Genesis { .. }));
        incarnations.geneses.extend(is_genesis.then_some(at));
    }
    Ok(summary)
}

fn at_floor(catalog: &Catalog) -> Summary {
    catalog.floor.as_ref().map(|floor| floor.summary()).unwrap_or_default()
}

/// A sealed file that has taken another's place by its name alone, and whose footer is not sound.
fn usurper(catalog: &Catalog, overlapped: &[Segment]) -> Result<Option<Segment>, LogError> {
    let losers = overlapped.iter().filter(|segment| segment.is_sealed());
    let winners = losers.filter_map(|loser| catalog.find(loser.after.next()));
    for winner in winners.filter(|winner| winner.last < catalog.sealed_end()) {
        if sealed::read_summary(&*catalog.disk, &winner)?.is_none() {
            return Ok(Some(winner));
        }
    }
    Ok(None)
}

/// The newest sealed file, which ends at `end`, if the log goes on from there only in an open
/// segment that it would hide. A restore from a backup of this log makes such a file.
fn outrun(
    catalog: &Catalog,
    end: Tip,
    overlapped: &[Segment],
) -> Result<Option<Segment>, LogError> {
    if catalog.is_continued(end.position)? {
        return Ok(None);
    }
    for open in overlapped.iter().filter(|it| !it.is_sealed() && it.after < end.position) {
        if open.end_through(&*catalog.disk, end)? > Some(end.position) {
            return Ok(catalog.find(end.position));
        }
    }
    Ok(None)
}

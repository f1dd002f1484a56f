//! Replacing a file whose bytes have decayed, from a peer's versions of the same keys and positions.
//!
//! No two stores have the same files, so a [`Donation`] sends versions and a [`Repair`] writes them
//! as new tables. Every byte that is read has a checksum, so the store goes on answering meanwhile.
//! `README.md` says why the result gives the same answers.

mod donation;
mod parcel;
mod patch;
mod patch_writer;
mod waiting;

use std::sync::Arc;

use daybook_format::{Position, probe};

pub use donation::{Donation, Terms};
pub use parcel::WantedVersions;
pub use waiting::Wait;

use crate::layout::Layout;
use crate::run::{Run, Span};
use crate::store::Shared;
use crate::table::{DictionaryFile, Table};
use crate::tally::Tally;
use crate::{FileId, Result, Store, StoreError};
use patch::Patch;
use patch_writer::{Match, PatchWriter};

/// A disk that has spoiled more files than this at once has probably spoiled others too.
const MOST_DAMAGED_FILES: usize = 8;

/// What a damaged store needs next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Remedy {
    /// A [`Repair`] of this table.
    Repair(FileId),
    /// To be emptied and filled again. It must not answer meanwhile.
    Rebuild,
}

fn refusal(file: impl ToString, problem: impl ToString) -> StoreError {
    StoreError::BadTransfer { file: file.to_string(), problem: problem.to_string() }
}

impl Store {
    /// `None` if no damage is known. A dictionary whose words are in memory is written again here.
    pub fn remedy(&self) -> Result<Option<Remedy>> {
        let (layout, folder) = (self.0.layout(), &self.0.folder);
        let damaged = folder.damaged_files(&layout);
        // Anything else is wrong under a good checksum, and could mislead a read that meets no error.
        let has_only_decayed = damaged.iter().all(|(_, error)| error.is_decay());
        if layout.gaps.damage().is_some()
            || !has_only_decayed
            || damaged.len() > if self.is_caching() { 0 } else { MOST_DAMAGED_FILES }
        {
            return Ok(Some(Remedy::Rebuild));
        }
        let mut remedy = None;
        for (file, _) in damaged {
            let tables = layout.runs.iter().flat_map(|run| &run.tables);
            let mut copies = tables
                .filter_map(|table| table.dictionary.as_ref())
                .filter(|dictionary| dictionary.stored.file.id == file)
                .peekable();
            if copies.peek().is_none() {
                remedy = remedy.or(Some(Remedy::Repair(file)));
                continue;
            }
            // No peer has it, and no table that uses it can be read without it.
            let Some(words) = copies.find_map(|it| it.words().ok()) else {
                return Ok(Some(Remedy::Rebuild));
            };
            DictionaryFile::write(words.into(), folder)?;
            folder.sync()?;
            probe::reached("repair-rewrote-dictionary");
        }
        Ok(remedy)
    }

    /// Begins to replace a table from a donor on these `terms`. It gives `None` until this store has
    /// applied the entries that let the donor drop versions, and flushes if those are not durable.
    pub fn begin_repair(&self, file: FileId, terms: Terms) -> Result<Option<Repair>> {
        if !terms.suit(&self.0.layout().head) && !probe::planted("repair-ahead-of-horizon") {
            probe::reached("repair-waits-for-horizon");
            if !terms.suit(&self.view().head) {
                return Ok(None);
            }
            self.flush()?;
        }
        let mut merger = self.0.merger.lock();
        let layout = self.0.layout();
        let found = layout.runs.iter().find_map(|run| {
            Some((run, run.tables.iter().position(|table| table.meta.file.id == file)?))
        });
        let (run, number) = found.ok_or_else(|| refusal(file, "the store no longer has it"))?;
        if terms.cut != layout.head.cut && !probe::planted("repair-from-any-base") {
            return Err(refusal(file, "the peer was made from another base"));
        }
        let horizon = layout.head.horizon;
        let (requested, tip) = (run.meta.span.last.max(horizon), terms.tip.position);
        if tip < requested {
            return Err(StoreError::BeyondTip { requested, tip });
        }
        let reach = if run.meta.span.first <= horizon { horizon } else { run.meta.span.first };
        let spans = layout.runs.iter().map(|it| it.meta.span);
        let last = spans.filter(|it| it.first <= reach).map(|it| it.last).max().unwrap_or(reach);
        let _spared = merger.spare(Span { first: Position::ORIGIN.next(), last });
        drop(merger);
        let patch = Patch::whole(&layout, &terms, run, number);
        let writing = Some(PatchWriter::new(&self.0, &layout, patch)?);
        let (store, waiting, written) = (self.0.clone(), Vec::new(), Vec::new());
        Ok(Some(Repair { store, file, terms, layout, _spared, writing, waiting, written }))
    }
}

/// Takes the parcels that it [wants](Self::wanted), and [steps](Self::step) while it wants none. The
/// store is unchanged until [`Self::install`]. Dropping it, or a crash, leaves only files that the store will remove.
pub struct Repair {
    store: Arc<Shared>,
    file: FileId,
    terms: Terms,
    /// As it was at the start.
    layout: Arc<Layout>,
    /// No merge touches a run that it may change, while this lives.
    _spared: Arc<Span>,
    /// The first is of the damaged table.
    writing: Option<PatchWriter>,
    waiting: Vec<Patch>,
    written: Vec<(Patch, Vec<Table>)>,
}

impl Repair {
    pub fn wanted(&self) -> Option<&WantedVersions> {
        self.writing.as_ref()?.wanted()
    }

    /// Takes the donor's answer to [`Self::wanted`]. After an error, drop it.
    pub fn take(&mut self, parcel: &[u8]) -> Result<()> {
        self.writing.as_mut().map_or(Ok(()), |writer| writer.take(parcel))
    }

    /// Does a bounded piece of the work that needs no donor. After an error, drop it.
    pub fn step(&mut self) -> Result<()> {
        let Some(writer) = &mut self.writing else { return Ok(()) };
        let Some(outcome) = writer.step()? else { return Ok(()) };
        let (patch, tables) = self.writing.take().expect("it has just stepped").into_parts();
        match outcome {
            Match::Impossible if !probe::planted("repair-ignores-tally") => {
                probe::reached("repair-tally-differs");
                return Err(refusal(self.file, "the peer's versions do not match its tally"));
            }
            Match::Explained if self.written.is_empty() => self.waiting = self.beside(&patch),
            _ => {}
        }
        self.written.push((patch, tables));
        let next = self.waiting.pop().map(|it| PatchWriter::new(&self.store, &self.layout, it));
        self.writing = next.transpose()?;
        Ok(())
    }

    /// What must be replaced with the damaged table. A cleanup drops a delete together with the row
    /// under it. If this store kept one half of that pair and took the other from a donor that is
    /// cleaned up differently, the row could come back to life. So all the runs that the horizon has
    /// reached take these keys from the one donor.
    fn beside(&self, damaged: &Patch) -> Vec<Patch> {
        let (span, horizon) = (damaged.span(), self.layout.head.horizon);
        let is_left = |other: Span| match other.first < span.first {
            true => probe::planted("repair-leaves-older-runs"),
            false => other == span || probe::planted("repair-leaves-later-runs"),
        };
        let reached = self.layout.runs.iter().filter(|run| run.meta.span.first <= horizon);
        let others = reached.filter(|run| span.first <= horizon && !is_left(run.meta.span));
        let patch = |run: &Arc<Run>| Patch::part(&self.layout, &self.terms, run, &damaged.keys());
        others.filter_map(patch).inspect(|_| probe::reached("repair-reaches-other-runs")).collect()
    }

    pub fn is_complete(&self) -> bool {
        self.writing.is_none()
    }

    /// Puts the new tables in place of the old, in one manifest. Open views stay valid.
    pub fn install(self) -> Result<()> {
        // It also keeps the whole state from being replaced meanwhile.
        let _merger = self.store.merger.lock();
        let layout = self.store.layout();
        let places = self.written.iter().map(|(patch, _)| patch.run_in(&layout));
        let places = places.collect::<Option<Vec<_>>>().filter(|_| self.is_complete());
        let places = places.ok_or_else(|| refusal(self.file, "the store has changed meanwhile"))?;
        self.store.commit(|layout| {
            for (run, (patch, new)) in places.into_iter().zip(self.written) {
                let mut tables = layout.runs[run].tables.clone();
                tables.splice(patch.tables.clone(), new);
                layout.runs[run] = Arc::new(Run::new(layout.runs[run].meta.clone(), tables));
                let is_its_merge = |it: &&mut Arc<Run>| {
                    it.meta.merging.is_some() && it.meta.span.contains(patch.span())
                };
                for output in layout.runs.iter_mut().filter(is_its_merge) {
                    probe::reached("repair-inside-a-merge");
                    let merging = Arc::make_mut(output).meta.merging.as_mut();
                    merging.into_iter().for_each(|it| it.inputs = Tally::default());
                }
            }
        })?;
        probe::reached("repair-installed");
        Ok(())
    }
}

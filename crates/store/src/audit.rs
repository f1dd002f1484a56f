//! Checks the stored hints that let a read skip data, each once.
//!
//! A checksum shows that a hint is as it was written, and not that it is true. A scan of history
//! heeds almost none of them, so no comparison of rows would find a false one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use daybook_format::{Op, Position};

use crate::cursors::Latest;
use crate::folder::FileId;
use crate::gaps::Gap;
use crate::layout::Layout;
use crate::run::{Run, Span};
use crate::source::Window;
use crate::store::Shared;
use crate::table::{TableAudit, TableMeta};
use crate::view::end_of;
use crate::{Progress, Result, StoreError, View};

#[derive(Default)]
pub struct Audit {
    /// Weak, so that a slow audit keeps no replaced file on the disk.
    waiting: Vec<Weak<TableMeta>>,
    /// Of the last that is waiting.
    current: Option<TableAudit>,
    /// A peer's manifest may say other things of the same file.
    passed: BTreeMap<FileId, Weak<TableMeta>>,
    /// In this pass.
    failed: BTreeSet<FileId>,
}

impl Audit {
    /// Of these runs' tables alone, and the gaps.
    pub fn of(runs: &[Arc<Run>]) -> Self {
        let tables = runs.iter().flat_map(|run| &run.tables);
        Self { waiting: tables.map(|it| Arc::downgrade(&it.meta)).collect(), ..Self::default() }
    }

    /// Takes on the tables that have not passed yet.
    pub fn begin(&mut self, layout: &Layout) {
        self.failed.clear();
        self.passed.retain(|_, meta| meta.strong_count() > 0);
        let tables = layout.own_runs().iter().flat_map(|run| &run.tables);
        let metas = tables.map(|table| (table.meta.file.id, Arc::downgrade(&table.meta)));
        let new = metas.filter(|(id, meta)| self.passed.get(id).is_none_or(|it| !it.ptr_eq(meta)));
        self.waiting = new.map(|(_, meta)| meta).collect();
    }

    pub fn has_failed(&self, file: FileId) -> bool {
        self.failed.contains(&file)
    }

    pub fn step(&mut self, store: &Shared) -> Result<Progress> {
        let view = store.durable_view();
        let layout = &view.parts.layout;
        if let Some(gap) = layout.gaps.unchecked() {
            let crossed = match cross(&view, gap, store.options.step_versions) {
                // The rest of the pass names that file.
                Err(StoreError::Damaged { .. }) => Crossed::Wholly,
                crossed => crossed?,
            };
            match crossed {
                Crossed::Partly(rest) => layout.gaps.checked(Some(rest)),
                Crossed::Wholly => layout.gaps.checked(None),
                Crossed::HiddenRow => return Err(layout.gaps.refute()),
            }
            return Ok(Progress::Worked);
        }
        let Some(wanted) = self.waiting.pop() else { return Ok(Progress::Idle) };
        let current = self.current.take();
        let found = layout.runs.iter().find_map(|run| {
            let mut tables = run.tables.iter();
            let table = tables.find(|table| Arc::as_ptr(&table.meta) == wanted.as_ptr())?;
            Some((table, tables.next().map(|next| &*next.meta)))
        });
        if let Some((table, next)) = found {
            let stepped =
                current.map_or_else(|| TableAudit::new(table), Ok).and_then(|mut audit| {
                    Ok((audit.step(table, next, store.options.chunk_bytes)?, audit))
                });
            let (is_done, audit) =
                stepped.inspect_err(|_| _ = self.failed.insert(table.meta.file.id))?;
            if is_done {
                self.passed.insert(table.meta.file.id, wanted);
            } else {
                self.waiting.push(wanted);
                self.current = Some(audit);
            }
        }
        Ok(Progress::Worked)
    }
}

enum Crossed {
    /// The rest starts at this key.
    Partly(Vec<u8>),
    Wholly,
    HiddenRow,
}

/// Looks, without any note, for a row that `gap` would hide from some reader.
fn cross(view: &View, gap: Gap, mut keys: usize) -> Result<Crossed> {
    /// Deleted keys are passed this many at a time.
    const STRIDE: usize = 16;
    let window = Window::through(gap.position.max(view.horizon()));
    let mut rows = Latest::new(view.sources(&gap.keys, window)?, end_of(&gap.keys), window);
    while let Some(row) = rows.next_live(STRIDE)? {
        if row.op() != Op::Delete && row.position() <= gap.position {
            return Ok(Crossed::HiddenRow);
        }
        keys = keys.saturating_sub(STRIDE);
        if keys == 0 {
            return Ok(Crossed::Partly([row.key(), &[0]].concat()));
        }
    }
    Ok(Crossed::Wholly)
}

/// Whether a read may pass a run by for its span, and take a later run's version for the newer.
pub fn are_runs_in_order(layout: &Layout) -> bool {
    let (mut reached, mut output) = (Position::ORIGIN, None);
    layout.runs.iter().all(|run| {
        let span = run.meta.span;
        let mut metas = run.tables.iter().map(|table| &table.meta);
        let mut holds = reached < span.first
            && metas.all(|meta| span.first <= meta.oldest && meta.newest <= span.last);
        if let Some((merged, last_key)) =
            output.filter(|(merged, _): &(Span, _)| span.first <= merged.last)
        {
            holds &= merged.contains(span)
                && run.meta.merging.is_none()
                && last_key < Some(&run.meta.from);
        }
        match run.meta.merging {
            Some(_) => output = Some((span, run.tables.last().map(|it| &it.meta.last_key))),
            None => reached = span.last,
        }
        holds
    })
}

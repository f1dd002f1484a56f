//! Moving to a later base, under open views and while entries are applied.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_format::Position;
use daybook_format::probe::planted;

use super::Base;
use super::clip::Clip;
use crate::layout::Layout;
use crate::run::Run;
use crate::source::Window;
use crate::store::Shared;
use crate::{Progress, Result};

#[derive(Default)]
pub struct Adopter {
    published: Option<Layout>,
    /// Of the own runs that it ends inside.
    clip: Option<Clip>,
}

impl Adopter {
    pub fn begin(&mut self, published: Layout) {
        *self = Self { published: Some(published), clip: None };
    }

    pub fn base(&self) -> Option<&Base> {
        self.published.as_ref()?.base.as_deref()
    }

    pub fn step(&mut self, store: &Shared) -> Result<Progress> {
        let Some(published) = self.published.take() else { return Ok(Progress::Idle) };
        let outcome = self.go_on(store, published);
        if self.clip.is_none() {
            store.merger.lock().set_aside(store, Position::ORIGIN);
        }
        outcome
    }

    /// Puts `published` and the clip back, unless it is done with them.
    fn go_on(&mut self, store: &Shared, published: Layout) -> Result<Progress> {
        let (layout, after) = (store.layout(), published.head.tip.position);
        let mut clip = match self.clip.take() {
            Some(clip) => clip,
            None if layout.base.is_none() => return Ok(Progress::Idle),
            None if after < layout.published() && !planted("cache-adopts-older") => {
                return Ok(Progress::Idle);
            }
            None if layout.head.tip.position < after => {
                self.published = Some(published);
                return Ok(Progress::Idle);
            }
            None => {
                let through = store.merger.lock().set_aside(store, after);
                if through == after || planted("cache-drops-unpublished") {
                    return install(store, published, None);
                }
                Clip::new(store, Window { after, through })?
            }
        };
        let Some(run) = clip.step(store.options.written_versions)? else {
            *self = Self { published: Some(published), clip: Some(clip) };
            return Ok(Progress::Worked);
        };
        install(store, published, Some(run))
    }
}

fn install(store: &Shared, mut published: Layout, clipped: Option<Run>) -> Result<Progress> {
    let position = published.head.tip.position;
    let through = clipped.as_ref().map_or(position, |run| run.meta.span.last);
    store.commit(|layout| {
        keep_what_was_read(layout, &mut published);
        published.gaps.widest(position).into_iter().for_each(|gap| layout.gaps.note(gap));
        let covered = layout.runs.partition_point(|run| run.meta.span.first <= through);
        layout.runs.splice(..covered, published.runs.into_iter().chain(clipped.map(Arc::new)));
        (layout.base, layout.cleaned) = (published.base, published.cleaned);
    })?;
    Ok(Progress::Worked)
}

/// Most tables are in the last base too, and their filters and indexes need not be fetched again.
fn keep_what_was_read(old: &Layout, new: &mut Layout) {
    let tables = old.runs.iter().flat_map(|run| &run.tables);
    let known: BTreeMap<_, _> = tables.map(|table| (table.meta.file.id, table)).collect();
    for table in new.runs.iter_mut().flat_map(|run| &mut Arc::make_mut(run).tables) {
        if let Some(known) = known.get(&table.meta.file.id) {
            (table.filter, table.index) = (known.filter.clone(), known.index.clone());
        }
    }
}

//! Deleting the files that the log no longer needs, and noticing the loss of one that it does.

use std::collections::BTreeSet;
use std::time::Duration;

use daybook_format::probe::planted;

use super::manifest::{Manifest, ManifestName, Piece, generation_in_name};
use super::pages::PieceList;
use super::register::{Named, Register};
use super::{Registry, Seen, piece};
use crate::{ArchiveError, Log, Objects, Writer};

/// A write that arrives late can bring a file back, and a lifecycle rule can take one away.
const SWEEP_GAP: Duration = Duration::from_secs(600);
/// Between looks at whether the kept manifests are still there.
const GLANCE_GAP: Duration = Duration::from_secs(5);
/// Between looks at whether the archive has caught up with a decision.
const LOOK_GAP: Duration = Duration::from_secs(2);
/// Between sweeps, until it has.
const HASTEN_GAP: Duration = Duration::from_secs(15);

#[derive(Default)]
pub struct Sweeper {
    /// When, and after how many of the register's endings.
    swept: Option<(Duration, u64)>,
    glanced_at: Duration,
    /// The version to sweep by, once the archive has its entry, and when it last did not.
    waiting: Option<(Seen, Duration)>,
    /// When it last swept ahead of the archive.
    hastened_at: Duration,
    under_way: Option<Sweep>,
    /// Whether the archive is full. If so, a restore does without a second snapshot to go to.
    pub lacks_room: bool,
    /// Why files were last left in place. That costs only room.
    pub undeleted: Option<String>,
}

/// A sweep whose listing has begun. Any version of the register will do, however old.
struct Sweep {
    register: Register,
    /// Snapshots whose files stay too.
    spared: Vec<Named>,
    list: PieceList,
    /// What [`Sweeper::swept`] becomes at its end, unless it goes ahead of the archive.
    mark: Option<(Duration, u64)>,
}

impl Sweep {
    fn new(register: Register, spared: Vec<Named>, mark: Option<(Duration, u64)>) -> Self {
        Self { list: PieceList::new(register.series), register, spared, mark }
    }
}

impl Sweeper {
    pub fn is_listing(&self) -> bool {
        self.under_way.is_some()
    }

    /// Drops a listing that is under way, since sweeping has passed to another.
    pub fn stand_down(&mut self) {
        self.under_way = None;
    }

    /// Lists at most one page of pieces.
    pub async fn step(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
        seen: &Seen,
    ) -> Result<(), ArchiveError> {
        if self.under_way.is_none() {
            self.begin(writer, registry, seen).await?;
        }
        let Some(sweep) = &mut self.under_way else { return Ok(()) };
        if sweep.list.step(writer.objects).await?
            && let Some(sweep) = self.under_way.take()
        {
            let mark = sweep.mark;
            self.finish(writer, registry, sweep).await?;
            self.swept = mark.or(self.swept);
        }
        Ok(())
    }

    /// Begins a sweep, if one is due.
    async fn begin(
        &mut self,
        writer: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
        seen: &Seen,
    ) -> Result<(), ArchiveError> {
        let now = registry.now();
        if seen.register.clone().discard(now).is_some() {
            return registry.change(|it, _| it.discard(registry.now())).await.map(drop);
        }
        if !seen.register.kept.is_empty() && now.abs_diff(self.glanced_at) >= GLANCE_GAP {
            self.glanced_at = now;
            let listed = ManifestName::list(writer.objects).await?;
            let is_listed = |named: Named| listed.iter().any(|it| it.file == named.file_name());
            self.swept.take_if(|_| !seen.register.kept().all(is_listed));
        }
        let is_swept =
            |(at, endings)| now.abs_diff(at) < SWEEP_GAP && endings >= seen.register.endings;
        let (newest, has_waited) = (&seen.register, self.waiting.is_some());
        let seen = match self.waiting.take_if(|it| now.abs_diff(it.1) >= LOOK_GAP) {
            Some((earlier, _)) => earlier,
            None if self.waiting.is_some() || self.swept.is_some_and(is_swept) => return Ok(()),
            None => seen.clone(),
        };
        // A restore goes by the archived log, which until then may name only what is to be deleted.
        let archived = writer.check_archive().await?.reached.position;
        if archived < seen.written && !planted("decision-not-archived") {
            self.waiting = Some((seen, now));
            // That entry may need the very room. What no restore would start from need not wait.
            if has_waited
                && now.abs_diff(self.hastened_at) >= HASTEN_GAP
                && let Some(versions) = registry.since(archived)?
            {
                self.hastened_at = now;
                let count = if self.lacks_room { 1 } else { usize::MAX };
                let named =
                    Vec::from_iter(versions.iter().flat_map(|it| it.kept().rev().take(count)));
                self.under_way = Some(Sweep::new(newest.clone(), named, None));
            }
            return Ok(());
        }
        let mark = (now, seen.register.endings);
        self.under_way = Some(Sweep::new(seen.register, Vec::new(), Some(mark)));
        Ok(())
    }

    /// The listing only suggests what to look at.
    async fn finish(
        &mut self,
        Writer { objects, keys, .. }: &Writer<'_, impl Objects, impl Log>,
        registry: &impl Registry,
        Sweep { register, spared, list, .. }: Sweep,
    ) -> Result<(), ArchiveError> {
        let (objects, series, prefix) = (*objects, register.series, register.series.piece_prefix());
        let pieces = list.sizes;
        let (mut needed, mut is_known) = (BTreeSet::new(), true);
        let mut held = Vec::from_iter(register.held().chain(spared));
        held.sort_by_key(|it| it.generation);
        held.dedup();
        for named in held {
            let is_kept = register.kept().any(|it| it == named);
            let read = Manifest::read(objects, keys, &named).await;
            let Some(manifest) = unless_damaged(read, registry, named).await? else {
                // A reader may have it still, and need files that cannot now be told.
                is_known = false;
                continue;
            };
            let is_unlisted = |it: &Piece| is_kept && !pieces.contains_key(&it.name(series));
            for piece in manifest.pieces().filter(is_unlisted) {
                let read = piece::fetch(objects, &piece.name(series), piece.hash).await;
                if unless_damaged(read, registry, named).await?.is_none() {
                    break;
                }
            }
            needed.extend(manifest.piece_names().chain([named.file_name()]));
        }
        if !is_known || planted("names-reused") && register.attempt.is_some() {
            return Ok(());
        }

        let manifests = ManifestName::list(objects).await?.into_iter();
        let manifests =
            manifests.filter(|it| it.series == series).map(|it| (it.generation, it.file));
        let pieces = pieces
            .into_keys()
            .filter_map(|name| Some((generation_in_name(name.strip_prefix(&prefix)?)?, name)));
        let is_dead = |(generation, name): &(u64, String)| {
            register.has_ended(*generation) && !needed.contains(name)
        };
        let manifests: Vec<_> = manifests.filter(is_dead).map(|it| it.1).collect();
        let pieces: Vec<_> = pieces.filter(is_dead).map(|it| it.1).collect();
        // Manifests go first, so that a restore does not start on what is half gone.
        let outcome = match objects.delete(&manifests).await {
            Ok(()) => objects.delete(&pieces).await,
            refused => refused,
        };
        self.undeleted = outcome.err().map(|it| it.to_string());
        Ok(())
    }
}

/// Takes the outcome of reading one of a snapshot's files. Damage condemns it, if it is still kept,
/// and so cannot have been deleted on purpose.
pub async fn unless_damaged<T>(
    outcome: Result<T, ArchiveError>,
    registry: &impl Registry,
    named: Named,
) -> Result<Option<T>, ArchiveError> {
    let Err(damage @ ArchiveError::Damaged { .. }) = &outcome else { return outcome.map(Some) };
    let why = damage.to_string();
    registry.change(|it, _| it.condemn(named, &why, registry.now())).await.map(|_| None)
}

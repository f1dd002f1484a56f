//! One copy of one peer's files: get its manifest, check it against the log, fetch its chunks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use daybook_fetch::{Demand, Fetch, Supply};
use daybook_format::probe::reached;
use daybook_format::pull::Piece;
use daybook_format::{Position, ProjectionId, Time};
use daybook_store::{Chunk, Importer, StoreError};

use super::OWN_PAUSE;
use super::tip_check::TipCheck;
use crate::shared::Shared;
use crate::{Effect, PeerMessage, RebuildProgress};

const CHUNKS_IN_A_STREAM: usize = 256;
const RESEND_AFTER: Duration = Duration::from_millis(250);
/// Long, because another donor has other files.
const PATIENCE: Duration = Duration::from_secs(3);
/// Short, because the catch-up bound has one second to spare.
const STALL: Duration = Duration::from_millis(300);
/// Files that may be waiting to be checked and synced.
const MAX_UNCHECKED_FILES: usize = 8;

pub(super) struct Transfer {
    pub donor: ProjectionId,
    pub copy: u64,
    pub started: Time,
    /// The time since then, less this process's own pauses, which say nothing of the copy's speed.
    pub spent: Duration,
    advanced_at: Time,
    /// When the manifest was last asked for.
    asked: Option<Time>,
    /// `None` until the manifest arrives.
    importer: Option<Arc<Importer>>,
    fetch: Fetch<ProjectionId, VecDeque<Chunk>>,
    /// What the stream has still to bring, in order.
    coming: VecDeque<Chunk>,
    fetched_bytes: u64,
    /// After a write has failed, nothing is asked for until then.
    resting_until: Time,
    check: TipCheck,
}

impl Transfer {
    pub fn new(donor: ProjectionId, copy: u64, now: Time) -> Self {
        Self {
            donor,
            copy,
            started: now,
            spent: Duration::ZERO,
            advanced_at: now,
            asked: None,
            importer: None,
            fetch: Fetch::new(copy << 24, PATIENCE),
            coming: VecDeque::new(),
            fetched_bytes: 0,
            resting_until: now,
            check: TipCheck::default(),
        }
    }

    /// The importer, once the log has vouched for its position.
    pub fn importer(&self) -> Option<&Importer> {
        self.importer.as_deref().filter(|_| self.check.has_passed())
    }

    /// The donor's horizon, once its manifest is here.
    pub fn horizon(&self) -> Option<Position> {
        self.importer.as_deref().map(Importer::horizon)
    }

    /// The cut whose base the donor's store was made from, once its manifest is here.
    pub fn cut(&self) -> Option<Position> {
        self.importer.as_deref().map(Importer::cut)
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        self.fetch.silence(now) >= STALL
    }

    pub fn manifest(&mut self, shared: &Shared, manifest: &[u8]) -> Result<(), StoreError> {
        if self.importer.is_none() {
            self.importer.insert(shared.store.import(manifest)?).check_room()?;
        }
        Ok(())
    }

    pub fn piece(&mut self, now: Time, piece: Piece) -> Result<(), StoreError> {
        let Some(importer) = &self.importer else { return Ok(()) };
        self.fetched_bytes += piece.bytes.len() as u64;
        let parcels = self.fetch.take(now, self.donor, piece);
        for (bytes, chunk) in parcels.iter().zip(std::iter::from_fn(|| self.coming.pop_front())) {
            importer.accept(chunk, bytes).inspect_err(|_| {
                self.resting_until = now + RESEND_AFTER;
                self.fetch.stop();
            })?;
        }
        if self.coming.is_empty() {
            self.fetch.stop();
        }
        Ok(())
    }

    /// Returns `false` if this donor is silent, or has another history.
    pub fn advance(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> bool {
        let (now, copy) = (shared.host.now(), self.copy);
        let gap = now.since(std::mem::replace(&mut self.advanced_at, now));
        if gap < OWN_PAUSE {
            self.spent += gap;
        }
        let is_heard = match &self.importer {
            Some(_) => self.pull(now),
            None => self.spent < PATIENCE,
        };
        // The pin needs renewing too, while no stream is open.
        if self.asked.is_none_or(|asked| now.since(asked) >= RESEND_AFTER)
            && (self.importer.is_none() || self.coming.is_empty())
        {
            self.asked = Some(now);
            effects.push(Effect::ToPeer(self.donor, PeerMessage::AskManifest { copy }));
        }
        let pulls = self.fetch.pulls();
        effects
            .extend(pulls.map(|(to, pull)| Effect::ToPeer(to, PeerMessage::Pull { copy, pull })));
        if !is_heard {
            reached("donor-silent");
        }
        is_heard && self.importer.as_ref().is_none_or(|it| self.check.advance(shared, it.tip()))
    }

    /// Returns `false` once the donor's bytes have stopped.
    fn pull(&mut self, now: Time) -> bool {
        let Some(importer) = &self.importer else { return true };
        if self.coming.is_empty() && importer.missing(1).is_empty() {
            return true;
        }
        let has_room =
            now >= self.resting_until && importer.unchecked_files() < MAX_UNCHECKED_FILES;
        let demand = Demand { sources: &[self.donor], least_rate: 0.0, has_room };
        let supply = self.fetch.advance(now, demand, || {
            self.coming = importer.missing(CHUNKS_IN_A_STREAM).into();
            self.coming.clone()
        });
        supply == Supply::Going
    }

    pub fn progress(&self) -> Option<RebuildProgress> {
        let importer = self.importer.as_ref()?;
        let (total_bytes, missing) = (importer.total_bytes(), importer.missing_bytes());
        let time_left = (self.fetched_bytes > 0)
            .then(|| self.spent.mul_f64(missing as f64 / self.fetched_bytes as f64));
        let copied_bytes = total_bytes - missing;
        Some(RebuildProgress { donor: self.donor, copied_bytes, total_bytes, time_left })
    }
}

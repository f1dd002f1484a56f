//! One copy of one peer's files: get its manifest, check it against the log, fetch its chunks.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::probe::reached;
use daybook_format::protocol::{Answer, Query};
use daybook_format::{LogId, Position, ProjectionId, Time};
use daybook_store::{Chunk, Importer, Progress, StoreError};

use crate::desk::Reply;
use crate::driver::Shared;
use crate::{Effect, PeerMessage, RebuildProgress};

const CHUNKS_IN_FLIGHT: usize = 16;
const RESEND_AFTER: Duration = Duration::from_millis(250);
/// A donor that has sent nothing for this long, while it owed something, is given up.
const DONOR_PATIENCE: Duration = Duration::from_secs(3);
const CHECKS_A_STEP: usize = 32;

pub(super) struct Transfer {
    pub donor: ProjectionId,
    pub copy: u64,
    pub started: Time,
    /// What this projection has applied. Nothing earlier may replace it.
    applied: Position,
    heard: Time,
    advanced: Time,
    asked: Option<Time>,
    /// `None` until the manifest arrives.
    importer: Option<Importer>,
    missing_at_start: u64,
    in_flight: BTreeMap<Chunk, Time>,
    check: Check,
}

/// Whether the manifest's position and hash are the log's.
enum Check {
    Unasked,
    Asked(LogId, Reply<Answer>),
    Passed,
}

pub(super) enum Outcome {
    Going,
    Complete(Box<Importer>),
    /// This donor is silent, is behind, or has another history.
    Failed,
}

impl Transfer {
    pub fn new(donor: ProjectionId, copy: u64, applied: Position, now: Time) -> Self {
        Self {
            donor,
            copy,
            started: now,
            applied,
            heard: now,
            advanced: now,
            asked: None,
            importer: None,
            missing_at_start: 0,
            in_flight: BTreeMap::new(),
            check: Check::Unasked,
        }
    }

    pub fn manifest(&mut self, shared: &Shared, manifest: &[u8]) -> Result<(), StoreError> {
        if self.importer.is_none() {
            let importer = shared.store.import(manifest)?;
            self.missing_at_start = importer.missing_bytes();
            (self.importer, self.heard) = (Some(importer), shared.host.now());
        }
        Ok(())
    }

    pub fn chunk(&mut self, now: Time, chunk: Chunk, bytes: &[u8]) -> Result<(), StoreError> {
        self.heard = now;
        self.in_flight.remove(&chunk);
        self.importer.as_mut().map_or(Ok(()), |importer| importer.accept(chunk, bytes))
    }

    pub fn advance(
        &mut self,
        shared: &Shared,
        effects: &mut Vec<Effect>,
    ) -> Result<Outcome, StoreError> {
        let (now, copy) = (shared.host.now(), self.copy);
        // Time that this process spent paused, or on its own disk, is not the donor's silence.
        let away = now.since(std::mem::replace(&mut self.advanced, now));
        if away >= RESEND_AFTER {
            self.heard = now.min(self.heard + away);
        }
        if now.since(self.heard) >= DONOR_PATIENCE {
            reached("donor-silent");
            return Ok(Outcome::Failed);
        }
        // A donor's disk may have been rolled back since it was chosen.
        if self.importer.as_ref().is_some_and(|importer| importer.tip().position < self.applied) {
            return Ok(Outcome::Failed);
        }
        let due = self.asked.is_none_or(|asked| now.since(asked) >= RESEND_AFTER);
        let request = if self.importer.is_none() {
            due.then_some(PeerMessage::AskManifest { copy })
        } else {
            let chunks = self.next_chunks(now);
            (due || !chunks.is_empty()).then_some(PeerMessage::AskChunks { copy, chunks })
        };
        if let Some(request) = request {
            self.asked = Some(now);
            effects.push(Effect::ToPeer(self.donor, request));
        }
        if !self.check_tip(shared, now) {
            reached("donor-has-another-history");
            return Ok(Outcome::Failed);
        }
        let Some(importer) = &mut self.importer else { return Ok(Outcome::Going) };
        for _ in 0..CHECKS_A_STEP {
            if importer.step()? == Progress::Idle {
                break;
            }
        }
        let passed = matches!(self.check, Check::Passed);
        let complete = self.importer.take_if(|importer| passed && importer.is_complete());
        Ok(complete.map_or(Outcome::Going, |importer| Outcome::Complete(Box::new(importer))))
    }

    fn next_chunks(&mut self, now: Time) -> Vec<Chunk> {
        let mut chunks = self
            .importer
            .iter()
            .flat_map(|importer| importer.missing(CHUNKS_IN_FLIGHT))
            .collect::<Vec<_>>();
        if chunks.is_empty() {
            self.heard = now;
        }
        // While chunks keep coming, one that is late is most likely just queued.
        let patience = RESEND_AFTER * if now.since(self.heard) >= RESEND_AFTER { 1 } else { 8 };
        self.in_flight.retain(|_, asked| now.since(*asked) < patience);
        chunks.retain(|chunk| !self.in_flight.contains_key(chunk));
        self.in_flight.extend(chunks.iter().map(|&chunk| (chunk, now)));
        chunks
    }

    /// Moves the check along. Returns `false` if the log has another hash.
    fn check_tip(&mut self, shared: &Shared, now: Time) -> bool {
        let Some(tip) = self.importer.as_ref().map(Importer::tip) else { return true };
        let log = match &mut self.check {
            Check::Passed => return true,
            Check::Unasked => shared.gauges.lock().source,
            Check::Asked(log, reply) => match reply.try_recv() {
                Ok(None) => return true,
                Ok(Some(Answer::Entries(stretch))) if stretch.after != tip => return false,
                Ok(Some(Answer::Entries(_))) => {
                    self.check = Check::Passed;
                    return true;
                }
                Ok(Some(_)) | Err(_) => LogId((log.0 + 1) % shared.config.logs),
            },
        };
        let query = Query::Entries { after: tip.position, last: tip.position };
        self.check = Check::Asked(log, shared.desk.lock().query(log, query, now + RESEND_AFTER));
        true
    }

    pub fn progress(&self, now: Time) -> Option<RebuildProgress> {
        let importer = self.importer.as_ref()?;
        let (total_bytes, missing) = (importer.total_bytes(), importer.missing_bytes());
        let fetched = self.missing_at_start.saturating_sub(missing);
        let time_left =
            (fetched > 0).then(|| now.since(self.started).mul_f64(missing as f64 / fetched as f64));
        let copied_bytes = total_bytes - missing;
        Some(RebuildProgress { donor: self.donor, copied_bytes, total_bytes, time_left })
    }
}

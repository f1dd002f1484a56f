//! This projection's places in the leader's queue.

use std::collections::BTreeMap;
use std::time::Duration;

use daybook_format::Time;
use daybook_format::queue::{Claim, Denial, Grant, LONGEST_SILENCE, News, Note};

use crate::desk::{Reply, Waiter};

/// This tells the leader that the projection lives, and makes up for any note or answer lost.
const RENEW_EVERY: Duration = Duration::from_millis(100);

type Answer = Result<Grant, Denial>;

#[derive(Default)]
struct Place {
    steps: u32,
    /// For the answer to the last step.
    waiter: Option<Waiter<Answer>>,
    asks_for_lock: bool,
    has_lock: bool,
    /// How many proposals that name it are still going ahead, and whether it is to be left after them.
    pins: u32,
    is_done: bool,
}

#[derive(Default)]
pub(crate) struct Places {
    /// Those that are not known to have ended.
    live: BTreeMap<u64, Place>,
    last_number: u64,
    /// They wait for a link, if there is none.
    notes: Vec<Note>,
    renewed: Time,
    /// The places with locks that were left lately, the earlier first. A leader that is handing over
    /// may have passed them on before it heard.
    left: [Vec<u64>; 2],
    /// When `left` last forgot its earlier half.
    forgot: Time,
}

impl Places {
    /// Claims must follow in order of opening, so make the first before letting go of the desk.
    pub fn open(&mut self) -> u64 {
        self.last_number += 1;
        self.live.insert(self.last_number, Place::default());
        self.last_number
    }

    pub fn is_live(&self, place: u64) -> bool {
        self.live.contains_key(&place)
    }

    /// The reply is dropped unanswered if the place ends, or at the deadline. That ends the place too,
    /// unless it has a lock.
    pub fn claim(&mut self, place: u64, claim: Claim, deadline: Time) -> Reply<Answer> {
        let (waiter, reply) = Waiter::until(deadline);
        if let Some(live) = self.live.get_mut(&place) {
            live.asks_for_lock = claim.is_lock;
            self.notes.push(Note::Join { place, step: live.steps, claim });
            (live.steps, live.waiter) = (live.steps + 1, Some(waiter));
        }
        reply
    }

    pub(super) fn pin(&mut self, place: u64) {
        self.live.entry(place).and_modify(|live| live.pins += 1);
    }

    pub(super) fn unpin(&mut self, place: u64) {
        let Some(live) = self.live.get_mut(&place) else { return };
        live.pins -= 1;
        if live.is_done {
            self.leave(place);
        }
    }

    pub fn leave(&mut self, place: u64) {
        if let Some(pinned) = self.live.get_mut(&place).filter(|live| live.pins > 0) {
            pinned.is_done = true;
        } else if let Some(live) = self.live.remove(&place) {
            self.notes.push(Note::Leave { place });
            self.left[1].extend((live.has_lock || live.asks_for_lock).then_some(place));
        }
    }

    pub(super) fn hear(&mut self, place: u64, News { step, answer }: News) {
        if answer == Err(Denial::Ended) {
            self.live.remove(&place);
        } else if let Some(live) = self.live.get_mut(&place)
            && let Some(waiter) = live.waiter.take_if(|_| live.steps.checked_sub(1) == Some(step))
        {
            live.has_lock |= live.asks_for_lock && answer.is_ok();
            waiter.answer(answer);
        }
    }

    pub(super) fn end_all(&mut self) {
        self.live.clear();
        self.notes.clear();
    }

    /// The next leader may have inherited the locks. If it has not, it says that they have ended.
    pub(super) fn end_term(&mut self) {
        let ended = self.live.extract_if(.., |_, live| !live.has_lock);
        self.left[1].extend(ended.filter(|(_, live)| live.asks_for_lock).map(|(place, _)| place));
        self.notes = self.left.iter().flatten().map(|&place| Note::Leave { place }).collect();
    }

    pub(super) fn expire(&mut self, now: Time) {
        self.live.retain(|&place, live| {
            let is_over = live.waiter.take_if(|it| !it.is_waiting(now)).is_some();
            self.notes.extend(is_over.then_some(match live.has_lock {
                true => Note::Keep { place, awaited: None },
                false => Note::Leave { place },
            }));
            let is_left = is_over && !live.has_lock;
            self.left[1].extend((is_left && live.asks_for_lock).then_some(place));
            !is_left
        });
    }

    pub(super) fn renew(&mut self, now: Time) {
        if now.since(self.forgot) >= LONGEST_SILENCE {
            self.forgot = now;
            self.left = [std::mem::take(&mut self.left[1]), Vec::new()];
        }
        if now.since(self.renewed) >= RENEW_EVERY {
            self.renewed = now;
            self.notes.extend(self.live.iter().map(|(&place, live)| Note::Keep {
                place,
                awaited: live.waiter.as_ref().map(|_| live.steps - 1),
            }));
        }
    }

    pub(super) fn has_notes(&self) -> bool {
        !self.notes.is_empty()
    }

    pub(super) fn take_notes(&mut self) -> Vec<Note> {
        std::mem::take(&mut self.notes)
    }
}

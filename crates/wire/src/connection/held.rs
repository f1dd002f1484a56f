//! Gaps in the output for results that the session is holding back.
//!
//! Until it commits, a transaction may run again and give other results. The replies around them
//! are written as usual, and each gap is filled once its result is final. If a statement fails
//! only on running again, everything after its gap is forgotten, and the client's later messages
//! are read a second time, now in a failed transaction.

use daybook_memory::Footprint;
use daybook_session::{Outcome, POSITION, Reported, Session, Statement, TrueAt};

use super::Flow;
use super::output::Output;
use super::results::Presentation;
use crate::input::{Input, Offset};

struct Gap {
    /// Where the result belongs in the output.
    at: usize,
    presentation: Presentation,
    /// The end of the message that ran the statement.
    resume: Offset,
    /// How long `Held::replaced` was then.
    replaced: usize,
    /// A position has been reported since the gap before.
    follows_position: bool,
}

#[derive(Default)]
pub struct Held {
    /// Invariant: in order, one for each result that the session has not handed over.
    gaps: Vec<Gap>,
    /// What each statement name meant before a message after the first gap changed it.
    replaced: Vec<(String, Option<Statement>)>,
    has_new_position: bool,
    scratch: Output,
}

impl Held {
    pub fn add_to(&self, footprint: &mut Footprint) {
        footprint.add_room(&self.gaps, 1);
        self.scratch.add_to(footprint);
    }

    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty()
    }

    pub fn has_gap_after(&self, at: usize) -> bool {
        self.gaps.last().is_some_and(|gap| gap.at > at)
    }

    /// The input from here on may have to be read again.
    pub fn first_offset(&self) -> Option<Offset> {
        self.gaps.first().map(|gap| gap.resume)
    }

    pub fn leave_gap(&mut self, presentation: Presentation, out: &Output, input: &Input) {
        let (at, resume, replaced) = (out.len_bytes(), input.offset(), self.replaced.len());
        let follows_position = std::mem::take(&mut self.has_new_position);
        self.gaps.push(Gap { at, presentation, resume, replaced, follows_position });
    }

    pub fn note_parameter(&mut self, name: &str) {
        self.has_new_position |= name == POSITION;
    }

    pub fn note_replaced(&mut self, name: &str, before: Option<Statement>) {
        if !self.is_empty() {
            self.replaced.push((name.to_owned(), before));
        }
    }

    /// Fills the first gaps. Any that remain are only good for [`Held::rewind`]. Returns the last
    /// position that it has reported.
    pub fn place(
        &mut self,
        outcomes: impl ExactSizeIterator<Item = Outcome>,
        out: &mut Output,
    ) -> Option<Reported> {
        // The statement whose own commit has just failed has a result too, but never had a gap.
        let placed = outcomes.len().min(self.gaps.len());
        if placed == 0 {
            return None;
        }
        let (start, mut reported) = (self.gaps[0].at, None);
        out.split_into(start, &mut self.scratch);
        for (place, outcome) in outcomes.take(placed).enumerate() {
            let (gap, next) = (&self.gaps[place], self.gaps.get(place + 1));
            reported.take_if(|_| gap.follows_position);
            let position = outcome.at.and_then(TrueAt::reported);
            if let Some(position) = position.filter(|&position| reported != Some(position)) {
                out.parameter_status(POSITION, &position.to_string());
                reported = Some(position);
            }
            gap.presentation.write(&outcome, out);
            let end = next.map_or(self.scratch.len_bytes(), |next| next.at - start);
            out.append(&mut self.scratch, gap.at - start..end);
        }
        self.gaps.drain(..placed);
        match self.gaps.first_mut() {
            Some(failed) => failed.at = out.len_bytes(),
            None => self.replaced.clear(),
        }
        reported.filter(|_| !self.has_new_position && self.gaps.is_empty())
    }

    /// Goes back to just after the statement of the first gap, if there is one.
    pub fn rewind(
        &mut self,
        input: &mut Input,
        out: &mut Output,
        session: &mut Session,
    ) -> Option<Flow> {
        let gap = self.gaps.first()?;
        let flow = gap.presentation.flow;
        input.rewind(gap.resume);
        for (name, before) in self.replaced.drain(gap.replaced..).rev() {
            session.replace_statement(&name, before);
        }
        self.discard(out);
        session.forget_reports();
        Some(flow)
    }

    /// Forgets the output from the first gap onward.
    pub fn discard(&mut self, out: &mut Output) {
        if let Some(gap) = self.gaps.first() {
            out.truncate(gap.at);
        }
        self.gaps.clear();
        self.replaced.clear();
    }
}

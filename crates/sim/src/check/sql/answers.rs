//! Checking each response as it reaches its client.

use std::time::Duration;

use daybook_evidence::read_log::Kind;
use daybook_format::Position;

use super::refusals::{SHORTEST_HOLD, is_transient, oldest_named};
use super::transcript::{Known, Sent, Transcript};
use super::views::{BAD_CAST, Sight};
use super::{Ledger, TryId, Wait};
use crate::sql::step::{Change, Step, When, Write};
use crate::sql::views::SECRET;
use crate::sql::{Lines, Response, STALE};

/// However early its statement was sent, a result goes by each `REVOKE` and each move of the horizon
/// that had returned this long before it left. That is the manual's second, on a clock that drifts.
const LONGEST_HOLD: Duration = Duration::from_millis(1050);

pub struct Exchange<'a> {
    pub attempt: TryId,
    pub response: &'a Response,
    pub cancel_after: Option<Duration>,
    pub wait: Wait,
    /// Each of its statements had been prepared before.
    pub is_prepared: bool,
}

/// What one connection has been told.
pub struct Seen {
    pub projection: usize,
    /// `daybook.position`, as a driver has it.
    pub position: Option<Position>,
    /// The highest at which it has written, or read the present.
    pub present: Position,
}

impl Ledger {
    pub fn hear(&mut self, exchange: &Exchange<'_>, seen: &mut Seen) {
        let Exchange { attempt, response, .. } = *exchange;
        let Response { answers, error, position, .. } = response;
        self.exposed_repeats.remove(&attempt.request);
        let (from, error_text) =
            (seen.projection + 1, error.as_ref().map(|it| (&it.code, &it.message)));
        self.dialogue
            .push(format!("{attempt} <- proj{from} at {position:?} {error_text:?} {answers:?}"));
        if exchange.is_prepared {
            let is_whole = self.transcript(attempt).messages == 1;
            let is_whole = is_whole && self.transcript(attempt).ending().is_some();
            self.count(if is_whole { "sql-prepared-whole" } else { "sql-prepared-part" });
        }
        let earlier = seen.position;
        seen.position =
            position.as_ref().map_or(earlier, |text| text.parse().ok().map(Position::new));
        let had_ended = self.has_ended(attempt);
        let checked = self.note_answers(exchange, seen).and_then(|()| match error {
            Some(error) => {
                self.check_error(&error.code, exchange).map_err(|it| format!("{it}: {error:?}"))
            }
            None => self.check_position(attempt, earlier, seen),
        });
        let checked = checked.and_then(|()| match !had_ended && self.has_ended(attempt) {
            true => self.check_acknowledgement(exchange, seen),
            false => Ok(()),
        });
        checked.unwrap_or_else(|wrong| panic!("{attempt}: {wrong}"));
    }

    fn has_ended(&self, attempt: TryId) -> bool {
        matches!(self.transcript(attempt).ending(), Some(Sent { told: Some((Ok(_), _)), .. }))
    }

    fn note_answers(&mut self, exchange: &Exchange<'_>, seen: &Seen) -> Result<(), String> {
        let TryId { request, number } = exchange.attempt;
        let transcript = &mut self.requests[request].tries[number];
        let (role, is_alone) = (transcript.role, transcript.sent.len() == 1);
        let waiting = transcript.sent.iter_mut().filter(|sent| sent.told.is_none());
        for (place, (sent, lines)) in waiting.zip(&exchange.response.answers).enumerate() {
            if let Some(&[began, ended]) = exchange.response.left_at.get(place)
                && sent.step.shows_rows()
            {
                let known_by = |left| {
                    let returned = self.returned.iter().rfind(|it| it.0 + LONGEST_HOLD < left);
                    returned.map_or(Known::default(), |it| it.1)
                };
                sent.known.access = sent.known.access.max(known_by(ended).access);
                // A result whose first rows have left finishes, wherever the horizon moves.
                let horizon = known_by(began).horizon;
                if matches!(sent.step, Step::Select(_, _, When::AsOf(at)) if at < horizon) {
                    sent.known.horizon = sent.known.horizon.max(horizon);
                }
            }
            sent.told = Some((Ok(lines.clone()), self.known.commit));
            if matches!(sent.step, Step::Declare { .. }) {
                transcript.cursor_began = Some(exchange.wait.began);
            }
            *self.counts.entry("sql-answer").or_default() += 1;
            let has_left = self.reads.first_left.is_some_and(|it| it <= sent.known.commit);
            if has_left && is_alone && matches!(sent.step, Step::WhoLooked(_)) {
                *self.counts.entry("sql-old-reads-searched").or_default() += 1;
            }
            if number == 0 && oldest_named(&sent.step).is_some_and(|it| it < sent.known.horizon) {
                return Err(format!("`{}` was answered below the horizon", sent.step.text()));
            }
            if matches!(sent.step, Step::CopyData(..))
                && exchange.cancel_after == Some(Duration::ZERO)
            {
                return Err("a COPY went on after its cancel".into());
            }
            if is_read(&sent.step, lines, number == 0) {
                let at = match sent.step {
                    Step::Select(_, _, When::AsOf(position)) if number == 0 => Some(position),
                    Step::Select(..) | Step::CopyOut(_) if is_alone => seen.position,
                    _ => None,
                };
                self.reads.answered((request, role), exchange.wait, Kind::Read, at);
            }
        }
        Ok(())
    }

    fn check_error(&mut self, code: &str, exchange: &Exchange<'_>) -> Result<(), String> {
        let (attempt, now) = (exchange.attempt, self.known.commit);
        let (known, sent) = (self.known, &mut self.transcript_mut(attempt).sent);
        let place = sent.iter().take_while(|sent| sent.told.is_some()).count();
        if place == sent.len() {
            sent.push(Sent::new(Step::End, known));
        }
        let sent = &self.transcript(attempt).sent;
        if !self.has_cause(code, &sent[place].step, attempt, exchange.wait) {
            return Err(format!("`{}` got {code} without a cause", sent[place].step.text()));
        }
        self.check_quotes_no_hidden_row(&sent[place], exchange)?;
        if !is_transient(code) && code != "YD002" {
            let reader = (attempt.request, self.transcript(attempt).role);
            self.reads.answered(reader, exchange.wait, Kind::Refusal, None);
        }
        self.count(match code {
            "40001" => "sql-conflict",
            "40003" => "sql-in-doubt",
            "42501" => "sql-denied",
            "57014" => "sql-canceled",
            "YD002" => "sql-expired",
            "YD004" => "sql-id-closed",
            STALE => "sql-stale",
            BAD_CAST => "sql-bad-cast",
            _ => "sql-other-error",
        });
        let transcript = self.transcript_mut(attempt);
        let unrun = transcript.sent.split_off(place + 1);
        transcript.unanswered = unrun.iter().map(|sent| sent.step.clone()).collect();
        transcript.sent[place].told = Some((Err(code.into()), now));
        transcript.sent[place].is_late = exchange.wait.lasted >= SHORTEST_HOLD;
        transcript.sent[place].is_cut_short = exchange.response.is_amid_rows;
        self.explain(attempt)?;
        // All that was sent may yet commit.
        if code == "40003" {
            let transcript = self.transcript_mut(attempt);
            transcript.sent[place].told = None;
            transcript.sent.extend(unrun);
        }
        Ok(())
    }

    fn check_quotes_no_hidden_row(
        &self,
        sent: &Sent,
        exchange: &Exchange<'_>,
    ) -> Result<(), String> {
        let (transcript, error) = (self.transcript(exchange.attempt), &exchange.response.error);
        let mut states =
            self.timeline.span(transcript.oldest_access(sent), self.known.commit).iter();
        let is_restricted = states.all(|(_, it)| Sight::of(transcript.role, it).is_restricted);
        match is_restricted && format!("{error:?}").contains(SECRET) {
            true => Err(format!("`{}` showed a restricted reader a value", sent.step.text())),
            false => Ok(()),
        }
    }

    /// Some one position must give every answer so far.
    fn explain(&self, attempt: TryId) -> Result<(), String> {
        let transcript = self.transcript(attempt);
        self.at_some_position(transcript, |at| transcript.replay(&self.timeline, at).map(drop))
    }

    fn at_some_position(
        &self,
        transcript: &Transcript,
        test: impl Fn(Position) -> Result<(), String>,
    ) -> Result<(), String> {
        let (oldest, mut reasons) = (oldest_snapshot(transcript), Vec::new());
        for (since, _) in self.timeline.span(oldest, self.known.commit) {
            let Err(reason) = test(oldest.max(*since)) else { return Ok(()) };
            reasons.push(reason);
        }
        Err(format!("no position gives its answers: {}", reasons.join("; ")))
    }

    /// The last answer must be true at the position that came with it.
    fn check_position(
        &self,
        attempt: TryId,
        earlier: Option<Position>,
        seen: &mut Seen,
    ) -> Result<(), String> {
        self.explain(attempt)?;
        let transcript = self.transcript(attempt);
        let last = &transcript.sent.last().expect("something was sent").step;
        let wrong = || format!("`{}` reported position {:?}", last.text(), seen.position);
        let reported = seen.position.filter(|&it| it <= self.known.commit).ok_or_else(wrong);
        let require = |is_right: bool| if is_right { Ok(()) } else { Err(wrong()) };
        match *last {
            _ if !transcript.is_first => Ok(()),
            Step::LookUpType => require(earlier.is_none() || seen.position == earlier),
            Step::Select(_, _, When::AsOf(position)) => require(reported? == position),
            Step::Select(..) | Step::CopyOut(_) if !transcript.has(Step::writes) => {
                let reported = reported?;
                require(reported >= oldest_snapshot(transcript).max(seen.present))?;
                seen.present = reported;
                transcript.replay(&self.timeline, reported).map(drop)
            }
            Step::Fetch(_) if has_true_cursor(transcript, seen.position) => {
                let is_of_cursor =
                    |step: &Step| matches!(step, Step::Declare { .. } | Step::Fetch(_));
                transcript.replay_only(is_of_cursor, &self.timeline, reported?).map(drop)
            }
            _ => Ok(()),
        }
    }

    /// The client has just been told that its transaction committed.
    fn check_acknowledgement(
        &mut self,
        exchange: &Exchange<'_>,
        seen: &mut Seen,
    ) -> Result<(), String> {
        let Exchange { attempt, wait, .. } = *exchange;
        let (request, transcript) = (&self.requests[attempt.request], self.transcript(attempt));
        if request.has_failed {
            return Err("it succeeded, though an earlier try had failed for good".into());
        }
        let mut known = self.known;
        let outcome = match request.written {
            Some((position, by)) => {
                transcript.replay(&self.timeline, position.previous())?;
                if seen.position != Some(position) && !transcript.builds_index() {
                    return Err(format!(
                        "it committed at {position}, and was told {:?}",
                        seen.position
                    ));
                }
                seen.present = seen.present.max(position);
                if by == attempt.number { "sql-committed" } else { "sql-repeated" }
            }
            None if request.is_in_parts() => {
                self.check_work_is_done(attempt.request)?;
                "sql-work-done"
            }
            None => {
                self.at_some_position(transcript, |at| {
                    let is_idle = transcript.replay(&self.timeline, at)? == *self.timeline.at(at);
                    is_idle.then_some(()).ok_or(format!("at {at} it writes, but it has no entry"))
                })?;
                "sql-wrote-nothing"
            }
        };
        let mut steps = transcript.sent.iter().map(|sent| &sent.step).peekable();
        while let Some(step) = steps.next() {
            match *step {
                _ if steps.peek() == Some(&&Step::RollbackTo) => {}
                Step::Alter(_, Change::Revoke | Change::GiveTo(_)) | Step::SetPolicy(..) => {
                    let position = request.written.map_or(transcript.began.commit, |it| it.0);
                    known.access = known.access.max(position);
                }
                Step::AdvanceHorizon(to) if self.horizon < to => {
                    return Err(format!("the horizon is still at {}", self.horizon));
                }
                Step::AdvanceHorizon(to) => known.horizon = known.horizon.max(to),
                _ => {}
            }
        }
        if (known.access, known.horizon) != (self.known.access, self.known.horizon) {
            self.returned.push((wait.began + wait.lasted, known));
        }
        self.known = known;
        self.count(outcome);
        Ok(())
    }
}

/// The oldest position at which a transaction may be running.
fn oldest_snapshot(transcript: &Transcript) -> Position {
    let floor = |sent: &Sent| match (&sent.step, &sent.told) {
        (Step::Select(_, _, When::AtLeast(token)), _) => *token,
        (Step::Select(_, _, When::Now), Some((Ok(_), _))) if transcript.is_first => {
            transcript.began.commit.max(sent.known.horizon)
        }
        _ => transcript.began.commit,
    };
    transcript.sent.iter().map(floor).max().expect("something was sent")
}

/// Whether the rows of its cursor must be those of the position that came with them. Between two
/// writes, no position may have them, and then none is reported.
fn has_true_cursor(transcript: &Transcript, reported: Option<Position>) -> bool {
    let mut parts = transcript.sent.split(|sent| matches!(sent.step, Step::Declare { .. }));
    let mut writes = || parts.next().is_some_and(|part| part.iter().any(|sent| sent.step.writes()));
    let (before, after) = (writes(), writes());
    !before || transcript.ending().is_some() && (!after || reported.is_some())
}

/// Whether the manual promises a record of this answer. A repeat needs one only for rows.
fn is_read(step: &Step, lines: &Lines, is_first_try: bool) -> bool {
    match step {
        Step::Fetch(_) => false,
        _ if !is_first_try => step.shows_rows() && !lines.is_empty(),
        Step::Declare { .. } | Step::Restore(..) | Step::Write(_, Write::Summarize(_)) => true,
        _ if step.shows_rows() => true,
        Step::Write(_, Write::InsertMissing(_)) => lines[0] != "INSERT 0 2",
        Step::Write(..) | Step::RaiseCharts(_) => lines[0].ends_with(" 0"),
        _ => false,
    }
}

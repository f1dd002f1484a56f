//! The straight path, on which a whole transaction of prepared writes needs no portals and no gaps.
//!
//! The request stays in the input until it has committed. If it leaves this path at any point, its
//! replies are dropped, and the general path reads it from its start. `crates/session/README.md`
//! follows a write along both.

mod request;
mod shadow;

use std::pin::pin;
use std::time::Duration;

use daybook_runtime::timeout_unboxed;
use daybook_session::{Detour, Expected, Outcome, Proposed, Then, is_shadowing};

use self::request::{Item, Request};
use self::shadow::Shadow;
use super::extended::{check_result_formats, read_arguments};
use super::results::Presentation;
use super::{Connection, Flow, Mode, hangup};
use crate::backend::Signal;
use crate::frontend::tag;
use crate::input::Input;
use crate::warmth::warming;

/// How long the rest of a request may take to arrive. Some drivers send each statement by itself,
/// and none of them is owed a reply before its Sync.
const GATHERING: Duration = Duration::from_millis(20);
/// After so many vain passes in a row, a connection tries only one request in so many.
const VAIN_PASSES: u32 = 8;

/// A request whose proposal has been made. The output has its replies, up to the last result.
struct Pass {
    proposed: Proposed,
    last: (Presentation, Outcome),
    len_bytes: usize,
    shadow: Option<Box<Shadow>>,
}

impl Connection {
    /// Call when a request's first message has arrived. Returns whether it has been answered.
    pub(super) async fn serve_straight(&mut self, input: &mut Input) -> bool {
        let mut path = match input.ahead().next().map(|frame| frame.tag) {
            Some(tag::BIND) => self.check_plain(),
            Some(tag::TERMINATE | tag::FLUSH) => return false,
            _ => Err(Detour::Messages),
        };
        if path.is_ok() {
            path = self.commit_straight(input).await;
        }
        self.session.count_request(path);
        self.vain_passes = match path {
            Ok(()) => 0,
            Err(Detour::Work | Detour::Outcome | Detour::Unfinished | Detour::Habit) => {
                self.vain_passes.wrapping_add(1)
            }
            Err(_) => self.vain_passes,
        };
        path.is_ok()
    }

    /// The pattern names every field, so that a new one does not compile until it has been judged.
    fn check_plain(&mut self) -> Result<(), Detour> {
        self.close_ended_portals();
        let Self {
            session,
            out,
            portals,
            mode,
            is_flush_due,
            vain_passes,
            // Its caller has seen to this.
            is_ready: _,
            // These are about reading and sending, which both paths share.
            stream: _,
            stall: _,
            message: _,
            // The pass keeps these up, or has no use for them.
            interrupter: _,
            flow: _,
            reads_in_a_row: _,
            attendee: _,
        } = self;
        session.check_plain()?;
        let is_plain = matches!(mode, Mode::Normal)
            && !*is_flush_due
            && out.is_empty()
            && portals.count() == 0;
        match is_plain {
            true if *vain_passes < VAIN_PASSES || vain_passes.is_multiple_of(VAIN_PASSES) => Ok(()),
            true => Err(Detour::Habit),
            false => Err(Detour::Session),
        }
    }

    async fn commit_straight(&mut self, input: &mut Input) -> Result<(), Detour> {
        let mut found = Request::find(input, &self.session);
        if let Err(Detour::Unfinished) = found {
            Box::pin(self.gather(input)).await;
            found = Request::find(input, &self.session);
        }
        let (request, checkpoint) = (found?, self.session.checkpoint());
        let committed = match self.pass(request, input) {
            Ok(pass) => self.await_ruling(pass, input).await,
            Err(detour) => Err(detour),
        };
        if committed.is_err() {
            self.session.return_to(checkpoint);
            self.out.truncate(0);
        }
        if is_shadowing() {
            self.session.take_records();
        }
        committed
    }

    /// A failure to read is left for the next read to meet.
    async fn gather(&mut self, input: &mut Input) {
        let Self { stream, session, .. } = self;
        let reading = async {
            while matches!(Request::find(input, session), Err(Detour::Unfinished))
                && input.fill(stream, None).await.is_ok()
            {}
        };
        timeout_unboxed(GATHERING, reading).await.unwrap_or_default();
    }

    /// Runs all of the request's statements, and waits for nothing.
    fn pass(&mut self, request: Request<'_>, input: &Input) -> Result<Pass, Detour> {
        let Request { items, len_bytes } = request;
        self.attendee.begin_wait();
        let twin = is_shadowing().then(|| self.twin(items.iter().map(|item| item.name)));
        let (last, earlier) = items.split_last().expect("a request has a statement");
        for item in earlier {
            let (presentation, outcome) = self.run_item(item, Then::More)?;
            self.write_result(&presentation, &outcome);
        }
        let last = self.run_item(last, Then::Sync)?;
        let proposed = self.session.propose_straight()?;
        let shadow =
            twin.and_then(|twin| Shadow::begin(twin, input.copy_ahead(len_bytes), &proposed));
        Ok(Pass { proposed, last, len_bytes, shadow })
    }

    fn run_item(&mut self, item: &Item<'_>, then: Then) -> Result<(Presentation, Outcome), Detour> {
        let Item { statement, arguments: mut fields, is_described, .. } = item.clone();
        let arguments = read_arguments(&mut fields, statement.parameters().len())?;
        let (formats, told) = (fields.formats()?, statement.expected());
        fields.end()?;
        check_result_formats(&formats, &told)?;
        let call = self.session.bind_straight(&statement, &arguments)?;
        if item.has_row_limit && call.returns_rows() {
            return Err(Detour::Messages);
        }
        self.out.signal(Signal::BindComplete);
        let call = call.expecting(if is_described { Expected::Any } else { told });
        let outcome = self.session.execute_straight(call, then)?;
        let statement = is_described.then_some(statement);
        Ok((Presentation { flow: Flow::Extended, formats, is_described, statement }, outcome))
    }

    async fn await_ruling(&mut self, mut pass: Pass, input: &mut Input) -> Result<(), Detour> {
        let ruling = {
            let sent = pin!(pass.proposed.send());
            hangup::watch(&self.stream, &self.interrupter, pin!(warming(None, sent))).await
        };
        let twin = match pass.shadow {
            Some(shadow) => Box::pin(shadow.finish(&ruling)).await,
            None => None,
        };
        self.session.hear_ruling(pass.proposed, ruling)?;
        input.skip(pass.len_bytes);
        self.write_result(&pass.last.0, &pass.last.1);
        self.reads_in_a_row = 0;
        self.ready();
        twin.inspect(|twin| self.assert_same_as(twin));
        Ok(())
    }
}

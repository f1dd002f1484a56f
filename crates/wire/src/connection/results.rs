//! Turning a session's replies into messages.

use std::pin::pin;

use daybook_session::{Column, Outcome, Reply, RowStream, Statement};
use daybook_value::SqlError;

use super::output::Output;
use super::replies::Replies;
use super::{Connection, Flow, SEND_BYTES, hangup};
use crate::Fault;
use crate::backend::Signal;
use crate::frontend::Formats;
use crate::input::Input;

/// How the client asked to see one result.
#[derive(Clone)]
pub struct Presentation {
    pub flow: Flow,
    pub formats: Formats,
    /// The result starts with its description.
    pub is_described: bool,
    /// The prepared statement whose later results may be read by that description.
    pub statement: Option<Statement>,
}

impl Presentation {
    pub const SIMPLE: Self =
        Self { flow: Flow::Simple, formats: Formats::TEXT, is_described: true, statement: None };

    pub fn describe(&self, columns: Option<&[Column]>, out: &mut Output) {
        if self.is_described && (columns.is_some() || self.flow == Flow::Extended) {
            out.description(columns, &self.formats);
            self.statement.iter().for_each(|statement| statement.note_description(columns));
        }
    }

    pub fn write(&self, outcome: &Outcome, out: &mut Replies) {
        outcome.notices.iter().for_each(|notice| out.notice(notice));
        self.describe(outcome.table.as_ref().map(|table| &*table.layout.columns), out);
        outcome.permit.iter().for_each(|permit| out.guard_result(permit));
        if let Some(table) = &outcome.table {
            for row in table.rows.iter() {
                outcome.permit.iter().for_each(|permit| out.guard_row(permit));
                out.data_row(&table.layout, &self.formats, row);
            }
        }
        match &outcome.tag {
            Some(tag) => out.command_complete(tag),
            None => out.signal(Signal::EmptyQuery),
        }
    }
}

impl Connection {
    /// Delivers a whole result, or leaves a slot for it.
    pub(super) async fn deliver(
        &mut self,
        reply: Reply,
        presentation: Presentation,
        input: &Input,
    ) -> Result<(), Fault> {
        self.place_released();
        match reply {
            Reply::Held => {
                // An earlier statement's position must not come after this one's.
                self.report_parameters();
                self.out.hold(presentation, input.offset());
            }
            Reply::Done(outcome) => self.write_result(&presentation, &outcome),
            Reply::Streaming(mut rows) => {
                presentation.describe(Some(&rows.layout().columns), &mut self.out);
                Box::pin(self.stream_rows(&mut rows, &presentation.formats, None)).await?;
            }
            Reply::CopyIn(copy) => Box::pin(self.start_copy_in(*copy, presentation)).await?,
            Reply::CopyOut(copy) => Box::pin(self.copy_out(*copy, &presentation)).await?,
        }
        Ok(())
    }

    pub(super) fn write_result(&mut self, presentation: &Presentation, outcome: &Outcome) {
        // First, so that a driver knows the position by the time it has the result.
        self.report_parameters();
        presentation.write(outcome, &mut self.out);
    }

    /// Sends rows at the pace that the client reads them, until they end or `limit` have gone.
    /// Returns whether they ended.
    pub(super) async fn stream_rows(
        &mut self,
        rows: &mut RowStream,
        formats: &Formats,
        limit: Option<u64>,
    ) -> Result<bool, Fault> {
        self.session.note_rows(rows);
        self.report_parameters();
        rows.notices.drain(..).for_each(|notice| self.out.notice(&notice));
        let (layout, permit) = (rows.layout().clone(), rows.permit().cloned());
        permit.iter().for_each(|permit| self.out.guard_result(permit));
        let mut sent = 0;
        while limit != Some(sent) {
            if rows.is_between_batches() {
                let taken =
                    hangup::watch(&self.stream, &self.interrupter, pin!(rows.next_batch())).await;
                self.session.confirm_rows(taken).await?;
            }
            let Some(row) = rows.next().await? else {
                self.out.command_complete(&rows.tag(sent));
                return Ok(true);
            };
            permit.iter().for_each(|permit| self.out.guard_row(permit));
            self.out.data_row(&layout, formats, row);
            sent += 1;
            self.send_if_full(rows.overdue()).await?;
        }
        self.out.signal(Signal::PortalSuspended);
        Ok(false)
    }

    pub(super) async fn send_if_full(
        &mut self,
        overdue: impl Future<Output = SqlError>,
    ) -> Result<(), Fault> {
        if self.out.len_bytes() > SEND_BYTES {
            self.send_until(overdue).await?;
            // A fast reader of a long result must not keep the thread from other connections.
            daybook_runtime::yield_now().await;
        }
        Ok(())
    }
}

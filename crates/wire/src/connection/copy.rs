//! The COPY sub-protocol.

use std::mem;
use std::pin::pin;

use daybook_session::{Calls, CopyIn, CopyOut, Tag, Then};
use daybook_value::{SqlError, SqlState};

use super::results::Presentation;
use super::{Connection, Flow, Mode, hangup};
use crate::Fault;
use crate::backend::{CopyDirection, Signal};
use crate::frontend::{Fields, tag, violation};
use crate::input::Input;

pub struct Copying {
    pub copy: CopyIn,
    /// The rest of a simple query's script.
    pub later_calls: Calls,
}

impl Connection {
    pub(super) async fn start_copy_in(
        &mut self,
        copy: CopyIn,
        presentation: Presentation,
    ) -> Result<(), Fault> {
        presentation.describe(None, &mut self.out);
        self.out.copy_response(CopyDirection::In, copy.is_binary(), copy.width());
        self.send().await?;
        self.mode = Mode::CopyingIn(Box::new(Copying { copy, later_calls: Default::default() }));
        Ok(())
    }

    pub(super) async fn copy_in(
        &mut self,
        tag: u8,
        mut fields: Fields<'_>,
        input: &Input,
    ) -> Result<(), Fault> {
        let Mode::CopyingIn(mut copying) = mem::replace(&mut self.mode, Mode::Normal) else {
            unreachable!("a COPY message is handled only during a COPY");
        };
        match tag {
            tag::COPY_DATA => copying.copy.push(fields.rest())?,
            // Drivers send these before they can know that the statement is a COPY.
            tag::FLUSH | tag::SYNC => {}
            tag::COPY_DONE => return self.finish_copy_in(*copying, input).await,
            tag::COPY_FAIL => {
                let message = format!("COPY from stdin failed: {}", fields.text()?);
                return Err(SqlError::new(SqlState::QUERY_CANCELED, message).into());
            }
            _ => return Err(Fault::Fatal(violation(format!("message type {tag} during COPY")))),
        }
        self.mode = Mode::CopyingIn(copying);
        Ok(())
    }

    async fn finish_copy_in(&mut self, copying: Copying, input: &Input) -> Result<(), Fault> {
        let Copying { copy, later_calls } = copying;
        let reply = {
            let loaded = pin!(self.session.execute(copy.finish(), Then::More));
            hangup::watch(&self.stream, &self.interrupter, loaded).await?
        };
        let presentation =
            Presentation { flow: self.flow, is_described: false, ..Presentation::SIMPLE };
        self.deliver(reply, presentation, input).await?;
        match self.flow {
            Flow::Simple => self.run_script(later_calls, input).await,
            Flow::Extended => Ok(()),
        }
    }

    pub(super) async fn copy_out(
        &mut self,
        mut copy: CopyOut,
        presentation: &Presentation,
    ) -> Result<(), Fault> {
        presentation.describe(None, &mut self.out);
        self.report_parameters();
        copy.notices().iter().for_each(|notice| self.out.notice(notice));
        self.out.copy_response(CopyDirection::Out, copy.encoder.is_binary(), copy.width());
        let permit = copy.permit().cloned();
        permit.iter().for_each(|permit| self.out.guard_result(permit));
        // Some drivers expect the binary header in the same message as the first row.
        let mut preamble = copy.encoder.header();
        if !copy.encoder.is_binary() && !preamble.is_empty() {
            self.out.copy_data(|out| out.append(&mut preamble));
        }
        let mut sent = 0;
        loop {
            let Some(rows) =
                hangup::watch(&self.stream, &self.interrupter, pin!(copy.next())).await?
            else {
                break;
            };
            permit.iter().for_each(|permit| self.out.guard_row(permit));
            for row in rows {
                self.out.copy_data(|out| {
                    if sent == 0 {
                        out.append(&mut preamble);
                    }
                    out.extend_from_slice(row);
                });
                sent += 1;
            }
            self.send_if_full(copy.overdue()).await?;
        }
        preamble.extend_from_slice(copy.encoder.trailer());
        if !preamble.is_empty() {
            self.out.copy_data(|out| out.append(&mut preamble));
        }
        self.out.signal(Signal::CopyDone);
        self.out.command_complete(&Tag::counted("COPY", sent));
        Ok(())
    }
}

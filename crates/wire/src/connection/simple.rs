//! The simple query protocol: a script of statements, with results in text.

use std::pin::pin;

use daybook_session::Calls;

use super::results::Presentation;
use super::{Connection, HOLD_BYTES, Mode, hangup};
use crate::Fault;
use crate::backend::Signal;
use crate::frontend::Fields;
use crate::input::Input;

impl Connection {
    pub(super) async fn query(
        &mut self,
        mut fields: Fields<'_>,
        input: &Input,
    ) -> Result<(), Fault> {
        let sql = fields.text()?;
        fields.end()?;
        self.replace_statement("", None);
        let calls =
            hangup::watch(&self.stream, &self.interrupter, pin!(self.session.begin_script(sql)))
                .await;
        if calls.is_empty() {
            self.out.signal(Signal::EmptyQuery);
        } else {
            self.portals.close("");
        }
        self.run_script(calls, input).await
    }

    /// Runs to the end of the script, or to a COPY that waits for the client's data.
    pub(super) async fn run_script(
        &mut self,
        mut calls: Calls,
        input: &Input,
    ) -> Result<(), Fault> {
        while let Some((call, then)) = calls.take_next()? {
            tokio::task::consume_budget().await;
            self.session.check_ends_no_result(&call).await.map_err(Fault::Fatal)?;
            let reply = self.execute_call(call, then).await?;
            self.deliver(reply, Presentation::SIMPLE, input).await?;
            if let Mode::CopyingIn(copying) = &mut self.mode {
                copying.later_calls = calls;
                return Ok(());
            }
            if !calls.is_empty() && self.out.len_bytes() > HOLD_BYTES {
                self.send().await?;
            }
        }
        self.sync().await
    }
}

//! Whole requests in one call, for code in the same process.

use daybook_value::{Result, SqlError, SqlState, Type};

use super::{Calls, Freshness, Session};
use crate::witness::Refused;
use crate::{Argument, Call, Outcome, Reply};

impl Session {
    /// Runs a script, as a simple query does, and returns each statement's whole result.
    pub async fn query(&mut self, script: &str) -> Result<Vec<Outcome>> {
        self.forget_cancel();
        let calls = self.begin_script(script).await;
        self.request(calls).await
    }

    /// Runs one statement, with its arguments in text form.
    pub async fn query_with(&mut self, sql: &str, arguments: &[Option<&str>]) -> Result<Outcome> {
        let call = self.bind_text(sql, &[], arguments).await;
        let error = call.as_ref().err().cloned();
        Ok(self.request(Calls::of(Vec::from_iter(call), error)).await?.pop().unwrap_or_default())
    }

    pub(super) async fn bind_text<'a>(
        &mut self,
        sql: &str,
        types: &[Type],
        arguments: &[Option<&'a str>],
    ) -> Result<Call> {
        self.forget_cancel();
        // The protocol cannot carry one, but JSON can.
        if arguments.iter().flatten().chain([&sql]).any(|text| text.contains('\0')) {
            self.at_fault = Some(Refused::text(sql));
            let message = "invalid byte sequence for encoding \"UTF8\": 0x00";
            return Err(SqlError::new(SqlState::CHARACTER_NOT_IN_REPERTOIRE, message));
        }
        let statement = self.prepare(sql, types, Freshness::Local).await?;
        let (given, needed) = (arguments.len(), statement.parameters().len());
        if given != needed {
            return Err(SqlError::syntax(format!("{given} arguments for {needed} parameters")));
        }
        let as_sent =
            |it: &Option<&'a str>| it.map_or(Argument::Null, |it| Argument::Text(it.as_bytes()));
        self.bind(statement, &arguments.iter().map(as_sent).collect::<Vec<_>>()).await
    }

    async fn request(&mut self, calls: Calls) -> Result<Vec<Outcome>> {
        let mut outcomes = Vec::new();
        let ended = self.run_all(calls, &mut outcomes).await;
        let told = match self.finish_output(ended).await {
            // There is no connection to end.
            (Ok(()), Err(error)) => Err(self.abort(error).await),
            (told, recorded) => recorded.and(told),
        };
        let mut released = std::mem::take(&mut self.released).into_iter();
        self.rest();
        told.map(|()| {
            outcomes.into_iter().filter_map(|it| it.or_else(|| released.next())).collect()
        })
    }

    /// `None` stands for a result that is held.
    async fn run_all(
        &mut self,
        mut calls: Calls,
        outcomes: &mut Vec<Option<Outcome>>,
    ) -> Result<()> {
        while let Some((call, then)) = calls.take_next()? {
            outcomes.push(match self.execute(call, then).await? {
                Reply::Done(outcome) => Some(outcome),
                Reply::Held => None,
                Reply::Streaming(mut rows) => Some(rows.collect(u64::MAX).await?),
                Reply::CopyIn(_) | Reply::CopyOut(_) => {
                    return Err(SqlError::unsupported("COPY without a connection"));
                }
            });
        }
        self.sync().await
    }
}

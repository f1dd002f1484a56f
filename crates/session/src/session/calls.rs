//! The order of a request's steps, for the server, the simulator and code in the same process.

use std::vec;

use daybook_value::{Result, SqlError};

use super::{Session, Then};
use crate::Call;

/// What is left of a request.
#[derive(Default)]
pub struct Calls {
    calls: vec::IntoIter<Call>,
    /// It follows them, if the rest of a script could not be parsed.
    error: Option<SqlError>,
}

impl Calls {
    pub(super) fn of(calls: Vec<Call>, error: Option<SqlError>) -> Self {
        Self { calls: calls.into_iter(), error }
    }

    pub fn is_empty(&self) -> bool {
        self.calls.len() == 0 && self.error.is_none()
    }

    /// The arguments of the next [`Session::execute`].
    pub fn take_next(&mut self) -> Result<Option<(Call, Then)>> {
        match self.calls.next() {
            Some(call) => Ok(Some((call, if self.is_empty() { Then::Sync } else { Then::More }))),
            None => self.error.take().map_or(Ok(None), Err),
        }
    }
}

impl Session {
    /// Starts on a simple query.
    pub async fn begin_script(&mut self, script: &str) -> Calls {
        self.note_script(script);
        match self.parse_script(script).await {
            Ok(calls) => Calls::of(calls, None),
            Err(error) => Calls::of(self.leading_savepoints(script), Some(error)),
        }
    }

    /// Readies all output for a client that has nothing more in flight, given how its calls have
    /// ended. The first error follows the released results. After the second, none of them may leave.
    pub async fn finish_output(&mut self, ended: Result<()>) -> (Result<()>, Result<()>) {
        let released = match ended {
            Ok(()) => self.release_for_output().await,
            failed => failed,
        };
        let told = match released {
            Ok(()) => Ok(()),
            Err(error) => Err(self.abort(error).await),
        };
        (told, self.wait_for_records().await)
    }
}

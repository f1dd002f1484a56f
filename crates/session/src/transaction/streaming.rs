//! Long queries inside a transaction. Their rows are not kept: a digest stands for them.

use daybook_value::Result;

use super::run::Run;
use super::{Effect, Work};
use crate::RowStream;
use crate::job::{Job, Long};
use crate::plans::Plan;
use crate::stream::{self, Rest, Start};

/// A query that has the run, and is sending its rows to the client.
pub struct Streaming {
    query: Long<(Run, u128)>,
    rest: Option<Rest>,
    /// Its place among the steps.
    place: usize,
}

impl Work {
    /// A result that turns out to be short is an ordinary one, and can still be replaced.
    pub(super) async fn start_stream(&mut self, job: &Job) -> Result<(Effect, Option<RowStream>)> {
        let (_, planned) = self.current().query(job)?;
        let Plan::Read(plan) = &planned.plan else { unreachable!("only queries stream") };
        let run = self.run.take().expect("a run has begun");
        let position = run.position();
        let (mut sender, receiver) = stream::channel(job);
        let moved = job.clone();
        let query = Long::start(&job.caller, move || {
            let (digest, result) = run.stream(&moved, &mut |row| sender.push(row));
            sender.finish(result);
            (run, digest)
        });
        let (query, layout) = (query.await?, job.layout(&planned));
        let whole = match receiver.start(&layout, plan.command()).await {
            Ok(Start::Long(rows)) => {
                self.streaming =
                    Some(Streaming { query, rest: rows.rest(), place: self.steps.len() });
                self.position = Some(position);
                return Ok((Effect::of_stream(0), Some(rows)));
            }
            Ok(Start::Whole(rows)) => Ok(rows),
            Err(error) => Err(error),
        };
        self.run = Some(query.finish().await?.0);
        Ok((plan.outcome(layout, whole?).into(), None))
    }

    /// Waits for a streaming query to end, and takes the run back.
    pub(super) async fn reclaim(&mut self) -> Result<()> {
        let Some(Streaming { query, rest, place }) = self.streaming.take() else { return Ok(()) };
        if let Some(rest) = rest {
            rest.hurry().await;
        }
        let (run, digest) = query.finish().await?;
        // If the step was dropped unseen, the run is ahead of the steps and must be made again.
        if let Some(step) = self.steps.get_mut(place) {
            step.result = Ok(Effect::of_stream(digest));
            self.run = Some(run);
        }
        Ok(())
    }
}

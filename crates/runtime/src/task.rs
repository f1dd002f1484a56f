//! Tasks, threads, and the ways to wait for them.

use std::future::{pending, poll_fn};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use pin_project_lite::pin_project;
use tokio::sync::oneshot;

use crate::{Instant, Runtime, Work, with};

pub fn spawn(task: impl Future<Output = ()> + Send + 'static) {
    with(|runtime| runtime.spawn(Box::pin(task)));
}

/// Runs work that may block, where it delays no task.
pub fn spawn_blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Job<T> {
    Job::start(work, |runtime, work| runtime.spawn_thread(None, work))
}

/// The same for work that may [`crate::give_way`].
pub fn spawn_yielding<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> Job<T> {
    Job::start(work, |runtime, work| runtime.spawn_yielding(work))
}

/// The same for work that lasts long, on a thread of that name.
pub fn spawn_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> T + Send + 'static,
) -> Job<T> {
    Job::start(work, |runtime, work| runtime.spawn_thread(Some(name), work))
}

/// The result of work on another thread, which goes on if this is dropped.
pub struct Job<T>(oneshot::Receiver<Result<T, JobFailed>>);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum JobFailed {
    #[error("it panicked: {0}")]
    Panicked(String),
    #[error("the process is ending")]
    NeverRun,
}

impl<T: Send + 'static> Job<T> {
    fn start(
        work: impl FnOnce() -> T + Send + 'static,
        spawn: impl FnOnce(&dyn Runtime, Work),
    ) -> Self {
        let (sender, receiver) = oneshot::channel();
        let work: Work = Box::new(move || {
            _ = sender.send(catch_unwind(AssertUnwindSafe(work)).map_err(|panic| {
                let text = panic.downcast_ref::<String>().map(String::as_str);
                JobFailed::Panicked(text.or(panic.downcast_ref().copied()).unwrap_or("").into())
            }));
        });
        with(|runtime| spawn(runtime, work));
        Self(receiver)
    }
}

impl<T> Future for Job<T> {
    type Output = Result<T, JobFailed>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map(|sent| sent.unwrap_or(Err(JobFailed::NeverRun)))
    }
}

/// Blocks this thread until the future ends.
pub fn block_on<F: Future>(future: F) -> F::Output {
    block(future, None).expect("a wait with no limit ends with its future")
}

/// The same, with `None` if the limit comes first.
pub fn block_at_most<F: Future>(limit: Duration, future: F) -> Option<F::Output> {
    block(future, Some(Instant::now() + limit))
}

pub fn block_for(time: Duration) {
    block_at_most(time, pending::<()>());
}

fn block<F: Future>(future: F, until: Option<Instant>) -> Option<F::Output> {
    let (mut future, mut output) = (pin!(future), None);
    let keep = poll_fn(|context| future.as_mut().poll(context).map(|it| output = Some(it)));
    with(|runtime| runtime.block(pin!(keep), until));
    output
}

/// Whether work may be split among the threads of a pool. If not, its caller does it all.
pub fn is_parallel() -> bool {
    with(|runtime| runtime.is_parallel())
}

/// Lets other tasks run. Outside tokio, its own only asks to be polled again.
pub async fn yield_now() {
    tokio::task::yield_now().await;
}

/// For a future that seldom has work, and shares its task with one that often does. The other's wakes
/// then do not poll it.
pub async fn only_when_woken<F: Future>(future: F) -> F::Output {
    FuturesUnordered::from_iter([future]).next().await.expect("the set has one future")
}

/// The output of whichever ends first, and of `preferred` if both have.
pub fn first<T>(
    preferred: impl Future<Output = T>,
    other: impl Future<Output = T>,
) -> impl Future<Output = T> {
    First { preferred, other }
}

pin_project! {
    /// An `async fn` would hold each future twice.
    struct First<A, B> {
        #[pin]
        preferred: A,
        #[pin]
        other: B,
    }
}

impl<A: Future, B: Future<Output = A::Output>> Future for First<A, B> {
    type Output = A::Output;

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        match this.preferred.poll(context) {
            Poll::Pending => this.other.poll(context),
            ready => ready,
        }
    }
}

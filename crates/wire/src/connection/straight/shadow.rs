//! In debug builds and the simulator, the general path shadows each straight request, or else this
//! panics.
//!
//! A twin of the connection reads the same bytes, on the same snapshot and with no effects. It must
//! make the same proposal, which is compared before that is sent. It is then given the real verdict,
//! and must end with the same replies, records of reads and session.

use std::pin::Pin;
use std::sync::Arc;

use daybook_session::{Proposed, Rehearsal, Ruling, is_transient};
use futures_util::FutureExt;
use tokio::io::Empty;

use crate::Fault;
use crate::attendance::{Attendance, Attendee};
use crate::connection::Connection;
use crate::input::{Input, MAX_MESSAGE_BYTES};
use crate::stream::{Stream, Transport};

type Twin = Box<Connection>;

/// A twin that waits for its verdict.
pub struct Shadow {
    serving: Pin<Box<dyn Future<Output = Result<Twin, Fault>> + Send>>,
    rehearsal: Rehearsal,
}

impl Transport for Empty {
    fn is_closed(&self) -> bool {
        false
    }
}

impl Shadow {
    /// `None` if the two may rightly differ.
    #[cold]
    pub fn begin(mut twin: Twin, mut input: Input, proposed: &Proposed) -> Option<Box<Self>> {
        let mut rehearsal = twin.session.rehearse(proposed)?;
        let mut serving = Box::pin(async move {
            while let Some(frame) = input.next_within(MAX_MESSAGE_BYTES)? {
                twin.handle(frame.tag, input.fields(&frame), &input).await?;
            }
            Ok(twin)
        });
        match serving.as_mut().now_or_never() {
            None => {}
            // A disk may fail the second time that it is read.
            Some(Err(Fault::Statement(error))) if is_transient(&error) => return None,
            Some(ended) => panic!("the general path would end with {:?}", ended.err()),
        }
        let (straight, general) = rehearsal.proposals();
        assert_eq!(Some(straight), general.as_ref(), "the general path would propose otherwise");
        Some(Box::new(Self { serving, rehearsal }))
    }

    /// `None` unless it has committed. After any other ruling, the general path takes over anyway.
    pub async fn finish(self, ruling: &Ruling) -> Option<Twin> {
        let &Ruling::Committed(position, time) = ruling else { return None };
        self.rehearsal.commit(position, time);
        Some(self.serving.await.expect("the general path gives no error after this commit"))
    }
}

impl Connection {
    /// It has only the statements with these names.
    #[cold]
    pub(super) fn twin<'a>(&self, names: impl Iterator<Item = &'a str>) -> Twin {
        let attendee = Arc::new(Attendee::new(Arc::new(Attendance::new())));
        let stream = Stream::Local(Box::new(tokio::io::empty()));
        Box::new(Self::new(stream, self.session.twin(names), attendee))
    }

    /// Call once both have answered the request.
    #[cold]
    pub(super) fn assert_same_as(&self, twin: &Self) {
        let replies = |it: &Self| it.out.bytes().escape_ascii().to_string();
        assert_eq!(replies(self), replies(twin), "the general path would reply otherwise");
        let [own, other] = [self, twin].map(|it| it.session.take_records());
        assert_eq!(own, other, "the general path would record other reads");
        let [own, other] = [self, twin].map(|it| it.session.describe_state());
        assert_eq!(own, other, "the general path would leave another session");
        assert_eq!(self.session.check_plain(), Ok(()), "a commit leaves its session plain");
    }
}

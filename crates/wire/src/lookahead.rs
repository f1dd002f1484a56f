//! Waiting for the message that says what the one before it means.
//!
//! An Execute stands alone if Sync follows, and Parse and Describe look ahead too. Where a read of
//! the socket happens to end must not decide that.

use std::time::Duration;

use daybook_runtime::timeout_unboxed;
use tokio::io::AsyncRead;

use crate::frontend::tag;
use crate::input::{Input, Offset};

/// A client that wants an answer sends Flush or Sync. One that sends nothing is served after this.
const PATIENCE: Duration = Duration::from_secs(1);
/// These messages hold only a name. Room must be made before a long one is read.
const LONGEST_BYTES: usize = 64 << 10;

pub fn is_undecided(input: &Input) -> bool {
    let mut whole = input.ahead().map(|frame| frame.tag);
    match (whole.next(), whole.next()) {
        (Some(tag::PARSE | tag::DESCRIBE | tag::EXECUTE), None) => matches!(
            input.unfinished_tag(),
            None | Some(tag::DESCRIBE | tag::EXECUTE | tag::SYNC | tag::FLUSH)
        ),
        (Some(tag::EXECUTE), Some(tag::FLUSH)) => {
            whole.next().is_none() && input.unfinished_tag() == Some(tag::SYNC)
        }
        _ => false,
    }
}

/// A failure to read is left for the next read to meet.
pub async fn read_on(
    input: &mut Input,
    stream: &mut (impl AsyncRead + Unpin),
    keep: Option<Offset>,
) {
    let may_read = |input: &Input| is_undecided(input) && input.unfinished_bytes() <= LONGEST_BYTES;
    let reading = async { while may_read(input) && input.fill(stream, keep).await.is_ok() {} };
    timeout_unboxed(PATIENCE, reading).await.unwrap_or_default();
}

#[cfg(test)]
mod tests {
    use tokio::io::AsyncReadExt;

    use super::*;

    #[tokio::test]
    async fn a_sync_is_seen_wherever_a_read_ends() {
        let (execute, sync) = (b"E\0\0\0\x09\0\0\0\0\0", b"S\0\0\0\x04");
        let bytes = [&execute[..], sync].concat();
        for cut in execute.len()..bytes.len() {
            let (mut input, mut stream) = (Input::new(), bytes[..cut].chain(&bytes[cut..]));
            input.fill(&mut stream, None).await.unwrap();
            assert_eq!(input.ahead().count(), 1);
            read_on(&mut input, &mut stream, None).await;
            assert_eq!(Vec::from_iter(input.ahead().map(|it| it.tag)), [tag::EXECUTE, tag::SYNC]);
        }
    }
}

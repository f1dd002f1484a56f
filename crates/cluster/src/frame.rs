//! Frames: a little-endian `u32` length, then that many bytes of a postcard message.
//! An empty frame only shows that the sender is alive.

use std::io;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use daybook_format::codec::extend_with_room;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

/// Well above the largest entry, or a window of ordinary ones.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

pub(crate) const HEADER_BYTES: usize = 4;
const READ_BYTES: usize = 64 << 10;

pub(crate) const EMPTY: [u8; HEADER_BYTES] = [0; HEADER_BYTES];

/// Appends one frame to `out`.
pub fn put(out: &mut Vec<u8>, message: &impl Serialize) {
    let start = out.len();
    out.extend_from_slice(&EMPTY);
    postcard::to_io(message, Roomy(out)).expect("a message encodes");
    let length = u32::try_from(out.len() - start - HEADER_BYTES).expect("a frame is under 4 GiB");
    out[start..][..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
}

struct Roomy<'a>(&'a mut Vec<u8>);

impl io::Write for Roomy<'_> {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        extend_with_room(self.0, bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn decode<T: DeserializeOwned>(frame: &[u8]) -> io::Result<T> {
    postcard::from_bytes(frame).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
}

/// Writes one frame and flushes it.
pub async fn send(
    stream: &mut (impl AsyncWrite + Unpin),
    message: &impl Serialize,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    put(&mut bytes, message);
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// Reads one frame of at most `limit` bytes, and nothing after it.
pub async fn receive<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
    limit: usize,
) -> io::Result<T> {
    let mut frame = vec![0; checked_length(stream.read_u32_le().await?, limit)?];
    stream.read_exact(&mut frame).await?;
    decode(&frame)
}

fn checked_length(length: u32, limit: usize) -> io::Result<usize> {
    let length = length as usize;
    if length > limit {
        let reason = format!("a frame of {length} bytes passes the limit of {limit}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    }
    Ok(length)
}

/// Cuts a stream into frames, reading many at a time.
#[derive(Default)]
pub(crate) struct Splitter(BytesMut);

impl Splitter {
    /// Reads whatever has arrived, and returns how many bytes that was.
    pub async fn fill(&mut self, stream: &mut (impl AsyncRead + Unpin)) -> io::Result<usize> {
        if self.0.capacity() - self.0.len() < READ_BYTES / 4 {
            self.0.reserve(READ_BYTES);
        }
        // TLS goes on for as long as there is room, and a large frame has a great deal.
        match stream.read_buf(&mut (&mut self.0).limit(4 * READ_BYTES)).await? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            length => Ok(length),
        }
    }

    /// The length of the frame that is arriving, once that is known.
    pub fn next_length(&self) -> Option<usize> {
        self.0.first_chunk().map(|header| u32::from_le_bytes(*header) as usize)
    }

    pub fn next(&mut self) -> io::Result<Option<Bytes>> {
        let Some(header) = self.0.first_chunk() else { return Ok(None) };
        let length = checked_length(u32::from_le_bytes(*header), MAX_FRAME_BYTES)?;
        if self.0.len() < HEADER_BYTES + length {
            // With room for `fill` after it, which would otherwise copy the frame to make some.
            self.0.reserve(HEADER_BYTES + length - self.0.len() + READ_BYTES / 4);
            return Ok(None);
        }
        self.0.advance(HEADER_BYTES);
        Ok(Some(self.0.split_to(length).freeze()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_large_frame_is_read_in_short_steps_and_never_moved() {
        let mut sent = Vec::new();
        put(&mut sent, &Bytes::from(vec![7; 4 << 20]));
        let (mut stream, mut frames, mut places) = (&sent[..], Splitter::default(), Vec::new());
        let frame = loop {
            assert!(frames.fill(&mut stream).await.unwrap() <= 4 * READ_BYTES);
            match frames.next().unwrap() {
                Some(frame) => break frame,
                None => places.push(frames.0[HEADER_BYTES..].as_ptr()),
            }
        };
        assert_eq!(frame, sent[HEADER_BYTES..]);
        assert!(places.iter().all(|&place| place == frame.as_ptr()));
    }
}

//! An id is reserved for the try that has been given an error which it can go on from.
//!
//! Reserving and freeing are marks with keys of their own, numbered from 0. A try depends only on
//! the first key that is missing, so its own mark is no conflict, and any other try's is.

use std::time::Duration;

use daybook_store::Reader;
use daybook_value::{Result, SqlError, SqlState};

use super::record::{self, Kind};
use super::{Fingerprint, Record};

#[derive(Clone, Copy, Debug, Default)]
pub struct Marks {
    /// Also the number of the first missing key.
    pub count: u32,
    /// What the last one says.
    pub is_reserved: bool,
}

impl Marks {
    /// No id has a zero byte.
    pub fn key(request: &[u8], number: u32) -> Vec<u8> {
        [request, &[0], &number.to_be_bytes()].concat()
    }

    /// The value that reserves an id, for a try that began with this statement. A projection of
    /// 0.4.0 answers from it as from a record, and so neither resumes that try nor commits another.
    pub fn reserving(first: Fingerprint) -> Vec<u8> {
        let message = "the request id is reserved for another try, and this projection is too old \
                       to close it";
        let error = SqlError::new(SqlState::WAIT_LIMIT, message)
            .with_hint("Nothing was written. Retry, or use another projection.");
        Record::refusing(first, error).encode_as(Kind::Reservation)
    }

    pub fn freeing() -> Vec<u8> {
        record::encode_release()
    }

    /// The keys to delete now that `key` has expired. [`Marks::find`] stops at a missing number,
    /// so a request's marks go together, with the last.
    pub fn expired_with(reader: &dyn Reader, key: &[u8]) -> Result<Vec<Vec<u8>>> {
        let Some((request, number)) = Self::split(key) else { return Ok(vec![key.to_vec()]) };
        let is_last = reader.get(&Self::key(request, number + 1))?.is_none();
        Ok((0..=number).take_while(|_| is_last).map(|it| Self::key(request, it)).collect())
    }

    fn split(key: &[u8]) -> Option<(&[u8], u32)> {
        let (rest, number) = key.split_last_chunk()?;
        let request = rest.strip_suffix(&[0]).filter(|request| request.len() > super::ID_OFFSET)?;
        Some((request, u32::from_be_bytes(*number)))
    }

    pub(super) fn find(reader: &dyn Reader, request: &[u8], lifetime: Duration) -> Result<Self> {
        let mut marks = Self::default();
        while let key = Self::key(request, marks.count)
            && let Some(mark) = reader.get(&key)?
        {
            let stamp = super::stamp_unless_expired(reader, &key, mark.position, lifetime)?;
            marks.is_reserved = stamp.is_some() && !record::is_release(&mark.value);
            marks.count += 1;
        }
        Ok(marks)
    }
}

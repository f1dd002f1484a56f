//! The errors that have left while their request could still go on.
//!
//! They have keys of their own, numbered from 0. A try depends only on the first that is free, so
//! its own refusals are no conflict, and any other try's is.

use std::time::Duration;

use daybook_format::Position;
use daybook_store::Reader;
use daybook_value::{Result, SqlError};
use serde::{Deserialize, Serialize};

use super::{Fingerprint, Identity, Record, Stored};

/// An error from a savepoint, or from before the first write. No try that began before it may
/// commit, and each later one gets it at that statement.
#[derive(Serialize, Deserialize)]
pub struct Refusal {
    /// How many of the application's statements came before.
    pub place: usize,
    pub statement: Identity,
    pub error: SqlError,
    /// Of its statement. Versions before 4 had neither this nor what follows.
    #[serde(skip)]
    pub shape: Option<Fingerprint>,
    /// Where the error and the results before it are true.
    #[serde(skip)]
    pub read_at: Option<Position>,
    /// Those results, since its try's refusal before it. Invariant: their places rise.
    #[serde(skip)]
    pub answers: Vec<Answer>,
    /// The place of each statement before it that timed out or was refused a lock, and was not sent
    /// again at once. Those take up no place.
    #[serde(skip)]
    pub skips: Vec<usize>,
    /// Whether those are known. 0.4.0 did not store them.
    #[serde(skip)]
    pub has_skips: bool,
}

/// A result that a try was given on its way to a [`Refusal`].
#[derive(Clone, Serialize, Deserialize)]
pub struct Answer {
    pub place: usize,
    pub statement: Identity,
    pub result: Fingerprint,
}

#[derive(Default)]
pub struct Refusals {
    /// Those since the last withdrawal.
    pub standing: Vec<Refusal>,
    /// The number of the first free key.
    pub next: u32,
    /// The record of a try that left off, once another has gone on from it, and its position.
    pub resumed: Option<(Record, Position)>,
}

impl Refusals {
    /// No id has a zero byte.
    pub fn key(request: &[u8], number: u32) -> Vec<u8> {
        [request, &[0], &number.to_be_bytes()].concat()
    }

    /// The keys to delete now that `key` has expired. [`Refusals::find`] stops at a missing number,
    /// so a request's refusals go together, with the last.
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

    /// The answers to the statement that has so many before it, the latest first.
    pub fn answers_at(&self, place: usize) -> impl Iterator<Item = &Answer> {
        self.standing.iter().rev().filter_map(move |Refusal { answers, .. }| {
            answers.binary_search_by_key(&place, |it| it.place).ok().map(|found| &answers[found])
        })
    }

    /// Also gives the record of a try that has left off since, and its position.
    pub(super) fn find(
        reader: &dyn Reader,
        request: &[u8],
        lifetime: Duration,
    ) -> Result<(Self, Option<(Record, Position)>)> {
        let (mut found, mut left_off) = (Self::default(), None);
        while let key = Self::key(request, found.next)
            && reader.get(&key)?.is_some()
        {
            let before = left_off.take();
            match super::find(reader, &key, lifetime)? {
                Some((Stored::LeftOff(record), at)) => left_off = Some((record, at)),
                Some((Stored::Resumption, _)) => found.resumed = before.or(found.resumed),
                Some((Stored::Refusal(refusal), _)) => found.standing.push(refusal),
                _ => (found.standing, found.resumed) = (Vec::new(), None),
            }
            found.next += 1;
        }
        Ok((found, left_off))
    }
}

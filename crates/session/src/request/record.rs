//! What is stored under a request id, and its bytes.

use std::vec;

use daybook_format::{DecodeError, Position};
use daybook_value::{Result, SqlError, SqlState, Type};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Fingerprint;
use super::circumstances::Circumstances;
use super::effect::{StoredEffect, Wording};
use crate::job::Job;
use crate::permit::Grounds;
use crate::transaction::Effect;

const VERSION: u8 = 4;
/// The record of a few writes fits.
const USUAL_BYTES: usize = 256;

/// The byte after the version. 0.4.0 also reserved an id with 1 and 4.
#[derive(Clone, Copy)]
pub(super) enum Kind {
    Outcome = 0,
    Release = 2,
    Reservation = 3,
}

/// What follows a record.
#[derive(Default, Serialize, Deserialize)]
struct Additions {
    read_at: Option<Position>,
    /// For each step.
    relations: Vec<Option<Vec<Relied>>>,
    /// Always zero.
    unused: [u8; 2],
}

/// A table or a view that a statement read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Relied {
    pub id: u32,
    /// The view that names it, unless the statement does.
    pub through: Option<u32>,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    /// Every statement that was answered, but for commands about savepoints.
    pub steps: Vec<Recorded>,
    /// An error that no step has, such as the commit's.
    pub error: Option<SqlError>,
    /// Its acknowledgement waited for more than its entry, so a repeat's must too.
    pub has_follow_up: bool,
    /// The table and the index of each build that it left. Versions 1 and 2 did not say.
    pub builds: Option<Vec<(u32, u32)>>,
    /// Where its results are true, if its entry was committed without checking them.
    #[serde(skip)]
    pub read_at: Option<Position>,
    /// It is of version 1 or 2, and does not say which of its writes `ROLLBACK TO` undid.
    #[serde(skip)]
    pub is_ambiguous: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Identity {
    fingerprint: Fingerprint,
    /// That from before its arguments were read, if it is another.
    as_given: Option<Fingerprint>,
    /// The types that its arguments were read as.
    pub argument_types: Vec<Type>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Recorded {
    pub statement: Identity,
    /// For a statement that succeeded, so that it is known without its arguments. For one that
    /// failed before it had any, its text.
    pub shape: Option<Fingerprint>,
    pub part: Part,
    pub result: Result<StoredEffect>,
    pub wording: Wording,
    /// All that it may show, if that is known.
    #[serde(skip)]
    pub relations: Option<Vec<Relied>>,
    /// `None` before 0.6.0, and if it shows no row or had no plan.
    #[serde(skip)]
    pub grounds: Option<Grounds>,
    /// `None` before 0.5.0.
    #[serde(skip)]
    pub(super) circumstances: Option<Circumstances>,
    #[serde(skip, default = "version")]
    pub(super) version: u8,
}

fn version() -> u8 {
    VERSION
}

/// What a statement is to its transaction. Two tries are the same if they keep the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    Kept,
    /// By `ROLLBACK TO`.
    Undone,
    /// One of the two, or a command about a savepoint. Versions 1 and 2 did not say what
    /// `ROLLBACK TO` undid, so a repeat must then send the same such commands too.
    Either,
    /// A driver's own query, or an error that is no outcome. A repeat need not send it.
    Aside,
    /// The same, for the rows or the error of a query `AS OF` this position.
    Past(Position),
}

impl Identity {
    /// Call it once the job has run, and so has read its arguments.
    pub fn of(job: &Job, as_given: Fingerprint) -> Self {
        let argument_types = job.call.arguments.types_to_record();
        let is_converted =
            !argument_types.is_empty() && argument_types != job.call.arguments.given().0;
        let as_read = is_converted.then(|| Fingerprint::read_as(job, &argument_types));
        let fingerprint = as_read.flatten().unwrap_or(as_given);
        Self {
            fingerprint,
            as_given: (as_given != fingerprint).then_some(as_given),
            argument_types,
        }
    }

    pub fn fits(&self, job: &Job, as_given: Fingerprint) -> bool {
        // The first try may have had literals, or be older than recorded types.
        let prepared = job.call.statement.parameters();
        let has_types = self.argument_types.len() == prepared.len();
        let types = if has_types { &self.argument_types } else { prepared };
        self.fingerprint == as_given
            || self.as_given == Some(as_given)
            || Fingerprint::read_whole_as(job, types) == Some(self.fingerprint)
    }
}

impl Recorded {
    pub fn new(
        job: &Job,
        as_given: Fingerprint,
        part: Part,
        result: Result<&Effect, &SqlError>,
    ) -> Self {
        Self {
            statement: Identity::of(job, as_given),
            shape: result.ok().and_then(|_| Fingerprint::shape_of(job)),
            part,
            result: result.map(StoredEffect::new).map_err(Clone::clone),
            wording: result.map(|effect| Wording::of(&effect.outcome)).unwrap_or_default(),
            relations: None,
            grounds: None,
            circumstances: Some(Circumstances::of(job)),
            version: VERSION,
        }
    }

    /// For a statement that failed before it had arguments.
    pub fn unprepared(text: Fingerprint, error: SqlError) -> Self {
        Self { shape: Some(text), ..Self::bare(text, Part::Aside, Err(error), VERSION) }
    }

    /// Whether its result can hold no stored row. Versions 1 and 2 did not say what a step read.
    pub fn has_read_nothing(&self) -> bool {
        self.relations.as_ref().map_or(self.version < VERSION, Vec::is_empty)
    }

    pub fn note_changed_lookups(&mut self) {
        let used = self.circumstances.iter_mut().flat_map(|it| &mut it.policies);
        used.for_each(|used| used.is_fleeting = true);
    }

    pub fn is_unprepared(&self, text: Fingerprint) -> bool {
        self.result.is_err() && self.shape == Some(text)
    }

    fn bare(
        fingerprint: Fingerprint,
        part: Part,
        result: Result<StoredEffect>,
        version: u8,
    ) -> Self {
        let statement = Identity { fingerprint, as_given: None, argument_types: Vec::new() };
        Self {
            statement,
            shape: None,
            part,
            result,
            wording: Wording::default(),
            relations: None,
            grounds: None,
            circumstances: None,
            version,
        }
    }

    /// Whether the job is this statement, sent again.
    pub fn fits(&self, job: &Job, as_given: Fingerprint) -> bool {
        let first = self.statement.fingerprint;
        match self.shape {
            Some(text) if self.result.is_err() => {
                text == as_given || Fingerprint::text_of(job) == Some(text)
            }
            _ => {
                self.statement.fits(job, as_given)
                    || self.version < 3 && first.fits_version_2(job)
                    || self.version < 2 && first.fits_version_1(job)
            }
        }
    }
}

impl Record {
    /// Those that its steps got.
    pub fn errors(&self) -> impl Iterator<Item = &SqlError> {
        self.steps.iter().filter_map(|step| step.result.as_ref().err())
    }

    /// One that gives an error to this statement and to a commit, and admits no write.
    pub fn refusing(first: Fingerprint, error: SqlError) -> Self {
        Self {
            steps: vec![Recorded::bare(first, Part::Aside, Err(error.clone()), VERSION)],
            error: Some(error),
            has_follow_up: false,
            builds: Some(Vec::new()),
            read_at: None,
            is_ambiguous: false,
        }
    }

    /// Whether a policy read a table for one of its steps.
    pub fn has_lookups(&self) -> bool {
        let circumstances = self.steps.iter().flat_map(|step| &step.circumstances);
        circumstances.flat_map(|it| &it.policies).any(|used| !used.lookups.is_empty())
    }

    pub fn is_closed(&self) -> bool {
        self.error.as_ref().is_some_and(|error| error.code == SqlState::REQUEST_CLOSED)
    }

    /// Whether the request's writes were saved.
    pub fn has_succeeded(&self) -> bool {
        let is_fatal = |step: &Recorded| step.part == Part::Kept && step.result.is_err();
        self.error.is_none() && !self.steps.iter().any(is_fatal)
    }

    /// Versions 1 and 2 had a step for each command about a savepoint, and for a commit that failed.
    fn from_earlier(
        (mut earlier, has_follow_up): (Vec<(Fingerprint, Result<StoredEffect>)>, bool),
        version: u8,
    ) -> Self {
        let commit = earlier.pop_if(|(fingerprint, _)| *fingerprint == Fingerprint::NONE);
        let is_about_savepoint =
            |error: &SqlError| error.code == SqlState::INVALID_SAVEPOINT_SPECIFICATION;
        let ending = commit
            .as_ref()
            .or(earlier.last().filter(|it| it.1.as_ref().is_err_and(is_about_savepoint)));
        let error = ending.and_then(|(_, result)| result.as_ref().err().cloned());
        let has_undone = earlier.iter().flat_map(|it| &it.1).any(|it| it.command() == "ROLLBACK");
        let commands: Vec<_> = earlier.iter().flat_map(|it| &it.1).map(|it| it.command()).collect();
        let is_ambiguous = super::earlier::may_keep_other_writes(&commands);
        let (mut steps, last) = (Vec::new(), earlier.len().saturating_sub(1));
        for (place, (fingerprint, result)) in earlier.into_iter().enumerate() {
            let part = match result.as_ref().map(StoredEffect::command) {
                Ok("SAVEPOINT" | "RELEASE") if !has_undone => continue,
                Err(error) if is_about_savepoint(error) => continue,
                Err(_) if place == last => Part::Kept,
                _ if has_undone => Part::Either,
                _ => Part::Kept,
            };
            steps.push(Recorded::bare(fingerprint, part, result, version));
        }
        let mut effects = steps.iter().flat_map(|step| &step.result);
        let may_build = effects.any(|it| matches!(it.command(), "CREATE INDEX" | "ALTER TABLE"));
        Self {
            steps,
            error,
            has_follow_up,
            builds: (!may_build).then(Vec::new),
            read_at: None,
            is_ambiguous,
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        self.encode_as(Kind::Outcome)
    }

    /// 0.4.0 reads no further than the additions, and 0.5.0 than the circumstances.
    pub(super) fn encode_as(&self, kind: Kind) -> Vec<u8> {
        let relations = self.steps.iter().map(|step| step.relations.clone()).collect();
        let additions = Additions { read_at: self.read_at, relations, ..Additions::default() };
        let circumstances: Vec<_> = self.steps.iter().map(|step| &step.circumstances).collect();
        let grounds = self.steps.iter().map(|step| &step.grounds);
        match grounds.clone().any(Option::is_some) {
            true => encode(kind, &(self, additions, circumstances, Vec::from_iter(grounds))),
            false => encode(kind, &(self, additions, circumstances)),
        }
    }

    fn from_version_4(bytes: &[u8]) -> postcard::Result<Self> {
        let ((mut record, additions), rest) =
            postcard::take_from_bytes::<(Self, Additions)>(bytes)?;
        let (mut circumstances, rest) = take_for_steps(rest)?;
        let (mut grounds, _) = take_for_steps(rest)?;
        record.read_at = additions.read_at;
        for (step, relations) in record.steps.iter_mut().zip(additions.relations) {
            (step.relations, step.circumstances) = (relations, circumstances.next().flatten());
            step.grounds = grounds.next().flatten();
        }
        Ok(record)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let invalid = DecodeError::Invalid("request record");
        let decoded = match bytes {
            [VERSION, kind, rest @ ..] if *kind == Kind::Outcome as u8 => {
                Self::from_version_4(rest)
            }
            [version @ (1 | 2), rest @ ..] => {
                postcard::from_bytes(rest).map(|earlier| Self::from_earlier(earlier, *version))
            }
            [] | [VERSION, ..] => return Err(invalid),
            [version, ..] => return Err(DecodeError::UnknownVersion(*version)),
        };
        decoded.map_err(|_| invalid)
    }
}

/// A list that a record may end without.
fn take_for_steps<T: DeserializeOwned>(
    bytes: &[u8],
) -> postcard::Result<(vec::IntoIter<Option<T>>, &[u8])> {
    let (all, rest) =
        if bytes.is_empty() { (Vec::new(), bytes) } else { postcard::take_from_bytes(bytes)? };
    Ok((all.into_iter(), rest))
}

pub(super) fn encode_release() -> Vec<u8> {
    encode(Kind::Release, &Additions::default())
}

pub(super) fn is_release(mark: &[u8]) -> bool {
    mark.get(1) == Some(&(Kind::Release as u8))
}

fn encode(kind: Kind, contents: &impl Serialize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(USUAL_BYTES);
    bytes.extend([VERSION, kind as u8]);
    postcard::to_extend(contents, bytes).expect("a record always encodes")
}

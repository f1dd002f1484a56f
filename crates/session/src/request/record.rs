//! What is stored under a request id, and its bytes.

use daybook_format::{DecodeError, Position};
use daybook_value::{Result, SqlError, SqlState, Type};
use serde::{Deserialize, Serialize};

use super::effect::{StoredEffect, Wording};
use super::{Answer, Fingerprint, Refusal};
use crate::errors::is_transient;
use crate::job::Job;
use crate::transaction::Effect;

const VERSION: u8 = 4;

#[derive(Serialize, Deserialize)]
pub enum Stored {
    /// The request has ended, with a commit or an error.
    Record(Record),
    Refusal(Refusal),
    /// The refusals before it no longer stand.
    Withdrawal,
    /// A try has rolled back after an error that it may have handled. Later ones are answered from
    /// this, but it is no outcome: they may go on from its end.
    LeftOff(Record),
    /// One has done so. The refusals before it still stand.
    Resumption,
}

/// What version 4 puts after the bytes of version 3.
#[derive(Default, Serialize, Deserialize)]
struct Additions {
    read_at: Option<Position>,
    /// For each step of a record.
    relations: Vec<Option<Vec<Relied>>>,
    answers: Vec<Answer>,
    shape: Option<Fingerprint>,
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
    /// The table and the index of each build that it left. Versions before 3 did not say.
    pub builds: Option<Vec<(u32, u32)>>,
    /// Where its results are true, if its entry was committed without checking them.
    #[serde(skip)]
    pub read_at: Option<Position>,
    /// It is from before version 3, and does not say which of its writes `ROLLBACK TO` undid.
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
    /// For a statement that succeeded, so that it is known without its arguments. Versions before 4
    /// had it only if it gave rows. For one that failed before it had any, its text.
    pub shape: Option<Fingerprint>,
    pub part: Part,
    pub result: Result<StoredEffect>,
    pub wording: Wording,
    /// All that it may show, if that is known.
    #[serde(skip)]
    pub relations: Option<Vec<Relied>>,
    #[serde(skip, default = "version")]
    pub(super) version: u8,
}

/// Until its [`Additions`] have been read.
fn version() -> u8 {
    3
}

/// What a statement is to its transaction. Two tries are the same if they keep the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Part {
    Kept,
    /// By `ROLLBACK TO`.
    Undone,
    /// One of the two, or a command about a savepoint. Versions before 3 did not say what
    /// `ROLLBACK TO` undid, so a repeat must then send the same such commands too.
    Either,
    /// A driver's own query, or an error that is no outcome. A repeat need not send it.
    Aside,
    /// The same, for a query `AS OF` this position.
    Past(Position),
}

impl Identity {
    /// Call it once the job has run, and so has read its arguments.
    pub fn of(job: &Job, as_given: Fingerprint) -> Self {
        let argument_types = job.call.arguments.types_to_record();
        let as_read =
            (!argument_types.is_empty()).then(|| Fingerprint::read_as(job, &argument_types));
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
            version: VERSION,
        }
    }

    /// For a statement that failed before it had arguments.
    pub fn unprepared(text: Fingerprint, error: SqlError) -> Self {
        Self { shape: Some(text), ..Self::bare(text, Part::Aside, Err(error), VERSION) }
    }

    /// Whether its try went on without its result, which another may get.
    pub fn was_skipped(&self) -> bool {
        self.result.as_ref().is_err_and(is_transient)
    }

    /// Whether that was for a lock or a timeout.
    pub fn was_held_up(&self) -> bool {
        let codes = [SqlState::LOCK_NOT_AVAILABLE, SqlState::QUERY_CANCELED, SqlState::WAIT_LIMIT];
        self.result.as_ref().is_err_and(|it| codes.contains(&it.code))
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
        let commit = earlier.pop_if(|(fingerprint, _)| *fingerprint == Fingerprint::COMMIT);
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
}

impl Stored {
    pub fn encode(&self) -> Vec<u8> {
        let bytes = postcard::to_extend(&(self, self.additions()), vec![VERSION]);
        match self {
            // 0.4.0 ignores bytes past the end.
            Self::Refusal(Refusal { skips, has_skips: true, .. }) => {
                bytes.and_then(|bytes| postcard::to_extend(skips, bytes))
            }
            _ => bytes,
        }
        .expect("a record always encodes")
    }

    fn additions(&self) -> Additions {
        match self {
            Self::Record(Record { read_at, steps, .. })
            | Self::LeftOff(Record { read_at, steps, .. }) => {
                let relations = steps.iter().map(|step| step.relations.clone()).collect();
                Additions { read_at: *read_at, relations, ..Additions::default() }
            }
            Self::Refusal(Refusal { read_at, answers, shape, .. }) => Additions {
                read_at: *read_at,
                relations: Vec::new(),
                answers: answers.clone(),
                shape: *shape,
            },
            Self::Withdrawal | Self::Resumption => Additions::default(),
        }
    }

    fn with(mut self, Additions { read_at, relations, answers, shape }: Additions) -> Self {
        match &mut self {
            Self::Record(record) | Self::LeftOff(record) => {
                record.read_at = read_at;
                for (step, relations) in record.steps.iter_mut().zip(relations) {
                    (step.relations, step.version) = (relations, VERSION);
                }
            }
            Self::Refusal(refusal) => {
                (refusal.read_at, refusal.answers, refusal.shape) = (read_at, answers, shape)
            }
            Self::Withdrawal | Self::Resumption => {}
        }
        self
    }

    fn from_version_4(bytes: &[u8]) -> postcard::Result<Self> {
        let ((mut stored, more), rest) = postcard::take_from_bytes::<(Self, _)>(bytes)?;
        if let (Self::Refusal(refusal), [_, ..]) = (&mut stored, rest) {
            (refusal.skips, refusal.has_skips) = (postcard::from_bytes(rest)?, true);
        }
        Ok(stored.with(more))
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let decoded = match bytes.split_first().ok_or(DecodeError::Truncated)? {
            (&VERSION, rest) => Self::from_version_4(rest),
            (3, rest) => postcard::from_bytes(rest),
            (&version @ (1 | 2), rest) => postcard::from_bytes(rest)
                .map(|earlier| Self::Record(Record::from_earlier(earlier, version))),
            (&version, _) => return Err(DecodeError::UnknownVersion(version)),
        };
        decoded.map_err(|_| DecodeError::Invalid("request record"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_of_0_4_0_does_not_say_that_its_try_skipped_nothing() {
        let fingerprint = postcard::from_bytes(&[0; 12]).unwrap();
        let refusal = Refusal {
            place: 1,
            statement: Identity { fingerprint, as_given: None, argument_types: Vec::new() },
            error: SqlError::invalid_parameter("refused"),
            shape: None,
            read_at: Some(Position::ORIGIN),
            answers: Vec::new(),
            skips: Vec::new(),
            has_skips: true,
        };
        let stored = Stored::Refusal(refusal);
        let old = postcard::to_extend(&(&stored, stored.additions()), vec![VERSION]).unwrap();
        let has_skips = |bytes: &[u8]| match Stored::decode(bytes).unwrap() {
            Stored::Refusal(refusal) => refusal.has_skips,
            _ => panic!("it is no refusal"),
        };
        assert!(has_skips(&stored.encode()));
        assert!(!has_skips(&old));
    }
}

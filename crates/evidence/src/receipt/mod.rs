//! Receipts: an answer, with the signed word of the projections that each computed it.
//!
//! What they sign is a C2SP note with one line for each field, so a verifier can say which field
//! was changed. `docs/formats.md` gives the format.

mod corrections;
mod host;
mod policies;
mod question;
mod reproduce;

use std::collections::BTreeSet;

use daybook_catalog::SearchPath;
use daybook_format::{Hash, Position, Tip};
use daybook_proof::{Checkpoint, Name, NoteError, NoteKey, PublicKeys};
use daybook_store::Reader;
use daybook_value::SqlError;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::ReplayError;
pub use policies::{Policies, Present, Recording};
pub use question::{Answer, Column, MAX_ANSWER_BYTES, Prepared, Question};
pub use reproduce::{Reproduced, Today};

/// With the answers of 0.4.0. A cluster makes these until its version is 6.
const FIRST_VERSION: u32 = 1;
const VERSION: u32 = 2;

#[derive(Debug, thiserror::Error)]
pub enum ReceiptError {
    #[error("it is not a receipt: {0}")]
    Malformed(#[from] serde_json::Error),

    #[error("its `version` is {0}, and this build reads versions up to {VERSION}")]
    Version(u32),

    #[error("its `{field}` cannot be trusted: {cause}")]
    Note { field: &'static str, cause: NoteError },

    #[error("its `{0}` is not what the projections signed")]
    Edited(&'static str),

    #[error(
        "its `signed` has the signatures of {found} known projections, and {needed} are needed"
    )]
    TooFewSigners { found: usize, needed: usize },

    #[error("the projections DISAGREE about `{field}`: {first} against {other}")]
    Disagree { field: &'static str, first: String, other: String },

    #[error("the log does not bear out its `{0}`")]
    Refuted(&'static str),

    #[error(
        "its `horizon` is {claimed}, and this copy of the log has moved the horizon only to \
         {reached}; the receipt is false unless a later copy, or one from before a restore, \
         bears it out"
    )]
    UnprovenHorizon { claimed: Position, reached: Position },

    #[error("its statement fails on the replayed log: {0}")]
    Statement(#[from] SqlError),

    #[error(
        "{0}. Its position is from before the cluster ran {1}. If an earlier release made it, \
         that may be why: the changelog lists the answers that have been corrected since"
    )]
    MaybeCorrected(Box<Self>, &'static str),

    #[error(
        "it is unproven: 0.7.0 corrected the answer to its question, and a replay gives only the \
         corrected one. Do not rely on it; ask for a new receipt"
    )]
    Corrected,

    #[error(
        "it is unproven: its question is refused since 0.7.0, so nothing can replay it. Do not \
         rely on it; ask for a new receipt. The refusal is: {0}"
    )]
    NowRefused(SqlError),

    #[error(
        "it is unproven: its answer may depend on history up to position {0}, which has since been \
         destroyed. Its signatures still hold"
    )]
    Destroyed(Position),

    #[error(transparent)]
    Replay(#[from] ReplayError),
}

impl ReceiptError {
    /// Whether two projections differ only in how far they had got, so that asking again may help.
    pub fn is_of_timing(&self) -> bool {
        matches!(
            self,
            Self::Disagree { field: "horizon" | "version" | "search_path" | "policies", .. }
        )
    }
}

/// The file, in JSON. Nothing in it means anything until [`Receipt::verify`] has passed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    pub version: u32,
    /// Who asked. It is the same answer for anyone who may ask, unless it has `policies`.
    pub role: String,
    pub statement: String,
    pub parameters: Vec<Option<String>>,
    /// The schemas in which its bare names were looked for.
    #[serde(default, skip_serializing_if = "SearchPath::is_public")]
    pub search_path: SearchPath,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policies: Option<Policies>,
    pub position: Position,
    /// Of the entry at `position`.
    pub time: String,
    /// What `now()` gave. Version 1 has none, and gave `time`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub now: Option<String>,
    /// The retention horizon when it was answered, which bounds what `history()` shows.
    pub horizon: Position,
    pub chain_hash: String,
    /// Covers exactly entries `1..=position`.
    pub checkpoint: String,
    pub answer: Answer,
    pub answer_digest: String,
    /// The note that the projections signed, with their signatures.
    pub signed: String,
}

/// What one projection has worked out, or had from the log, for one question.
pub struct Testimony<'a> {
    pub role: &'a str,
    pub question: &'a Question,
    pub prepared: &'a Prepared<'a>,
    pub answer: Answer,
    pub policies: Option<Policies>,
    pub tip: Tip,
    pub checkpoint: String,
}

/// What verifying a receipt found.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified {
    pub checkpoint: Checkpoint,
    pub signers: Vec<Name>,
    /// Names on signatures whose keys were not given.
    pub strangers: Vec<String>,
}

/// SHA-256 over lists of texts. Each list comes after its length, and so does each text, in eight
/// big-endian bytes. NULL is a length of all ones.
fn digest<'a, L>(lists: impl IntoIterator<Item = L>) -> Hash
where
    L: IntoIterator<Item = Option<&'a str>, IntoIter: ExactSizeIterator>,
{
    let mut hasher = Sha256::new();
    for list in lists.into_iter().map(L::into_iter) {
        hasher.update((list.len() as u64).to_be_bytes());
        for text in list {
            hasher.update(text.map_or(u64::MAX, |text| text.len() as u64).to_be_bytes());
            hasher.update(text.unwrap_or_default());
        }
    }
    Hash(hasher.finalize().into())
}

impl Answer {
    /// Over the columns' names, their types, and then each row.
    pub fn digest(&self) -> Hash {
        let heading =
            |part: fn(&Column) -> &str| self.columns.iter().map(|it| Some(part(it))).collect();
        let rows = self.rows.iter().map(|row| row.iter().map(Option::as_deref).collect::<Vec<_>>());
        digest([heading(|it| &it.name), heading(|it| &it.ty)].into_iter().chain(rows))
    }
}

impl Receipt {
    pub fn sign(testimony: Testimony<'_>, key: &NoteKey) -> Self {
        let Testimony { role, question, prepared, answer, policies, tip, checkpoint } = testimony;
        assert_eq!(tip.position, prepared.snapshot.position(), "the hash is of another position");
        let mut receipt = Self {
            version: if prepared.edition.is_corrected() { VERSION } else { FIRST_VERSION },
            role: role.into(),
            statement: question.statement.clone(),
            parameters: question.parameters.clone(),
            search_path: prepared.path.clone(),
            policies,
            position: tip.position,
            time: prepared.time(),
            now: prepared.now(),
            horizon: prepared.snapshot.horizon(),
            chain_hash: tip.hash.to_string(),
            checkpoint,
            answer_digest: answer.digest().to_string(),
            answer,
            signed: String::new(),
        };
        receipt.signed = key.sign(&receipt.text());
        receipt
    }

    pub fn from_json(json: &str) -> Result<Self, ReceiptError> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
        }
        match serde_json::from_str(json)? {
            Versioned { version: FIRST_VERSION..=VERSION } => Ok(serde_json::from_str(json)?),
            Versioned { version } => Err(ReceiptError::Version(version)),
        }
    }

    pub fn question(&self) -> Question {
        Question { statement: self.statement.clone(), parameters: self.parameters.clone() }
    }

    /// Each field that is signed, with its value in the note.
    fn lines(&self) -> Vec<(&'static str, String)> {
        let of_text = |text: &str| digest([[Some(text)]]).to_string();
        let mut lines = vec![
            ("role", of_text(&self.role)),
            ("statement", of_text(&self.statement)),
            ("parameters", digest([self.parameters.iter().map(Option::as_deref)]).to_string()),
            ("position", self.position.to_string()),
            ("time", self.time.clone()),
            ("horizon", self.horizon.to_string()),
            ("chain_hash", self.chain_hash.clone()),
            ("checkpoint", of_text(&self.checkpoint)),
            ("answer", self.answer.digest().to_string()),
        ];
        lines.extend(self.now.clone().map(|now| ("now", now)));
        if !self.search_path.is_public() {
            lines.push((
                "search_path",
                digest([Vec::from_iter(self.search_path.iter().map(Some))]).to_string(),
            ));
        }
        lines.extend(self.policies_digest().map(|digest| ("policies", digest)));
        lines
    }

    fn policies_digest(&self) -> Option<String> {
        Some(digest([self.policies.as_ref()?.texts().iter().map(Option::as_deref)]).to_string())
    }

    fn text(&self) -> String {
        let lines = self.lines().into_iter().map(|(field, value)| format!("{field} {value}\n"));
        format!("daybook receipt {}\n{}", self.version, String::from_iter(lines))
    }

    fn signature_lines(&self) -> &str {
        self.signed.rsplit_once("\n\n").map_or("", |(_, signatures)| signatures)
    }

    /// How many different signatures it carries, valid or not.
    pub fn signatures(&self) -> usize {
        self.signature_lines().lines().collect::<BTreeSet<_>>().len()
    }

    /// Adds another projection's signature, if it signed the very same.
    pub fn join(&mut self, other: &Self) -> Result<(), ReceiptError> {
        let [ours, theirs] = [&*self, other].map(|it| {
            [
                ("version", it.version.to_string()),
                ("search_path", it.search_path.to_string()),
                ("policies", it.policies_digest().unwrap_or_default()),
            ]
            .into_iter()
            .chain(it.lines())
        });
        let mut pairs = ours.zip(theirs);
        if let Some(((field, _), _)) = pairs.find(|(ours, theirs)| ours != theirs) {
            let [first, other] = [self, other].map(|receipt| {
                let names =
                    receipt.signature_lines().lines().filter_map(|line| line.split(' ').nth(1));
                names.filter_map(|name| name.rsplit('/').next()).collect::<Vec<_>>().join(", ")
            });
            return Err(ReceiptError::Disagree { field, first, other });
        }
        self.signed += other.signature_lines();
        Ok(())
    }

    /// Checks that the log signed the checkpoint, and that `needed` projections signed every field.
    pub fn verify(&self, keys: &PublicKeys, needed: usize) -> Result<Verified, ReceiptError> {
        let note = |field| move |cause| ReceiptError::Note { field, cause };
        let checkpoint = Checkpoint::open(&self.checkpoint, keys).map_err(note("checkpoint"))?;
        let signed =
            keys.open_from_projections(&self.signed, &checkpoint.origin).map_err(note("signed"))?;

        let lines = self.lines();
        let mut pairs = lines.iter().zip(signed.text.lines().skip(1));
        if let Some(((field, _), _)) =
            pairs.find(|((field, value), line)| *line != format!("{field} {value}"))
        {
            return Err(ReceiptError::Edited(field));
        }
        let heading = |text: &str| text.lines().next().map(str::to_owned);
        require(heading(&signed.text) == heading(&self.text()), ReceiptError::Edited("version"))?;
        // Only the last lines can be missing, or be too many.
        let differs = |field: &&str| {
            signed.text.contains(&format!("\n{field} ")) != lines.iter().any(|it| it.0 == *field)
        };
        let last = ["now", "policies"].into_iter().find(differs).unwrap_or("search_path");
        require(signed.text == self.text(), ReceiptError::Edited(last))?;
        require(
            self.answer_digest == self.answer.digest().to_string(),
            ReceiptError::Edited("answer_digest"),
        )?;
        require(checkpoint.size == self.position, ReceiptError::Refuted("position"))?;
        let found = signed.signers.len();
        require(found >= needed, ReceiptError::TooFewSigners { found, needed })?;
        Ok(Verified { checkpoint, signers: signed.signers, strangers: signed.strangers })
    }
}

fn require(holds: bool, otherwise: ReceiptError) -> Result<(), ReceiptError> {
    holds.then_some(()).ok_or(otherwise)
}

//! C2SP signed notes, and the public keys that check them.
//!
//! A key's name is `daybook/CLUSTER` for the log and `daybook/CLUSTER/NODE` for a projection.
//! A restored cluster is a new log, since it may leave out entries that the old one signed. So it
//! has a new name, and a key is trusted for its node under any cluster's name.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use daybook_format::{ClusterId, ProjectionId};
use ed25519_dalek::{SignatureError, Signer as _, SigningKey, VerifyingKey};
use signed_note::{Note, Signature, StandardVerifier, Verifier, VerifierList};

const ED25519: u8 = 1;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoteError {
    #[error("it is not a well-formed {0}")]
    Malformed(&'static str),

    #[error("the signature of {0} does not match its text")]
    Forged(String),

    #[error("none of the given public keys has signed it")]
    Unsigned,

    #[error("line {0} is not a Daybook verifier key")]
    BadKey(usize),
}

/// Who signs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Name {
    /// `daybook/CLUSTER`: the first line of a checkpoint.
    pub origin: String,
    /// `None` for the log, whose replicas share one key.
    pub projection: Option<String>,
}

impl Name {
    pub fn of_log(cluster: ClusterId) -> Self {
        Self { origin: format!("daybook/{cluster}"), projection: None }
    }

    pub fn of_projection(cluster: ClusterId, id: ProjectionId) -> Self {
        Self { projection: Some(id.to_string()), ..Self::of_log(cluster) }
    }

    fn parse(name: &str) -> Option<Self> {
        let (cluster, projection) = match name.split('/').collect::<Vec<_>>()[..] {
            ["daybook", cluster] => (cluster, None),
            ["daybook", cluster, projection] => (cluster, Some(projection.into())),
            _ => return None,
        };
        Some(Self { origin: format!("daybook/{cluster}"), projection })
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.origin)?;
        self.projection.iter().try_for_each(|projection| write!(f, "/{projection}"))
    }
}

/// A private key with its name.
#[derive(Clone)]
pub struct NoteKey {
    name: Name,
    written_name: String,
    key: SigningKey,
}

impl fmt::Debug for NoteKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "NoteKey({})", self.name)
    }
}

impl NoteKey {
    /// `seed` is an RFC 8032 private key.
    pub fn new(name: Name, seed: [u8; 32]) -> Self {
        Self { written_name: name.to_string(), name, key: SigningKey::from_bytes(&seed) }
    }

    pub fn name(&self) -> &Name {
        &self.name
    }

    pub fn public_key(&self) -> [u8; 32] {
        self.key.verifying_key().to_bytes()
    }

    /// `text` must be whole lines, without control characters. The same text gives the same note.
    pub fn sign(&self, text: &str) -> String {
        let mut note = Note::new(text.as_bytes(), &[]).expect("the text is whole, plain lines");
        note.add_sigs(&[self]).expect("a key's name is valid");
        String::from_utf8(note.to_bytes()).expect("a note is text")
    }
}

impl signed_note::Signer for NoteKey {
    fn name(&self) -> &str {
        &self.written_name
    }

    fn key_id(&self) -> u32 {
        signed_note::key_id(&self.written_name, &[&[ED25519], &self.public_key()[..]].concat())
    }

    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, SignatureError> {
        Ok(self.key.sign(message).to_vec())
    }
}

/// A note whose signatures have been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    pub text: String,
    /// Each once, and never empty.
    pub signers: Vec<Name>,
    /// Signatures by keys that were not given. They show nothing.
    pub strangers: Vec<String>,
}

/// A cluster's public keys. As text, each line is a C2SP verifier key or a `#` comment.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PublicKeys(Vec<(Name, VerifyingKey)>);

impl PublicKeys {
    /// Returns whether the bytes are an Ed25519 public key.
    pub fn add(&mut self, name: Name, key: [u8; 32]) -> bool {
        VerifyingKey::from_bytes(&key).map(|key| self.0.push((name, key))).is_ok()
    }

    /// Checks a note of the log with this origin.
    pub fn open_from_log(&self, note: &str, origin: &str) -> Result<Signed, NoteError> {
        self.open(note, origin, |name| name.projection.is_none())
    }

    /// Checks a note of that log's projections.
    pub fn open_from_projections(&self, note: &str, origin: &str) -> Result<Signed, NoteError> {
        self.open(note, origin, |name| name.projection.is_some())
    }

    fn open(&self, note: &str, origin: &str, may: fn(&Name) -> bool) -> Result<Signed, NoteError> {
        let mut keys: Vec<_> = (self.0.iter().filter(|(name, _)| may(name)))
            .map(|(name, key)| verifier_key(&Name { origin: origin.into(), ..name.clone() }, key))
            .collect();
        keys.sort();
        keys.dedup();
        let verifiers = keys.iter().filter_map(|key| StandardVerifier::new(key).ok());
        let known =
            VerifierList::new(verifiers.map(|it| Box::new(it) as Box<dyn Verifier>).collect());

        let note = Note::from_bytes(note.as_bytes()).map_err(|_| NoteError::Malformed("note"))?;
        let (good, unknown) = note.verify(&known).map_err(|error| match error {
            signed_note::NoteError::InvalidSignature { name, .. } => NoteError::Forged(name),
            _ => NoteError::Unsigned,
        })?;
        let mut names: Vec<_> = good.iter().map(Signature::name).collect();
        names.sort_by_key(|name| (name.len(), *name));
        names.dedup();
        let signers = names.into_iter().map(Name::parse).collect::<Option<_>>();
        Ok(Signed {
            text: String::from_utf8_lossy(note.text()).into(),
            signers: signers.ok_or(NoteError::Unsigned)?,
            strangers: unknown.iter().map(|signature| signature.name().into()).collect(),
        })
    }
}

fn verifier_key(name: &Name, key: &VerifyingKey) -> String {
    signed_note::new_ed25519_verifier_key(&name.to_string(), key)
}

impl fmt::Display for PublicKeys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(name, key)| writeln!(f, "{}", verifier_key(name, key)))
    }
}

impl FromStr for PublicKeys {
    type Err = NoteError;

    fn from_str(text: &str) -> Result<Self, NoteError> {
        let parse = |line: &str| {
            let name = Name::parse(StandardVerifier::new(line).ok()?.name())?;
            let bytes = BASE64_STANDARD.decode(line.splitn(3, '+').nth(2)?).ok()?;
            Some((name, VerifyingKey::try_from(bytes.get(1..)?).ok()?))
        };
        let lines = (1..).zip(text.lines().map(str::trim));
        let lines = lines.filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
        let keys = lines.map(|(number, line)| parse(line).ok_or(NoteError::BadKey(number)));
        Ok(Self(keys.collect::<Result<_, _>>()?))
    }
}

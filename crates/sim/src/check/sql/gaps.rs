//! Every gap in the read log names a loss that has happened.

use std::collections::BTreeSet;

use crate::sql::name_of;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Loss {
    Folder,
    Damage,
    Removal,
    Power,
    /// Its disk was full, or gave errors.
    Writes,
}

impl Loss {
    /// What a projection may take it for.
    fn looks_like(self) -> &'static [Self] {
        match self {
            Self::Folder => &[Self::Folder],
            Self::Removal => &[Self::Removal],
            // A folder is known by one small file.
            Self::Damage => &[Self::Damage, Self::Folder],
            Self::Writes => &[Self::Writes, Self::Damage, Self::Folder],
            Self::Power => &[Self::Power],
        }
    }

    /// How the statement of its gap ends.
    fn words(self) -> &'static str {
        match self {
            Self::Folder => "its data folder was lost, or replaced by an older one",
            Self::Damage => "a file of records was damaged or missing",
            Self::Removal => "it was removed before it had committed its records",
            Self::Power => "its machine lost power",
            Self::Writes => "its disk failed to keep them",
        }
    }
}

/// What the faults have done to each projection.
#[derive(Default)]
pub struct Gaps(BTreeSet<(String, Loss)>);

impl Gaps {
    pub fn allow(&mut self, projection: usize, loss: Loss) {
        self.0.insert((name_of(projection), loss));
    }

    /// `has_lost_stream` says that the gap's entry seals a stream which most of its witnesses lost.
    pub(super) fn check(&self, projection: &str, statement: &str, has_lost_stream: bool) {
        let is_meant = |(name, loss): &(String, Loss)| {
            name == projection && loss.looks_like().iter().any(|it| statement.ends_with(it.words()))
        };
        let is_true = self.0.iter().any(is_meant)
            || has_lost_stream && statement.ends_with("most of the log replicas lost their disks");
        assert!(is_true, "{projection} has a false gap: {statement}");
    }
}

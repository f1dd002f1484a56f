//! Where the members stand. No quorum depends on it, so a wrong label costs time and nothing else.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::address::AddressError;
use crate::{Address, Peer};

/// The name of a group of machines that may fail together, such as a zone or a region.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Site(String);

impl Site {
    const MAX_BYTES: usize = 63;
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0:?} is not a site's name; use 1 to {max} letters, digits and the signs - _ . and begin with a \
     letter or digit, as in east or eu-west-1a",
    max = Site::MAX_BYTES
)]
pub struct SiteError(String);

impl FromStr for Site {
    type Err = SiteError;

    /// Case does not matter, as in a host's name.
    fn from_str(text: &str) -> Result<Self, SiteError> {
        let is_sound = text.len() <= Self::MAX_BYTES
            && text.starts_with(|it: char| it.is_ascii_alphanumeric())
            && text.chars().all(|it| it.is_ascii_alphanumeric() || "-_.".contains(it));
        if is_sound { Ok(Self(text.to_ascii_lowercase())) } else { Err(SiteError(text.into())) }
    }
}

impl TryFrom<String> for Site {
    type Error = SiteError;

    fn try_from(text: String) -> Result<Self, SiteError> {
        text.parse()
    }
}

impl From<Site> for String {
    fn from(site: Site) -> Self {
        site.0
    }
}

impl fmt::Display for Site {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// `HOST:PORT` or `HOST:PORT@SITE`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Location {
    pub address: Address,
    pub site: Option<Site>,
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum LocationError {
    #[error(transparent)]
    Address(#[from] AddressError),
    #[error(transparent)]
    Site(#[from] SiteError),
}

impl FromStr for Location {
    type Err = LocationError;

    fn from_str(text: &str) -> Result<Self, LocationError> {
        let (address, site) = text.split_once('@').unzip();
        let address = address.unwrap_or(text).parse()?;
        Ok(Self { address, site: site.map(str::parse).transpose()? })
    }
}

/// A roster's labels. A build before cluster version 8 can read only a roster that has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Sites {
    /// Where the leader had better be, the best first. Invariant, once sealed: each has a log replica.
    pub preferred: Vec<Site>,
    /// Invariant, once sealed: it names only members.
    pub node: BTreeMap<Peer, Site>,
}

impl Sites {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn of(&self, member: Peer) -> Option<&Site> {
        self.node.get(&member)
    }

    pub fn set(&mut self, member: Peer, site: Option<Site>) {
        match site {
            Some(site) => self.node.insert(member, site),
            None => self.node.remove(&member),
        };
    }

    /// Each site that has log replicas, with those.
    pub fn logs(&self) -> BTreeMap<&Site, Vec<Peer>> {
        let mut logs = BTreeMap::<_, Vec<_>>::new();
        for (&member, site) in self.node.iter().filter(|(member, _)| member.is_log()) {
            logs.entry(site).or_default().push(member);
        }
        logs
    }

    /// Restores the invariants.
    pub(crate) fn keep_to(&mut self, is_member: impl Fn(Peer) -> bool) {
        self.node.retain(|&member, _| is_member(member));
        let has_log = |site: &Site| self.node.iter().any(|it| it.0.is_log() && it.1 == site);
        self.preferred.retain(has_log);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_is_an_address_and_perhaps_a_site() {
        let site = |text: &str| text.parse::<Location>().map(|it| it.site.map(String::from));
        assert_eq!(site("db1:7400"), Ok(None));
        assert_eq!(site("[fd00::5]:7400@EU-west.1a"), Ok(Some("eu-west.1a".into())));
        assert!(matches!(site("east@db1:7400"), Err(LocationError::Address(_))));
        for name in ["", "a b", "a,b", "-a", "a@b", "süd", &"a".repeat(64)] {
            assert_eq!(site(&format!("db1:1@{name}")), Err(SiteError(name.into()).into()));
        }
    }
}

//! The list of a cluster's members.
//!
//! A node trusts the roster in its own `cluster.toml`. It takes another from the network only
//! if the operator signed it, its generation is higher and it brings back no revoked key. So any
//! node can pass one on.
//!
//! Two copies of the operator's folder can sign *rival* lists, neither made from the other. A node
//! then refuses the keys that either revokes, until the operator signs their [`Roster::join`].

use std::fmt;

use daybook_format::{ClusterId, LogId, ProjectionId};
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Member, Peer, PublicKey, Secret, Sites};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Roster {
    /// Rises with each change.
    pub generation: u64,
    #[serde(with = "hex")]
    pub signature: Vec<u8>,
    /// Invariant: sorted by name, without repeats, and the log replicas have no gaps.
    pub node: Vec<Member>,
    /// Former members. Their keys open no connection, but what they signed still verifies.
    #[serde(default)]
    pub retired: Vec<Member>,
    #[serde(default, skip_serializing_if = "Sites::is_empty")]
    pub sites: Sites,
}

impl Roster {
    /// Caching projections need this many that do not: one to publish, one to confirm, and a spare.
    pub const FULL_FOR_CACHES: usize = 3;

    pub fn member(&self, name: Peer) -> Option<&Member> {
        self.node.iter().find(|member| member.name == name)
    }

    pub fn logs(&self) -> impl Iterator<Item = LogId> {
        self.node.iter().filter_map(|member| match member.name {
            Peer::Log(id) => Some(id),
            _ => None,
        })
    }

    pub fn projections(&self) -> impl Iterator<Item = ProjectionId> {
        self.node.iter().filter_map(|member| match member.name {
            Peer::Projection(id) => Some(id),
            _ => None,
        })
    }

    pub fn caches(&self, id: ProjectionId) -> bool {
        self.member(Peer::Projection(id)).is_some_and(|member| member.cache_mib.is_some())
    }

    pub fn has_caches(&self) -> bool {
        self.node.iter().any(|member| member.cache_mib.is_some())
    }

    /// Whether it has caching projections, and too few others.
    pub fn lacks_full_projections(&self) -> bool {
        let full = self.projections().filter(|&id| !self.caches(id));
        self.has_caches() && full.count() < Self::FULL_FOR_CACHES
    }

    pub fn retired_projections(&self) -> usize {
        self.retired.iter().filter(|member| !member.name.is_log()).count()
    }

    /// Whether it has a member whose key `other` has revoked.
    pub(crate) fn revives_from(&self, other: &Self) -> bool {
        self.node.iter().any(|member| other.revokes(&member.tls_key))
    }

    pub(crate) fn revokes(&self, tls_key: &[u8]) -> bool {
        self.retired.iter().any(|member| member.tls_key == tls_key)
    }

    /// Whether it has revoked every key that `other` has.
    pub(crate) fn revokes_all_of(&self, other: &Self) -> bool {
        other.retired.iter().all(|member| self.revokes(&member.tls_key))
    }

    /// Takes in a rival's changes, so that once it is sealed it follows both. Every revocation
    /// and removal stands. Where both have given one name a new key, this list's is kept.
    /// So are its sites and its preference, where it has them.
    pub fn join(&mut self, rival: &Self) {
        let has_removed = |list: &Self, name: Peer| {
            list.member(name).is_none() && list.retired.iter().any(|it| it.name == name)
        };
        let ours = self.clone();
        self.generation = self.generation.max(rival.generation);
        self.node.clear();
        self.retired.extend(rival.retired.iter().filter(|it| !ours.revokes(&it.tls_key)).cloned());
        for member in ours.node.iter().chain(&rival.node) {
            let holder = self.member(member.name).map(|it| &it.tls_key);
            if self.revokes(&member.tls_key) || holder == Some(&member.tls_key) {
                continue;
            }
            let is_out = holder.is_some()
                || has_removed(&ours, member.name)
                || has_removed(rival, member.name);
            if is_out { &mut self.retired } else { &mut self.node }.push(member.clone());
        }
        self.node.sort_by_key(|member| member.name);
        // A label belongs to a machine, so it comes from a list that has the key which was kept.
        let site = |member: &Member| {
            let mut holders = [&ours, rival].into_iter().filter(|it| it.node.contains(member));
            Some((member.name, holders.find_map(|it| it.sites.of(member.name))?.clone()))
        };
        self.sites.node = self.node.iter().filter_map(site).collect();
        if self.sites.preferred.is_empty() {
            self.sites.preferred = rival.sites.preferred.clone();
        }
    }

    /// Whether it is `earlier`, or could have been made from it.
    pub fn follows(&self, earlier: &Self) -> bool {
        let is_known = |member| self.node.contains(member) || self.retired.contains(member);
        self == earlier
            || self.generation > earlier.generation
                && earlier.node.iter().all(is_known)
                && earlier.retired.iter().all(|member| self.retired.contains(member))
    }

    /// A name that no projection has had.
    pub fn next_projection(&self) -> ProjectionId {
        let used = self.node.iter().chain(&self.retired).filter_map(|member| match member.name {
            Peer::Projection(id) => Some(id.0.saturating_add(1)),
            _ => None,
        });
        ProjectionId(used.max().unwrap_or(0))
    }

    /// Revokes a member's keys, if it has any.
    pub fn retire(&mut self, name: Peer) {
        self.retired.extend(self.node.extract_if(.., |member| member.name == name));
    }

    /// Adds a member, retiring any other of its name.
    pub fn admit(&mut self, member: Member) {
        self.retire(member.name);
        self.node.push(member);
        self.node.sort_by_key(|member| member.name);
    }

    /// Makes this the next generation.
    pub(crate) fn seal(&mut self, cluster: ClusterId, operator: &Secret) {
        self.generation += 1;
        self.sites.keep_to(|name| self.node.iter().any(|member| member.name == name));
        self.signature = operator.sign(&self.signed_bytes(cluster));
    }

    pub fn is_sealed_by(&self, cluster: ClusterId, operator: PublicKey) -> bool {
        operator.verifies(&self.signed_bytes(cluster), &self.signature)
    }

    fn signed_bytes(&self, cluster: ClusterId) -> Vec<u8> {
        let signed = ("daybook roster 1", cluster, self.generation, &self.node, &self.retired);
        let bytes = match self.sites.is_empty() {
            true => postcard::to_stdvec(&signed),
            false => postcard::to_stdvec(&("daybook roster with sites", signed, &self.sites)),
        };
        bytes.expect("a roster encodes")
    }
}

/// As a roster is sent, it names no fields, and one without sites must stay as 0.6.0 reads it. So one
/// with sites begins with this, which no sealed roster has as its generation, and with those.
const HAS_SITES: u64 = 0;

impl Serialize for Roster {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            return Self::serialize(self, serializer);
        }
        let Self { generation, signature, node, retired, sites } = self;
        let plain = (generation, hex::encode(signature), node, retired);
        match sites.is_empty() && *generation != HAS_SITES {
            true => plain.serialize(serializer),
            false => (HAS_SITES, sites, plain).serialize(serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Roster {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        deserializer.deserialize_tuple(SentRoster::MOST_FIELDS, SentRoster)
    }
}

struct SentRoster;

impl SentRoster {
    const MOST_FIELDS: usize = 3;
}

impl<'de> Visitor<'de> for SentRoster {
    type Value = Roster;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a roster")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut fields: A) -> Result<Roster, A::Error> {
        let short = || Error::custom("the roster is cut short");
        let (sites, generation) = match fields.next_element()?.ok_or_else(short)? {
            HAS_SITES => fields.next_element()?.ok_or_else(short)?,
            generation => (Sites::default(), generation),
        };
        let (signature, node, retired): (String, _, _) =
            fields.next_element()?.ok_or_else(short)?;
        let signature = hex::decode(signature).map_err(Error::custom)?;
        Ok(Roster { generation, signature, node, retired, sites })
    }
}

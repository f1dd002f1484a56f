//! Reading and committing the archive's settings.

use daybook_archive::{Keyring, ReadBack, Settings, Unsafe};
use daybook_cluster::Membership;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ClusterVersion, Label, Position, key};
use daybook_projection::{Finish, Projection};
use daybook_store::Reader;
use serde::{Deserialize, Serialize};

use crate::survey::Cause;

/// With the keys wrapped for each of today's members.
pub fn wrapped_for(
    membership: &Membership,
    places: Vec<String>,
    keep_bytes: Option<u64>,
    keys: &Keyring,
) -> Settings {
    let roster = membership.roster();
    let members = roster.node.iter().map(|member| member.signing_key.0);
    let mut settings =
        Settings::new(membership.cluster(), places, keys, (roster.generation, members));
    settings.keep_bytes = keep_bytes;
    settings
}

pub fn read(reader: &dyn Reader, membership: &Membership) -> Result<Option<Settings>, Cause> {
    Ok(read_dated(reader, membership)?.map(|(settings, _)| settings))
}

/// With the position of the entry that made them.
fn read_dated(
    reader: &dyn Reader,
    membership: &Membership,
) -> Result<Option<(Settings, Position)>, Cause> {
    let found = reader.get(Settings::KEY)?;
    Ok(found.and_then(|it| Some((Settings::decode(&it.value, membership.cluster())?, it.position))))
}

/// Those in force at a fresh commit point, and that point.
pub async fn read_fresh(
    projection: &Projection,
    membership: &Membership,
) -> Result<(Option<Settings>, Position), Cause> {
    let txn = projection.attempts(OWN_WAIT_LIMIT).begin_fresh(Position::ORIGIN).await?;
    let cluster = membership.cluster();
    let found = txn.get(Settings::KEY)?.and_then(|it| {
        Settings::decode(&it.value, cluster).or_else(|| Settings::inherit(&it.value, cluster))
    });
    Ok((found, txn.position()))
}

/// New settings, and what they were decided on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Change {
    pub old: Option<Settings>,
    pub new: Settings,
    pub read_back: ReadBack,
}

/// Commits a change, unless another has come first. It may be repeated.
pub async fn store(
    projection: &Projection,
    membership: &Membership,
    change: &Change,
) -> Result<(), Cause> {
    let mut attempts = projection.attempts(OWN_WAIT_LIMIT);
    loop {
        let mut txn = attempts.begin_fresh(Position::ORIGIN).await?;
        let version = txn.get(key::VERSION)?.map(|it| ClusterVersion::decode(&it.value));
        if version.transpose()? < Some(ClusterVersion::OLDEST) {
            Err("this projection is waiting for the log to take the upgrade")?;
        }
        // The operator's list of members may be old.
        if change.new.places.is_empty() && membership.roster().has_caches() {
            Err(Unsafe::HasCaches)?;
        }
        if let Some((found, written)) = read_dated(&txn, membership)? {
            if !change.old.iter().chain([&change.new]).any(|it| it.is_like(&found)) {
                Err("the settings have changed meanwhile; run this again")?;
            }
            // Another projection has wrapped the keys for the same members, or for later ones.
            if change.old.as_ref() != Some(&found)
                && found.is_like(&change.new)
                && found.generation >= change.new.generation
            {
                return Ok(());
            }
            found.check_successor(written, &change.new, &change.read_back)?;
        }
        txn.put(Settings::KEY.to_vec(), change.new.encode())?;
        let label = Label { reason: "archive settings", ..Label::default() };
        if attempts.finish(&txn, label).await? != Finish::RunAgain {
            return Ok(());
        }
    }
}

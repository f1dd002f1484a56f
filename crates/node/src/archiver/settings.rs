//! Reading and committing the archive's settings.

use daybook_archive::{Keyring, Settings};
use daybook_cluster::Membership;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::{ClusterVersion, Label, Position, key};
use daybook_projection::Projection;
use daybook_store::Reader;

use crate::survey::Cause;

/// With the keys wrapped for each of today's members.
pub fn wrapped_for(membership: &Membership, places: Vec<String>, keys: &Keyring) -> Settings {
    let roster = membership.roster();
    let members = roster.node.iter().map(|member| member.signing_key.0);
    Settings::new(membership.cluster(), places, keys, (roster.generation, members))
}

pub fn read(reader: &dyn Reader, membership: &Membership) -> Result<Option<Settings>, Cause> {
    let found = reader.get(Settings::KEY)?;
    Ok(found.and_then(|found| Settings::decode(&found.value, membership.cluster())))
}

/// Tries once to commit `new`. With `in_place_of`, it does so only if those are still in force.
pub async fn store(
    projection: &Projection,
    membership: &Membership,
    new: &Settings,
    in_place_of: Option<&Settings>,
) -> Result<(), String> {
    let work = async {
        let mut attempts = projection.attempts(OWN_WAIT_LIMIT);
        let mut txn = attempts.begin(Position::ORIGIN).await?;
        let version = txn.get(key::VERSION)?.map(|it| ClusterVersion::decode(&it.value));
        if version.transpose()? < Some(ClusterVersion::SIXTH) {
            Err("the cluster is not yet at version 6")?;
        }
        let old = read(&txn, membership)?;
        if in_place_of.is_some_and(|expected| old.as_ref() != Some(expected)) {
            return Ok(());
        }
        let mut in_use = old.iter().filter(|it| !it.places.is_empty()).flat_map(|it| &it.key_ids);
        if let Some(key) = in_use.find(|it| !new.places.is_empty() && !new.key_ids.contains(it)) {
            Err(format!(
                "the archives are encrypted with key {key}, which keys/operator/archive.key here \
                 lacks. Copy that file from where `archive set` was run. If it is lost, run \
                 `daybook archive stop`, and then set new places"
            ))?;
        }
        txn.put(Settings::KEY.to_vec(), new.encode())?;
        attempts.finish(&txn, Label { reason: "archive settings", ..Label::default() }).await?;
        Ok::<_, Cause>(())
    };
    work.await.map_err(|error| error.to_string())
}

//! Finding out which snapshots there are, with no rows to say so.

use std::collections::BTreeMap;

use daybook_archive::Settings;
use daybook_archive::snapshot::Register;
use daybook_format::protocol::{Answer, OWN_WAIT_LIMIT, Query, Stretch};
use daybook_format::{ClusterId, Entry, KeyRange, Position};
use daybook_projection::Projection;
use daybook_store::{Reader, StoreError};

use crate::Cause;

/// The positions of the entries that last wrote the archives' settings and registers.
pub fn namings(rows: &dyn Reader) -> Result<Vec<Position>, StoreError> {
    let mut positions = Vec::from_iter(rows.get(Settings::KEY)?.map(|it| it.position));
    let mut registers = rows.scan(&KeyRange::prefixed(Register::KEY_PREFIX))?;
    while let Some(register) = registers.next()? {
        positions.push(register.position);
    }
    positions.sort();
    positions.dedup();
    Ok(positions)
}

pub async fn entries(
    projection: &Projection,
    after: Position,
    last: Position,
) -> Result<Stretch, Cause> {
    match projection.ask_log(Query::Entries { after, last }, OWN_WAIT_LIMIT).await? {
        Answer::Entries(stretch) => Ok(stretch),
        // The register of a place that was left long ago. What is in use is written again after a cut.
        Answer::Leaves(_) => Ok(Stretch::default()),
        _ => Err("a log replica answered another question".into()),
    }
}

/// What the log says about the archives. Only its word counts: a peer says no more than where to look.
#[derive(Default)]
pub struct Known {
    /// The entries that were read last.
    read: Vec<Position>,
    /// Each key's latest value among all that were ever read, so a peer that lags takes nothing back.
    values: BTreeMap<Vec<u8>, (Position, Vec<u8>)>,
}

impl Known {
    pub async fn learn(
        &mut self,
        projection: &Projection,
        namings: Vec<Position>,
    ) -> Result<(), Cause> {
        for &last in namings.iter().filter(|it| !self.read.contains(it)) {
            for entry in entries(projection, last.previous(), last).await?.entries.entries() {
                for write in Entry::decode(entry?)?.body.writes() {
                    let known = self.values.entry(write.key.into()).or_default();
                    if known.0 < last {
                        *known = (last, write.value.into());
                    }
                }
            }
        }
        self.read = namings;
        Ok(())
    }

    /// The settings, and the register of each of their places.
    pub fn archives(&self, cluster: ClusterId) -> Option<(Settings, Vec<Register>)> {
        let value = |key: &[u8]| self.values.get(key).map(|it| &it.1[..]);
        let settings = Settings::decode(value(Settings::KEY)?, cluster)?;
        let registers = settings.places.iter().map(|place| {
            let found = value(&Register::key(place)).and_then(|it| Register::decode(it, cluster));
            found.unwrap_or_else(|| Register::new(cluster, place))
        });
        Some((settings.clone(), registers.collect()))
    }
}

//! All that the log says which bears on a destruction, as of one position.

use daybook_archive::Settings;
use daybook_archive::snapshot::Register;
use daybook_format::destruction::Destruction;
use daybook_format::protocol::OWN_WAIT_LIMIT;
use daybook_format::protocol::cut::{Cut, LoggedCut};
use daybook_format::{ClusterId, ClusterVersion, Position, Timestamp, key};
use daybook_projection::Projection;
use daybook_snapshots::{Cause, read_register};
use daybook_store::Reader;
use daybook_write::{Writer, retention_period, stored_horizon};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct State {
    pub position: Position,
    /// The present, as a majority of the log replicas has it.
    pub now: Timestamp,
    pub version: ClusterVersion,
    pub horizon: Horizon,
    /// The earliest position that a hold keeps, and its name.
    pub hold: Option<(Position, String)>,
    pub settings: Option<Settings>,
    /// One for each of the settings' places.
    pub registers: Vec<Register>,
    /// This cluster's latest.
    pub cut: Option<LoggedCut>,
    pub latest: Option<Destruction>,
}

/// The entry at the horizon.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Horizon {
    pub position: Position,
    pub time: Timestamp,
    /// When the retention period ends for it, if there is one.
    pub expiry: Option<Timestamp>,
    pub version: ClusterVersion,
}

fn version(reader: &dyn Reader) -> Result<ClusterVersion, Cause> {
    let stored = reader.get(key::VERSION)?.map(|it| ClusterVersion::decode(&it.value));
    Ok(stored.transpose()?.unwrap_or(ClusterVersion::FIRST))
}

pub(crate) async fn agreed_time(projection: &Projection) -> Result<Timestamp, Cause> {
    let now = projection.agreed_time(OWN_WAIT_LIMIT).await?;
    Ok(now.ok_or("the log replicas' clocks disagree")?)
}

impl State {
    /// At a fresh commit point.
    pub async fn fresh(projection: &Projection, cluster: ClusterId) -> Result<Self, Cause> {
        let now = agreed_time(projection).await?;
        let txn = projection.attempts(OWN_WAIT_LIMIT).begin_fresh(Position::ORIGIN).await?;
        Self::read(&txn, cluster, now)
    }

    /// A transaction that reads it commits only if none of it has changed.
    pub(crate) fn read(
        reader: &dyn Reader,
        cluster: ClusterId,
        now: Timestamp,
    ) -> Result<Self, Cause> {
        let position = stored_horizon(reader)?;
        let time = reader.stamp(position)?.time;
        let horizon = Horizon {
            position,
            time,
            expiry: retention_period(reader)?
                .map(|period| Writer::expiry(time, period))
                .transpose()?,
            version: version(&reader.snapshot_at(position.max(reader.horizon()))?)?,
        };
        let settings =
            reader.get(Settings::KEY)?.and_then(|it| Settings::decode(&it.value, cluster));
        let places = settings.iter().flat_map(|it| &it.places);
        let registers = places.map(|place| Ok(read_register(reader, cluster, place)?.register));
        let cut = reader.get(Cut::KEY)?.map(|it| LoggedCut::decode(it.position, &it.value));
        Ok(Self {
            position: reader.position(),
            now,
            version: version(reader)?,
            horizon,
            hold: Writer::earliest_hold(reader)?,
            registers: registers.collect::<Result<_, Cause>>()?,
            settings,
            cut: cut.transpose()?.filter(|it| it.cluster == cluster),
            latest: reader.destructions()?.pop(),
        })
    }

    pub fn places(&self) -> &[String] {
        self.settings.as_ref().map_or(&[], |it| &it.places)
    }

    pub fn open(&self) -> Option<&Destruction> {
        self.latest.as_ref().filter(|it| it.is_open())
    }
}

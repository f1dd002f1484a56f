//! What stands on the first table: four views, and a third table whose policy may look them up.
//!
//! The views follow that table through renames, and the clerk may always read them. She is a
//! *restricted* reader while she may not read the table itself.

use super::step::Name;

/// Its keys run from 0, and never change. The clerk is under its one policy.
pub const CHARTS: Name = "charts";
/// The rows with a key below [`FEW`].
pub const LOW: Name = "low";
/// The rows with a positive `n`. Its condition fails on a bad row, whose `n` has the digit 3.
pub const SOUND: Name = "sound";
/// For each key below [`FEW`], the `n` of the row two further on. That column fails if that row is bad.
pub const NEXTS: Name = "nexts";
/// The hour, in the author's zone, that is `n` hours after a midnight in UTC.
pub const HOURS: Name = "hours";
pub const FEW: i64 = 3;
/// What the error of a bad row quotes.
pub const SECRET: &str = "secret";
pub const MIDNIGHT: &str = "timestamptz '2027-01-01 00:00+00'";

/// No zone changes its offset within any `n` hours of [`MIDNIGHT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Zone {
    pub name: Name,
    pub offset_hours: i64,
}

pub const UTC: Zone = Zone { name: "UTC", offset_hours: 0 };
pub const AUTHORS_ZONE: Zone = Zone { name: "Asia/Tokyo", offset_hours: 9 };
pub const ZONES: [Zone; 3] = [UTC, AUTHORS_ZONE, Zone { name: "America/Bogota", offset_hours: -5 }];

/// Which charts the clerk meets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Policy {
    /// Those with a key below [`FEW`].
    Few,
    /// Those whose key has a positive `n` in [`LOW`].
    InLow,
    /// Those whose key is in [`SOUND`]. A bad row hides its own chart, and no other.
    InSound,
    /// Those whose key, taken as hours after [`MIDNIGHT`], is before noon in its author's zone.
    Morning(Zone),
}

impl Policy {
    pub const FIRST: Self = Self::InSound;

    pub fn condition(self) -> String {
        match self {
            Self::Few => format!("id < {FEW}"),
            Self::InLow => "EXISTS (SELECT FROM low WHERE low.id = charts.id AND low.n > 0)".into(),
            Self::InSound => "EXISTS (SELECT FROM sound WHERE sound.id = charts.id)".into(),
            Self::Morning(_) => format!("{} < 12", hour("id")),
        }
    }
}

pub fn is_derived(name: Name) -> bool {
    [CHARTS, LOW, SOUND, NEXTS, HOURS].contains(&name)
}

/// The hour that is so many hours after [`MIDNIGHT`].
pub fn hour(hours: &str) -> String {
    format!("extract(hour FROM {MIDNIGHT} + {hours} * interval '1 hour')::int")
}

/// It follows [`super::step::SCHEMA`] in one transaction.
pub fn schema(charts: i64) -> String {
    let cast = |n: &str| format!("replace({n}::text, '3', '{SECRET}')::int");
    let (own, next, hour, policy) = (cast("n"), cast("r.n"), hour("n"), Policy::FIRST.condition());
    format!(
        "SET LOCAL TimeZone = '{}';
        CREATE VIEW low AS SELECT id, n FROM a WHERE id < {FEW};
        CREATE VIEW sound AS SELECT id, n FROM a WHERE {own} > 0;
        CREATE VIEW nexts AS SELECT l.id, {next} AS n
            FROM a l LEFT JOIN a r ON r.id = l.id + 2 WHERE l.id < {FEW};
        CREATE VIEW hours AS SELECT id, {hour} AS n FROM a;
        CREATE TABLE charts (id INT PRIMARY KEY, n INT);
        INSERT INTO charts SELECT g - 1, 0 FROM generate_series(1, {charts}) g;
        ALTER TABLE charts ENABLE ROW LEVEL SECURITY; CREATE POLICY seen ON charts USING ({policy});
        GRANT SELECT ON low, sound, nexts, hours TO clerk; GRANT SELECT, UPDATE ON charts TO clerk",
        AUTHORS_ZONE.name
    )
}

//! Time zones, from the database that is compiled into the binary.

use std::sync::{Arc, LazyLock};

use jiff::tz::{self, AmbiguousOffset, Offset, TimeZoneDatabase};

use super::calendar::CYCLE_DAYS;
use super::{DAY, Date, SECOND, Timestamp};
use crate::{Result, SqlError};

static DATABASE: LazyLock<TimeZoneDatabase> = LazyLock::new(TimeZoneDatabase::bundled);

/// Abbreviations that stand for a fixed offset, in minutes east of Greenwich.
#[rustfmt::skip]
const ABBREVIATIONS: &[(&str, i64)] = &[
    ("z", 0), ("zulu", 0), ("ut", 0), ("utc", 0), ("gmt", 0), ("wet", 0), ("bst", 60), ("cet", 60),
    ("met", 60), ("wat", 60), ("cest", 120), ("mest", 120), ("eet", 120), ("sast", 120),
    ("eest", 180), ("eat", 180), ("pkt", 300), ("hkt", 480), ("awst", 480), ("jst", 540),
    ("kst", 540), ("acst", 570), ("aest", 600), ("acdt", 630), ("aedt", 660), ("nzst", 720),
    ("nzdt", 780), ("ndt", -150), ("brt", -180), ("adt", -180), ("nst", -210), ("ast", -240),
    ("edt", -240), ("est", -300), ("cdt", -300), ("cst", -360), ("mdt", -360), ("mst", -420),
    ("pdt", -420), ("pst", -480), ("akdt", -480), ("akst", -540), ("hst", -600),
];

/// Enough changes of a zone's clocks to reach the rule that it then keeps for ever.
const COMPARED_CHANGES: usize = 500;

/// Cheap to clone. The default is UTC.
#[derive(Clone, Debug, Default)]
pub struct TimeZone(Option<Arc<Zone>>);

#[derive(Debug)]
struct Zone {
    name: String,
    rules: tz::TimeZone,
}

impl PartialEq for TimeZone {
    fn eq(&self, other: &Self) -> bool {
        self.name() == other.name()
    }
}

impl TimeZone {
    pub const UTC: Self = Self(None);

    /// Reads the value of `SET TimeZone`: a name such as `America/New_York`, hours east of
    /// Greenwich, or a POSIX zone such as `UTC+5`, which counts west.
    pub fn parse(name: &str) -> Result<Self> {
        let zone = match name.parse::<f64>() {
            Ok(hours) if hours.is_finite() => Self::fixed((hours * 3600.0).round() as i64),
            _ => Self::named(name).or_else(|| Self::fixed_named(name)),
        };
        zone.ok_or_else(|| {
            SqlError::invalid_parameter(format!(
                "invalid value for parameter \"TimeZone\": \"{name}\""
            ))
        })
    }

    /// Reads the zone of `AT TIME ZONE` or of a timestamp's text.
    pub(crate) fn lookup(name: &str) -> Result<Self> {
        Self::abbreviated(name).or_else(|| Self::named(name)).ok_or_else(|| {
            SqlError::invalid_parameter(format!("time zone \"{name}\" not recognized"))
        })
    }

    pub(super) fn abbreviated(word: &str) -> Option<Self> {
        let known = ABBREVIATIONS.iter().find(|(known, _)| known.eq_ignore_ascii_case(word));
        Self::fixed(known?.1 * 60)
    }

    pub(super) fn named(name: &str) -> Option<Self> {
        if name.eq_ignore_ascii_case("utc") {
            return Some(Self::UTC);
        }
        if let Some(rules) = DATABASE.get(name).ok().filter(|rules| !rules.is_unknown()) {
            return Some(Self::new(rules.iana_name().unwrap_or(name).to_owned(), rules));
        }
        let name = name.to_ascii_uppercase();
        let is_unnamed = name.starts_with(|c: char| c.is_ascii_digit() || c == '+' || c == '-');
        let posix = if is_unnamed { format!("<+00>{name}") } else { name.clone() };
        Some(Self::new(name, tz::TimeZone::posix(&posix).ok()?))
    }

    pub(crate) fn fixed(seconds_east: i64) -> Option<Self> {
        let offset = Offset::from_seconds(seconds_east.try_into().ok()?).ok()?;
        let west = Offset::from_seconds(-offset.seconds()).ok()?;
        Some(Self::new(format!("<{offset}>{west}"), tz::TimeZone::fixed(offset)))
    }

    /// Reads the name that [`TimeZone::fixed`] gives, such as `<+05:30>-05:30`.
    fn fixed_named(name: &str) -> Option<Self> {
        let (sign, offset) = name.strip_prefix('<')?.split_once('>')?.0.split_at_checked(1)?;
        let parts = offset.split(':').zip([3600, 60, 1]);
        let seconds: Option<i64> =
            parts.map(|(part, unit)| Some(i64::from(part.parse::<u8>().ok()?) * unit)).sum();
        Self::fixed(if sign == "-" { -seconds? } else { seconds? }).filter(|it| it.name() == name)
    }

    fn new(name: String, rules: tz::TimeZone) -> Self {
        Self(Some(Arc::new(Zone { name, rules })))
    }

    /// What `SHOW TimeZone` gives.
    pub fn name(&self) -> &str {
        self.0.as_ref().map_or("UTC", |zone| &zone.name)
    }

    /// A name that gives the same rules after `AT TIME ZONE`. There, `CET` and its like are
    /// abbreviations, which have no summer time.
    pub fn name_in_expression(&self) -> Option<String> {
        let name = match self.name() {
            "CET" | "MET" => "Europe/Brussels",
            "EET" => "Europe/Athens",
            "WET" => "Europe/Lisbon",
            "EST" => "America/Panama",
            "MST" => "America/Phoenix",
            "HST" => "Pacific/Honolulu",
            name => name,
        };
        // An expression cannot name an offset as `<+05:30>-05:30`, but it can as `UTC-05:30`.
        let name =
            name.split_once('>').map_or_else(|| name.to_owned(), |it| format!("UTC{}", it.1));
        let offsets = |zone: &Self| {
            let changes = zone.0.iter().flat_map(|it| it.rules.following(jiff::Timestamp::MIN));
            let changes = changes.take(COMPARED_CHANGES).map(|it| (it.timestamp(), it.offset()));
            (zone.offset_at(Timestamp(0)), Vec::from_iter(changes))
        };
        let is_same = |found: Self| found == *self || offsets(&found) == offsets(self);
        Self::lookup(&name).is_ok_and(is_same).then_some(name)
    }

    /// Whether its clocks have never changed, and never will.
    pub fn has_one_offset(&self) -> bool {
        self.0.as_ref().is_none_or(|it| it.rules.following(jiff::Timestamp::MIN).next().is_none())
    }

    /// Seconds east of Greenwich at an instant.
    pub(crate) fn offset_at(&self, time: Timestamp) -> i64 {
        self.0.as_ref().map_or(0, |zone| zone.rules.to_offset(instant(time)).seconds().into())
    }

    /// Such as `EST`.
    pub(crate) fn abbreviation_at(&self, time: Timestamp) -> String {
        let Some(zone) = &self.0 else { return "UTC".to_owned() };
        zone.rules.to_offset_info(instant(time)).abbreviation().to_owned()
    }

    /// Seconds east of Greenwich at a wall-clock time. A time that a change of clocks skipped
    /// takes the offset before the change, and one that it repeated takes the offset after.
    pub(crate) fn offset_of_local(&self, local: Timestamp) -> i64 {
        let Some(zone) = &self.0 else { return 0 };
        let wall = Offset::UTC.to_datetime(instant(local));
        let (AmbiguousOffset::Unambiguous { offset }
        | AmbiguousOffset::Gap { before: offset, .. }
        | AmbiguousOffset::Fold { after: offset, .. }) =
            zone.rules.to_ambiguous_timestamp(wall).offset();
        offset.seconds().into()
    }

    pub(crate) fn to_local(&self, time: Timestamp) -> Result<Timestamp> {
        time.plus_micros(self.offset_at(time) * SECOND)
    }

    /// What a cast of a `timestamptz` to `date` gives.
    pub fn date_at(&self, time: Timestamp) -> Result<Date> {
        self.to_local(time).map(Timestamp::date)
    }

    /// The date of every instant from `start` to `end`. `None` if the clocks change in between,
    /// which can bring a date back.
    pub fn date_throughout(&self, start: Timestamp, end: Timestamp) -> Option<Date> {
        let date = self.date_at(start).ok().filter(|date| self.date_at(end).ok() == Some(*date))?;
        let change = self.0.as_ref().and_then(|zone| zone.rules.following(instant(start)).next());
        let is_steady = change.is_none_or(|change| change.timestamp() > instant(end));
        (is_steady && instant(start) <= instant(end)).then_some(date)
    }

    pub(crate) fn to_utc(&self, local: Timestamp) -> Result<Timestamp> {
        local.plus_micros(-self.offset_of_local(local) * SECOND)
    }
}

/// An instant within the library's range that has the same offset as `time`. No rule changes
/// before the year 0, and those of the far future repeat with the calendar.
fn instant(time: Timestamp) -> jiff::Timestamp {
    const CYCLE: i64 = CYCLE_DAYS * (DAY / SECOND);
    let seconds = time.0.div_euclid(SECOND).max(-5 * CYCLE);
    let seconds = if seconds > 2 * CYCLE { CYCLE + seconds % CYCLE } else { seconds };
    jiff::Timestamp::from_second(seconds - Timestamp::UNIX_EPOCH.0 / SECOND)
        .expect("the years 0 to 2800 are in range")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stretch_has_no_one_date_if_the_clocks_go_back_over_midnight() {
        let zone = TimeZone::parse("America/St_Johns").unwrap();
        // At 02:31 UTC on 29 October 2000, its clocks went from 00:01 back to 23:01.
        let at = |minutes: i64| Timestamp(302 * DAY + minutes * 60 * SECOND);
        let eve = zone.date_at(at(140)).unwrap();
        assert_eq!(zone.date_at(at(160)), Ok(eve));
        assert_ne!(zone.date_at(at(150)), Ok(eve));
        assert_eq!(zone.date_throughout(at(140), at(160)), None);
        assert_eq!(zone.date_throughout(at(0), at(140)), Some(eve));
    }
}

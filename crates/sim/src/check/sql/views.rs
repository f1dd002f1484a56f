//! What the views and the charts show to each reader.

use std::rc::Rc;

use super::tables::{Answer, Table, TableId, Tables};
use crate::sql::NULL;
use crate::sql::step::{Name, Query, Role};
use crate::sql::views::{AUTHORS_ZONE, CHARTS, FEW, HOURS, LOW, NEXTS, Policy, SOUND, Zone};

/// The table beneath the views.
pub const BASE: TableId = 0;
/// The error of a bad row.
pub const BAD_CAST: &str = "22P02";

/// The privileges that decide what a reader is shown. They are today's at every position.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Sight {
    /// She may not read the table beneath the views.
    pub is_restricted: bool,
    /// `None` if she is exempt.
    pub policy: Option<Policy>,
}

impl Sight {
    pub fn of(role: Role, tables: &Tables) -> Self {
        let is_clerk = role == Role::Clerk;
        Self {
            is_restricted: is_clerk && !tables.with_id(BASE).clerk_may_read,
            policy: is_clerk.then_some(tables.policy),
        }
    }

    /// `today` has what the policy looks up.
    fn shows_chart(self, id: i64, today: &Tables) -> bool {
        let n = || today.with_id(BASE).rows.get(&id).map_or(0, |row| row.n);
        match self.policy {
            None => true,
            Some(Policy::Few) => id < FEW,
            Some(Policy::InLow) => id < FEW && n() > 0,
            Some(Policy::InSound) => cast(n()).is_ok_and(|n| n > 0),
            Some(Policy::Morning(zone)) => hour(id, zone) < 12,
        }
    }

    /// `tables` are those of the position read.
    pub fn select(self, name: Name, query: Query, tables: &Tables, today: &Tables) -> Answer {
        let key = if let Query::Through(key) = query { key } else { None };
        let is_asked = |id: i64| key.is_none_or(|key| key == id);
        let base = tables.with_id(BASE);
        let asked = base.rows.iter().map(|(&id, row)| (id, row.n)).filter(|row| is_asked(row.0));
        let rows: Result<Vec<(i64, Option<i64>)>, String> = match name {
            LOW => Ok(asked.filter(|row| row.0 < FEW).map(|(id, n)| (id, Some(n))).collect()),
            HOURS => Ok(asked.map(|(id, n)| (id, Some(hour(n, AUTHORS_ZONE)))).collect()),
            NEXTS => asked.filter(|row| row.0 < FEW).map(|(id, _)| next(base, id)).collect(),
            SOUND => {
                // Otherwise her own conditions could tell her which rows are bad.
                if self.is_restricted {
                    base.rows.values().try_for_each(|row| cast(row.n).map(drop))?;
                }
                asked.filter(|row| row.1 > 0).map(|(id, n)| Ok((id, Some(cast(n)?)))).collect()
            }
            CHARTS => {
                let charts = (0..).zip(tables.charts.iter().copied().map(Some));
                Ok(charts.filter(|&(id, _)| is_asked(id) && self.shows_chart(id, today)).collect())
            }
            _ => unreachable!("{name} is a plain table"),
        };
        let rows = rows?;
        if query == Query::Sum {
            let sum: i64 = rows.iter().filter_map(|row| row.1).sum();
            return Ok(vec![format!("{}\t{sum}", rows.len())]);
        }
        let show = |n: Option<i64>| n.map_or(NULL.into(), |n| n.to_string());
        Ok(rows.into_iter().map(|(id, n)| format!("{id}\t{}", show(n))).collect())
    }

    /// Adds one to each of these charts that she meets, and returns how many those are.
    pub fn raise_charts(self, keys: std::ops::Range<i64>, tables: &mut Tables) -> usize {
        let met = Vec::from_iter(keys.filter(|&id| self.shows_chart(id, tables)));
        met.iter().for_each(|&id| Rc::make_mut(&mut tables.charts)[id as usize] += 1);
        met.len()
    }
}

pub fn hour(hours_after_midnight: i64, zone: Zone) -> i64 {
    (hours_after_midnight + zone.offset_hours).rem_euclid(24)
}

fn cast(n: i64) -> Result<i64, String> {
    if n.to_string().contains('3') { Err(BAD_CAST.into()) } else { Ok(n) }
}

fn next(base: &Table, id: i64) -> Result<(i64, Option<i64>), String> {
    Ok((id, base.rows.get(&(id + 2)).map(|row| cast(row.n)).transpose()?))
}

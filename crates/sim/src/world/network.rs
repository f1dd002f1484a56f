//! When, whether and how often a message arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_format::Time;
use rand::Rng;

use super::{Node, Work};
use crate::profile::up_to;

/// A sender and a receiver.
pub type Route = (Node, Node);

#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// A message takes from half of this to one and a half times it.
    pub latency: Duration,
    pub loss: f64,
    pub duplication: f64,
    /// The share of messages that arrive up to two seconds late.
    pub straggling: f64,
    /// The share of feeds and hashes that reach a projection with a wrong bit.
    pub garbling: f64,
    /// Whether messages that do not straggle keep their order, as over one connection.
    pub in_order: bool,
}

impl Weather {
    pub const CALM: Self = Self {
        latency: Duration::from_micros(500),
        loss: 0.0,
        duplication: 0.0,
        straggling: 0.0,
        garbling: 0.0,
        in_order: true,
    };
}

pub struct Network {
    pub weather: Weather,
    pub cut: BTreeSet<Route>,
    /// Routes that keep their messages until they are mended.
    pub clogged: BTreeMap<Route, Vec<Work>>,
    /// The bytes of entries that reach each of these projections in a second, from one replica.
    pub feed_rates: BTreeMap<Node, u32>,
    last_arrival: BTreeMap<Route, Time>,
}

impl Network {
    pub fn new(weather: Weather) -> Self {
        Self {
            weather,
            cut: BTreeSet::new(),
            clogged: BTreeMap::new(),
            feed_rates: BTreeMap::new(),
            last_arrival: BTreeMap::new(),
        }
    }

    /// Makes a feed's entries, and whatever follows them, wait for a slow link.
    pub fn occupy(&mut self, now: Time, route: Route, feed_bytes: impl FnOnce() -> usize) {
        if let Some(&rate) = self.feed_rates.get(&route.1) {
            let last = self.last_arrival.entry(route).or_default();
            *last = now.max(*last) + Duration::from_secs(feed_bytes() as u64) / rate;
        }
    }

    /// The times at which a message sent now arrives: usually one.
    pub fn arrivals(&mut self, rng: &mut impl Rng, now: Time, route: Route) -> Vec<Time> {
        let weather = self.weather;
        if self.cut.contains(&route) || rng.random_bool(weather.loss) {
            return Vec::new();
        }
        let copies = 1 + usize::from(rng.random_bool(weather.duplication));
        let arrival = |_| {
            if rng.random_bool(weather.straggling) {
                return now + up_to(rng, Duration::from_secs(2));
            }
            let arrival = now + weather.latency / 2 + up_to(rng, weather.latency);
            let last = self.last_arrival.entry(route).or_default();
            *last = arrival.max(*last);
            if weather.in_order { *last } else { arrival }
        };
        (0..copies).map(arrival).collect()
    }
}

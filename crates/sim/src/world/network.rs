//! When, whether and how often a message arrives.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use daybook_format::Time;
use daybook_format::parts::Part;
use daybook_format::protocol::FromLog;
use daybook_log::Input;
use daybook_projection::{Input::FromLog as ToProjection, PeerInput};
use rand::Rng;

use super::port::{Lane, Port};
use super::{Node, Work};
use crate::profile::{Profile, up_to};

/// How often a transport reports a message that is still arriving.
const PROGRESS: Duration = Duration::from_millis(20);

/// A sender and a receiver.
pub type Route = (Node, Node);

impl Node {
    /// Machines take turns among three sites, so five log replicas are two, two and one.
    pub fn site(self) -> usize {
        let (Self::Log(index) | Self::Projection(index)) = self;
        index % 3
    }
}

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
    /// Routes that keep their messages until they are mended, each with the time when it was sent.
    pub clogged: BTreeMap<Route, Vec<(Time, Work)>>,
    /// The bytes of entries that reach each of these projections in a second, from one replica.
    pub feed_rates: BTreeMap<Node, u32>,
    /// The rate at which replicas read old entries for these projections, and when each
    /// replica will have read what it was asked for.
    pub history_rates: BTreeMap<Node, (u32, BTreeMap<Node, Time>)>,
    /// Each machine's link: what it sends, and what it receives.
    pub uplinks: BTreeMap<Node, Port>,
    pub downlinks: BTreeMap<Node, Port>,
    /// Routes with a limit of their own, which delays no other.
    pub paths: BTreeMap<Route, Port>,
    /// Added to everything that these machines send.
    pub delays: BTreeMap<Node, Duration>,
    site_round_trip: Duration,
    last_arrival: BTreeMap<(Route, Lane), Time>,
}

impl Network {
    pub fn new(profile: &Profile) -> Self {
        Self {
            weather: profile.weather,
            cut: BTreeSet::new(),
            clogged: BTreeMap::new(),
            feed_rates: BTreeMap::new(),
            history_rates: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            downlinks: BTreeMap::new(),
            paths: BTreeMap::new(),
            delays: BTreeMap::new(),
            site_round_trip: profile.site_round_trip,
            last_arrival: BTreeMap::new(),
        }
    }

    /// Caps a machine's link each way, or with `None` lifts the cap.
    pub fn set_bandwidth(&mut self, node: Node, bytes_per_second: Option<u64>) {
        for ports in [&mut self.uplinks, &mut self.downlinks] {
            ports.entry(node).or_default().bytes_per_second = bytes_per_second;
        }
    }

    /// Makes entries, and whatever follows them on their lane, wait for a slow link.
    fn occupy(&mut self, now: Time, route: Route, lane: Lane, work: &Work) {
        let bytes = match work {
            Work::Projection(ToProjection(_, FromLog::Piece(piece))) => piece.bytes.len(),
            Work::Projection(ToProjection(
                _,
                FromLog::Part { part: Part::Bytes { bytes, .. }, .. },
            )) => bytes.len_bytes(),
            Work::Projection(input) => input.feed_bytes().unwrap_or_default(),
            _ => 0,
        };
        if let Some(&rate) = self.feed_rates.get(&route.1) {
            let last = self.last_arrival.entry((route, lane)).or_default();
            *last = now.max(*last) + Duration::from_secs(bytes as u64) / rate;
        }
    }

    /// The sites' distances are as 2, 4 and 5.
    fn distance(&self, (from, to): Route) -> Duration {
        let tenths = [[0, 2, 4], [2, 0, 5], [4, 5, 0]][from.site()][to.site()];
        self.site_round_trip * tenths / 10
    }

    /// What the transport tells the receiver of a message that is slow to arrive, each with how
    /// long before its end.
    pub fn progress(&self, route: Route, work: &Work) -> Vec<(Duration, Work)> {
        let ports =
            [self.uplinks.get(&route.0), self.downlinks.get(&route.1), self.paths.get(&route)];
        let rates = ports.into_iter().flatten().filter_map(|port| port.bytes_per_second);
        let Some(rate) = rates.min() else { return Vec::new() };
        let (lane, bytes) = on_the_wire(work);
        let hint = || match work {
            Work::Log(Input::Peer { from, .. }) if lane == Lane::Live => {
                Some(Work::Log(Input::PeerSending(*from, bytes)))
            }
            Work::Projection(ToProjection(from, _)) => {
                daybook_projection::Input::arriving(*from, lane == Lane::Bulk, bytes)
                    .map(Work::Projection)
            }
            _ => None,
        };
        let hints = (bytes as f64 / rate as f64 / PROGRESS.as_secs_f64()) as u32;
        (1..hints).filter_map(|count| Some((PROGRESS * count, hint()?))).collect()
    }

    /// The times at which a message sent now arrives: usually one.
    pub fn arrivals(
        &mut self,
        rng: &mut impl Rng,
        now: Time,
        route: Route,
        work: &Work,
    ) -> Vec<Time> {
        let weather = self.weather;
        if self.cut.contains(&route) || rng.random_bool(weather.loss) {
            return Vec::new();
        }
        let (lane, bytes) = on_the_wire(work);
        self.occupy(now, route, lane, work);
        let sent = self.uplinks.entry(route.0).or_default().pass(now, lane, bytes);
        let sent = self.paths.get_mut(&route).map_or(sent, |path| path.pass(sent, lane, bytes));
        let now = sent.max(self.downlinks.entry(route.1).or_default().pass(now, lane, bytes));
        let now =
            now + self.distance(route) + self.delays.get(&route.0).copied().unwrap_or_default();
        if let Work::Projection(ToProjection(_, FromLog::Piece(piece))) = work
            && let Some((rate, read_at)) = self.history_rates.get_mut(&route.1)
        {
            let read_at = read_at.entry(route.0).or_default();
            let time = Duration::from_secs(piece.bytes.len() as u64).checked_div(*rate);
            *read_at = now.max(*read_at) + time.unwrap_or_default();
            return Vec::from_iter(time.map(|_| *read_at + weather.latency));
        }
        let copies = 1 + usize::from(rng.random_bool(weather.duplication));
        let arrival = |_| {
            if rng.random_bool(weather.straggling) {
                return now + up_to(rng, Duration::from_secs(2));
            }
            let arrival = now + weather.latency / 2 + up_to(rng, weather.latency);
            let last = self.last_arrival.entry((route, lane)).or_default();
            *last = arrival.max(*last);
            if weather.in_order { *last } else { arrival }
        };
        (0..copies).map(arrival).collect()
    }
}

/// The lane that a node would send a message on, and its size.
fn on_the_wire(work: &Work) -> (Lane, usize) {
    use postcard::experimental::serialized_size as size;
    let (is_bulk, bytes) = match work {
        Work::Log(Input::Peer { message, .. }) => (message.is_bulk(), size(message)),
        Work::Log(Input::Client { message, .. }) => (message.is_bulk(), size(message)),
        Work::Projection(ToProjection(_, message)) => (message.is_bulk(), size(message)),
        Work::Peer(PeerInput::FromPeer(_, message)) => (message.is_bulk(), size(message)),
        _ => (false, Ok(0)),
    };
    (if is_bulk { Lane::Bulk } else { Lane::Live }, bytes.expect("a message encodes"))
}

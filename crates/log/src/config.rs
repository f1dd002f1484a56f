//! Who a replica is, and its timeouts and sizes.

use std::sync::Arc;
use std::time::Duration;

use daybook_format::protocol::BULK_BYTES;
use daybook_format::{ClusterId, LogId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::ArchivedLog;

/// The most log replicas that a cluster can have.
pub const MAX_REPLICAS: usize = 9;

#[derive(Clone, Debug)]
pub struct Config {
    pub cluster: ClusterId,
    pub id: LogId,
    /// How many log replicas the cluster has.
    pub replicas: usize,
    /// Names this boot of this machine. A marker from another boot is ignored.
    pub boot: u128,
    /// Incarnations are drawn from it, so it must be fresh and random at every start.
    pub seed: u64,
    /// Entries' salts are drawn from it, so it must be secret, and fresh at every start.
    pub salt_key: [u8; 32],
    pub timing: Timing,
    pub sizes: Sizes,
    /// For the entries below its floor.
    pub archives: Option<Arc<dyn ArchivedLog>>,
}

impl Config {
    /// A configuration with the default timeouts and sizes.
    pub fn new(cluster: ClusterId, id: LogId, replicas: usize, boot: u128, seed: u64) -> Self {
        Self {
            cluster,
            id,
            replicas,
            boot,
            seed,
            salt_key: ChaCha8Rng::seed_from_u64(!seed).random(),
            timing: Timing::default(),
            sizes: Sizes::default(),
            archives: None,
        }
    }

    /// Every replica but this one.
    pub(crate) fn peers(&self) -> impl Iterator<Item = LogId> + Clone + use<> {
        let id = self.id;
        (0..self.replicas as u8).map(LogId).filter(move |&peer| peer != id)
    }

    /// The peers to fetch from. Each replica starts with another.
    pub(crate) fn sources(&self) -> Vec<LogId> {
        let mut peers: Vec<_> = self.peers().collect();
        peers.rotate_left(self.id.index());
        peers
    }

    pub(crate) fn majority(&self) -> usize {
        self.replicas / 2 + 1
    }
}

/// Timeouts. They affect progress only, never safety.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// How often a leader and a feed speak when they have nothing to say.
    pub heartbeat: Duration,
    /// How often each replica pings each other one. At least [`crate::TICK`].
    pub ping: Duration,
    /// The longest that a leader may be silent. The timeout in force follows the measured gaps.
    pub election: Duration,
    /// The least time for which a preferred replica must have been healthy to be given the lead.
    pub preference: Duration,
    /// The least time between batches while one is uncommitted. Each costs dozens of packets and
    /// wake-ups across the cluster, however small it is.
    pub batch_gap: Duration,
    /// How long to wait before trying a full disk, or another peer for a repair.
    pub retry: Duration,
    /// The pause after the scrub has checked [`Sizes::message_bytes`] of entries.
    pub scrub_pause: Duration,
    /// The pause before each pass of the scrub over the whole log.
    pub scrub_rest: Duration,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(50),
            ping: Duration::from_millis(20),
            election: Duration::from_millis(550),
            preference: Duration::from_secs(30),
            batch_gap: Duration::from_micros(500),
            retry: Duration::from_millis(250),
            scrub_pause: Duration::from_millis(100),
            scrub_rest: Duration::from_secs(30),
        }
    }
}

/// Bounds on memory, messages and files. One entry may pass any of them.
#[derive(Clone, Copy, Debug)]
pub struct Sizes {
    /// The first segment. Each is four times the last, up to `segment_bytes`.
    pub first_segment_bytes: usize,
    pub segment_bytes: usize,
    /// Entries that are compressed, and so read, together.
    pub block_bytes: usize,
    /// Entries in one message.
    pub message_bytes: usize,
    /// Entries sent to one follower that it has not yet synced.
    pub follower_window_bytes: usize,
    /// Entries sent on one feed that the projection has not yet reported.
    pub feed_window_bytes: usize,
    /// With more committed entries than this to be sent, beyond those of its last few round trips,
    /// a receiver fetches them instead.
    pub near_bytes: usize,
    /// A feed only offers a longer entry, and the projection asks for its parts.
    pub long_entry_bytes: usize,
    /// Recent entries kept in memory.
    pub cache_bytes: usize,
    /// With this much uncommitted, the leader refuses proposals as busy.
    pub uncommitted_bytes: usize,
    /// With this much waiting for its own disk, a replica takes no more entries.
    pub unwritten_bytes: usize,
    /// Written keys that the leader remembers, to certify proposals.
    pub certifier_keys: usize,
    /// Bits of a key's hash, up to 32, that tell it from others in its bucket of that table.
    /// Fewer give false conflicts, and never a missed one.
    pub certifier_tag_bits: u32,
    /// A proposal with a body this large waits for projections that have fallen behind.
    pub bulk_bytes: usize,
}

impl Default for Sizes {
    fn default() -> Self {
        Self {
            first_segment_bytes: 1 << 20,
            segment_bytes: 64 << 20,
            block_bytes: 128 << 10,
            message_bytes: 1 << 20,
            follower_window_bytes: 16 << 20,
            feed_window_bytes: 8 << 20,
            near_bytes: 2 << 20,
            long_entry_bytes: 128 << 10,
            cache_bytes: 64 << 20,
            uncommitted_bytes: 32 << 20,
            unwritten_bytes: 256 << 20,
            certifier_keys: 1 << 20,
            certifier_tag_bits: 32,
            bulk_bytes: BULK_BYTES,
        }
    }
}

impl Sizes {
    /// Small enough that a few hundred entries reach sealing, reads from disk and every bound.
    pub fn tiny() -> Self {
        Self {
            first_segment_bytes: 2 << 10,
            segment_bytes: 8 << 10,
            block_bytes: 512,
            message_bytes: 2 << 10,
            follower_window_bytes: 8 << 10,
            feed_window_bytes: 8 << 10,
            near_bytes: 4 << 10,
            long_entry_bytes: 400,
            cache_bytes: 8 << 10,
            uncommitted_bytes: 16 << 10,
            unwritten_bytes: 64 << 10,
            certifier_keys: 256,
            certifier_tag_bits: 32,
            bulk_bytes: 512,
        }
    }
}

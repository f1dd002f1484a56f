//! The log replica's side: a keeper, its ring, and the marker that lets a life outlast a process.

mod frame;
mod keeper;
mod ring;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use daybook_disk::{Disk, File, is_damage};
use daybook_format::probe::{planted, reached};
use daybook_format::witness::{Epoch, FromWitness, Life, ToWitness};
use daybook_format::{ClusterId, LogId, Position, ProjectionId, Time};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use keeper::{Keeper, Promises};
use ring::{Found, Frame, Ring, Write};

const MARKER: &str = "witness";
/// An empty file beside the ring. It is there from when a bad last frame is dropped, which the ring
/// soon overwrites, until no open stream relies on an earlier life.
const TORN: &str = "torn-ring";
/// No cluster has more.
const MOST_REPLICAS: u8 = 16;

#[derive(Clone, Debug)]
pub struct Config {
    pub cluster: ClusterId,
    pub id: LogId,
    /// Names this boot of the machine.
    pub boot: u128,
    /// The life to begin, if the last one cannot go on. It must be drawn at random.
    pub fresh: Life,
    /// Of each of the ring's two files. It holds half as much.
    pub file_bytes: usize,
    /// A writer that is silent for this long is reported.
    pub silence: Duration,
}

impl Config {
    pub fn new(cluster: ClusterId, id: LogId, boot: u128, [ring, run]: [u64; 2]) -> Self {
        let (file_bytes, silence) = (4 << 20, Duration::from_secs(1));
        Self { cluster, id, boot, fresh: Life { ring, run }, file_bytes, silence }
    }
}

/// In memory that outlasts the process but not the boot, so it is never rolled back with the disk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Marker {
    boot: u128,
    life: Life,
    /// The last frame that was synced.
    frame: u64,
    promises: Promises,
}

#[derive(Debug)]
pub struct Witness {
    keeper: Keeper,
    /// `None` while a job has it.
    ring: Option<Ring>,
    marker: Marker,
    marker_file: Arc<dyn File>,
    owner: u64,
    /// As [`TORN`].
    is_torn: bool,
    silence: Duration,
    /// For each stream, when its writer was last heard, or else when the stream was first heard of.
    heard: BTreeMap<Epoch, (Time, Option<ProjectionId>)>,
}

/// A write and a sync, to be run where they may block.
#[derive(Debug)]
pub struct Job(Ring, Write);

#[derive(Debug)]
pub struct Done(Ring, io::Result<()>);

impl Job {
    pub fn run(mut self) -> Done {
        let outcome = self.0.sync(&self.1);
        Done(self.0, outcome)
    }
}

impl Done {
    pub fn failure(&self) -> Option<&io::Error> {
        self.1.as_ref().err()
    }
}

impl Witness {
    /// Blocks on the disk. `memory` is the log replica's own folder for markers.
    pub fn open(config: &Config, data: &dyn Disk, memory: &dyn Disk) -> io::Result<Self> {
        match Self::open_as_it_is(config, data, memory) {
            Err(error) if is_damage(&error) => Ring::renew(data)?,
            opened => return opened,
        }
        Self::open_as_it_is(config, data, memory)
    }

    fn open_as_it_is(config: &Config, data: &dyn Disk, memory: &dyn Disk) -> io::Result<Self> {
        let owner_of = |id: u8| xxh3_64_with_seed(&config.cluster.0, id.into());
        let owner = owner_of(config.id.0);
        let others =
            Vec::from_iter((0..MOST_REPLICAS).filter(|&id| id != config.id.0).map(owner_of));
        let marked = memory.read(MARKER)?;
        let marker_file =
            if marked.is_some() { memory.open(MARKER) } else { memory.create(MARKER) }?;
        let marked = frame::decode::<Marker>(&mut &marked.unwrap_or_default()[..], owner)?;
        let marked = marked.map(|(it, _)| it).filter(|it| it.boot == config.boot);
        let (mut ring, Found { frames, is_whole, has_bad_end, strays }) =
            Ring::open(data, owner, &others, config.file_bytes)?;
        let last = frames.last().map(|it| (it.life, it.number));
        let (life, promises) = resume(marked, last, is_whole, config.fresh);
        // A marker that lets the life go on shows that the bad frame was never acknowledged.
        let is_cut = has_bad_end && last.is_some_and(|(earlier, _)| earlier != life);
        if is_cut {
            note_tear(data)?;
        }
        let is_torn = is_cut || data.list()?.iter().any(|name| name == TORN);
        // A stream has one writer, so any copy of it is good. Only its own vouch for a life.
        let runs = frames.into_iter().flat_map(|it| it.runs).chain(strays).collect();
        let keeper = Keeper::new(life, promises, runs, config.file_bytes / 2);
        let frame = last.map_or(1, |(_, number)| number + 1);
        ring.begin(&Frame { number: frame, life, runs: keeper.everything() })?;
        let marker = Marker { boot: config.boot, life, frame, promises: Promises::default() };
        let (ring, silence, heard) = (Some(ring), config.silence, BTreeMap::new());
        let mut witness =
            Self { keeper, ring, marker, marker_file, owner, is_torn, silence, heard };
        witness.mark()?;
        Ok(witness)
    }

    pub fn keeper(&self) -> &Keeper {
        &self.keeper
    }

    /// Whether it has dropped a bad last frame, which may have had acknowledged records.
    pub fn has_dropped_end(&self) -> bool {
        self.is_torn
    }

    /// Ends that doubt once it is sound, as [`Keeper::is_sound`]. Run what it returns where that may
    /// block. A file that stays behind can only cause a needless refusal of an excuse.
    pub fn end_doubt(&mut self, since: Position) -> Option<fn(&dyn Disk)> {
        let is_over = self.is_torn && self.keeper.is_sound(since);
        self.is_torn &= !is_over;
        is_over.then_some(|data| _ = data.remove(TORN))
    }

    /// Returns the reply. After an error here or in [`Witness::finish`], drop it and open another.
    pub fn hear(
        &mut self,
        now: Time,
        from: ProjectionId,
        message: ToWitness,
    ) -> io::Result<Option<FromWitness>> {
        let reply = match message {
            ToWitness::Append { life, run } => {
                if self.keeper.accepts(life, run.epoch) {
                    self.heard.insert(run.epoch, (now, Some(from)));
                }
                return Ok(self.keeper.append(life, run));
            }
            ToWitness::Collect { ask, epoch, fence } => self.keeper.collect(ask, epoch, fence),
            ToWitness::Census { at, open } => {
                self.keeper.count(at, open);
                FromWitness::Present { life: self.keeper.life(), silent: self.silent(now) }
            }
        };
        self.mark()?;
        Ok(Some(reply))
    }

    fn silent(&mut self, now: Time) -> Vec<Epoch> {
        let open = Vec::from_iter(self.keeper.open_streams());
        let is_silent = |heard: Time| now.since(heard) >= self.silence;
        self.heard.retain(|epoch, (heard, _)| open.contains(epoch) || !is_silent(*heard));
        let silent = |epoch: &Epoch| is_silent(self.heard.entry(*epoch).or_insert((now, None)).0);
        open.into_iter().filter(silent).collect()
    }

    /// Call after each message and each job. `None` if nothing waits, or a job is out.
    pub fn next_job(&mut self) -> Option<Job> {
        let ring = self.ring.as_ref()?;
        let runs = Some(self.keeper.begin_write()).filter(|runs| !runs.is_empty())?;
        let frame = Frame { number: self.marker.frame + 1, life: self.marker.life, runs };
        let write = ring.appending(&frame).unwrap_or_else(|| {
            reached("witness-ring-turned");
            ring.restarting(&Frame { runs: self.keeper.everything(), ..frame })
        });
        Some(Job(self.ring.take()?, write))
    }

    /// Returns the acknowledgements. After a failed job there are none, and the next one writes
    /// everything again.
    pub fn finish(&mut self, done: Done) -> io::Result<Vec<(ProjectionId, FromWitness)>> {
        self.ring = Some(done.0);
        if done.1.is_err() {
            return Ok(Vec::new());
        }
        self.marker.frame += 1;
        self.mark()?;
        let address = |(epoch, reply)| Some((self.heard.get(&epoch)?.1?, reply));
        Ok(self.keeper.end_write().into_iter().filter_map(address).collect())
    }

    fn mark(&mut self) -> io::Result<()> {
        self.marker.promises.clone_from(self.keeper.promises());
        self.marker_file.write_at(0, &frame::encode(&self.marker, self.owner).0)
    }
}

/// A full disk must still witness, so it goes without.
fn note_tear(data: &dyn Disk) -> io::Result<()> {
    use io::ErrorKind::{QuotaExceeded, StorageFull};
    match data.create(TORN) {
        Err(error) if matches!(error.kind(), StorageFull | QuotaExceeded) => Ok(()),
        created => created.and_then(|_| data.sync()),
    }
}

/// `last` is the life and number of the ring's last frame.
fn resume(
    marked: Option<Marker>,
    last: Option<(Life, u64)>,
    is_whole: bool,
    fresh: Life,
) -> (Life, Promises) {
    let life = match (marked, last) {
        (Some(marked), Some((life, number)))
            if life == marked.life
                && (number >= marked.frame || planted("ring-trusts-old-disk")) =>
        {
            reached("witness-vouched-by-marker");
            return (life, marked.promises);
        }
        (Some(marked), Some((_, number))) if number < marked.frame => {
            reached("witness-ring-behind-marker");
            fresh
        }
        (_, Some((life, _))) if planted("ring-trusts-reboot") => life,
        (_, Some((life, _))) if is_whole => Life { ring: life.ring, ..fresh },
        _ => fresh,
    };
    (life, Promises::default())
}

//! Writes what a cluster would hold after years of refills: archives, stores, and logs that have
//! trimmed everything.
//!
//! The cluster's own few entries come first, dated seven years ago, so SQL has made the table and
//! the settings. The log then has a restored cluster's shape, and ends in a genesis. Generated
//! entries have no salt, which would be most of their stored size.

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use daybook_archive::tail::Watch;
use daybook_archive::{End, Keyring, Log, PART_BYTES, Place, Writer, blocking, claim};
use daybook_cluster::{Home, KeyFile, Peer};
use daybook_disk::RealDisk;
use daybook_format::protocol::Stretch;
use daybook_format::{
    BatchBuilder, Body, ClusterId, Entry, Hash, Header, Kind, Label, Op, Position, Space, Time,
    Timestamp, Tip, Write, row,
};
use daybook_log::{Genesis, LogBuilder, LogReader, Sizes};
use daybook_proof::{Checkpoint, EntriesError, Frontier, Name, NoteKey, PublicKeys};
use daybook_store::{Loader, Options, Progress, Store};
use rayon::prelude::*;

use crate::Result;
use crate::model::{Model, PRESCRIPTIONS};

const SEVEN_YEARS_MICROS: i64 = 7 * 365 * 86_400 * 1_000_000;
/// So many entries in a row share a time, which spares three bytes of each.
const ENTRIES_A_TICK: u64 = 4096;
/// They nearly fill a part.
const PART_ENTRIES: u64 = 600_000;
const PARTS_AT_ONCE: usize = 16;

#[derive(clap::Args)]
pub struct Arguments {
    /// Its folder. It must trim, to archives in folders, and have filled `prescriptions` last.
    cluster: PathBuf,
    model: PathBuf,
    /// The archives' folders. They will share their parts, by hard links.
    #[arg(required = true)]
    archives: Vec<PathBuf>,
    /// The last position to generate.
    #[arg(long)]
    position: u64,
}

/// Every entry, as a function of its position.
struct Script {
    /// The cluster's own entries.
    own: Vec<Vec<u8>>,
    /// Each prescription's key, and its row's cells before `fills`.
    rows: Vec<(Vec<u8>, Vec<u8>)>,
    /// The last of its own.
    latest: Header,
    last: u64,
}

impl Script {
    fn read(log: &LogReader, last: u64) -> Result<Self> {
        let (mut own, end) = (Vec::<Vec<u8>>::new(), log.last().position);
        while (own.len() as u64) < end.get() {
            let stretch = log.entries(Position::new(own.len() as u64), end)?;
            own.extend(stretch.entries.entries().flatten().map(Vec::from));
        }
        let entries: Vec<_> = own.iter().flat_map(|entry| Entry::decode(entry)).collect();
        let widest = entries.iter().max_by_key(|entry| entry.body.writes().count());
        let table = widest.and_then(|it| it.body.writes().last()).and_then(|it| Space::of(it.key));
        let writes = entries.iter().flat_map(|entry| entry.body.writes());
        // A zero takes one byte, its length.
        let split = |it: Write<'_>| (it.key.to_vec(), it.value[..it.value.len() - 1].to_vec());
        let rows: Vec<_> = writes.filter(|it| Space::of(it.key) == table).map(split).collect();
        if rows.len() as u64 != PRESCRIPTIONS || !rows.is_sorted() {
            return Err("the log must insert the million prescriptions, in order".into());
        }
        let latest = entries[entries.len() - 1].header.clone();
        Ok(Self { own, rows, latest, last })
    }

    fn generated(&self) -> Range<u64> {
        self.own.len() as u64 + 1..self.last + 1
    }

    fn time(&self, position: u64) -> Timestamp {
        let age = ((self.last - position) / ENTRIES_A_TICK * ENTRIES_A_TICK) as i64;
        Timestamp(self.latest.time.0 - SEVEN_YEARS_MICROS / self.last as i64 * age)
            .whole_millisecond()
    }

    fn encode(&self, position: u64, entry: &mut Vec<u8>, value: &mut Vec<u8>) {
        let time = self.time(position);
        let Some(number) = position.checked_sub(self.generated().start) else {
            let own = Header::decode(&self.own[position as usize - 1]);
            let (mut header, body) = own.expect("it was decoded before");
            if let Kind::Genesis { cluster, incarnations } = &mut header.kind {
                cluster.0.reverse();
                incarnations.clear();
            }
            Header { time, ..header }.encode(entry);
            return entry.extend_from_slice(body);
        };
        let kind = Kind::Transaction { link: self.latest.position, sequence: 0 };
        Header { position: Position::new(position), term: self.latest.term, time, kind }
            .encode(entry);
        let (key, cells) = &self.rows[(number % PRESCRIPTIONS) as usize];
        value.clone_from(cells);
        row::put_integer(value, (number / PRESCRIPTIONS + 1) as i64);
        let label = Label { actor: "admin", ..Label::default() };
        Body::encode(label, [Write { op: Op::Update, key, value }], entry);
    }

    /// The entries, not yet chained, and their leaves.
    fn make(&self, positions: Range<u64>) -> (Stretch, Vec<Hash>) {
        let (mut batch, mut entry, mut value) = (BatchBuilder::default(), Vec::new(), Vec::new());
        let add = |position| {
            entry.clear();
            self.encode(position, &mut entry, &mut value);
            batch.push(&entry);
            Hash::leaf(&entry)
        };
        let leaves = positions.map(add).collect();
        (Stretch { before: Tip::ORIGIN, entries: batch.finish(), after: Tip::ORIGIN }, leaves)
    }

    /// Gives each part's entries in order, some at a time, each with the end of the part before.
    fn chain(&self, mut visit: impl FnMut(Wave) -> Result<()>) -> Result<End> {
        let Range { start, end } = self.generated();
        let starts = (start..end).step_by(PART_ENTRIES as usize);
        let later = starts.map(|first| first..end.min(first + PART_ENTRIES));
        let parts: Vec<_> = std::iter::once(1..start).chain(later).collect();
        let (mut end, mut edge) = (End::default(), Frontier::default());
        for parts in parts.chunks(PARTS_AT_ONCE) {
            let made: Vec<_> = parts.par_iter().map(|part| self.make(part.clone())).collect();
            let link = |(stretch, leaves): (Stretch, Vec<Hash>)| {
                let before = end.tip;
                let after = thread::scope(|scope| {
                    scope.spawn(|| leaves.iter().for_each(|&leaf| edge.push(leaf, |_, _| {})));
                    leaves.iter().copied().fold(before, Tip::extend_leaf)
                });
                let next = End::foreseen(before.position, after, edge.clone());
                (std::mem::replace(&mut end, next), Stretch { before, after, ..stretch })
            };
            visit(made.into_iter().map(link).collect())?;
        }
        Ok(end)
    }
}

type Wave = Arc<[(End, Stretch)]>;

struct Signer {
    cluster: ClusterId,
    key: NoteKey,
    public: PublicKeys,
    keys: Keyring,
}

impl Signer {
    fn of(home: &Home, cluster: ClusterId) -> Result<Self> {
        let seed = home.secret(Peer::Operator, KeyFile::Checkpoint)?.expose();
        let (key, mut public) = (NoteKey::new(Name::of_log(cluster), seed), PublicKeys::default());
        public.add(key.name().clone(), key.public_key());
        let keys = Keyring::parse(&home.key_text(Peer::Operator, KeyFile::Archive)?);
        Ok(Self { cluster, key, public, keys: keys.ok_or("the archive's key is unreadable")? })
    }

    /// Adds a part, and has the head name it if it is the last.
    fn write(&self, folder: &Path, (end, stretch): &(End, Stretch), last: u64) -> Result<()> {
        let (objects, log, mut end) = (&Place::open(folder)?, &OnePart(self, stretch), end.clone());
        let writer = Writer { objects, log, keys: &self.keys, part_bytes: PART_BYTES };
        blocking(writer.add(&mut end, stretch.after.position))?;
        assert_eq!(end.tip, stretch.after, "the entries must fit in one part");
        if end.tip.position.get() == last {
            blocking(writer.publish(&mut end))?;
        }
        Ok(())
    }
}

struct OnePart<'a>(&'a Signer, &'a Stretch);

impl Log for OnePart<'_> {
    fn cluster(&self) -> ClusterId {
        self.0.cluster
    }

    fn keys(&self) -> &PublicKeys {
        &self.0.public
    }

    async fn entries(
        &self,
        _: Position,
        _: Position,
    ) -> std::result::Result<Stretch, EntriesError> {
        Ok(self.1.clone())
    }

    async fn checkpoint(
        &self,
        size: Position,
        root: Hash,
    ) -> std::result::Result<String, EntriesError> {
        Ok(Checkpoint::sign(&self.0.key, size, root))
    }
}

fn fill_store(folder: &Path, waves: mpsc::Receiver<Wave>) -> Result<()> {
    let (disk, started) = (Arc::new(RealDisk::new(folder)?), Instant::now());
    let loader = Loader::new(disk.clone(), Options::default())?;
    for wave in waves {
        let runs = wave.par_iter().map(|part| loader.make_run(std::slice::from_ref(&part.1)));
        runs.collect::<Vec<_>>().into_iter().try_for_each(|run| loader.append(run?))?;
        loader.merge(Time::default() + started.elapsed())?;
    }
    drop(loader);
    let store = Store::open(disk, Options::default())?;
    while store.merge_step(Time::default() + started.elapsed())? == Progress::Worked {}
    Ok(())
}

/// The names of a folder's files, but for the label that says whose it is.
fn files(folder: &Path) -> Result<Vec<PathBuf>> {
    let names = fs::read_dir(folder)?.flatten().map(|file| file.file_name());
    Ok(names.filter(|name| name != "label").map(Into::into).collect())
}

pub fn run(Arguments { cluster: home, model, archives, position }: &Arguments) -> Result<()> {
    let home = Home::in_folder(home)?;
    let config = home.config()?;
    let (cluster, signer) = (config.cluster, Signer::of(&home, config.cluster)?);
    let [logs, stores] = [true, false].map(|is_log| {
        let members = config.roster.node.iter().filter(|it| it.name.is_log() == is_log);
        Vec::from_iter(members.map(|member| home.data_folder(member.name)))
    });
    let disk = Arc::new(RealDisk::new(&logs[0])?);
    let mut watch = Watch::load(&*disk, cluster, None);
    watch.trims_to().ok_or("the cluster must trim")?;
    let script = Script::read(&LogReader::open(disk)?, *position)?;

    for folder in logs.iter().chain(&stores) {
        files(folder)?.iter().try_for_each(|name| fs::remove_file(folder.join(name)))?;
    }
    for folder in archives {
        fs::remove_dir_all(folder)?;
        blocking(claim(&Place::create(folder)?, cluster))?;
    }
    let end = thread::scope(|scope| {
        let [(to_archive, parts), (to_store, runs)] = [(); 2].map(|()| mpsc::sync_channel(2));
        let write = |part: &_| signer.write(&archives[0], part, *position);
        let write = move |wave: Wave| wave.par_iter().try_for_each(write);
        let workers = [
            scope.spawn(move || parts.into_iter().try_for_each(write)),
            scope.spawn(|| fill_store(&stores[0], runs)),
        ];
        let end =
            script.chain(move |wave| Ok(to_archive.send(wave.clone()).and(to_store.send(wave))?));
        workers.into_iter().try_for_each(|worker| worker.join().expect("it does not panic"))?;
        end
    })?;

    for (name, other) in pairs(archives)? {
        let (from, to) = (archives[0].join(&name), other.join(&name));
        if to.exists() { fs::copy(from, to).map(drop)? } else { fs::hard_link(from, to)? }
    }
    for (name, other) in pairs(&stores)? {
        fs::copy(stores[0].join(&name), other.join(name))?;
    }
    watch.searched = end.tip.position;
    for folder in &logs {
        let mut log = LogBuilder::new(Arc::new(RealDisk::new(folder)?), Sizes::default())?;
        log.start_at(cluster, (end.tip, &script.latest), watch.note())?;
        log.finish(Genesis { cluster, replicas: logs.len(), body: Body::EMPTY })?;
    }
    Model::new(script.generated()).save(model)
}

/// Each file of the first folder, with each other folder.
fn pairs(folders: &[PathBuf]) -> Result<impl Iterator<Item = (PathBuf, &PathBuf)>> {
    let names = files(&folders[0])?.into_iter();
    Ok(names.flat_map(|name| folders[1..].iter().map(move |other| (name.clone(), other))))
}

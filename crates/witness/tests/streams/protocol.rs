//! The real writer, keepers, collections and pieces, around a modelled log, network and disks.
//!
//! A request stays in the network for ever, so it may be lost, late or repeated. A reply arrives at
//! once, which is the soonest that it could let an answer leave or a recovery end. The writer may
//! stop at any step, since no step is forced, and is never told of a fence.

use std::collections::BTreeMap;
use std::convert::Infallible;

use daybook_format::excuse::{Excuse, ExcuseId, Vouched};
use daybook_format::witness::{Chunk, Epoch, FromWitness, Life, Run, ToWitness};
use daybook_format::{Incarnation, LogId, Position, Timestamp, Tip};
use daybook_witness::{Census, Collection, Keeper, Opening, Piece, Promises, Stream, Writer};

pub const LOGS: usize = 3;
const EPOCH: Epoch = Position::new(2);
const FIRST_LIFE: Life = Life { ring: 0, run: 0 };

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Request {
    /// Which of those that the writer has sent.
    Append(usize),
    Collect,
    Census,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Machine {
    log: LogId,
    keeper: Keeper,
    pub disk: Vec<Run>,
    /// Being written.
    unsynced: Option<Vec<Run>>,
    has_forgotten: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    /// Any past the first three are replaced processes that still run.
    pub machines: Vec<Machine>,
    ring_bytes: usize,
    /// A record is one byte, its number, and one chunk. A batch's key is one byte too.
    batch_records: u8,
    stream: Stream,
    writer: Writer,
    /// How many records are in batches that the writer has committed.
    committed: u8,
    /// Every witness is sent the same.
    appends: Vec<ToWitness>,
    /// With whether it fences, and how many reads had been answered when it began.
    collection: Option<(Collection, bool, u8)>,
    /// Under each piece's key, the length at which it ends, and its records.
    log: BTreeMap<Vec<u8>, (usize, Vec<u8>)>,
    is_sealed: bool,
    excuse: Option<Excuse>,
    promised_by_barrier: u8,
    pub has_gap: bool,
    pub has_committed_own: bool,
}

impl Cluster {
    pub fn new(named: usize, ring_bytes: usize, batch_records: u8) -> Self {
        let lives = (0..LOGS).map(|id| (id < named).then_some(FIRST_LIFE)).collect();
        let (projection, since) = (String::new(), Timestamp(0));
        let opening = Opening { process: 0, count: 0, projection, since, lives };
        let (stream, mut writer) = (Stream { epoch: EPOCH, opening }, Writer::default());
        writer.use_stream(Some(stream.clone()));
        let keeper = Keeper::new(FIRST_LIFE, Promises::default(), Vec::new(), ring_bytes);
        let machine = |id| Machine {
            log: LogId(id),
            keeper: keeper.clone(),
            disk: Vec::new(),
            unsynced: None,
            has_forgotten: false,
        };
        Self {
            machines: (0..LOGS as u8).map(machine).collect(),
            ring_bytes,
            batch_records,
            stream,
            writer,
            committed: 0,
            appends: Vec::new(),
            collection: None,
            log: BTreeMap::new(),
            is_sealed: false,
            excuse: None,
            promised_by_barrier: 0,
            has_gap: false,
            has_committed_own: false,
        }
    }

    /// How many records, from the first, the log must have by now.
    pub fn owed(&self) -> u8 {
        let answered = if self.is_sealed { self.writer.safe() as u8 } else { self.committed };
        answered.max(self.promised_by_barrier)
    }

    pub fn logged(&self) -> Vec<u8> {
        let mut all = Vec::from_iter(self.log.values().flat_map(|(_, records)| records).copied());
        all.sort_unstable();
        all
    }

    pub fn record(&mut self) {
        let record = self.writer.end() as u8;
        let opens_batch = record == self.committed || record.is_multiple_of(self.batch_records);
        let bytes = if opens_batch { vec![record, record] } else { vec![record] };
        self.writer.push(Chunk { opens_batch, bytes: bytes.into() });
        self.writer.flush(false, |to, append| self.appends.extend((to.0 == 0).then_some(append)));
    }

    /// The writer commits its oldest batch, whether or not the stream is sealed.
    pub fn commit_batch(&mut self) -> Option<()> {
        let first = self.committed;
        let end =
            (self.writer.end() as u8).min((first / self.batch_records + 1) * self.batch_records);
        (first < end).then(|| {
            self.insert(&Vec::from_iter([first].into_iter().chain(first..end)));
            self.writer.commit(end.into());
            (self.committed, self.has_committed_own) = (end, true);
        })
    }

    fn insert(&mut self, batch: &[u8]) {
        let (key, records) = batch.split_at(1);
        let reach = |key: &[u8]| Ok::<_, Infallible>(self.log.get(key).map(|(end, _)| *end));
        if let Ok(Some(Piece { key, from })) = Piece::missing(key, records.len(), reach) {
            self.log.insert(key, (records.len(), records[from..].to_vec()));
        }
    }

    pub fn requests(&self, id: usize) -> impl Iterator<Item = Request> {
        let is_named = self.stream.life_of(self.machines[id].log).is_some();
        let appends = (0..self.appends.len()).map(Request::Append);
        appends.chain([Request::Collect, Request::Census]).filter(move |_| is_named)
    }

    pub fn deliver(&mut self, id: usize, request: Request) -> Option<()> {
        let Machine { log, keeper, .. } = &mut self.machines[id];
        let message = match request {
            Request::Append(number) => self.appends[number].clone(),
            Request::Collect => self.collection.as_ref()?.0.requests().find(|it| it.0 == *log)?.1,
            Request::Census => {
                let sealed = Census { at: EPOCH.next(), ..Census::default() };
                self.is_sealed.then(|| sealed.message_for(*log))?
            }
        };
        let reply = match message {
            ToWitness::Append { life, run } => keeper.append(life, run),
            ToWitness::Collect { ask, epoch, fence } => Some(keeper.collect(ask, epoch, fence)),
            ToWitness::Census { at, open } => {
                keeper.count(at, open);
                None
            }
        };
        reply.into_iter().for_each(|reply| self.reply(id, &reply));
        self.begin_write(id);
        Some(())
    }

    fn reply(&mut self, id: usize, reply: &FromWitness) {
        let from = self.machines[id].log;
        match (reply, &mut self.collection) {
            (FromWitness::Synced { .. }, _) => self.writer.hear(from, reply),
            (_, Some((collection, ..))) => collection.hear(from, reply),
            _ => {}
        }
    }

    fn begin_write(&mut self, id: usize) {
        let Machine { keeper, unsynced, .. } = &mut self.machines[id];
        if unsynced.is_none() {
            *unsynced = Some(keeper.begin_write()).filter(|runs| !runs.is_empty());
        }
    }

    pub fn sync(&mut self, id: usize) -> Option<()> {
        let Machine { keeper, disk, unsynced, .. } = &mut self.machines[id];
        disk.extend(unsynced.take()?);
        keeper.end_write().iter().for_each(|(_, reply)| self.reply(id, reply));
        self.begin_write(id);
        Some(())
    }

    /// Once no process can start again, states that differ only in their files are one.
    pub fn ignore_disks(&mut self) {
        for Machine { disk, unsynced, .. } in &mut self.machines {
            unsynced.iter_mut().chain([disk]).for_each(Vec::clear);
        }
    }

    fn start(&mut self, id: usize, life: Life, promises: Promises) {
        let machine = &mut self.machines[id];
        machine.keeper = Keeper::new(life, promises, machine.disk.clone(), self.ring_bytes);
        machine.unsynced = None;
    }

    /// The marker vouches for the ring.
    pub fn restart(&mut self, id: usize) {
        let keeper = &self.machines[id].keeper;
        self.start(id, keeper.life(), keeper.promises().clone());
    }

    /// Only an excuse names a later life than the first, so the others need not differ from each other.
    fn next_run(&self) -> u64 {
        1 + u64::from(self.excuse.is_some())
    }

    pub fn reboot(&mut self, id: usize) {
        let life = Life { run: self.next_run(), ..self.machines[id].keeper.life() };
        self.start(id, life, Promises::default());
    }

    /// The operator vouches for the other replicas, if that is true. It may still run.
    pub fn excuse(&mut self, absent: usize) -> Option<()> {
        let vouch = |id: usize| {
            let life = Some(self.machines[id].keeper.life());
            (id != absent).then_some(Vouched { incarnation: Incarnation(0), life })
        };
        (0..LOGS).all(|id| id == absent || !self.machines[id].has_forgotten).then_some(())?;
        let (replicas, best) =
            ((0..LOGS).map(vouch).collect(), Tip { position: EPOCH, ..Tip::ORIGIN });
        self.excuse = Some(Excuse { id: ExcuseId(0), replicas, best, torn: Vec::new() });
        Some(())
    }

    pub fn cut_all_power(&mut self) {
        (0..self.machines.len()).for_each(|id| self.reboot(id));
    }

    /// An old, damaged or empty ring. After a reboot, an old one is not known for what it is.
    pub fn forget(&mut self, id: usize, kept: usize, is_known: bool) {
        self.machines[id].disk.truncate(kept);
        self.machines[id].has_forgotten = true;
        self.start(id, Life { ring: is_known.into(), run: self.next_run() }, Promises::default());
    }

    pub fn double(&mut self, id: usize, kept: usize) {
        self.machines.push(self.machines[id].clone());
        self.forget(id, kept, false);
    }

    /// Any collection under way is left unfinished, as if its projection had died.
    pub fn collect(&mut self, fence: bool) {
        let collection = Collection::new(self.stream.clone(), 0, fence, self.excuse.as_ref());
        self.collection = Some((collection, fence, self.writer.safe() as u8));
    }

    pub fn commit_findings(&mut self) -> Option<()> {
        let (collection, fence, answered) = self.collection.take()?;
        let findings = collection.findings().filter(|it| fence || !it.has_gap)?;
        if fence && self.is_sealed {
            return None;
        }
        findings.batches.iter().for_each(|batch| self.insert(batch));
        self.promised_by_barrier = self.promised_by_barrier.max(answered);
        self.is_sealed |= fence;
        self.has_gap |= findings.has_gap;
        Some(())
    }
}

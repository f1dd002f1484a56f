//! The leader's sequencer: links, and turning proposals into entries.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use daybook_format::poll::Footprint;
use daybook_format::probe::{planted, reached};
use daybook_format::protocol::{FromLog, ToLog};
use daybook_format::{
    Body, Header, Kind, LinkName, Position, Proposals, Proposed, Refusal, Salt, Space, Timestamp,
    WriteAt, key,
};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::anteroom::{Anteroom, Name};
use super::brake::Brake;
use super::certifier::{Certifier, KeyTable};
use super::drain::Drain;
use super::queue::{Bequest, Queue};
use crate::core::Core;
use crate::storage::Storage;
use crate::{ClientId, Counters};

/// Gives entries their headers.
#[derive(Debug)]
pub struct Appender {
    /// For the next entries. Never below the last entry's.
    pub time: Timestamp,
    /// If not, `time` is only the last entry's, and no client's transaction may be given it.
    pub is_time_agreed: bool,
    header: Vec<u8>,
    salts: ChaCha12Rng,
}

impl Appender {
    /// For one term, which has salts of its own.
    pub fn new(core: &Core) -> Self {
        let mut salts = ChaCha12Rng::from_seed(core.config.salt_key);
        salts.set_stream(core.term().0);
        Self { time: Timestamp::default(), is_time_agreed: false, header: Vec::new(), salts }
    }

    pub fn append(&mut self, core: &mut Core, kind: Kind, body: &[u8]) -> Position {
        let position = core.storage.last().position.next();
        let header = Header { position, term: core.term(), time: self.time, kind };
        self.header.clear();
        let mut salt = Salt::default();
        self.salts.fill_bytes(&mut salt);
        header.encode_salted(&salt, &mut self.header);
        core.storage.append(&header, &self.header, body);
        position
    }
}

#[derive(Debug)]
struct Link {
    client: ClientId,
    process: u64,
    /// The highest sequence number judged.
    judged: Option<u64>,
    /// Accepted proposals that have not committed: each one's sequence, position and time, rising.
    accepted: VecDeque<(u64, Position, Timestamp)>,
    brake: Brake,
}

/// Made anew for each term.
#[derive(Debug)]
pub struct Sequencer {
    /// The open links, by the position of their entries.
    links: BTreeMap<Position, Link>,
    /// Each process's highest count, and that link.
    processes: BTreeMap<u64, (u64, Position)>,
    anteroom: Anteroom,
    certifier: Certifier,
    queue: Queue,
    pub drain: Drain,
    rebased_body: Vec<u8>,
    rebased_writes: Vec<WriteAt>,
}

impl Sequencer {
    /// `last` is the last entry before this term.
    pub fn new(last: Position, table: KeyTable) -> Self {
        Self {
            links: BTreeMap::new(),
            processes: BTreeMap::new(),
            anteroom: Anteroom::default(),
            certifier: Certifier::new(last, table),
            queue: Queue::default(),
            drain: Drain::default(),
            rebased_body: Vec::new(),
            rebased_writes: Vec::new(),
        }
    }

    pub fn into_table(self) -> KeyTable {
        self.certifier.into_table()
    }

    pub fn clients(&self) -> impl Iterator<Item = ClientId> {
        self.links.values().map(|link| link.client)
    }

    /// Tells each projection which of its proposals have committed. This sequencer ends with its
    /// term, so the entries at those positions are still the ones that it appended.
    pub fn announce_commits(&mut self, core: &mut Core) {
        let storage = &core.storage;
        let commit =
            if planted("word-before-commit") { storage.last().position } else { storage.commit() };
        for (&link, Link { client, accepted, .. }) in &mut self.links {
            let count = accepted.partition_point(|&(_, position, _)| position <= commit);
            if count > 0 {
                let (commits, mut times): (_, Vec<_>) = (accepted.drain(..count))
                    .map(|(sequence, position, time)| ((sequence, position), (position, time)))
                    .unzip();
                times.dedup_by_key(|&mut (_, time)| time);
                core.out.client(*client, FromLog::Committed { link, commits, times });
            }
        }
    }

    pub fn is_unchanged(&self, storage: &Storage, footprint: &Footprint) -> bool {
        self.certifier.is_unchanged(storage, footprint)
    }

    /// Call when the leader has appended an entry of its own that writes keys, as readers rely on this.
    pub fn note_own_writes(&mut self, position: Position, body: &[u8]) {
        let mut writes = Vec::new();
        WriteAt::index(body, &mut writes).expect("the leader's own body decodes");
        self.certifier.record(position, body, &writes);
    }

    pub fn bequeath(&self, core: &Core) -> Vec<Bequest> {
        let by_link: BTreeMap<_, _> =
            self.processes.iter().map(|(&process, &(_, link))| (link, process)).collect();
        self.queue.bequeath(core.now.time, |link| by_link.get(&link).copied())
    }

    /// The places keep the names of their old links, and pass to the next that each process opens.
    pub fn inherit(&mut self, core: &Core, bequests: Vec<Bequest>) {
        for bequest in bequests {
            self.processes.insert(bequest.process, (0, bequest.name.0));
            self.queue.inherit(core.now.time, bequest);
        }
    }

    pub fn advance_queue(&mut self, core: &mut Core) {
        // A projection cannot speak over a link that has not committed, so that is not its silence.
        for (&link, _) in self.links.range(core.storage.commit().next()..) {
            self.queue.allow_silence(link, core.now.time, Duration::ZERO);
        }
        self.queue.advance(core, &self.certifier);
        self.anteroom.expire(core.now.time);
    }

    pub fn finish_preparing(&mut self, core: &mut Core, name: Name, proposals: Proposals) {
        let ((process, number), bytes) = (name, 0..proposals.len_bytes());
        if self.anteroom.finish_preparing(core.now.time, name, proposals)
            && let Some((&link, open)) = self.links.iter().find(|(_, it)| it.process == process)
        {
            core.out.client(open.client, FromLog::Arrived { link, number, bytes });
        }
    }

    /// Nothing is appended unless `is_open`.
    pub fn serve(
        &mut self,
        core: &mut Core,
        appender: &mut Appender,
        client: ClientId,
        message: ToLog,
        is_open: bool,
    ) {
        // A projection learns of its link by applying it. One that has not committed here is a
        // deposed leader's own entry at the same position, and its verdicts would mislead.
        let is_ours = |link| link <= core.storage.commit() && self.links.contains_key(&link);
        match message {
            ToLog::Propose { link, .. }
            | ToLog::SendAhead { link, .. }
            | ToLog::ProposeAhead { link, .. }
            | ToLog::Queue { link, .. }
                if !is_ours(link) =>
            {
                core.out.client(client, FromLog::LinkEnded { link });
            }
            ToLog::Propose { link, proposals } => {
                self.propose(core, appender, client, link, &proposals, is_open)
            }
            ToLog::SendAhead { link, part } => {
                let number = part.number;
                if let Some(bytes) = self.anteroom.take(core, self.links[&link].process, part) {
                    core.out.client(client, FromLog::Arrived { link, number, bytes });
                }
            }
            ToLog::ProposeAhead { link, number, sequence, .. } => {
                match self.anteroom.remove((self.links[&link].process, number)) {
                    Some(mut proposals) => {
                        reached("log-proposal-came-ahead");
                        proposals.renumber(sequence);
                        self.propose(core, appender, client, link, &proposals, is_open)
                    }
                    None => self.refuse_unseen(core, link, sequence),
                }
            }
            ToLog::Queue { link, notes } => {
                notes.into_iter().for_each(|note| self.queue.hear(core, client, link, note))
            }
            ToLog::AllowSilence { link, silence } => {
                self.queue.allow_silence(link, core.now.time, silence)
            }
            ToLog::Behind { link } if is_ours(link) => {
                self.links.entry(link).and_modify(|link| link.brake.ask(core.now.time));
            }
            ToLog::Pace { applied } => {
                self.drain.hear_applied(core.now.time, client, applied);
            }
            ToLog::OpenLink(name) if is_open => self.open_link(core, appender, client, name),
            ToLog::AskMark { after }
                if is_open
                    && appender.is_time_agreed
                    && core.storage.last_time <= after
                    && after < appender.time =>
            {
                appender.append(core, Kind::Mark, Body::EMPTY);
            }
            _ => {}
        }
    }

    /// The message may be a copy of one that has been accepted, which must not be refused.
    fn refuse_unseen(&mut self, core: &mut Core, link: Position, sequence: u64) {
        let Link { client, judged, .. } = self.links.get_mut(&link).expect("it is open");
        if Some(sequence) > *judged || planted("copy-of-accepted-proposal-refused") {
            *judged = Some(sequence).max(*judged);
            let refusals = vec![(sequence, Refusal::Busy)];
            core.out.client(*client, FromLog::Refused { link, refusals });
        }
    }

    fn open_link(
        &mut self,
        core: &mut Core,
        appender: &mut Appender,
        client: ClientId,
        name: LinkName,
    ) {
        if self.processes.get(&name.process).is_some_and(|&(count, _)| count >= name.count) {
            return;
        }
        let link = appender.append(core, Kind::Link(name), Body::EMPTY);
        if let Some((_, earlier)) = self.processes.insert(name.process, (name.count, link)) {
            self.links.remove(&earlier);
            self.queue.relink(earlier, link);
        }
        let (accepted, brake) = Default::default();
        self.links
            .insert(link, Link { client, process: name.process, judged: None, accepted, brake });
    }

    fn propose(
        &mut self,
        core: &mut Core,
        appender: &mut Appender,
        client: ClientId,
        link: Position,
        proposals: &Proposals,
        is_open: bool,
    ) {
        let Link { process, mut judged, mut accepted, mut brake, .. } =
            self.links.remove(&link).expect("it is open");
        let mut refusals = Vec::new();
        self.certifier.warm(proposals.hashes());
        for proposal in proposals.iter() {
            let sequence = proposal.sequence;
            if Some(sequence) <= judged {
                reached("log-proposal-overtaken");
                continue;
            }
            judged = Some(sequence);
            // Holding back a holder's proposal would hold back the small ones that wait for it.
            let is_held = proposal.body.len() >= core.config.sizes.bulk_bytes
                && proposal.place.is_none()
                && (self.drain.holds(core, proposal.body.len())
                    || brake.holds(core.now.time, self.links.values().map(|other| &other.brake)));
            if is_held {
                reached("log-bulk-held");
            }
            // Readers wait for the cluster's version and for their records, so those entries must
            // not wait for the clocks.
            let keys = || proposal.writes.iter().map(|write| write.key(proposal.body));
            let is_record = |key| Space::of(key) == Some(Space::READ_LOG);
            let can_date = appender.is_time_agreed
                || keys().any(|key| key == key::VERSION)
                || (keys().next().is_some() && keys().all(is_record));
            let verdict = if is_open && can_date && !is_held && has_room(core) {
                self.judge(core, appender, link, &proposal)
            } else {
                Err(Refusal::Busy)
            };
            *counter(&mut core.storage.counters, verdict) += 1;
            accepted.extend(
                verdict.is_ok().then(|| (sequence, core.storage.last().position, appender.time)),
            );
            refusals.extend(verdict.err().map(|refusal| (sequence, refusal)));
        }
        self.links.insert(link, Link { client, process, judged, accepted, brake });
        if !refusals.is_empty() {
            core.out.client(client, FromLog::Refused { link, refusals });
        }
    }

    fn judge(
        &mut self,
        core: &mut Core,
        appender: &mut Appender,
        link: Position,
        proposal: &Proposed<'_>,
    ) -> Result<(), Refusal> {
        let Proposed { sequence, snapshot, place, mut body, mut writes, .. } = *proposal;
        if proposal.is_malformed || snapshot > core.storage.last().position {
            return Err(Refusal::Malformed);
        }
        self.certifier.check(&core.storage, proposal)?;
        let rebased = self.certifier.rebase(&core.storage, proposal, &mut self.rebased_body)?;
        // Last, so that one that has lost does not wait in order to be told so.
        self.queue.check(link, proposal)?;
        if rebased > 0 {
            core.storage.counters.rows_rebased += rebased as u64;
            body = &self.rebased_body;
            self.rebased_writes.clear();
            WriteAt::index(body, &mut self.rebased_writes).map_err(|_| Refusal::Malformed)?;
            writes = &self.rebased_writes;
        }
        let position = appender.append(core, Kind::Transaction { link, sequence }, body);
        self.drain.note_entry(core, body.len());
        self.certifier.record(position, body, writes);
        place.into_iter().for_each(|place| self.queue.used((link, place)));
        Ok(())
    }
}

/// Whether the entries waiting for a quorum, and for this disk, are within their bounds.
fn has_room(core: &Core) -> bool {
    let (storage, sizes) = (&core.storage, &core.config.sizes);
    storage.tail.bytes_after(storage.commit()) < sizes.uncommitted_bytes
        && storage.unwritten_bytes() < sizes.unwritten_bytes
}

fn counter(counters: &mut Counters, verdict: Result<(), Refusal>) -> &mut u64 {
    match verdict {
        Ok(()) => &mut counters.proposals_accepted,
        Err(Refusal::Conflict { .. }) => &mut counters.refused_conflict,
        Err(Refusal::TooOld { .. }) => &mut counters.refused_too_old,
        Err(Refusal::Busy | Refusal::Held { .. } | Refusal::Lapsed) => &mut counters.refused_busy,
        Err(Refusal::Malformed) => &mut counters.refused_malformed,
    }
}

//! A replica that is taking part: routes each input, and ends each step.

use daybook_format::poll::Standing;
use daybook_format::probe::planted;
use daybook_format::protocol::{Answer, FromLog, Query, ToLog};
use daybook_format::{Incarnation, LogId, Now, Position};
use rand::Rng;

use crate::core::{Core, Latencies};
use crate::hard_state::Marker;
use crate::mend::Mending;
use crate::message::{Message, Says};
use crate::raft::Raft;
use crate::serve::{Feeds, Following, Loans, Parts};
use crate::storage::{Borrower, ReadDone, Reader, Storage, Tear};
use crate::storage::{Outcome, Requests, Work};
use crate::{ClientId, Effect, Input, LogError, PeerMessage, Status};

/// Queries that may be waiting for the disk at once. More are turned away.
const MAX_DISK_ANSWERS: usize = 64;

#[derive(Debug)]
pub struct Running {
    pub core: Core,
    pub raft: Raft,
    feeds: Feeds,
    loans: Loans,
    parts: Parts,
    marker: Marker,
    disk_answers: usize,
}

impl Running {
    pub fn new(mended: Mending, marker: Marker, now: Now) -> Result<Self, LogError> {
        let Mending { config, scan, mut rng, loans, has_dropped_entries, .. } = mended;
        let (vote, disk) = (scan.vote, scan.catalog.disk.clone());
        let (seed, fresh) = (rng.random(), Incarnation(rng.random()));
        let is_cut = config.replicas > 1 && (scan.has_bad_end || has_dropped_entries);
        // Opening may clear away the bad end, so that is noted first.
        let earlier = Tear::load(&*disk)?;
        let noted = is_cut.then(|| Tear::save(&*disk, fresh)).transpose()?;
        let mut storage = Storage::open(config.clone(), scan, seed, now.time)?;
        let mut me = marker.resume(&storage, vote, fresh)?;
        // A marker that lets the incarnation go on shows that the bad end was never acknowledged.
        let mut tear = noted.filter(|_| me.incarnation == fresh);
        if tear.is_none() && earlier.is_some_and(|it| it.is_open(config.id, &storage)) {
            tear = Some(Tear::save(&*disk, me.incarnation)?);
        } else if tear.is_none() && noted.or(earlier).is_some() {
            Tear::remove(&*disk);
        }
        me.confirmed |= planted("plain-raft");
        // No other log can replace these, and a full disk may take no entry to commit them by.
        if config.replicas == 1 {
            storage.commit_to(storage.durable().position);
        }
        let latencies = Latencies::new(&config);
        let (excuse, clock, reach, out) = Default::default();
        let mut core =
            Core { config, rng, now, storage, me, excuse, tear, latencies, clock, reach, out };
        let raft = Raft::new(&mut core);
        let (feeds, parts) = Default::default();
        Ok(Self { core, raft, feeds, loans, parts, marker, disk_answers: 0 })
    }

    pub fn handle(&mut self, input: Input) -> Result<(), LogError> {
        let core = &mut self.core;
        match input {
            Input::Peer { from, message: PeerMessage(message) } => match message {
                Message::Raft { term, incarnation, says } => {
                    if let Says::Floor(floor) = &says {
                        core.storage.catch_up.hear_offer(from, floor);
                    }
                    self.raft.receive(core, from, term, incarnation, says)?
                }
                Message::AskHolding(ask) if core.storage.founded_at().is_some() => {
                    core.out.peer(from, Message::Holding(self.raft.holding(core, ask)))
                }
                Message::AskHolding(_) | Message::Holding(_) => {}
                Message::AskTip(position) => self.vouch(from, position),
                Message::Tip(at, hash) => core.storage.catch_up.hear_tip(from, at, hash),
                Message::Pull(pull) => {
                    // A leader offers its own unasked.
                    let is_archived =
                        pull.want.is_some_and(|it| core.storage.is_archived(it.after));
                    if is_archived && core.me.confirmed && self.raft.leader.is_none() {
                        core.offer_floor(from);
                    }
                    self.loans.hear(core.now.time, Borrower::Peer(from), pull, false)
                }
                Message::Piece(piece) => {
                    core.storage.upkeep.take(core.now.time, from, piece.clone());
                    core.storage.catch_up.take(core.now.time, from, piece);
                }
            },
            Input::Client { from, message } => self.serve_client(from, message),
            Input::PeerDisconnected(peer) => self.raft.disconnected(core, peer),
            Input::PeerBusy(peer, limit) => self.raft.allow_for_peer(core, peer, limit),
            Input::PeerSending(peer, bytes) => self.raft.hear_bytes(core, peer, bytes),
            Input::WasBusy => {
                self.raft.allow_for_own_work(core);
                self.feeds.allow_silence(core.now.time);
            }
            Input::Trim(trim) => core.storage.trim(trim),
            Input::HandOver => self.raft.is_retiring = true,
            Input::HandOverTo(heir) => {
                self.raft.leader.iter_mut().for_each(|it| it.handover.request(core, heir, true))
            }
            Input::HandOverNow(heir) => {
                self.raft.leader.iter_mut().for_each(|it| it.handover.request(core, heir, false))
            }
            Input::Done(done) => match *done.0 {
                Outcome::Write(done) => core.storage.finish_write(core.now.time, done)?,
                Outcome::Chore(done) => core.storage.finish_chore(core.now.time, done)?,
                Outcome::Read(done) => self.finish_read(done)?,
                Outcome::Lent(lent) => {
                    let error = self.loans.finish_read(lent);
                    error.map_or(Ok(()), |error| core.storage.note_failed_read(error))?;
                }
                Outcome::Recalled((client, ask), answer) => {
                    core.out.client(client, FromLog::Answer { ask, answer })
                }
                Outcome::Prepared(name, proposals) => {
                    if let Some(leader) = &mut self.raft.leader {
                        leader.sequencer.finish_preparing(core, name, proposals);
                    }
                }
                Outcome::Checked(checked) => core.storage.catch_up.finish_check(checked),
                Outcome::Refilled(done) => core.storage.finish_refill_write(core.now.time, done)?,
            },
        }
        Ok(())
    }

    /// Sends what is due. The marker is written first, since the messages depend on it.
    pub fn end_step(&mut self, effects: &mut Vec<Effect>) -> Result<(), LogError> {
        let core = &mut self.core;
        core.storage.advance_catch_up(core.now.time, &mut core.out)?;
        self.raft.advance(core);
        self.feeds.advance(core, self.raft.leadership(core));
        self.parts.expire(core.now.time);
        self.loans.advance(core.now.time, &mut core.out, |wanted| core.storage.shelf(wanted));
        core.storage.start_jobs(core.now.time, core.me.vote, self.raft.is_retiring, &mut core.out);
        if !planted("marker-only-before-replies") || core.out.0.iter().any(is_reply) {
            self.marker.write(core.me, core.storage.durable())?;
        }
        effects.append(&mut core.out.0);
        Ok(())
    }

    fn serve_client(&mut self, client: ClientId, message: ToLog) {
        let core = &mut self.core;
        if let ToLog::AskCommit { .. } = message {
            core.reach.hear_ask(core.now.time, client);
            if self.raft.leader.is_some() && Latencies::hears_of_stranded(core) {
                core.out.client(client, FromLog::AskReach);
            }
        }
        let takes_offers = matches!(message, ToLog::FollowOffers { .. } | ToLog::PullOffers(_));
        match (message, &mut self.raft.leader) {
            (
                ToLog::Follow { feed, after, round_trip }
                | ToLog::FollowOffers { feed, after, round_trip },
                _,
            ) => {
                let cut = core.storage.is_archived(after).then(|| core.storage.cut()).flatten();
                if let Some(cut) = cut.filter(|it| after < it.cut.position()) {
                    core.out.client(client, FromLog::Cut(cut));
                }
                let following = Following { round_trip, takes_offers };
                self.feeds.follow(core.now.time, client, feed, after, following)
            }
            (ToLog::AskPart(wanted), _) => self.parts.lend(core, client, wanted),
            (ToLog::Witness(_), _) => {}
            (ToLog::Stranded { term }, _) => core.reach.hear_stranded(core.now.time, client, term),
            (ToLog::Reach(replicas), _) => core.reach.hear_report(core.now.time, client, replicas),
            (ToLog::AskSilences, Some(leader)) => {
                let commit = core.storage.commit();
                let silences = core.reach.silences(core.now.time, leader.elected_at, commit);
                core.out.client(client, FromLog::Silences(silences));
            }
            (ToLog::Unfollow { feed }, _) => self.feeds.unfollow(client, feed),
            (ToLog::Pull(mut pull) | ToLog::PullOffers(mut pull), _) => {
                // An unconfirmed replica says that it has nothing, which is quicker than silence.
                if let Some(wanted) = pull.want.as_mut().filter(|_| !core.me.confirmed) {
                    wanted.last = wanted.after;
                }
                self.loans.hear(core.now.time, Borrower::Client(client), pull, takes_offers)
            }
            (ToLog::Query { ask, query: Query::Entries { after, last } }, _) => {
                if core.me.confirmed && after <= last && last <= core.storage.commit() {
                    self.answer_with_entries(client, ask, after, last);
                } else {
                    core.out.answer(client, ask, None);
                }
            }
            (ToLog::Query { ask, query: Query::Feeds { commit } }, _) => {
                self.feeds.answer_probe(core, client, ask, commit)
            }
            (ToLog::Query { ask, query: Query::Cut }, _) => {
                let answer = Answer::Cut(core.storage.cut());
                core.out.client(client, FromLog::Answer { ask, answer });
            }
            (ToLog::Query { ask, query: query @ Query::Base { .. } }, _) => {
                self.answer_from_archives(client, ask, query)
            }
            // The tree is kept beside the replica, and its driver takes what that can answer.
            (ToLog::Query { ask, .. }, _) => {
                core.out.answer(client, ask, None);
            }
            (ToLog::Poll { ask, footprints }, leader) => {
                core.reach.hear_poll(core.now.time, client);
                let report = leader.as_mut().and_then(|it| it.poll(core, client, ask, &footprints));
                let confirmed = core.me.confirmed.then_some(core.me.incarnation);
                let standing =
                    Standing { leadership: self.raft.leadership(core), confirmed, report };
                core.out.client(client, FromLog::Polled { ask, standing });
            }
            (message, Some(leader)) => leader.serve(core, client, message),
            (_, None) => {
                let leadership = self.raft.leadership(core);
                core.out.client(client, FromLog::NotLeader(leadership));
            }
        }
    }

    fn answer_from_archives(&mut self, client: ClientId, ask: u64, query: Query) {
        let core = &mut self.core;
        match core.storage.recall() {
            Some(recall) => core.out.run(Work::Recall { recall, asker: (client, ask), query }),
            None => core.out.answer(client, ask, None),
        }
    }

    fn answer_with_entries(&mut self, client: ClientId, ask: u64, after: Position, last: Position) {
        let core = &mut self.core;
        if core.storage.is_archived(after) {
            return self.answer_from_archives(client, ask, Query::Entries { after, last });
        }
        if after < core.storage.tail.base() && self.disk_answers >= MAX_DISK_ANSWERS {
            return core.out.answer(client, ask, None);
        }
        match core.storage.read(Reader::Query { client, ask }, after, last, &mut core.out) {
            Some(stretch) => core.out.answer(client, ask, Some(stretch)),
            None => self.disk_answers += 1,
        }
    }

    /// A question that is turned away is asked again. Below the floor, the floor is the answer.
    fn vouch(&mut self, peer: LogId, position: Position) {
        let core = &mut self.core;
        if core.storage.is_archived(position) {
            if planted("trim-archived-is-unreadable") {
                core.out.peer(peer, Message::Tip(position, None));
            }
            return;
        }
        if position > core.storage.commit() || self.disk_answers >= MAX_DISK_ANSWERS {
            return;
        }
        let reader = Reader::Voucher { peer, position };
        match core.storage.read(reader, position, position, &mut core.out) {
            Some(it) => core.out.peer(peer, Message::Tip(position, Some(it.after.hash))),
            None => self.disk_answers += 1,
        }
    }

    /// A log that lacks this cluster's genesis is another's if the leader contradicts it, or if it
    /// has committed as far as one of the leader's own entries.
    pub fn blame_foreign_log(&self, outcome: Result<(), LogError>) -> Result<(), LogError> {
        let (storage, (_, leaders_entry)) = (&self.core.storage, self.core.me.must_hold);
        let differs = match outcome {
            Ok(()) => leaders_entry > Position::ORIGIN && storage.commit() >= leaders_entry,
            Err(ref error) => matches!(error, LogError::Forked { .. }),
        };
        if differs && storage.founded_at().is_none() { Err(LogError::ForeignLog) } else { outcome }
    }

    fn finish_read(&mut self, done: ReadDone) -> Result<(), LogError> {
        let (core, reader) = (&mut self.core, done.reader);
        let stretch = core.storage.finish_read(done)?;
        match reader {
            Reader::Query { client, ask } => {
                self.disk_answers -= 1;
                core.out.answer(client, ask, stretch);
            }
            Reader::Voucher { peer, position } => {
                self.disk_answers -= 1;
                // A file that was trimmed meanwhile was not unreadable.
                if position > core.storage.floor_tip().position {
                    core.out.peer(peer, Message::Tip(position, stretch.map(|it| it.after.hash)));
                }
            }
            Reader::Parts(entry) => self.parts.finish_read(core, entry, stretch),
            Reader::Scrub => {}
        }
        Ok(())
    }

    pub fn status(&self) -> Status {
        let (core, storage) = (&self.core, &self.core.storage);
        let (sealed_segments, open_segments) = storage.segment_counts();
        let leader = self.raft.leader.as_ref();
        let clocks = leader.and_then(|_| core.clock_trouble());
        let hung = storage.is_hung(core.now.time).then_some(crate::Trouble::DiskHung);
        let troubles = storage.troubles().chain(hung).chain(self.raft.trouble(core)).chain(clocks);
        let wrong_clocks =
            |_| core.clock.outliers(core.config.id, core.now, core.config.majority());
        Status {
            role: self.raft.role(),
            term: core.term(),
            leader: self.raft.leadership(core).leader,
            incarnation: Some(core.me.incarnation),
            confirmed: core.me.confirmed,
            has_forgotten: core.has_forgotten(),
            has_dropped_end: core.has_dropped_end(),
            commit: storage.known_commit().position,
            durable: storage.durable().position,
            last: storage.last().position,
            floor: storage.floor_tip().position,
            sealed_segments,
            open_segments,
            feeds: self.feeds.count(),
            sound: leader.map(|leader| leader.sound(core)).unwrap_or_default(),
            drained: leader.map(|it| it.handover.drained.clone()).unwrap_or_default(),
            wrong_clocks: leader.map(wrong_clocks).unwrap_or_default(),
            is_disk_slow: storage.has_hung_lately(core.now.time),
            measured: self.raft.measured(core),
            troubles: troubles.collect(),
            counters: storage.counters,
        }
    }
}

fn is_reply(effect: &Effect) -> bool {
    let Effect::SendPeer { message: PeerMessage(Message::Raft { says, .. }), .. } = effect else {
        return false;
    };
    matches!(says, Says::Ack(_) | Says::VoteReply(_))
}

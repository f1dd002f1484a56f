//! The old-disk rule and the handover, as a state machine of three replicas.
//!
//! A request and its answer are one step, but the answer then stays in its tally for any length of
//! time, whatever becomes of the replica that gave it. That covers late votes and acknowledgements
//! from dead incarnations. Timers, pre-votes and complaints only choose when a replica stands, so
//! here any replica may stand at any time. Names follow `src/core.rs` and `src/raft`.

use smallvec::SmallVec;

const REPLICAS: usize = 3;
const MAJORITY: usize = 2;

type Id = usize;
/// An index of `Cluster::replicas`. One past the last id is a replaced process that still runs.
pub type Process = usize;
type Incarnation = u8;
/// A length of log, and so the position of its last entry.
pub type Position = u8;
pub type Log = SmallVec<[Entry; 8]>;

/// Each rule but the first is a mistake, which the checker must find.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    Real,
    CountUnconfirmed,
    IgnoreIncarnations,
    ConfirmWithoutTheLog,
    StayCandidate,
    HeirNeedsNoVote,
    HeirSkipsLogCheck,
    TrustBundles,
    DistrustFounders,
    AnyVoteFounds,
    FillAnyBlank,
    InformedByAnyMajority,
    /// A majority in which nobody is confirmed, as after a power cut, is a quorum.
    TrustTheRebooted,
}

/// Every entry names an incarnation of each replica. A client's repeats the names before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry {
    pub term: u8,
    incarnations: [Incarnation; REPLICAS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Answer {
    incarnation: Incarnation,
    confirmed: bool,
    held: Position,
    /// The leader's last incarnation entry, when it asked.
    promised: Position,
    is_founder: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate { is_heir: bool },
    Leader { first: Position, incarnations_at: Position },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica {
    id: Id,
    pub term: u8,
    voted: Option<(u8, Incarnation)>,
    incarnation: Incarnation,
    pub confirmed: bool,
    pub log: Log,
    /// Its disk has voted for a log that ended with the genesis.
    is_founder: bool,
    pub role: Role,
    /// A candidate's votes, or a leader's acknowledgements.
    answers: [Option<Answer>; REPLICAS],
    /// It has lost entries or votes, and has not been confirmed since.
    pub is_forgetful: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub replicas: SmallVec<[Replica; REPLICAS + 1]>,
    /// An order to stand, which may arrive at any later time: the heir, the term and the last entry.
    pub order: Option<(Process, u8, Position)>,
    /// The longest log that any leader has committed, and in which term.
    pub committed: (Log, u8),
    /// One bit for each term that has had a leader.
    led_terms: u8,
    pub has_two_leaders_in_a_term: bool,
    pub has_lost_a_commit: bool,
    /// Whether the first entry is a genesis, and not the first leader's.
    has_genesis: bool,
    /// Most disks have been installed again from their bundles.
    is_reinstalled: bool,
    pub has_elected_bundles: bool,
}

impl Replica {
    pub fn last(&self) -> Position {
        self.log.len() as Position
    }

    fn rank(&self) -> (u8, Position) {
        (self.log.last().map_or(0, |entry| entry.term), self.last())
    }

    fn named(&self, id: Id) -> Option<Incarnation> {
        self.log.last().map(|entry| entry.incarnations[id])
    }

    fn has_retired(&self, rule: Rule, id: Id, incarnation: Incarnation) -> bool {
        rule != Rule::IgnoreIncarnations
            && self.named(id) != Some(incarnation)
            && self.log.iter().any(|entry| entry.incarnations[id] == incarnation)
    }

    fn counts(&self, rule: Rule, id: Id, answer: Answer) -> bool {
        let is_current = self.named(id) == Some(answer.incarnation);
        rule == Rule::CountUnconfirmed
            || (answer.confirmed && (is_current || rule == Rule::IgnoreIncarnations))
    }

    fn answer(&self, held: Position, promised: Position) -> Answer {
        let (incarnation, confirmed, is_founder) =
            (self.incarnation, self.confirmed, self.is_founder);
        Answer { incarnation, confirmed, held, promised, is_founder }
    }

    /// How many of the votes that it has come from disks that are not blank.
    fn count_disks(&self, rule: Rule) -> usize {
        let has_been_led = self.tally().any(|(_, vote)| vote.held > 1);
        let is_original = |vote: &Answer| match rule {
            Rule::TrustBundles => true,
            Rule::DistrustFounders => !has_been_led,
            _ => vote.is_founder || !has_been_led,
        };
        self.tally().filter(|(_, it)| it.held > 1 || (it.held == 1 && is_original(it))).count()
    }

    fn note_vote_for(&mut self, rule: Rule, last: Position) {
        self.is_founder |= last == 1 || rule == Rule::AnyVoteFounds;
    }

    /// The answers that it has, with its own.
    fn tally(&self) -> impl Iterator<Item = (Id, Answer)> + Clone + use<> {
        let mut answers = self.answers;
        answers[self.id] = Some(self.answer(self.last(), self.last()));
        (0..REPLICAS).filter_map(move |id| Some((id, answers[id]?)))
    }

    fn is_quorum(&self, rule: Rule, answers: impl Iterator<Item = (Id, Answer)> + Clone) -> bool {
        let counted = answers.clone().filter(|&(id, it)| self.counts(rule, id, it));
        let present = answers.filter(|&(id, it)| !self.has_retired(rule, id, it.incarnation));
        let is_trusted =
            rule == Rule::TrustTheRebooted && present.clone().all(|(_, it)| !it.confirmed);
        counted.count() >= MAJORITY
            || present.count() >= if is_trusted { MAJORITY } else { REPLICAS }
    }

    fn enter_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.voted) = (term, None);
            (self.role, self.answers) = (Role::Follower, [None; REPLICAS]);
        }
    }

    /// `committed` is what it knows to have committed, and `held` how much of the leader's log it has.
    fn confirm_if_ready(
        &mut self,
        rule: Rule,
        committed: &[Entry],
        held: Position,
        incarnations_at: Position,
    ) {
        let mut sure =
            self.log.iter().take(usize::from(held)).zip(committed).take_while(|(a, b)| a == b);
        let is_named = self.named(self.id) == Some(self.incarnation)
            && sure.any(|(entry, _)| entry.incarnations[self.id] == self.incarnation);
        self.confirmed |=
            (is_named && held >= incarnations_at) || rule == Rule::ConfirmWithoutTheLog;
        self.is_forgetful &= !self.confirmed;
    }

    fn append_incarnations(&mut self, first: Position) {
        let mut incarnations = self.log.last().expect("a blank replica never stands").incarnations;
        self.tally().for_each(|(id, answer)| incarnations[id] = answer.incarnation);
        self.log.push(Entry { term: self.term, incarnations });
        self.role = Role::Leader { first, incarnations_at: self.last() };
    }
}

/// Each step returns `None` if it cannot happen.
impl Cluster {
    /// The first replica leads, and all hold its first entry.
    pub fn new() -> Self {
        let log = Log::from_slice(&[Entry { term: 1, incarnations: [0; REPLICAS] }]);
        let replica = |id| Replica {
            id,
            term: 1,
            voted: Some((0, 0)),
            incarnation: 0,
            confirmed: true,
            log: log.clone(),
            is_founder: true,
            role: if id == 0 {
                Role::Leader { first: 1, incarnations_at: 1 }
            } else {
                Role::Follower
            },
            answers: [None; REPLICAS],
            is_forgetful: false,
        };
        Self {
            replicas: (0..REPLICAS).map(replica).collect(),
            order: None,
            committed: (log, 1),
            led_terms: 1 << 1,
            has_two_leaders_in_a_term: false,
            has_lost_a_commit: false,
            has_genesis: false,
            is_reinstalled: false,
            has_elected_bundles: false,
        }
    }

    /// As `init` leaves it: all hold the genesis, and none has run.
    pub fn installed() -> Self {
        let mut cluster = Self { has_genesis: true, ..Self::new() };
        (0..REPLICAS).for_each(|id| cluster.install(id));
        cluster
    }

    fn install(&mut self, id: Process) {
        self.reboot(id);
        let it = &mut self.replicas[id];
        it.log.truncate(1);
        (it.term, it.voted, it.is_founder) = (1, None, false);
    }

    /// The others are installed again, and this one has seen a leader. It may be leading, or
    /// asking for votes of which it has none yet.
    pub fn reinstall_all_but(&mut self, survivor: Process) -> Option<()> {
        let it = &self.replicas[survivor];
        let is_leading = matches!(it.role, Role::Leader { .. });
        (it.last() > 1 && (is_leading || it.answers == [None; REPLICAS])).then_some(())?;
        (0..REPLICAS).filter(|&id| id != survivor).for_each(|id| self.install(id));
        self.is_reinstalled = true;
        Some(())
    }

    /// Whether a candidate has every vote, and cannot lead though only a minority has lost a disk.
    pub fn is_stuck(&self, rule: Rule) -> bool {
        let is_stuck = |it: &Replica| {
            matches!(it.role, Role::Candidate { .. })
                && it.tally().count() == REPLICAS
                && it.count_disks(rule) < MAJORITY
        };
        self.has_genesis && !self.is_reinstalled && self.replicas.iter().any(is_stuck)
    }

    /// Whether a leader's answers could tell it that an entry has not committed, when an earlier
    /// term has committed it. They would if a quorum had acknowledged without that entry.
    pub fn misinforms_a_leader(&self, rule: Rule) -> bool {
        let (committed, term) = &self.committed;
        let leaders = self.replicas.iter().filter(|it| matches!(it.role, Role::Leader { .. }));
        leaders.filter(|it| it.term > *term).any(|it| {
            let acknowledgements = it.tally().filter(|(_, answer)| answer.promised > 0);
            let lacking = acknowledgements.filter(|(_, it)| usize::from(it.held) < committed.len());
            match rule {
                Rule::InformedByAnyMajority => lacking.count() >= MAJORITY,
                _ => it.is_quorum(rule, lacking),
            }
        })
    }

    pub fn stand(&mut self, id: Process, is_heir: bool) -> Option<()> {
        // A log that ends with the genesis wins a pre-vote only if every other does.
        let has_been_led = self.has_genesis && self.replicas.iter().any(|it| it.last() > 1);
        let it = &mut self.replicas[id];
        (it.last() > u8::from(has_been_led)).then_some(())?;
        it.note_vote_for(Rule::Real, it.last());
        it.enter_term(it.term + 1);
        (it.voted, it.role) = (Some((it.id as u8, it.incarnation)), Role::Candidate { is_heir });
        Some(())
    }

    pub fn hand_over(&mut self, leader: Process, heir: Process) -> Option<()> {
        let it = &self.replicas[leader];
        let Role::Leader { .. } = it.role else { return None };
        self.order = Some((heir, it.term, it.last()));
        Some(())
    }

    pub fn take_over(&mut self, rule: Rule) -> Option<()> {
        let (heir, term, last) = self.order.take()?;
        let it = &self.replicas[heir];
        let counts = it.counts(rule, it.id, it.answer(0, 0));
        (counts && it.term == term && it.rank() == (term, last)).then_some(())?;
        // No real rule tells an heir from any other candidate.
        self.stand(heir, matches!(rule, Rule::HeirNeedsNoVote | Rule::HeirSkipsLogCheck))
    }

    pub fn vote(&mut self, rule: Rule, candidate: Process, voter: Process) -> Option<()> {
        let [asker, it] = self
            .replicas
            .get_disjoint_mut([candidate, voter])
            .ok()
            .filter(|[a, b]| a.id != b.id)?;
        let Role::Candidate { is_heir } = asker.role else { return None };
        (asker.term >= it.term && !it.has_retired(rule, asker.id, asker.incarnation))
            .then_some(())?;
        it.enter_term(asker.term);
        let choice = (asker.id as u8, asker.incarnation);
        let is_fit = asker.rank() >= it.rank() || (is_heir && rule == Rule::HeirSkipsLogCheck);
        if is_fit && *it.voted.get_or_insert(choice) == choice {
            it.note_vote_for(rule, asker.last());
            let known = if self.has_genesis { 2 } else { 1 };
            asker.answers[it.id] = Some(it.answer(it.last().min(known), 0));
        }
        Some(())
    }

    pub fn win(&mut self, rule: Rule, id: Process) -> Option<()> {
        let it = &mut self.replicas[id];
        let Role::Candidate { is_heir } = it.role else { return None };
        let is_won = (it.is_quorum(rule, it.tally()) && it.count_disks(rule) >= MAJORITY)
            || (is_heir && rule == Rule::HeirNeedsNoVote);
        (is_won && !it.has_retired(rule, it.id, it.incarnation)).then_some(())?;
        let needs_all = it.tally().filter(|&(id, v)| it.counts(rule, id, v)).count() < MAJORITY;
        for voter in 0..REPLICAS {
            let is_kept = |vote: &Answer| {
                !it.has_retired(rule, voter, vote.incarnation)
                    && (needs_all || it.named(voter) == Some(vote.incarnation))
            };
            it.answers[voter] =
                it.answers[voter].filter(is_kept).map(|it| Answer { held: 0, ..it });
        }
        it.append_incarnations(it.last() + 1);
        self.has_two_leaders_in_a_term |= self.led_terms & (1 << it.term) != 0;
        self.led_terms |= 1 << it.term;
        self.has_elected_bundles |= self.is_reinstalled;
        Some(())
    }

    pub fn write(&mut self, leader: Process) -> Option<()> {
        let it = &mut self.replicas[leader];
        let Role::Leader { .. } = it.role else { return None };
        it.log.push(*it.log.last()?);
        Some(())
    }

    /// The follower takes the leader's log as far as `last`, and answers.
    pub fn append(
        &mut self,
        rule: Rule,
        leader: Process,
        follower: Process,
        last: Position,
        tells_commit: bool,
    ) -> Option<()> {
        let is_blank = |it: &Replica| it.last() == 0 || (it.last() == 1 && !it.is_founder);
        if self.has_genesis && is_blank(&self.replicas[follower]) && rule != Rule::FillAnyBlank {
            let term = self.replicas[leader].term;
            let witnesses = self.replicas.iter().filter(|it| !is_blank(it) && it.term <= term);
            (witnesses.count() >= MAJORITY).then_some(())?;
        }
        let [sender, it] = self
            .replicas
            .get_disjoint_mut([leader, follower])
            .ok()
            .filter(|[a, b]| a.id != b.id)?;
        let Role::Leader { incarnations_at, .. } = sender.role else { return None };
        let sent = sender.log.get(..usize::from(last)).filter(|_| sender.term >= it.term)?;
        // A leader never goes back over what the two already share.
        (!sender.log.get(..=usize::from(last)).is_some_and(|more| it.log.starts_with(more)))
            .then_some(())?;
        it.enter_term(sender.term);
        if rule != Rule::StayCandidate {
            (it.role, it.answers) = (Role::Follower, [None; REPLICAS]);
        }
        if !it.log.starts_with(sent) {
            it.log = Log::from_slice(sent);
        }
        it.confirm_if_ready(
            rule,
            if tells_commit { &self.committed.0 } else { &[] },
            last,
            incarnations_at,
        );
        if !sender.has_retired(rule, it.id, it.incarnation) {
            let earlier = sender.answers[it.id].filter(|old| old.incarnation == it.incarnation);
            let held = earlier.map_or(last, |earlier| earlier.held.max(last));
            sender.answers[it.id] = Some(it.answer(held, incarnations_at));
        }
        Some(())
    }

    /// A new incarnation has answered.
    pub fn name(&mut self, leader: Process) -> Option<()> {
        let it = &mut self.replicas[leader];
        let Role::Leader { first, .. } = it.role else { return None };
        it.tally().find(|&(id, answer)| it.named(id) != Some(answer.incarnation))?;
        it.append_incarnations(first);
        Some(())
    }

    pub fn commit(&mut self, rule: Rule, leader: Process) -> Option<()> {
        let it = &mut self.replicas[leader];
        let Role::Leader { first, incarnations_at } = it.role else { return None };
        let holders = |at| it.tally().filter(move |(_, answer)| answer.held >= at);
        let by_quorum = (first..=it.last()).rfind(|&at| it.is_quorum(rule, holders(at)));
        let is_bound = |it: Answer| {
            it.held >= incarnations_at || (it.promised >= incarnations_at && !it.confirmed)
        };
        let is_assured = holders(incarnations_at).count() >= MAJORITY
            && it.tally().filter(|&(_, answer)| is_bound(answer)).count() == REPLICAS;
        let commit = by_quorum.max(is_assured.then_some(incarnations_at))?;
        let (new, old) = (&it.log[..usize::from(commit)], &self.committed.0);
        self.has_lost_a_commit |= !new.starts_with(old) && !old.starts_with(new);
        if new.len() > old.len() {
            self.committed = (Log::from_slice(new), it.term);
        }
        it.confirm_if_ready(rule, &self.committed.0, it.last(), incarnations_at);
        Some(())
    }

    /// Another process takes over the name, with an old disk, and this one goes on running.
    pub fn double(&mut self, id: Process, kept: Position) -> Option<()> {
        self.replicas.push(self.replicas[id].clone());
        self.forget(id, kept)
    }

    /// The marker is lost, and the disk is whole.
    pub fn reboot(&mut self, id: Process) {
        let it = &mut self.replicas[id];
        (it.incarnation, it.confirmed) = (it.incarnation + 1, false);
        (it.role, it.answers) = (Role::Follower, [None; REPLICAS]);
    }

    /// The disk comes back with only `kept` entries, and no memory of any later term or vote.
    pub fn forget(&mut self, id: Process, kept: Position) -> Option<()> {
        let is_minority = (0..REPLICAS).all(|it| it == id || !self.replicas[it].is_forgetful);
        (is_minority && kept <= self.replicas[id].last()).then_some(())?;
        self.reboot(id);
        let it = &mut self.replicas[id];
        it.log.truncate(usize::from(kept));
        (it.term, it.voted) = (it.rank().0, None);
        it.is_forgetful = true;
        it.is_founder &= !self.has_genesis;
        Some(())
    }
}

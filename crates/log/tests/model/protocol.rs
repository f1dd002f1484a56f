//! The old-disk rule, the handover and the operator's excuse, as a state machine of `N` replicas.
//!
//! A request and its answer are one step, but the answer then stays in its tally for any length of
//! time, whatever becomes of the replica that gave it. That covers late votes and acknowledgements
//! from dead incarnations. Timers, pre-votes and complaints only choose when a replica stands, so
//! here any replica may stand at any time. Names follow `src/core.rs` and `src/raft`.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash, Hasher};

use smallvec::SmallVec;

const fn majority(replicas: usize) -> usize {
    replicas / 2 + 1
}

type Id = usize;
/// An index of `Cluster::replicas`. One past the last id is a replaced process that still runs.
pub type Process = usize;
type Incarnation = u8;
/// A length of log, and so the position of its last entry.
pub type Position = u8;
pub type Log<const N: usize> = SmallVec<[Entry<N>; 8]>;
/// The term and position of an entry.
type Rank = (u8, Position);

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
    /// In place of a pledge, a replica only stops heeding the incarnations that the entry retires.
    PledgeOnlyRetires,
    PledgeBeforeMajority,
    PledgerStands,
    /// A replica without its `vote` goes on from the term of its last entry.
    TermFromLog,
    /// An excuse lets any process answer for a replica that it vouches for.
    ExcuseNamesSeats,
    /// It names incarnations, but the answers that they gave before it count too.
    ExcuseCountsOldAnswers,
    /// The operator vouches for old disks.
    FalseExcuse,
    /// A replica keeps an excuse while it follows a leader that the excuse does not vouch for.
    ExcuseOutlastsReturn,
    /// A leader keeps an excuse when it names another process in place of one that is vouched for.
    ExcuseOutlastsReplacement,
    /// An unconfirmed replica's answer helps to commit an entry that no majority held when it was given.
    AbstainBeforeMajority,
}

/// The operator's statement that some replicas may stand for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Excuse<const N: usize> {
    number: u8,
    /// `None` for an excused replica.
    vouched: [Option<Incarnation>; N],
}

/// Every entry names an incarnation of each replica. A client's repeats the names before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Entry<const N: usize> {
    pub term: u8,
    incarnations: [Incarnation; N],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Answer {
    incarnation: Incarnation,
    confirmed: bool,
    held: Position,
    /// The leader's last incarnation entry, when it asked.
    promised: Position,
    /// The entry of this term that it is pledged to.
    pledged: Position,
    /// The incarnation entry that it lacked while it was unconfirmed, and a majority held it.
    abstained: Position,
    is_founder: bool,
    /// The number of the excuse that it had.
    excuse: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Role {
    Follower,
    Candidate { is_heir: bool },
    Leader { first: Position, incarnations_at: Position },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Replica<const N: usize> {
    id: Id,
    pub term: u8,
    voted: Option<(u8, Incarnation)>,
    incarnation: Incarnation,
    pub confirmed: bool,
    /// It votes for no log that ranks below this.
    pledge: Rank,
    /// Only for [`Rule::PledgeOnlyRetires`]. It heeds no incarnation before these.
    least_heeded: [Incarnation; N],
    /// It leads, and has all but its first entry only in memory.
    is_full_leader: bool,
    pub log: Log<N>,
    /// Its disk has voted for a log that ended with the genesis.
    is_founder: bool,
    pub role: Role,
    /// A candidate's votes, or a leader's acknowledgements.
    answers: [Option<Answer>; N],
    /// It has lost entries or votes, and has not been confirmed since.
    pub is_forgetful: bool,
    /// Kept only in the process's memory.
    excuse: Option<Excuse<N>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Cluster<const N: usize> {
    pub replicas: Vec<Replica<N>>,
    /// An order to stand, which may arrive at any later time: the heir, the term and the last entry.
    pub order: Option<(Process, u8, Position)>,
    /// The longest log that any leader has committed, and in which term.
    pub committed: (Log<N>, u8),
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

impl<const N: usize> Replica<N> {
    pub fn last(&self) -> Position {
        self.log.len() as Position
    }

    fn rank(&self) -> Rank {
        (self.log.last().map_or(0, |entry| entry.term), self.last())
    }

    fn synced(&self) -> Position {
        if self.is_full_leader { 1 } else { self.last() }
    }

    /// At worst its process restarts, with only what it has synced.
    fn step_down(&mut self) {
        self.log.truncate(self.synced().into());
        self.excuse.take_if(|_| self.is_full_leader);
        (self.role, self.answers, self.is_full_leader) = (Role::Follower, [None; N], false);
    }

    fn named(&self, id: Id) -> Option<Incarnation> {
        self.log.last().map(|entry| entry.incarnations[id])
    }

    fn has_retired(&self, rule: Rule, id: Id, incarnation: Incarnation) -> bool {
        let is_replaced = self.named(id) != Some(incarnation)
            && self.log.iter().any(|entry| entry.incarnations[id] == incarnation);
        rule != Rule::IgnoreIncarnations && (is_replaced || incarnation < self.least_heeded[id])
    }

    fn counts(&self, rule: Rule, id: Id, answer: Answer) -> bool {
        let is_current = self.named(id) == Some(answer.incarnation)
            && answer.incarnation >= self.least_heeded[id];
        rule == Rule::CountUnconfirmed
            || (answer.confirmed && (is_current || rule == Rule::IgnoreIncarnations))
    }

    fn answer(&self, held: Position, promised: Position) -> Answer {
        let (incarnation, confirmed, is_founder) =
            (self.incarnation, self.confirmed, self.is_founder);
        let pledged = if self.pledge.0 == self.term { self.pledge.1 } else { 0 };
        let excuse = self.excuse.map(|it| it.number);
        Answer { incarnation, confirmed, held, promised, pledged, abstained: 0, is_founder, excuse }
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
    fn tally(&self) -> impl Iterator<Item = (Id, Answer)> + Clone + use<N> {
        let mut answers = self.answers;
        let abstained = if self.confirmed { 0 } else { self.last() };
        answers[self.id] = Some(Answer { abstained, ..self.answer(self.synced(), self.last()) });
        (0..N).filter_map(move |id| Some((id, answers[id]?)))
    }

    fn is_held(&self, at: Position) -> bool {
        self.tally().filter(|(_, answer)| answer.held >= at).count() >= majority(N)
    }

    fn is_quorum(&self, rule: Rule, answers: impl Iterator<Item = (Id, Answer)> + Clone) -> bool {
        let counted = answers.clone().filter(|&(id, it)| self.counts(rule, id, it));
        let present =
            answers.clone().filter(|&(id, it)| !self.has_retired(rule, id, it.incarnation));
        let is_trusted =
            rule == Rule::TrustTheRebooted && present.clone().all(|(_, it)| !it.confirmed);
        counted.count() >= majority(N)
            || present.count() >= if is_trusted { majority(N) } else { N }
            || self.has_all_vouched(rule, answers)
    }

    /// Whether every process that its excuse vouches for has answered, since it had that excuse too.
    fn has_all_vouched(&self, rule: Rule, answers: impl Iterator<Item = (Id, Answer)>) -> bool {
        let Some(excuse) = self.excuse else { return false };
        let is_vouched = |&(id, it): &(Id, Answer)| match rule {
            _ if self.has_retired(rule, id, it.incarnation) => false,
            Rule::ExcuseNamesSeats => excuse.vouched[id].is_some(),
            Rule::ExcuseCountsOldAnswers => excuse.vouched[id] == Some(it.incarnation),
            _ => it.excuse == Some(excuse.number),
        };
        answers.filter(is_vouched).count() == excuse.vouched.iter().flatten().count()
    }

    fn enter_term(&mut self, term: u8) {
        if term > self.term {
            (self.term, self.voted) = (term, None);
            self.step_down();
        }
    }

    /// `committed` is what it knows to have committed, and `held` how much of the leader's log it has.
    fn confirm_if_ready(
        &mut self,
        rule: Rule,
        committed: &[Entry<N>],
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
        if held >= incarnations_at {
            self.pledge = (0, 0);
        }
    }

    fn append_incarnations(&mut self, rule: Rule, first: Position) {
        let mut tally = self.tally().filter(|_| rule != Rule::ExcuseOutlastsReplacement);
        self.excuse.take_if(|excuse| {
            tally.any(|(id, it)| excuse.vouched[id].is_some_and(|own| own != it.incarnation))
        });
        let mut incarnations = self.log.last().expect("a blank replica never stands").incarnations;
        self.tally().for_each(|(id, answer)| incarnations[id] = answer.incarnation);
        self.log.push(Entry { term: self.term, incarnations });
        self.role = Role::Leader { first, incarnations_at: self.last() };
    }
}

/// Each step returns `None` if it cannot happen.
impl<const N: usize> Cluster<N> {
    /// The first replica leads, and all hold its first entry.
    pub fn new() -> Self {
        let log = Log::from_slice(&[Entry { term: 1, incarnations: [0; N] }]);
        let replica = |id| Replica {
            id,
            term: 1,
            voted: Some((0, 0)),
            incarnation: 0,
            confirmed: true,
            pledge: (0, 0),
            least_heeded: [0; N],
            is_full_leader: false,
            log: log.clone(),
            is_founder: true,
            role: if id == 0 {
                Role::Leader { first: 1, incarnations_at: 1 }
            } else {
                Role::Follower
            },
            answers: [None; N],
            is_forgetful: false,
            excuse: None,
        };
        Self {
            replicas: (0..N).map(replica).collect(),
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

    pub fn with_full_leader() -> Self {
        let mut cluster = Self::new();
        cluster.replicas[0].is_full_leader = true;
        cluster
    }

    /// Of five replicas. The second has been elected, and the first does not know it. One voter has
    /// since lost its disk, and has answered the first. A search from the start takes too long to get here.
    pub fn with_two_leaders() -> Self {
        let (mut it, rule) = (Self::new(), Rule::Real);
        let steps = [
            it.stand(rule, 1, false),
            it.vote(rule, 1, 2),
            it.vote(rule, 1, 3),
            it.win(rule, 1),
            it.forget(2, 1),
            it.append(rule, 0, 2, 1, true),
            it.name(rule, 0),
            it.append(rule, 0, 2, 2, true),
        ];
        assert!(steps.iter().all(Option::is_some), "{steps:?}");
        it
    }

    /// The same state with the replicas' ids in a standard order. No rule depends on an id.
    pub fn renumbered(&self) -> Self {
        let mut order: [Id; N] = std::array::from_fn(|id| id);
        order.sort_by_cached_key(|&id| {
            let mut traits = DefaultHasher::new();
            let mut regard = 0u64;
            for it in &self.replicas {
                if it.id == id {
                    (it.term, it.incarnation, it.confirmed, it.rank(), it.role, it.pledge)
                        .hash(&mut traits);
                    (it.is_forgetful, it.voted.is_some(), it.excuse.is_some()).hash(&mut traits);
                } else if let Some(answer) = it.answers[id] {
                    regard ^=
                        BuildHasherDefault::<DefaultHasher>::new().hash_one((it.role, answer));
                }
            }
            (traits.finish(), regard)
        });
        let new_id = |old: Id| order.iter().position(|&it| it == old).expect("every id is there");
        let mut cluster = self.clone();
        for it in &mut cluster.replicas {
            it.id = new_id(it.id);
            it.voted = it.voted.map(|(id, incarnation)| (new_id(id.into()) as u8, incarnation));
            it.answers = order.map(|old| it.answers[old]);
            it.least_heeded = order.map(|old| it.least_heeded[old]);
            it.excuse =
                it.excuse.map(|it| Excuse { vouched: order.map(|old| it.vouched[old]), ..it });
        }
        let logs = cluster.replicas.iter_mut().map(|it| &mut it.log);
        for entry in logs.chain([&mut cluster.committed.0]).flatten() {
            entry.incarnations = order.map(|old| entry.incarnations[old]);
        }
        cluster.replicas[..N].sort_by_key(|it| it.id);
        if let Some((heir, ..)) = cluster.order.as_mut().filter(|it| it.0 < N) {
            *heir = new_id(*heir);
        }
        cluster
    }

    /// As `init` leaves it: all hold the genesis, and none has run.
    pub fn installed() -> Self {
        let mut cluster = Self { has_genesis: true, ..Self::new() };
        (0..N).for_each(|id| cluster.install(id));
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
        (it.last() > 1 && (is_leading || it.answers == [None; N])).then_some(())?;
        (0..N).filter(|&id| id != survivor).for_each(|id| self.install(id));
        self.is_reinstalled = true;
        Some(())
    }

    /// Whether a candidate has every vote, and cannot lead though only a minority has lost a disk.
    pub fn is_stuck(&self, rule: Rule) -> bool {
        let is_stuck = |it: &Replica<N>| {
            matches!(it.role, Role::Candidate { .. })
                && it.tally().count() == N
                && it.count_disks(rule) < majority(N)
        };
        self.has_genesis && !self.is_reinstalled && self.replicas.iter().any(is_stuck)
    }

    /// Whether some replica would vote for no log that is left.
    pub fn has_hopeless_pledge(&self) -> bool {
        let living = self.replicas[..N].iter();
        living.clone().map(|it| it.pledge).max() > living.map(Replica::rank).max()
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
                Rule::InformedByAnyMajority => lacking.count() >= majority(N),
                _ => it.is_quorum(rule, lacking),
            }
        })
    }

    pub fn stand(&mut self, rule: Rule, id: Process, is_heir: bool) -> Option<()> {
        // A log that ends with the genesis wins a pre-vote only if every other does.
        let has_been_led = self.has_genesis && self.replicas.iter().any(|it| it.last() > 1);
        let it = &mut self.replicas[id];
        it.step_down();
        (it.last() > u8::from(has_been_led)).then_some(())?;
        (it.rank() >= it.pledge || rule == Rule::PledgerStands).then_some(())?;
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
        self.stand(rule, heir, matches!(rule, Rule::HeirNeedsNoVote | Rule::HeirSkipsLogCheck))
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
        let is_fit = asker.rank() >= it.rank().max(it.pledge)
            || (is_heir && rule == Rule::HeirSkipsLogCheck);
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
        let is_won = (it.is_quorum(rule, it.tally()) && it.count_disks(rule) >= majority(N))
            || (is_heir && rule == Rule::HeirNeedsNoVote);
        (is_won && !it.has_retired(rule, it.id, it.incarnation)).then_some(())?;
        let needs_all = it.tally().filter(|&(id, v)| it.counts(rule, id, v)).count() < majority(N);
        for voter in 0..N {
            let is_kept = |vote: &Answer| {
                !it.has_retired(rule, voter, vote.incarnation)
                    && (needs_all || it.named(voter) == Some(vote.incarnation))
            };
            it.answers[voter] =
                it.answers[voter].filter(is_kept).map(|it| Answer { held: 0, ..it });
        }
        it.append_incarnations(rule, it.last() + 1);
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
        let is_blank = |it: &Replica<N>| it.last() == 0 || (it.last() == 1 && !it.is_founder);
        if self.has_genesis && is_blank(&self.replicas[follower]) && rule != Rule::FillAnyBlank {
            let term = self.replicas[leader].term;
            let witnesses = self.replicas.iter().filter(|it| !is_blank(it) && it.term <= term);
            (witnesses.count() >= majority(N)).then_some(())?;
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
        if rule != Rule::ExcuseOutlastsReturn {
            it.excuse.take_if(|it| it.vouched[sender.id] != Some(sender.incarnation));
        }
        if rule != Rule::StayCandidate {
            (it.role, it.answers) = (Role::Follower, [None; N]);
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
            let answer = it.answer(held, incarnations_at);
            let excuse = answer.excuse.or(earlier.and_then(|earlier| earlier.excuse));
            let may_abstain =
                sender.is_held(incarnations_at) || rule == Rule::AbstainBeforeMajority;
            let abstains = may_abstain && !it.confirmed && held < incarnations_at;
            let abstained = if abstains { incarnations_at } else { 0 };
            sender.answers[it.id] = Some(Answer { excuse, abstained, ..answer });
        }
        Some(())
    }

    /// A confirmed replica that lacks the last incarnation entry pledges itself to it, and answers.
    pub fn pledge(&mut self, rule: Rule, leader: Process, pledger: Process) -> Option<()> {
        let (asker, it) = (&self.replicas[leader], &self.replicas[pledger]);
        let Role::Leader { incarnations_at: at, .. } = asker.role else { return None };
        (asker.is_held(at) || rule == Rule::PledgeBeforeMajority).then_some(())?;
        let (id, known) = asker.tally().find(|&(id, _)| id == it.id)?;
        (known.incarnation == it.incarnation && it.term == asker.term).then_some(())?;
        (known.confirmed && known.held < at).then_some(())?;
        let (entry, it) = (asker.log[usize::from(at) - 1], &mut self.replicas[pledger]);
        match rule {
            Rule::PledgeOnlyRetires => it.least_heeded = entry.incarnations,
            _ => it.pledge = (entry.term, at),
        }
        self.replicas[leader].answers[id] = Some(Answer { pledged: at, ..known });
        Some(())
    }

    /// A new incarnation has answered.
    pub fn name(&mut self, rule: Rule, leader: Process) -> Option<()> {
        let it = &mut self.replicas[leader];
        let Role::Leader { first, .. } = it.role else { return None };
        it.tally().find(|&(id, answer)| it.named(id) != Some(answer.incarnation))?;
        it.append_incarnations(rule, first);
        Some(())
    }

    pub fn commit(&mut self, rule: Rule, leader: Process) -> Option<()> {
        let it = &mut self.replicas[leader];
        let Role::Leader { first, incarnations_at } = it.role else { return None };
        let holders = |at| it.tally().filter(move |(_, answer)| answer.held >= at);
        let by_quorum = (first..=it.last()).rfind(|&at| it.is_quorum(rule, holders(at)));
        let backs = |it: Answer| it.held.max(it.pledged) >= incarnations_at;
        let is_bound = |it: Answer| backs(it) || it.abstained >= incarnations_at;
        let bound = it.tally().filter(|&(_, answer)| is_bound(answer));
        let is_assured = it.is_held(incarnations_at)
            && (it.is_quorum(rule, it.tally().filter(|&(_, answer)| backs(answer)))
                || bound.clone().count() == N
                || it.has_all_vouched(rule, bound));
        let commit = by_quorum.max(is_assured.then_some(incarnations_at))?;
        let (new, old) = (&it.log[..usize::from(commit)], &self.committed.0);
        self.has_lost_a_commit |= !new.starts_with(old) && !old.starts_with(new);
        if new.len() > old.len() {
            self.committed = (Log::from_slice(new), it.term);
        }
        it.confirm_if_ready(rule, &self.committed.0, it.synced(), incarnations_at);
        Some(())
    }

    /// The operator excuses the replicas that have a bit in `absent`, whether or not they run, and
    /// vouches for the others. With `meets_double`, a replaced process is taken for its replica.
    /// It is true if the excused, the old and the doubled are together a minority.
    pub fn excuse(&mut self, rule: Rule, number: u8, absent: u8, meets_double: bool) -> Option<()> {
        let is_absent = |id: Id| absent >> id & 1 == 1;
        let doubled = self.replicas.get(N).map(|it| it.id);
        let is_old = |id: Id| self.replicas[id].is_forgetful || doubled == Some(id);
        let doubted = (0..N).filter(|&id| is_absent(id) || is_old(id) && rule != Rule::FalseExcuse);
        (doubted.count() < majority(N) && (doubled.is_some() || !meets_double)).then_some(())?;
        let met: [Option<Process>; N] = std::array::from_fn(|id| {
            (!is_absent(id)).then_some(if meets_double && doubled == Some(id) { N } else { id })
        });
        let vouched = met.map(|process| process.map(|it| self.replicas[it].incarnation));
        for process in met.into_iter().flatten() {
            self.replicas[process].excuse = Some(Excuse { number, vouched });
        }
        Some(())
    }

    /// Another process takes over the name, with an old disk, and this one goes on running.
    pub fn double(&mut self, id: Process, kept: Position) -> Option<()> {
        self.replicas.push(self.replicas[id].clone());
        self.forget(id, kept)
    }

    /// The marker is lost, and the disk is whole.
    pub fn reboot(&mut self, id: Process) {
        let namesakes = self.replicas.iter().filter(|it| it.id == self.replicas[id].id);
        let latest = namesakes.map(|it| it.incarnation).fold(0, Incarnation::max);
        let it = &mut self.replicas[id];
        (it.incarnation, it.confirmed) = (latest + 1, false);
        (it.pledge, it.least_heeded, it.excuse) = ((0, 0), [0; N], None);
        it.step_down();
    }

    pub fn reboot_all(&mut self) {
        (0..self.replicas.len()).for_each(|id| self.reboot(id));
    }

    /// The marker and the `vote` file are lost. The entries are whole, so it is not one of the minority.
    pub fn lose_vote(&mut self, rule: Rule, id: Process) {
        self.reboot(id);
        let it = &mut self.replicas[id];
        it.term = if rule == Rule::TermFromLog { it.rank().0 } else { it.term + 1 };
        it.voted = None;
    }

    /// The disk comes back with only `kept` entries, and no memory of any later term or vote.
    pub fn forget(&mut self, id: Process, kept: Position) -> Option<()> {
        let forgetful =
            (0..N).filter(|&it| it == self.replicas[id].id || self.replicas[it].is_forgetful);
        let is_minority = forgetful.count() < majority(N);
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

//! Following the log: checking each stretch of committed entries, and applying it.

mod backlog;
mod catch_up;
mod lenders;
mod rate;

use std::sync::Arc;
use std::time::Duration;

use daybook_format::parts::Offer;
use daybook_format::probe::{planted, reached};
use daybook_format::protocol::{Answer, Query, Stretch, ToLog};
use daybook_format::{
    Batch, ClusterVersion, Header, LogId, MAX_BODY_BYTES, Position, Time, Tip, codec::Decoder,
};
use daybook_lock::Mutex;
use daybook_store::Store;

use crate::driver::ONE_ENTRY_BYTES;
use crate::shared::Shared;
use crate::source::Source;
use crate::{Config, Effect, Failure};
pub(crate) use backlog::Backlog;
pub(crate) use catch_up::CatchUp;
use catch_up::Goal;
use rate::{ApplyRate, Next};

const REPORT_EVERY: Duration = Duration::from_millis(50);

pub(crate) struct Feed {
    pub source: Source,
    /// These two are shared with the thread that takes pieces and parts.
    catch_up: Arc<Mutex<CatchUp>>,
    backlog: Arc<Mutex<Backlog>>,
    /// The number of the running feed, if there is one.
    running: Option<u64>,
    /// While a peer's files are being copied, entries go here. Nobody reads it.
    follower: Option<Store>,
    /// The store is being replaced. Nothing is applied to it, and the desk keeps its view.
    pub is_held: bool,
    /// The source's own commit point, once it has sent one.
    pub source_commit: Option<Position>,
    reported_at: Time,
    unreported_bytes: usize,
    pub rate: ApplyRate,
}

impl Feed {
    pub fn new(
        config: &Config,
        now: Time,
        catch_up: Arc<Mutex<CatchUp>>,
        backlog: Arc<Mutex<Backlog>>,
    ) -> Self {
        Self {
            catch_up,
            backlog,
            source: Source::new(config, now),
            running: None,
            follower: None,
            is_held: false,
            source_commit: None,
            reported_at: now,
            unreported_bytes: 0,
            rate: ApplyRate::default(),
        }
    }

    pub fn tick(&mut self, shared: &Shared, now: Time, effects: &mut Vec<Effect>) {
        let (commit, leader, distance, ask) = {
            let mut desk = shared.desk.lock();
            // An idle desk's view would otherwise hold merged-away files for ever.
            if !self.is_held {
                desk.applied(now, shared.store.view(), &[]);
            }
            if let Some(placement) = desk.new_placement.take() {
                self.source.place(placement, self.running.is_some());
            }
            (desk.commit(), desk.leader(), desk.distance(), desk.number())
        };
        self.backlog.lock().note_cluster(leader, distance).advance(now, effects);
        let is_full = self.is_held || self.store(shared).is_full();
        self.catch_up.lock().note_store(is_full).advance(now, effects);
        if is_full {
            self.source.heard(now, commit, commit);
            return self.stop(effects);
        }
        let offer = self.catch_up.lock().due_offer();
        if let Some((from, offer)) = offer {
            self.take_offer(shared, from, offer, effects);
        }
        if let Some(log) = self.source.due_bid(now) {
            self.try_source(shared, now, log, effects);
        }
        for log in self.source.probe(now, leader, commit, ask) {
            let ask = self.source.probe_number().unwrap_or(ask);
            let asks_load = shared.host.cluster_version() >= ClusterVersion::EIGHTH
                && !planted("site-load-ignored");
            let query = match asks_load {
                true => Query::Feeds { commit },
                false => Query::Entries { after: commit, last: commit },
            };
            effects.push(Effect::ToLog(log, ToLog::Query { ask, query }));
        }
        if self.running.is_none() || now.since(self.reported_at) >= REPORT_EVERY {
            self.report(shared, now, effects);
        }
    }

    pub fn store<'a>(&'a self, shared: &'a Shared) -> &'a Store {
        self.follower.as_ref().unwrap_or(&shared.store)
    }

    /// Applies entries to `follower` from now on, or else to the projection's own store.
    pub fn redirect(
        &mut self,
        shared: &Shared,
        follower: Option<Store>,
        effects: &mut Vec<Effect>,
    ) {
        self.follower = follower;
        self.backlog.lock().clear();
        self.restart(shared, effects);
    }

    /// Ends the running feed and any fetch. The next report starts from the applied position.
    fn restart(&mut self, shared: &Shared, effects: &mut Vec<Effect>) {
        self.stop(effects);
        let mut catch_up = self.catch_up.lock();
        catch_up.start_over();
        catch_up.aim(None);
        catch_up.advance(shared.host.now(), effects);
    }

    /// Takes any answer to a query. One to a probe may show that `log` could be the source.
    pub fn answered(
        &mut self,
        shared: &Shared,
        now: Time,
        (log, ask): (LogId, u64),
        answer: &Answer,
        effects: &mut Vec<Effect>,
    ) {
        let feeds = match *answer {
            Answer::Unavailable => return,
            Answer::Feeds(feeds) => feeds,
            // Before cluster version 8, a replica does not say.
            _ => 0,
        };
        if self.source.probe_number() == Some(ask) && self.source.weigh(now, log, feeds) {
            self.try_source(shared, now, log, effects);
        }
    }

    fn try_source(&mut self, shared: &Shared, now: Time, log: LogId, effects: &mut Vec<Effect>) {
        let old = self.source.current();
        if self.source.offered(now, log) {
            self.source_commit = None;
            let ended = self.running.take();
            effects.extend(ended.map(|feed| Effect::ToLog(old, ToLog::Unfollow { feed })));
            self.report(shared, now, effects);
        }
    }

    fn stop(&mut self, effects: &mut Vec<Effect>) {
        let to = self.source.current();
        effects.extend(self.running.take().map(|feed| Effect::ToLog(to, ToLog::Unfollow { feed })));
    }

    fn report(&mut self, shared: &Shared, now: Time, effects: &mut Vec<Effect>) {
        let feed = *self.running.get_or_insert_with(|| shared.desk.lock().number());
        let mut catch_up = self.catch_up.lock();
        catch_up.note_applied(self.store(shared).view().tip().position);
        // The feed's first entries will be applied after those that have been fetched.
        let (after, round_trip) = (catch_up.fetched(), catch_up.round_trip());
        let after = self.backlog.lock().end_to_report().map_or(after, |end| end.max(after));
        let follow = ToLog::FollowOffers { feed, after, round_trip };
        effects.push(Effect::ToLog(self.source.current(), follow));
        (self.reported_at, self.unreported_bytes) = (now, 0);
    }

    /// Takes the word of a feed's source that this projection must fetch up to `commit`.
    pub fn told_to_fetch(
        &mut self,
        shared: &Shared,
        (from, feed, commit): (LogId, u64, Position),
        write_rate: u64,
        effects: &mut Vec<Effect>,
    ) {
        if self.heard(shared, feed, commit) && self.backlog_end(shared).is_none() {
            let (leader, distance) = leader_and_distance(shared);
            let sources = Goal::sources(&shared.config, from, leader);
            let mut catch_up = self.catch_up.lock();
            if let Some(distance) = distance {
                catch_up.expect(distance);
            }
            catch_up.aim(Some(Goal { last: commit, write_rate, sources }));
            catch_up.advance(shared.host.now(), effects);
        }
    }

    /// Returns whether this is the running feed.
    fn heard(&mut self, shared: &Shared, feed: u64, commit: Position) -> bool {
        let known = {
            let mut desk = shared.desk.lock();
            desk.heard_commit(commit);
            desk.commit()
        };
        let is_current = self.running == Some(feed);
        if is_current {
            self.source.heard(shared.host.now(), commit, known);
            self.source_commit = Some(commit);
        }
        is_current
    }

    /// Takes what any feed brings, old ones too: its entries are committed whoever sent them.
    pub fn received(
        &mut self,
        shared: &Shared,
        (from, feed, commit): (LogId, u64, Position),
        fed: Fed,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Failure> {
        shared.desk.lock().heard_commit(commit);
        if self.is_held || self.store(shared).is_full() {
            reached("feed-paused");
            self.stop(effects);
            return Ok(());
        }
        let fit = match fed {
            Fed::Stretch(stretch) => self.take_stretch(shared, stretch, commit, effects)?,
            Fed::Offer(offer) => self.take_offer(shared, from, offer, effects),
        };
        match fit {
            Fit::Applied if self.heard(shared, feed, commit) => self.catch_up.lock().aim(None),
            Fit::Gap if self.running == Some(feed) => {
                reached("feed-gap");
                self.restart(shared, effects);
                self.report(shared, shared.host.now(), effects);
            }
            Fit::Unsound => self.source.distrust(from),
            _ => {}
        }
        Ok(())
    }

    /// Where the entries end that wait for a long one, if any do.
    fn backlog_end(&self, shared: &Shared) -> Option<Position> {
        let mut backlog = self.backlog.lock();
        backlog.end()?;
        backlog.note_applied(self.store(shared).view().tip().position);
        backlog.end()
    }

    fn take_stretch(
        &mut self,
        shared: &Shared,
        stretch: Stretch,
        commit: Position,
        effects: &mut Vec<Effect>,
    ) -> Result<Fit, Failure> {
        match self.backlog_end(shared) {
            None => return self.apply(shared, &stretch, commit, effects),
            Some(end) if stretch.before.position > end => return Ok(Fit::Gap),
            Some(end) if stretch.after.position > end => self.backlog.lock().add_stretch(stretch),
            Some(_) => {}
        }
        Ok(Fit::Applied)
    }

    fn take_offer(
        &mut self,
        shared: &Shared,
        from: LogId,
        offer: Offer,
        effects: &mut Vec<Effect>,
    ) -> Fit {
        let (before, waiting) = (offer.before.position, self.backlog_end(shared));
        let end = waiting.unwrap_or_else(|| self.store(shared).view().tip().position);
        if before > end {
            return Fit::Gap;
        }
        if offer.after.position != before.next() || !(1..2 * MAX_BODY_BYTES).contains(&offer.bytes)
        {
            return Fit::Unsound;
        }
        if before == end {
            self.catch_up.lock().aim(None);
            let (leader, distance) = leader_and_distance(shared);
            let mut backlog = self.backlog.lock();
            if waiting.is_none() {
                *backlog = Backlog::new(&shared.config, from);
            }
            backlog.add_offer(offer, self.source.preferred());
            backlog.note_cluster(leader, distance).advance(shared.host.now(), effects);
        }
        Fit::Applied
    }

    /// Applies the long entries that are whole, and what waited behind them.
    pub fn gathered(&mut self, shared: &Shared, effects: &mut Vec<Effect>) -> Result<(), Failure> {
        let backlog = self.backlog.clone();
        let now = shared.host.now();
        if let Some((source, rival)) = backlog.lock().improvement(now) {
            self.source.outrun(now, source, rival);
        }
        for stretch in std::iter::from_fn(|| backlog.lock().pop()) {
            let commit = shared.desk.lock().commit();
            let fit = match self.is_held || self.store(shared).is_overfull() {
                true => Fit::Gap,
                false => self.apply(shared, &stretch, commit, effects)?,
            };
            if let Fit::Unsound = fit {
                self.source.distrust(self.source.current());
            }
            if let Fit::Gap | Fit::Unsound = fit {
                backlog.lock().clear();
                self.restart(shared, effects);
            }
        }
        Ok(())
    }

    /// Takes a stretch that this attempt of the catch-up has fetched. A full store takes it too,
    /// since the fetch then allows no more, unless what was in flight unpacks to far too much.
    pub fn fetched(
        &mut self,
        shared: &Shared,
        (from, attempt): (LogId, u64),
        stretch: &Stretch,
        effects: &mut Vec<Effect>,
    ) -> Result<(), Failure> {
        if self.is_held || self.store(shared).is_overfull() {
            reached("fetched-entries-dropped");
            self.catch_up.lock().start_over();
            return Ok(());
        }
        let commit = shared.desk.lock().commit();
        let fit = self.apply(shared, stretch, commit, effects)?;
        let mut catch_up = self.catch_up.lock();
        if matches!(fit, Fit::Gap | Fit::Unsound) {
            catch_up.reject(attempt, from);
        }
        catch_up.note_applied(self.store(shared).view().tip().position);
        catch_up.note_store(self.store(shared).is_full()).advance(shared.host.now(), effects);
        Ok(())
    }

    /// `commit` is the sender's commit point.
    fn apply(
        &mut self,
        shared: &Shared,
        stretch: &Stretch,
        commit: Position,
        effects: &mut Vec<Effect>,
    ) -> Result<Fit, Failure> {
        let bytes = stretch.entries.len_bytes();
        if bytes < ONE_ENTRY_BYTES {
            return self.check_and_store(shared, stretch, commit, effects);
        }
        shared.desk.lock().large_entry.applying(shared.host.now(), bytes);
        let fit = self.check_and_store(shared, stretch, commit, effects);
        let mut desk = shared.desk.lock();
        let commit = desk.commit();
        desk.large_entry.applied(shared.host.now(), bytes, commit);
        fit
    }

    fn check_and_store(
        &mut self,
        shared: &Shared,
        stretch: &Stretch,
        commit: Position,
        effects: &mut Vec<Effect>,
    ) -> Result<Fit, Failure> {
        let (started, store) = (shared.host.now(), self.store(shared));
        let applied = store.view().tip();
        if stretch.before.position > applied.position {
            return Ok(Fit::Gap);
        }
        let Some(news) = News::beyond(applied, stretch) else {
            reached("feed-unsound");
            return Ok(Fit::Unsound);
        };
        if let Some(theirs) = news.log_hash_at_applied.filter(|&tip| tip != applied) {
            let (position, ours) = (applied.position, applied.hash);
            return Err(Failure::Diverged { position, ours, theirs: theirs.hash });
        }
        if news.headers.is_empty() {
            return Ok(Fit::Applied);
        }
        let stored = store.apply(&news.entries, stretch.after);
        stored.map_err(|error| Failure::Store(error.to_string()))?;
        if self.follower.is_none() {
            let settled =
                shared.desk.lock().applied(shared.host.now(), store.view(), &news.headers);
            settled.into_iter().for_each(|(waiter, verdict)| waiter.answer(verdict));
        }
        let (now, end) = (shared.host.now(), stretch.after.position);
        let next = if end >= commit {
            Next::Nothing
        } else if store.is_full() || self.catch_up.lock().fetched() > end {
            Next::Due
        } else {
            Next::Awaited
        };
        self.source.made_progress();
        self.rate.record(news.headers.len(), started..now, next);
        self.unreported_bytes += news.entries.len_bytes();
        if self.unreported_bytes >= shared.config.report_bytes && self.running.is_some() {
            self.report(shared, now, effects);
        }
        Ok(Fit::Applied)
    }
}

fn leader_and_distance(shared: &Shared) -> (Option<LogId>, Option<Duration>) {
    let desk = shared.desk.lock();
    (desk.leader(), desk.distance())
}

pub(crate) enum Fed {
    Stretch(Stretch),
    Offer(Offer),
}

/// What became of a stretch.
enum Fit {
    /// Or it waits in the backlog.
    Applied,
    /// It begins after the applied position.
    Gap,
    Unsound,
}

/// The part of a stretch that lies beyond the applied position.
struct News {
    /// `None` if the stretch ends before the applied position.
    log_hash_at_applied: Option<Tip>,
    entries: Batch,
    headers: Vec<Header>,
}

impl News {
    /// Recomputes the chain. Returns `None` if the entries do not give the hash that they claim.
    fn beyond(applied: Tip, stretch: &Stretch) -> Option<Self> {
        let all = stretch.entries.bytes();
        let (mut tip, mut rest) = (stretch.before, Decoder(all));
        let mut news =
            Self { log_hash_at_applied: None, entries: Batch::default(), headers: Vec::new() };
        loop {
            if tip.position == applied.position {
                news.log_hash_at_applied = Some(tip);
                news.entries = Batch::new(all.slice_ref(rest.0));
                news.headers.reserve(rest.0.len() / 128);
            }
            if rest.is_empty() {
                return (tip == stretch.after).then_some(news);
            }
            let entry = rest.bytes().ok()?;
            tip = tip.extend(entry);
            if tip.position > applied.position {
                let header = Header::decode(entry).ok()?.0;
                news.headers.push((header.position == tip.position).then_some(header)?);
            }
        }
    }
}

//! A client. It outlives the projections that it talks to, and retries as the manual says.

use std::cell::{RefCell, RefMut};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use daybook_format::{Position, Time};
use daybook_runtime::first;
use daybook_session::TransactionStatus;
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;

use super::draw::Draw;
use super::line::{Dropping, Line, Mishaps};
use super::link::Doors;
use super::replies::{Response, STALE};
use super::step::{Role, SCHEMA, Step, When};
use super::views::{self, UTC, ZONES, Zone};
use super::{LATEST_SYNC, Sql};
use crate::check::Checker;
use crate::check::sql::{Exchange, Ledger, Seen, TryId, Wait, is_transient};
use crate::profile::{millis, pick, up_to};
use crate::world::Surroundings;

const REASON: &str = "daybook.reason";
const REQUEST_ID: &str = "daybook.request_id";
const MOST_TRIES: usize = 6;
const RECONNECT_PAUSE: Duration = Duration::from_millis(50);

pub struct Client {
    pub role: Role,
    pub habits: Sql,
    /// It gives every value as an argument, and so never sends a script.
    pub binds_all: bool,
    /// The only projection that it uses, if it has one.
    pub home: Option<usize>,
    pub rng: ChaCha8Rng,
    pub doors: Doors,
    pub checker: Rc<RefCell<Checker>>,
    pub around: Surroundings,
    pub line: Option<(Line, Seen)>,
}

#[derive(PartialEq, Eq)]
pub enum Ending {
    Done,
    Failed,
    TryAgain,
    /// With the id to go on under.
    Closed(String),
}

impl Client {
    fn ledger(&self) -> RefMut<'_, Ledger> {
        RefMut::map(self.checker.borrow_mut(), |it| it.sql.as_mut().expect("the run has SQL"))
    }

    pub async fn create_schema(&mut self) {
        let mode = if self.habits.is_clerk_synced { "synced" } else { "strict" };
        let mode = format!("ALTER ROLE clerk SET daybook.read_log = '{mode}'");
        let views = views::schema(self.habits.charts);
        let script = format!(
            "BEGIN; SET LOCAL daybook.request_id = 'schema'; {SCHEMA}; {views}; {mode}; COMMIT"
        );
        loop {
            self.connect().await;
            if self.command(&script).await {
                return self.ledger().open();
            }
        }
    }

    pub async fn make_random_request(&mut self) {
        let (request, first, commit, last_reader) = {
            let ledger = self.ledger();
            (ledger.next_request(), ledger.first(), ledger.commit(), ledger.last_reader())
        };
        let (rng, role, Sql { keys, charts, has_zones, .. }) =
            (&mut self.rng, self.role, &self.habits);
        let zone = if *has_zones { pick(rng, &ZONES) } else { UTC };
        let mut draw = Draw {
            rng,
            role,
            keys: *keys,
            charts: *charts,
            zone,
            request,
            first,
            commit,
            last_reader,
        };
        let program = draw.program(&self.habits.themes);
        let may_have_id = program.iter().any(Step::writes) && !is_in_parts(&program);
        let has_id = may_have_id && self.rng.random_bool(self.habits.ids);
        self.request(&program, has_id, zone).await;
        if self.rng.random_ratio(1, 30) {
            self.line = None;
        }
        self.think().await;
    }

    /// Returns how its last try ended.
    pub async fn request(&mut self, program: &[Step], has_id: bool, zone: Zone) -> Ending {
        let request = self.ledger().begin_request(self.role);
        let (mut id, mut ending) = (has_id.then(|| format!("request-{request}")), Ending::TryAgain);
        let may_repeat = has_id || is_in_parts(program);
        let share_repeated = if may_store_expiry(program) { 0.75 } else { 0.25 };
        for _ in 0..if may_repeat { MOST_TRIES } else { 1 } {
            // The person names the request in its entry and in its reads' records.
            let mut greeting = format!(
                "CLOSE ALL; RESET daybook.request_id; RESET daybook.reason; \
                 SET daybook.person = '{request}'"
            );
            if self.habits.has_zones {
                greeting += &format!("; SET TimeZone = '{}'", zone.name);
            }
            while !(self.command(&greeting).await && self.prepare_ahead(program).await) {
                self.connect().await;
            }
            let attempt = self.ledger().begin_try(request);
            ending = self.attempt(attempt, labelled(program, id.as_deref(), attempt)).await;
            if program.contains(&Step::Prepare) {
                self.command("DEALLOCATE ALL").await;
            }
            match &ending {
                Ending::Closed(next) => id = Some(next.clone()),
                Ending::TryAgain => {}
                // As if the answer had been lost on its way.
                _ if may_repeat && self.rng.random_bool(share_repeated) => self.line = None,
                _ => break,
            }
            self.think().await;
        }
        ending
    }

    async fn attempt(&mut self, attempt: TryId, mut rest: VecDeque<Step>) -> Ending {
        let has_id = rest.iter().any(|step| matches!(step, Step::SetLocal(..)));
        let is_block = rest[0] == Step::Begin;
        let is_whole = !is_block || self.habits.prepares_ahead && self.rng.random_ratio(9, 10);
        let most = if is_whole { usize::MAX } else { pick(&mut self.rng, &[1, 1, 3, usize::MAX]) };
        // A stored error can take an earlier result's place only if both are in one message.
        let is_exposed = attempt.number > 0 && may_store_expiry(rest.make_contiguous());
        let most = if is_exposed && self.rng.random() { usize::MAX } else { most };
        let mut is_guarded = false;
        while !rest.is_empty() {
            let steps = next_message(&rest, most);
            let Some(response) = self.exchange(attempt, &steps).await else {
                return Ending::TryAgain;
            };
            for step in rest.drain(..response.answers.len()) {
                is_guarded = step == Step::Savepoint || is_guarded && !ends_savepoint(&step);
            }
            if let Some(error) = response.error {
                let code = error.code;
                // A repeat would have to go on from the same errors.
                let may_go_on =
                    !(code.starts_with("40") || code == STALE || has_id && is_transient(&code));
                let is_failed = response.status == Some(TransactionStatus::Failed);
                let end = rest.iter().position(ends_savepoint).filter(|&end| end > 0);
                let Some(end) = end.filter(|_| is_guarded && may_go_on && is_failed) else {
                    self.ledger().give_up(attempt);
                    if is_failed {
                        self.try_to_go_on(attempt, &code, steps.get(response.answers.len())).await;
                    }
                    let began = self.around.now();
                    if self.command("ROLLBACK").await
                        && let Some((_, seen)) = &self.line
                    {
                        self.ledger().hear_rollback(attempt, self.wait_since(began, seen));
                    }
                    return match &*code {
                        "YD004" => Ending::Closed(error.detail),
                        code if is_transient(code) => Ending::TryAgain,
                        _ => Ending::Failed,
                    };
                };
                rest.drain(..end);
                rest[0] = Step::RollbackTo;
            }
            if rest
                .front()
                .is_some_and(|next| matches!(next, Step::CopyData(..)) || self.rng.random())
            {
                self.think().await;
            }
        }
        Ending::Done
    }

    /// Some drivers hide an error, and then go on as if the transaction were sound.
    async fn try_to_go_on(&mut self, attempt: TryId, code: &str, failed: Option<&Step>) {
        let text = match failed {
            Some(Step::Savepoint | Step::Release | Step::RollbackTo) => "ROLLBACK TO s",
            _ if code == "40001" => "COMMIT",
            _ => return,
        };
        assert!(!self.command(text).await, "{attempt}: `{text}` succeeded after {code}");
    }

    /// Sends statements, and has what comes back checked.
    async fn exchange(&mut self, attempt: TryId, steps: &[Step]) -> Option<Response> {
        let soon = millis(&mut self.rng, &[0, 2, 20]);
        let cancel_after =
            self.rng.random_bool(self.habits.cancels).then(|| up_to(&mut self.rng, soon));
        let drop = self.rng.random_bool(self.habits.drops).then(|| {
            let later = Dropping::After(up_to(&mut self.rng, soon));
            pick(&mut self.rng, &[Dropping::AmidRequest, later])
        });
        let is_sync_late = self.rng.random_bool(self.habits.late_syncs);
        let sync_delay =
            if is_sync_late { up_to(&mut self.rng, LATEST_SYNC) } else { Duration::ZERO };
        self.ledger().send(attempt, steps, cancel_after.is_some());
        let (began, (mut line, mut seen)) = (self.around.now(), self.line.take()?);
        let templates = Vec::from_iter(steps.iter().map(Step::template));
        let Some(response) =
            self.in_time(line.send(&templates, Mishaps { cancel_after, drop, sync_delay })).await
        else {
            self.ledger().hang_up(attempt, line.was_cut_off);
            return None;
        };
        let wait = self.wait_since(began, &seen);
        let is_prepared = line.was_prepared;
        let exchange = Exchange { attempt, response: &response, cancel_after, wait, is_prepared };
        self.ledger().hear(&exchange, &mut seen);
        // A cancel that may still be on its way must not meet the next request.
        line.finish_cancel().await;
        self.line = Some((line, seen));
        Some(response)
    }

    fn wait_since(&self, began: Time, seen: &Seen) -> Wait {
        let (lasted, limit) = (self.around.now().since(began), self.habits.wait_limit);
        Wait { projection: seen.projection, began, lasted, limit }
    }

    /// Sends what the model need not know of. If that fails, it hangs up.
    async fn command(&mut self, script: &str) -> bool {
        let Some((mut line, seen)) = self.line.take() else { return false };
        let statements = Vec::from_iter(script.split(';').map(Into::into));
        let response = self.in_time(line.send(&statements, Mishaps::default())).await;
        self.line = response.is_some_and(|it| it.error.is_none()).then_some((line, seen));
        self.line.is_some()
    }

    /// Returns false if the connection is lost.
    async fn prepare_ahead(&mut self, program: &[Step]) -> bool {
        let is_plain = |step: &Step| matches!(step, Step::Begin | Step::Commit | Step::Write(..));
        if !self.habits.prepares_ahead || !program.iter().all(is_plain) {
            return true;
        }
        let Some((mut line, seen)) = self.line.take() else { return false };
        let labels = [REASON, REQUEST_ID].map(|name| Step::SetLocal(name, String::new()));
        let templates = Vec::from_iter(labels.iter().chain(program).map(Step::template));
        let response = self.in_time(line.prepare_ahead(&templates)).await;
        self.line = response.map(|_| (line, seen));
        self.line.is_some()
    }

    /// `None` if the client's patience ends first.
    pub(super) async fn in_time(
        &self,
        response: impl Future<Output = Option<Response>>,
    ) -> Option<Response> {
        let give_up = async {
            self.around.sleep(self.habits.patience).await;
            None
        };
        first(response, give_up).await
    }

    pub(super) async fn connect(&mut self) {
        self.around.sleep(up_to(&mut self.rng, RECONNECT_PAUSE)).await;
        let doors = self.doors.borrow();
        let usable = doors.iter().filter(|(index, _)| self.home.is_none_or(|home| home == **index));
        let (&projection, door) = usable.choose(&mut self.rng).expect("a projection has started");
        let manners = (self.role, &self.habits, self.binds_all);
        let line = Line::open(door, manners, self.around.clone(), &mut self.rng);
        self.line = Some((line, Seen { projection, position: None, present: Position::ORIGIN }));
    }

    pub(super) async fn think(&mut self) {
        let longest = self.habits.thought * pick(&mut self.rng, &[0, 1, 1, 4]);
        self.around.sleep(up_to(&mut self.rng, longest)).await;
    }
}

fn is_in_parts(program: &[Step]) -> bool {
    matches!(program, [Step::InParts(_)])
}

/// Whether it would go on from `YD002`, which its repeats must then be given in the same place.
fn may_store_expiry(program: &[Step]) -> bool {
    program.windows(2).any(|it| matches!(it, [Step::Savepoint, Step::Select(_, _, When::AsOf(_))]))
}

fn ends_savepoint(step: &Step) -> bool {
    matches!(step, Step::Release | Step::RollbackTo)
}

/// The reason names the try in its entry.
fn labelled(program: &[Step], id: Option<&str>, attempt: TryId) -> VecDeque<Step> {
    let (begin, rest) = program.split_at(usize::from(program[0] == Step::Begin));
    let label = id.into_iter().flat_map(|id| {
        let reason = Step::SetLocal(REASON, attempt.number.to_string());
        [reason, Step::SetLocal(REQUEST_ID, id.into())]
    });
    begin.iter().cloned().chain(label).chain(rest.iter().cloned()).collect()
}

fn next_message(rest: &VecDeque<Step>, most: usize) -> Vec<Step> {
    let is_last = |step| matches!(step, &Step::CopyIn(_) | &Step::CopyData(..) | &Step::Commit);
    let count = rest.iter().position(is_last).map_or(most, |last| most.min(last + 1));
    rest.iter().take(count).cloned().collect()
}

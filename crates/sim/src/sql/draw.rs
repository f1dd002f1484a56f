//! Drawing the work of one request.

use daybook_format::Position;
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::step::{Change, Name, Query, Role, Rule, Step, TABLES, Values, When, Write, other};
use super::views::{CHARTS, HOURS, LOW, NEXTS, Policy, SOUND, Zone};
use crate::check::before;
use crate::profile::{pick, some_of};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Theme {
    Query,
    Past,
    Write,
    Transaction,
    Reader,
    Locks,
    Cursor,
    Copy,
    Schema,
    Rules,
    Bulk,
    Access,
    Horizon,
    WhoLooked,
    Views,
    Policies,
    Zones,
    Parts,
    /// Writers that go on from a query below the horizon, whose repeats must get that error again.
    Expired,
    /// Short transactions of writes, sent whole, which mostly take the straight path.
    Prepared,
    /// Queries whose Sync is seconds late, beside revokes and moves of the horizon that last as long.
    LateSyncs,
}

impl Theme {
    /// With weights. Most bugs need two things to meet, so most runs cross just two.
    pub fn mix(rng: &mut impl Rng) -> Vec<(Self, u32)> {
        use Theme::*;
        let work = [
            Query,
            Past,
            Transaction,
            Reader,
            Locks,
            Cursor,
            Copy,
            WhoLooked,
            Views,
            Policies,
            Zones,
            Parts,
            Expired,
        ];
        let upsets = [Schema, Rules, Bulk, Access, Horizon, Write];
        if rng.random_ratio(1, 5) {
            let rivals = [pick(rng, &upsets), Access, pick(rng, &work)].map(|theme| (theme, 4));
            return [&[(Prepared, 30)], &rivals[..]].concat();
        }
        if rng.random_ratio(1, 25) {
            return vec![(LateSyncs, 20), (Write, 5)];
        }
        let mut themes = match pick(rng, &[None, None, None, Some(0.4), Some(1.0)]) {
            None => vec![(pick(rng, &work), 10), (pick(rng, &upsets), 10)],
            Some(share) => some_of(rng, &[&work[..], &upsets].concat(), share),
        };
        themes.push((Write, 5));
        themes
    }

    fn suits(self, role: Role) -> bool {
        use Theme::*;
        role == Role::Admin || !matches!(self, Schema | Rules | Bulk | Access | Horizon | WhoLooked)
    }
}

pub struct Draw<'a> {
    pub rng: &'a mut ChaCha8Rng,
    pub role: Role,
    pub keys: i64,
    pub charts: i64,
    /// The session's, for this request.
    pub zone: Zone,
    /// The request's number.
    pub request: usize,
    /// Where the tables were made.
    pub first: Position,
    pub commit: Position,
    /// The last request that was shown rows.
    pub last_reader: Option<usize>,
}

impl Draw<'_> {
    /// One transaction, and perhaps fetches from a cursor that outlives it.
    pub fn program(&mut self, themes: &[(Theme, u32)]) -> Vec<Step> {
        let weight = |&(theme, weight): &(Theme, u32)| weight * u32::from(theme.suits(self.role));
        let theme = themes.choose_weighted(self.rng, weight).expect("all roles may write").0;
        let table = self.table();
        match theme {
            Theme::Query if self.rng.random_ratio(1, 10) => vec![Step::LookUpType],
            Theme::Query => {
                let token = When::AtLeast(self.position(self.commit));
                vec![Step::Select(table, self.query(), pick(self.rng, &[When::Now, token]))]
            }
            Theme::Past if self.rng.random_ratio(1, 20) => vec![Step::Prepare, Step::Execute],
            Theme::Past => vec![self.past()],
            Theme::Write => vec![self.write()],
            Theme::Prepared => {
                let writes =
                    (0..self.rng.random_range(1..=3)).map(|_| self.brief_write()).collect();
                if self.rng.random() { block(writes) } else { vec![self.brief_write()] }
            }
            Theme::Transaction if self.rng.random_ratio(1, 3) => self.stacked_savepoints(),
            Theme::Transaction => block(self.several(Self::statement)),
            Theme::Reader => block(self.several(Self::read)),
            Theme::Locks => {
                block([self.several(Self::lock), self.several(Self::statement)].concat())
            }
            Theme::Cursor => self.cursor(table),
            Theme::Copy => self.copy(table),
            Theme::Schema => {
                let change = self.schema_change(table);
                self.among_others(change)
            }
            Theme::Rules => {
                let rule = pick(self.rng, &[Rule::Cap, Rule::Unique, Rule::Parent]);
                let changes =
                    &[Change::Lift(rule), Change::Impose(rule)][..pick(self.rng, &[1, 2, 2])];
                self.among_others(
                    changes.iter().map(|&change| Step::Alter(table, change)).collect(),
                )
            }
            Theme::Bulk => {
                let write = pick(self.rng, &[Write::AddBallast, Write::Truncate]);
                self.among_others(vec![Step::Write(table, write)])
            }
            Theme::Access => self.change_of_access(table),
            Theme::Horizon => vec![Step::AdvanceHorizon(self.position(self.commit))],
            Theme::WhoLooked => vec![self.last_reader.map_or(Step::LookUpType, Step::WhoLooked)],
            Theme::Views if self.administers() => self.change_of_access(table),
            Theme::Views => self.alone_or_among_writes(Self::use_of_view),
            Theme::Policies if self.administers() => {
                let policies =
                    [Policy::Few, Policy::InLow, Policy::InSound, Policy::Morning(self.zone)];
                let change = Step::SetPolicy(pick(self.rng, &policies), self.zone);
                if self.rng.random() {
                    self.among_others(vec![change])
                } else {
                    self.change_of_access(table)
                }
            }
            Theme::Policies => self.alone_or_among_writes(Self::use_of_charts),
            Theme::Zones if self.administers() => {
                vec![Step::SetPolicy(Policy::Morning(self.zone), self.zone)]
            }
            Theme::Zones => self.alone_or_among_writes(Self::use_of_zone),
            Theme::Expired if self.administers() => vec![Step::AdvanceHorizon(self.commit)],
            Theme::Expired => {
                let expired = Step::Select(table, Query::Sum, When::AsOf(self.first));
                let mut caught = vec![self.write(), Step::Savepoint, expired, Step::Release];
                if self.rng.random_ratio(3, 4) {
                    caught.insert(1, Step::Select(table, Query::Sum, When::Now));
                }
                block([self.perhaps_several(Self::statement), caught].concat())
            }
            Theme::LateSyncs if self.administers() => {
                let [grant, revoke] =
                    [Change::Grant, Change::Revoke].map(|it| Step::Alter(table, it));
                let changes = [grant, revoke, Step::AdvanceHorizon(self.commit)];
                Vec::from_iter(changes.choose(self.rng).cloned())
            }
            // A query of the present is run again before its result is given, and one of the past is not.
            Theme::LateSyncs if self.rng.random_ratio(2, 3) => {
                vec![Step::Select(table, self.query(), When::AsOf(self.commit))]
            }
            Theme::LateSyncs => vec![self.read()],
            Theme::Parts if self.administers() => vec![Step::InParts(self.request)],
            Theme::Parts => self.alone_or_among_writes(Self::use_of_any_chart),
        }
    }

    fn administers(&mut self) -> bool {
        self.role == Role::Admin && self.rng.random_ratio(1, 3)
    }

    fn alone_or_among_writes(&mut self, one: fn(&mut Self) -> Step) -> Vec<Step> {
        if self.rng.random_ratio(1, 3) {
            let parts = [
                self.perhaps_several(Self::write),
                self.several(one),
                self.perhaps_several(Self::write),
            ];
            return block(parts.concat());
        }
        let position = self.position(self.commit);
        let when =
            pick(self.rng, &[When::Now, When::Now, When::AsOf(position), When::AtLeast(position)]);
        vec![match one(self) {
            Step::Select(name, query, _) => Step::Select(name, query, when),
            write => write,
        }]
    }

    fn one_or_all(&mut self) -> Option<i64> {
        self.rng.random::<bool>().then(|| self.key())
    }

    fn use_of_view(&mut self) -> Step {
        let view = pick(self.rng, &[LOW, SOUND, SOUND, NEXTS]);
        Step::Select(view, Query::Through(self.one_or_all()), When::Now)
    }

    fn use_of_charts(&mut self) -> Step {
        let key = self.one_or_all();
        let read = |query| Step::Select(CHARTS, query, When::Now);
        match self.rng.random_range(0..5) {
            0..2 => Step::RaiseCharts(key),
            2..4 => read(Query::Through(key)),
            _ => read(Query::Sum),
        }
    }

    fn use_of_any_chart(&mut self) -> Step {
        let key = Some(self.rng.random_range(0..self.charts));
        match self.rng.random_range(0..3) {
            0 => Step::RaiseCharts(key),
            1 => Step::Select(CHARTS, Query::Through(key), When::Now),
            _ => Step::Select(CHARTS, Query::Sum, When::Now),
        }
    }

    fn use_of_zone(&mut self) -> Step {
        match self.rng.random_range(0..4) {
            0 => Step::Select(self.table(), Query::Hours(self.zone), When::Now),
            1 => Step::Select(HOURS, Query::Through(self.one_or_all()), When::Now),
            2 => Step::Write(self.table(), Write::Stamp(self.key(), self.zone)),
            _ => self.use_of_charts(),
        }
    }

    fn table(&mut self) -> Name {
        pick(self.rng, &TABLES)
    }

    fn key(&mut self) -> i64 {
        self.rng.random_range(0..self.keys)
    }

    fn amount(&mut self) -> i64 {
        self.rng.random_range(0..4)
    }

    fn values(&mut self) -> Values {
        [self.key(), self.amount(), self.rng.random_range(10..50), self.rng.random_range(50..90)]
    }

    fn position(&mut self, latest: Position) -> Position {
        let reach = pick(self.rng, &[1, 10, 100]);
        before(latest, self.rng.random_range(0..reach)).max(self.first)
    }

    fn query(&mut self) -> Query {
        let (row, matching) = (Query::Row(self.key()), Query::Matching(self.amount()));
        match self.rng.random_ratio(1, 30) {
            true => Query::Padded,
            false => pick(self.rng, &[Query::All, row, row, matching, Query::Sum, Query::Join]),
        }
    }

    fn past(&mut self) -> Step {
        let end = self.position(self.commit);
        let (start, when) = (self.position(end), pick(self.rng, &[When::Now, When::AsOf(end)]));
        let n = self.rng.random::<bool>().then(|| self.amount());
        let (query, when) = match self.rng.random_range(0..6) {
            0 => (Query::History { start, n }, when),
            1 => (Query::Diff(start, end), when),
            2 => (Query::Feed(start), when),
            _ => (self.query(), When::AsOf(end)),
        };
        Step::Select(self.table(), query, when)
    }

    fn read(&mut self) -> Step {
        match self.rng.random_ratio(1, 6) {
            true => self.past(),
            false => Step::Select(self.table(), self.query(), When::Now),
        }
    }

    fn write(&mut self) -> Step {
        let (id, n) = (self.key(), self.amount());
        let write = match self.rng.random_range(0..15) {
            14 => return Step::Restore(self.table(), self.position(self.commit)),
            0..2 => Write::Insert(self.values()),
            2..4 => Write::Upsert { id, n },
            4 => Write::InsertMissing(id),
            5 => Write::SetX { id, x: self.rng.random_range(10..14) },
            6 => Write::RaiseMatching(n),
            7 => Write::ChangeKey { from: id, to: self.key() },
            8 => Write::Summarize(id),
            9 => Write::Delete(id),
            _ => Write::Add { id, amount: pick(self.rng, &[-3, -1, 1, 2]), returns: n < 2 },
        };
        Step::Write(self.table(), write)
    }

    /// Most of them change a row, and none returns any.
    fn brief_write(&mut self) -> Step {
        let (id, n) = (self.key(), self.amount());
        let write = match self.rng.random_range(0..20) {
            0 => Write::Insert(self.values()),
            1 => Write::InsertMissing(id),
            2 => Write::Delete(id),
            3 => Write::ChangeKey { from: id, to: self.key() },
            4 => return Step::RaiseCharts(Some(id)),
            5..8 => Write::SetX { id, x: self.rng.random_range(10..14) },
            8..13 => Write::Add { id, amount: pick(self.rng, &[-1, 1, 2]), returns: false },
            _ => Write::Upsert { id, n },
        };
        Step::Write(self.table(), write)
    }

    fn lock(&mut self) -> Step {
        match self.role == Role::Admin && self.rng.random_ratio(1, 3) {
            true => Step::LockTable(self.table()),
            false => Step::LockRow(self.table(), self.key()),
        }
    }

    fn statement(&mut self) -> Step {
        match self.rng.random_range(0..20) {
            0 => self.lock(),
            1..8 => self.read(),
            _ => self.write(),
        }
    }

    /// A few statements, some of them in savepoints.
    fn several(&mut self, one: fn(&mut Self) -> Step) -> Vec<Step> {
        let mut steps = Vec::new();
        for _ in 0..self.rng.random_range(1..=3) {
            if self.rng.random_ratio(1, 3) {
                steps.push(Step::Savepoint);
                steps.extend((0..self.rng.random_range(1..=2)).map(|_| one(self)));
                steps.push(if self.rng.random_ratio(1, 3) {
                    Step::RollbackTo
                } else {
                    Step::Release
                });
            } else {
                steps.push(one(self));
            }
        }
        steps
    }

    /// The first savepoint stays, so a client that lost a later one could return to it by mistake.
    fn stacked_savepoints(&mut self) -> Vec<Step> {
        let mut steps = vec![Step::Savepoint, self.statement(), Step::RollbackTo];
        for _ in 0..self.rng.random_range(2..=4) {
            steps.extend([Step::Savepoint, self.statement(), Step::Release]);
        }
        block(steps)
    }

    fn perhaps_several(&mut self, one: fn(&mut Self) -> Step) -> Vec<Step> {
        if self.rng.random() { self.several(one) } else { Vec::new() }
    }

    fn cursor(&mut self, table: Name) -> Vec<Step> {
        let beside = pick(self.rng, &[Self::read, Self::statement, Self::write, Self::lock]);
        let query = pick(self.rng, &[Query::All, Query::Padded, Query::Padded, Query::Join]);
        let is_held = self.rng.random_ratio(1, 3);
        let mut steps = self.perhaps_several(beside);
        steps.push(Step::Declare { table, query, is_held });
        for _ in 0..self.rng.random_range(usize::from(!is_held)..=3) {
            steps.extend(self.perhaps_several(beside));
            steps.push(Step::Fetch(self.rng.random_range(1..=3)));
        }
        block(steps).into_iter().chain(is_held.then_some(Step::Fetch(20))).collect()
    }

    fn copy(&mut self, table: Name) -> Vec<Step> {
        let rows: Vec<_> = (0..self.rng.random_range(1..=2)).map(|_| self.values()).collect();
        let make_room = rows.iter().map(|row| Step::Write(table, Write::Delete(row[0]))).collect();
        let load = vec![Step::CopyIn(table), Step::CopyData(table, rows)];
        match self.rng.random_range(0..4) {
            0 => vec![Step::CopyOut(table)],
            1 => block([self.several(Self::statement), vec![Step::CopyOut(table)]].concat()),
            2 => load,
            _ => block([make_room, load, self.perhaps_several(Self::statement)].concat()),
        }
    }

    fn schema_change(&mut self, table: Name) -> Vec<Step> {
        let alter = |change| Step::Alter(table, change);
        let swap = |one, two| [(one, "spare"), (two, one), ("spare", two)];
        let (name, default) = (pick(self.rng, &["x", "y"]), 1000 + self.request as i64);
        let history = Query::History { start: self.position(self.commit), n: Some(self.amount()) };
        match self.rng.random_range(0..7) {
            0 => vec![alter(Change::ReplaceColumn { name, default })],
            1 => swap("x", "y").map(|(from, to)| alter(Change::RenameColumn { from, to })).into(),
            2 => swap(table, other(table))
                .map(|(from, to)| Step::Alter(from, Change::Rename(to)))
                .into(),
            3 => vec![alter(Change::CreateIndex)],
            4 => vec![alter(Change::CreateIndex), Step::Select(table, history, When::Now)],
            5 => vec![alter(Change::DropIndex)],
            _ => vec![Step::Write(table, Write::Truncate)],
        }
    }

    /// Alone, among writes, or undone.
    fn among_others(&mut self, steps: Vec<Step>) -> Vec<Step> {
        let steps = match self.rng.random_range(0..6) {
            0..3 if steps.len() == 1 => return steps,
            3 => [vec![Step::Savepoint], steps, vec![Step::RollbackTo]].concat(),
            _ => steps,
        };
        let later = pick(self.rng, &[Self::write, Self::write, Self::lock]);
        block([self.perhaps_several(Self::write), steps, self.perhaps_several(later)].concat())
    }

    fn change_of_access(&mut self, table: Name) -> Vec<Step> {
        use Change::{GiveTo, Grant, GrantWrites, Revoke};
        let lend = [GiveTo(Role::Clerk), Grant, GiveTo(Role::Admin), GrantWrites];
        match self.rng.random_range(0..8) {
            0 => block(lend.map(|change| Step::Alter(table, change)).into()),
            1..3 => self.among_others(vec![Step::Alter(table, Revoke)]),
            _ => vec![Step::Alter(table, Grant)],
        }
    }
}

fn block(steps: Vec<Step>) -> Vec<Step> {
    [vec![Step::Begin], steps, vec![Step::Commit]].concat()
}

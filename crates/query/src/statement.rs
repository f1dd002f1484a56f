//! A bound query, ready to run any number of times.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use daybook_catalog::Table;
use daybook_memory::{Account, with_account};
use daybook_queue::Resource;
use daybook_runtime::Instant;
use daybook_value::{Result, Text, Type, Value, interrupt};

use crate::env::Mode;
use crate::exec::{self, Halt, Row};
use crate::plan::{self, Planner, Step};
use crate::tree::{Branch, Generator, JoinKind, Node, Source, Versions};
use crate::view::FallibleView;
use crate::{Env, Expr};

/// Takes a query's rows, in order, on the thread that runs it. It may block, or fail.
pub type Sink<'a> = dyn FnMut(&[Value]) -> Result<()> + 'a;

/// Appends one row's bytes, on any of the query's threads.
pub type Pack<'a> = dyn Fn(&[Cow<Value>], &mut Vec<u8>) + Sync + 'a;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OutputColumn {
    pub name: String,
    pub ty: Type,
}

/// It depends on one catalog and one set of policies, and on no role or setting. It depends on a
/// position only through [`crate::Binder::with_earlier`].
#[derive(Debug)]
pub struct Plan {
    columns: Vec<OutputColumn>,
    query: Branch,
    /// Every slot's name, for EXPLAIN. Its length is the row's width.
    names: Vec<Text>,
    is_volatile: bool,
    /// Whether it is under any policy.
    is_guarded: bool,
    /// Steps chosen without estimates, for a query that is likely to be a short lookup.
    direct: Option<Step>,
    /// The terms of conditions that are the same for every row, and that may fail. If one does,
    /// `direct` might have to read a whole table.
    constants: Vec<Expr>,
    /// The views whose trial `direct` leaves out.
    tried: Vec<Arc<FallibleView>>,
    /// Whether the outputs are the row's first slots, as for `SELECT *`.
    outputs_in_place: bool,
}

impl Plan {
    pub(crate) fn new(
        columns: Vec<OutputColumn>,
        query: Branch,
        names: Vec<Text>,
        [is_volatile, is_guarded]: [bool; 2],
    ) -> Result<Self> {
        let mut direct = None;
        if !is_volatile && is_simple(&query) {
            direct = Some(Planner::blind().branch(query.clone())?.step).filter(Step::is_short);
        }
        let constants = if direct.is_some() { fallible_constants(&query.node) } else { Vec::new() };
        let tried = query.node.views_with_trials().cloned().collect();
        let in_place =
            |(index, expr): (usize, &Expr)| expr.as_slot().is_some_and(|slot| slot.0 == index);
        let outputs_in_place = query.outputs.iter().enumerate().all(in_place);
        Ok(Self {
            columns,
            query,
            names,
            is_volatile,
            is_guarded,
            direct,
            constants,
            tried,
            outputs_in_place,
        })
    }

    /// Digests of what the query's names stand for: one for its rows, then one for each column.
    pub fn lineage(&self) -> Vec<u64> {
        crate::lineage::digests(&self.query)
    }

    pub fn columns(&self) -> &[OutputColumn] {
        &self.columns
    }

    /// The first table of its `FROM`, if each row of the result comes from just one live row there,
    /// and nothing else in it reads that table.
    pub fn driver(&self) -> Option<&Arc<Table>> {
        let mut node = &self.query.node;
        loop {
            node = match node {
                Node::Scan(scan) if scan.versions == Versions::Live => {
                    return (scans_of(&self.query, &scan.table) == 1).then_some(&scan.table);
                }
                Node::Compute { input, .. } | Node::Fence(input, _) => input,
                Node::Join(join) => {
                    &join.members.first().filter(|it| it.kind == JoinKind::Inner)?.node
                }
                _ => return None,
            };
        }
    }

    /// Whether [`Plan::try_direct`] is likely to succeed: the query reads each of its few tables
    /// by the start of a key or of an index, or from one end of it.
    pub fn is_direct(&self) -> bool {
        self.direct.is_some()
    }

    /// Whether it calls a function that may give another value, or take time, at each call.
    pub fn is_volatile(&self) -> bool {
        self.is_volatile
    }

    /// Runs the query if that takes no more than about a thousand versions and one thread, and
    /// returns its number of rows. Otherwise the sink gets nothing: call [`Plan::execute`].
    pub fn try_direct(&self, env: &Env, sink: &mut Sink) -> Result<Option<u64>> {
        let Some(step) = &self.direct else { return Ok(None) };
        if self.constants.iter().any(|term| term.eval(&[], env).is_err())
            || self.tried.iter().any(|view| view.is_trial_due(env))
        {
            return Ok(None);
        }
        if step.is_point() {
            return self.run(step, &self.query.outputs, env, sink).map(Some);
        }
        step.check_questions(env)?;
        let brief = env.in_mode(Mode::Brief);
        let mut values = Vec::new();
        let outcome = self.run(step, &self.query.outputs, &brief, &mut |row| {
            values.extend_from_slice(row);
            Ok(())
        });
        if brief.gave_up() {
            return Ok(None);
        }
        let (count, width) = (outcome?, self.columns.len());
        (0..count as usize).try_for_each(|index| sink(&values[index * width..][..width]))?;
        Ok(Some(count))
    }

    /// Runs the query to its end, on as many threads as are worth it, and counts its rows.
    pub fn execute(&self, env: &Env, sink: &mut Sink) -> Result<u64> {
        if let Some(count) = self.try_direct(env, sink)? {
            return Ok(count);
        }
        let env = &env.in_mode(if self.is_volatile { Mode::Serial } else { Mode::Parallel });
        in_queue(|| {
            let planned = Planner::new(env).branch(self.query.clone())?;
            self.run(&planned.step, &planned.outputs, env, sink)
        })
    }

    /// The same, for a caller that wants bytes. `sink` gets them in order, cut anywhere between rows.
    pub fn execute_packed(
        &self,
        env: &Env,
        pack: &Pack,
        sink: &mut dyn FnMut(&[u8]) -> Result<()>,
    ) -> Result<()> {
        let env = &env.in_mode(if self.is_volatile { Mode::Serial } else { Mode::Parallel });
        in_queue(|| {
            let planned = Planner::new(env).branch(self.query.clone())?;
            let row = &mut Row::new(self.names.len());
            Halt::finish(exec::open(&planned.step, row, env)?.packed(
                &planned.outputs,
                row,
                env,
                pack,
                sink,
            ))
        })
    }

    /// The steps that this execution would take, one to a line. With `analyze` it takes them.
    ///
    /// Estimates count the rows that policies hide, and a step's own count can depend on those. So under
    /// any policy it has neither.
    pub fn explain(&self, env: &Env, analyze: bool) -> Result<Vec<String>> {
        let env = &env.in_mode(if self.is_volatile { Mode::Serial } else { Mode::Analyze });
        let started = Instant::now();
        let planner = if self.is_guarded { Planner::without_sizes(env) } else { Planner::new(env) };
        let planned = planner.branch(self.query.clone())?;
        let note = "Row Security: planned without the tables' sizes";
        let mut totals = Vec::from_iter(self.is_guarded.then(|| note.to_owned()));
        if analyze {
            let planning = started.elapsed();
            let count =
                in_queue(|| self.run(&planned.step, &planned.outputs, env, &mut |_| Ok(())))?;
            let times = [("Planning", planning), ("Execution", started.elapsed() - planning)];
            totals.push(format!("Rows: {count}"));
            totals
                .extend(times.map(|(what, time)| {
                    format!("{what} Time: {:.3} ms", time.as_secs_f64() * 1e3)
                }));
        }
        let counted = analyze && env.mode == Mode::Analyze && !self.is_guarded;
        Ok([plan::explain(&planned.step, &self.names, counted), totals].concat())
    }

    fn run(&self, step: &Step, outputs: &[Expr], env: &Env, sink: &mut Sink) -> Result<u64> {
        let mut row = Row::new(self.names.len());
        let mut count = 0;
        let mut emit = |values: &[Value]| {
            count += 1;
            Ok(sink(values)?)
        };
        let flow = match step.as_small_scan(env) {
            Some(scan) if self.outputs_in_place => scan.run(&mut row, env, &mut |row| {
                row.require_sure()?;
                emit(&row[..outputs.len()])
            }),
            _ => exec::project(step, outputs, &mut row, env, &mut |values| emit(values)),
        };
        Halt::finish(flow).map(|()| count)
    }
}

/// Runs work that waits for other reports, if it turns out to be long and its thread has a ticket.
fn in_queue<T>(work: impl FnOnce() -> Result<T>) -> Result<T> {
    let Some(ticket) = interrupt::ticket() else { return work() };
    ticket.queued(work).inspect_err(|_| {
        if with_account(|account| account.is_some_and(Account::is_crowded_out)) {
            ticket.was_crowded_out(Resource::Memory);
        }
    })
}

/// A WITH query that is bound once can stand in several places.
fn scans_of(query: &Branch, table: &Table) -> usize {
    let (mut pending, mut seen, mut count) =
        (vec![(&query.node, &query.outputs)], BTreeSet::new(), 0);
    while let Some((root, outputs)) = pending.pop() {
        count += root
            .nodes()
            .filter(|it| matches!(it, Node::Scan(scan) if scan.table.id == table.id))
            .count();
        for term in root.nodes().flat_map(Node::exprs).chain(outputs).flat_map(Expr::terms) {
            if let Expr::Subquery { query, .. } = term
                && seen.insert(query.id)
            {
                pending.push((&query.node, &query.outputs));
            }
        }
    }
    count
}

fn fallible_constants(node: &Node) -> Vec<Expr> {
    let joins = node.nodes().filter(|node| matches!(node, Node::Join(_)));
    let (mut pending, mut found) = (Vec::from_iter(joins.flat_map(Node::exprs)), Vec::new());
    while let Some(term) = pending.pop() {
        if !term.slots().is_empty() {
            pending.extend(term.children());
        } else if !term.never_fails() {
            found.push(term.clone());
        }
    }
    found
}

/// Whether a query has few sources of rows, and nothing whose cost is hard to foresee.
pub(crate) fn is_simple(query: &Branch) -> bool {
    const MOST_SOURCES: usize = 4;
    let is_source = |node: &&Node| matches!(node, Node::Scan(_) | Node::Generate(_));
    let is_plain = |node: &Node| match node {
        Node::Generate(Generator { source, .. }) => matches!(source, Source::Values),
        Node::Append { .. } | Node::Recursive { .. } => false,
        Node::Scan(scan) => scan.guard.as_ref().is_none_or(|guard| guard.is_brief()),
        _ => true,
    };
    let mut exprs = query.node.nodes().flat_map(Node::exprs).chain(&query.outputs);
    query.node.nodes().filter(is_source).count() <= MOST_SOURCES
        && query.node.nodes().all(is_plain)
        && !exprs.any(Expr::may_be_slow)
}

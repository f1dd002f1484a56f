//! What a query asks of `history()`, in its subqueries too.

use std::collections::BTreeSet;

use daybook_value::{Result, Value};

use crate::tree::{Generator, Node, Scan, Source, Versions};
use crate::{Env, Expr};

/// Every node and term of a query. A subquery that is shared is gone through once.
pub(crate) struct Contents<'n> {
    nodes: Vec<&'n Node>,
    terms: Vec<&'n Expr>,
}

impl<'n> Contents<'n> {
    pub fn of(node: &'n Node) -> Self {
        Self::with_outputs(node, &[])
    }

    pub fn with_outputs(node: &'n Node, outputs: &'n [Expr]) -> Self {
        let mut found = Self { nodes: Vec::new(), terms: Vec::new() };
        let (mut pending, mut seen) = (vec![(node, outputs)], BTreeSet::new());
        while let Some((node, outputs)) = pending.pop() {
            found.nodes.extend(node.nodes());
            for term in node.nodes().flat_map(Node::exprs).chain(outputs).flat_map(Expr::terms) {
                if let Expr::Subquery { query, .. } = term
                    && seen.insert(std::sync::Arc::as_ptr(query))
                {
                    pending.push((&query.node, &query.outputs));
                }
                found.terms.push(term);
            }
        }
        found
    }

    pub fn scans(&self) -> impl Iterator<Item = &'n Scan> {
        self.nodes.iter().flat_map(|node| match node {
            Node::Scan(scan) => std::slice::from_ref(scan),
            Node::Generate(Generator { source: Source::Work(scans), .. }) => scans,
            _ => &[],
        })
    }

    pub fn reads_history(&self) -> bool {
        self.scans().any(|scan| scan.versions == Versions::History)
    }

    /// Each [`Expr::Unexpired`].
    pub fn checks(&self) -> impl Iterator<Item = &'n Expr> {
        self.terms.iter().copied().filter(|term| matches!(term, Expr::Unexpired { .. }))
    }

    /// Whether some row's value could get `YD002` in this execution.
    pub fn may_refuse(&self, env: &Env) -> bool {
        self.checks().any(|check| {
            !matches!(check, Expr::Unexpired { floor, .. }
                if matches!(floor.eval(&[], env), Ok(Value::Null)))
        })
    }

    /// Refuses a span that constants name, whether or not a row would reach its scan.
    pub fn check_spans(&self, env: &Env) -> Result<()> {
        self.scans().try_for_each(|scan| super::check(scan, env))
    }

    /// Whether running it has effects, or a second run may give other values.
    pub fn draws(&self) -> bool {
        self.terms.iter().any(|it| matches!(it, Expr::Host { function, .. } if function.volatile))
    }
}

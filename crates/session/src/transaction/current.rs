//! Where a transaction's current run is.

use std::sync::Arc;

use super::run::Attempt;

/// Invariant: a run that is here has performed the transcript's steps, up to any failure.
#[derive(Default)]
pub enum Current {
    /// Before the first run, after one that was spoilt, and while another thread has it.
    #[default]
    Absent,
    Own(Box<Attempt>),
    /// To the last step, a query whose rows are going to the client.
    Lent(Arc<Attempt>),
}

impl Current {
    pub fn own(&self) -> Option<&Attempt> {
        if let Self::Own(run) = self { Some(run) } else { None }
    }

    pub fn own_mut(&mut self) -> Option<&mut Attempt> {
        if let Self::Own(run) = self { Some(run) } else { None }
    }

    /// For a caller that has made sure of one.
    pub fn get(&self) -> &Attempt {
        self.own().expect("a run has begun")
    }

    pub fn get_mut(&mut self) -> &mut Attempt {
        self.own_mut().expect("a run has begun")
    }

    /// Lent or not.
    pub fn any(&self) -> Option<&Attempt> {
        if let Self::Lent(run) = self { Some(run) } else { self.own() }
    }

    /// The same, unless a query is still reading it.
    pub fn unshared(&mut self) -> Option<&mut Attempt> {
        match self {
            Self::Absent => None,
            Self::Own(run) => Some(run),
            Self::Lent(run) => Arc::get_mut(run),
        }
    }

    /// A run that is lent stays.
    pub fn take_if(&mut self, is_wanted: impl FnOnce(&Attempt) -> bool) -> Option<Box<Attempt>> {
        self.own().filter(|run| is_wanted(run))?;
        let Self::Own(run) = std::mem::take(self) else { unreachable!("it is its own") };
        Some(run)
    }

    pub fn take(&mut self) -> Box<Attempt> {
        self.take_if(|_| true).expect("a run has begun")
    }

    /// Call when its own run no longer matches the steps.
    pub fn spoil(&mut self) {
        self.take_if(|_| true);
    }

    /// A run that a query has had, or a copy if that is unfinished.
    pub fn taken_back(run: Arc<Attempt>) -> Self {
        Self::Own(Box::new(Arc::try_unwrap(run).unwrap_or_else(|lent| lent.fork())))
    }

    /// Returns whether it was lent.
    pub fn reclaim(&mut self) -> bool {
        let Self::Lent(_) = self else { return false };
        let Self::Lent(run) = std::mem::take(self) else { unreachable!("it is lent") };
        *self = Self::taken_back(run);
        true
    }

    /// Call when the step that it was lent to has been dropped.
    pub fn forget_lent(&mut self) {
        if let Self::Lent(_) = self {
            *self = Self::Absent;
        }
    }
}

//! An aggregate of a frame that moves along a partition.

use std::ops::Range;

use daybook_value::{Accumulator, Aggregate, Result, Value};

/// Each row is added twice at most, unless the result depends on the order of the rows, as a sum
/// of floats does. Such an aggregate starts again whenever the frame's start moves.
pub(super) struct Sliding {
    covered: Range<usize>,
    /// The covered rows are in two parts. For each row of the first, from its last row back, this
    /// has the aggregate from that row to the part's end.
    front: Vec<Accumulator>,
    /// Of the second part.
    back: Accumulator,
}

impl Sliding {
    pub fn new(function: &Aggregate) -> Self {
        Self { covered: 0..0, front: Vec::new(), back: function.start() }
    }

    /// The aggregate of `frame`. `add` adds the row of that number.
    pub fn over(
        &mut self,
        function: &Aggregate,
        frame: Range<usize>,
        mut add: impl FnMut(&mut Accumulator, usize) -> Result<()>,
    ) -> Result<Value> {
        let (start, end) = (frame.start, frame.end.max(frame.start));
        let passed = start.checked_sub(self.covered.start).filter(|_| self.covered.end <= end);
        if let Some(left) = passed.and_then(|passed| self.front.len().checked_sub(passed)) {
            self.front.truncate(left);
        } else {
            self.front.clear();
            (self.back, self.covered.end) = (function.start(), start);
            if !function.order_dependent {
                let mut suffix = function.start();
                for index in (start..end).rev() {
                    add(&mut suffix, index)?;
                    self.front.push(suffix.clone());
                }
                self.covered.end = end;
            }
        }
        (self.covered.end..end).try_for_each(|index| add(&mut self.back, index))?;
        self.covered = start..end;
        let Some(mut all) = self.front.last().cloned() else { return self.back.finish() };
        all.merge(self.back.clone())?;
        all.finish()
    }
}

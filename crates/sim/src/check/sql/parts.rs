//! Work in parts takes each chart once, in the order of their keys, however often it is called.

use daybook_catalog::spaces;
use daybook_format::{Entry, Position};

use super::views::Sight;
use super::{Ledger, Request, TryId};
use crate::sql::step::{Role, Step};

/// How far one request's work has got.
#[derive(Default)]
pub struct Progress {
    taken: i64,
    last_part: Position,
}

impl Request {
    pub(super) fn is_in_parts(&self) -> bool {
        self.tries[0].has(|step| matches!(step, Step::InParts(_)))
    }
}

impl Ledger {
    /// The entry says only how many rows the part has. Later reads show whether they were the next.
    pub(super) fn apply_part(&mut self, request: usize, entry: &Entry<'_>) -> Result<(), String> {
        let (position, first_row) = (entry.header.position, spaces::FIRST_USER.range().start);
        let rows = entry.body.writes().filter(|write| *write.key >= *first_row).count() as i64;
        self.dialogue.push(format!("request {request} has committed {rows} rows at {position}"));
        let Request { tries, progress, .. } = &mut self.requests[request];
        let mut tables = self.timeline.at(position.previous()).clone();
        let keys = progress.taken..progress.taken + rows;
        if tries.iter().all(|it| it.is_refused) {
            return Err("each of its calls had been told that it wrote nothing".into());
        }
        if keys.end > tables.charts.len() as i64 {
            return Err(format!("its parts have now taken {} rows", keys.end));
        }
        *progress = Progress { taken: keys.end, last_part: position };
        Sight::of(Role::Admin, &tables).raise_charts(keys, &mut tables);
        self.timeline.push(position, tables);
        self.count("sql-part");
        Ok(())
    }

    /// Call when a call has been given its count of rows.
    pub(super) fn check_work_is_done(&self, request: usize) -> Result<(), String> {
        let (taken, all) =
            (self.requests[request].progress.taken, &self.timeline.at(self.first).charts);
        (taken == all.len() as i64)
            .then_some(())
            .ok_or(format!("its parts have taken only {taken} rows"))
    }

    /// Call when a call has got another error than `40003`. Only a rival may have committed meanwhile.
    pub(super) fn check_call_took_nothing(&self, attempt: TryId) {
        let Request { tries, progress, .. } = &self.requests[attempt.request];
        let has_rival = tries.iter().any(|it| !it.is_refused);
        let (part, sent) = (progress.last_part, self.transcript(attempt).sent[0].known.commit);
        assert!(has_rival || part <= sent, "{attempt} was refused, but committed a part at {part}");
    }
}

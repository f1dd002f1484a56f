//! Deciding whether an answer is one that the model allows.

use rayon::prelude::*;

use super::model::{Model, Version};
use crate::engine::{Ack, Answer, HorizonMove, Record, Seen, Wrong};
use crate::load::{Position, Question, Rows, Rx};

/// What is known of the retention horizon during a round.
pub struct Horizon<'a> {
    /// Confirmed before the round.
    pub confirmed: Position,
    pub moves: &'a [HorizonMove],
    /// The highest horizon that can have been asked for when the log reached a position.
    pub at_most: &'a (dyn Fn(Position) -> Position + Sync),
}

impl Horizon<'_> {
    fn at_least(&self, read: Position) -> Position {
        let visible = self.moves.iter().rev().find(|step| step.visible_from <= read);
        visible.map_or(self.confirmed, |step| step.horizon)
    }
}

pub struct Judge<'a> {
    pub model: &'a Model,
    pub rows: &'a Rows,
    pub horizon: Horizon<'a>,
    /// A reader must see every write up to here; it may miss later ones.
    ///
    /// For Daybook there is no such bound, so each question has one right answer. PostgreSQL's
    /// positions are not in commit order and its standbys lag, so only earlier rounds are certain.
    pub certain_through: Option<Position>,
}

impl Judge<'_> {
    pub fn check(&self, record: &Record) -> Wrong {
        let mut rest = &record.rows[..];
        let answers: Vec<_> = (record.answers.iter())
            .map(|answer| {
                (answer, rest.split_off(..answer.rows as usize).expect("rows follow answers"))
            })
            .collect();
        let check = |mut wrong: Wrong, &(answer, rows): &(&Answer, &[Seen])| {
            if !self.allows(answer, rows) {
                wrong.add(self.describe(answer, rows));
            }
            wrong
        };
        answers.par_iter().fold(Wrong::default, check).reduce(Wrong::default, |mut all, more| {
            all.merge(more);
            all
        })
    }

    fn allows(&self, answer: &Answer, rows: &[Seen]) -> bool {
        match answer.question {
            Question::Prescription(rx) => self.allows_rows(&[rx], answer.at, rows),
            Question::Patient(rx) => self.allows_rows(&self.rows.same_patient(rx), answer.at, rows),
            Question::History(rx) => self.allows_history(rx, answer.at, rows),
        }
    }

    /// The versions of `rx` up to `at`, and how many of them a reader cannot have missed.
    fn visible(&self, rx: Rx, at: Position) -> (&[Version], usize) {
        let versions = self.model.versions(rx);
        let certain = self.certain_through.map_or(at, |bound| bound.min(at));
        (&versions[..count_through(versions, at)], count_through(versions, certain))
    }

    /// Whether `rows` are the states at `at` of those `candidates` that existed, in order.
    fn allows_rows(&self, candidates: &[Rx], at: Position, mut rows: &[Seen]) -> bool {
        for rx in candidates {
            let (versions, certain) = self.visible(*rx, at);
            let allowed = &versions[certain.saturating_sub(1)..];
            match rows.split_first() {
                Some((row, rest)) if self.find(allowed, row).is_some() => rows = rest,
                _ if certain == 0 => {}
                _ => return false,
            }
        }
        rows.is_empty()
    }

    /// Whether `rows` are every version from the one current at the horizon to the one at `at`.
    fn allows_history(&self, rx: Rx, at: Position, rows: &[Seen]) -> bool {
        let (versions, certain) = self.visible(rx, at);
        let Some(first_row) = rows.first() else { return certain == 0 };
        let Some(first) = self.find(versions, first_row) else { return false };
        let current_at = |horizon| count_through(versions, horizon).saturating_sub(1);
        let starts = current_at(self.horizon.at_least(at))..=current_at((self.horizon.at_most)(at));
        starts.contains(&first)
            && (certain..=versions.len()).contains(&(first + rows.len()))
            && versions[first..]
                .iter()
                .zip(rows)
                .all(|(version, row)| self.expected(version) == *row)
    }

    fn find(&self, versions: &[Version], row: &Seen) -> Option<usize> {
        let index =
            versions.binary_search_by_key(&row.position, |version| version.position).ok()?;
        (self.expected(&versions[index]) == *row).then_some(index)
    }

    pub(super) fn expected(&self, version: &Version) -> Seen {
        let row = self.rows.prescription(version.rx, version.fills, version.change);
        Seen::of_cells(version.position, &row.cells())
    }

    fn describe(&self, answer: &Answer, rows: &[Seen]) -> String {
        const SHOWN: usize = 8;
        let (asked, rx) = match answer.question {
            Question::Prescription(rx) => ("prescription".into(), rx),
            Question::Patient(rx) => (format!("patient {}, who has", self.rows.patient_id(rx)), rx),
            Question::History(rx) => ("the history of".into(), rx),
        };
        let got: Vec<_> = rows.iter().rev().take(SHOWN).map(|row| row.position.0).collect();
        let (versions, _) = self.visible(rx, answer.at);
        let known: Vec<_> =
            versions.iter().rev().take(SHOWN).map(|version| version.position.0).collect();
        format!(
            "{asked} {} at position {}: got {} rows, the last from positions {got:?}; its last \
             acknowledged versions by then are {known:?} (if these agree, the values differ)",
            self.rows.rx_id(rx),
            answer.at,
            rows.len(),
        )
    }
}

fn count_through(versions: &[Version], position: Position) -> usize {
    versions.partition_point(|version| version.position <= position)
}

/// One transaction is one position, so no two acknowledgements may share one.
pub fn shared_positions(acks: &mut [Ack]) -> Wrong {
    acks.par_sort_unstable_by_key(|ack| ack.position);
    let mut wrong = Wrong::default();
    for pair in acks.windows(2).filter(|pair| pair[0].position == pair[1].position) {
        wrong.add(format!("two writes share a position: {pair:?}"));
    }
    wrong
}

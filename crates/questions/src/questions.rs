//! The questions, and the parameters that they are asked with.

use crate::load::Loaded;
use crate::year::{DAYS, Table, Year, date_of};

pub const CONTROLLED: &str = "CREATE VIEW controlled AS
    SELECT * FROM fill JOIN rx USING (rx_id) JOIN drug USING (ndc) WHERE schedule IS NOT NULL";

/// The questions are asked as of the end of this day.
pub const DAY: usize = 300;

/// Each question's title and text.
pub const QUESTIONS: [(&str, &str); 13] = [
    ("What did it say?", "SELECT * FROM rx AS OF POSITION $2 WHERE rx_id = $1"),
    ("A patient's prescriptions then", "SELECT * FROM rx AS OF TIME $2 WHERE patient = $1"),
    ("Who changed it, and why?", "SELECT * FROM history('rx') WHERE rx_id = $1"),
    (
        "Altered after dispensing",
        "SELECT * FROM history('rx') h WHERE EXISTS
           (SELECT 1 FROM history('fill') f WHERE f.rx_id = h.rx_id AND f._position < h._position)",
    ),
    ("Backdated fills", "SELECT * FROM history('fill') WHERE _op = 'insert' AND _time::date > filled + 1"),
    (
        "Prescriber inactive at the time",
        "SELECT f.* FROM history('fill') f JOIN rx USING (rx_id) JOIN history('prescriber') p USING (prescriber)
         WHERE f._op = 'insert' AND NOT p.active AND p._position <= f._position
           AND (p._until IS NULL OR f._position < p._until)",
    ),
    (
        "Inspection extract",
        "SELECT * FROM controlled WHERE pharmacy = $1 AND filled BETWEEN $2 AND $3
         ORDER BY prescriber, patient, name, filled",
    ),
    (
        "Unlawful refills",
        "SELECT * FROM controlled WHERE fill_no > refills OR (schedule = 2 AND fill_no > 0)
           OR (schedule IN (3, 4) AND (fill_no > 5 OR filled > written + INTERVAL '6 months'))",
    ),
    (
        "Early refills",
        "SELECT * FROM (SELECT *, lag(filled + days) OVER
           (PARTITION BY patient, ndc ORDER BY filled, rx_id, fill_no) AS due FROM controlled) t
         WHERE filled < due - 3",
    ),
    (
        "Many prescribers and pharmacies",
        "SELECT patient FROM controlled WHERE filled >= $1 GROUP BY patient
         HAVING count(DISTINCT prescriber) >= 5 AND count(DISTINCT pharmacy) >= 5",
    ),
    (
        "The daily report",
        "SELECT CASE _op WHEN 'insert' THEN '00' WHEN 'update' THEN '01' ELSE '02' END, d.*
         FROM diff('fill', $1, $2) d JOIN rx USING (rx_id) JOIN drug USING (ndc) WHERE schedule IS NOT NULL",
    ),
    (
        "Nothing dispensed",
        "SELECT pharmacy FROM pharmacy EXCEPT SELECT pharmacy FROM controlled WHERE filled = $1",
    ),
    ("Restated totals", "SELECT pharmacy, count(*) FROM diff('fill', $1, $2) WHERE filled < $3 GROUP BY 1"),
];

/// How many times a question is asked, for each time that one over whole tables is.
pub fn repeats(number: usize) -> usize {
    match number {
        1..=3 => 2_000,
        7 | 11..=13 => 5,
        _ => 1,
    }
}

/// The parameters of question `number` on its `turn`th asking. `time` is that of the position read.
pub fn parameters(number: usize, turn: usize, loaded: &Loaded, time: &str) -> Vec<String> {
    let year = Year { prescriptions: loaded.prescriptions };
    let rx = (turn as u64 + 1) * 1_000_003 % (loaded.prescriptions * DAY as u64 / DAYS as u64);
    let day = DAY - turn % 100;
    let (position, date) =
        (|day: usize| loaded.days[day].to_string(), |day| date_of(day).to_string());
    match number {
        1 => vec![Year::rx_id(rx), position(DAY)],
        2 => vec![year.patient(rx).to_string(), time.to_owned()],
        3 => vec![Year::rx_id(rx)],
        7 => vec![(rx % year.numbers(Table::Pharmacy)).to_string(), date(DAY - 90), date(DAY)],
        10 => vec![date(DAY - 90)],
        11 => vec![position(day - 1), position(day)],
        12 => vec![date(day)],
        // What a week changed in the totals for the days before it.
        13 => vec![position(day - 7), position(day), date(day - 6)],
        _ => Vec::new(),
    }
}

//! Every row as a pure function of the seed, so the model need not store any text.

use arrayvec::ArrayString;
use rand::{Rng, SeedableRng};
use rand_xoshiro::SplitMix64;

use super::words::{Words, pick, word};
use super::{Rx, Serial};
use crate::pg::Cell;

const PHARMACIES: i32 = 3000;
const PRESCRIPTIONS_A_PATIENT: u32 = 4;
/// A patient's prescriptions are this far apart in order of creation, so not on one page.
const PATIENT_STRIDE: u32 = 2503;
const PATIENT_BLOCK: u32 = PATIENT_STRIDE * PRESCRIPTIONS_A_PATIENT;

const YEAR_MICROS: i64 = 365 * 86_400 * 1_000_000;
const QUANTITIES: &[u32] = &[100, 750, 1000, 1400, 2000, 2800, 3000, 3000, 6000, 9000, 12_050];
const STATUSES: &[&str] = &["active", "active", "active", "active", "on hold", "transferred"];
const OCCASIONS: &[&str] =
    &["Requested by the patient", "Ordered by the prescriber", "Scheduled refill", "Corrected"];

pub type RxId = ArrayString<14>;
type Text = ArrayString<128>;

/// Keeps the random streams for different purposes apart.
#[derive(Clone, Copy)]
enum Stream {
    Words = 1,
    Prescription,
    Terms,
    Dispensing,
    Reason,
}

pub struct Rows {
    seed: u64,
    words: Words,
}

/// The part of a prescription that a change replaces.
pub struct Terms {
    pub quantity: u32,
    /// Names the change that wrote it, which lets an interrupted change be found in history.
    pub directions: Text,
}

pub struct Prescription<'a> {
    id: RxId,
    patient: i64,
    pharmacy: i32,
    prescriber: Text,
    drug: &'a str,
    terms: Terms,
    fills: u32,
    status: &'static str,
    written_at: i64,
}

pub struct Dispensing {
    rx_id: RxId,
    pub id: i64,
    pharmacy: i32,
    pharmacist: Text,
    lot: Text,
    quantity: u32,
    dispensed_at: i64,
}

impl Rows {
    pub fn new(seed: u64) -> Self {
        Self { seed, words: Words::new(&mut stream(seed, Stream::Words, 0)) }
    }

    pub fn rx_id(&self, rx: Rx) -> RxId {
        let mut digits = self.scramble(rx.0.into(), 39);
        let mut id = RxId::new();
        for place in 0..id.capacity() {
            if place % 5 == 4 {
                id.push('-');
            } else {
                id.push(char::from(b'0' + (digits % 10) as u8));
                digits /= 10;
            }
        }
        id
    }

    pub fn patient_id(&self, rx: Rx) -> i64 {
        self.scramble(first_of_patient(rx).into(), 40) as i64
    }

    /// Every prescription, written yet or not, of the patient who has `rx`, in `rx_id` order.
    pub fn same_patient(&self, rx: Rx) -> Vec<Rx> {
        let nth = |n| first_of_patient(rx).checked_add(n * PATIENT_STRIDE).map(Rx);
        let mut all: Vec<_> = (0..PRESCRIPTIONS_A_PATIENT).filter_map(nth).collect();
        all.sort_by_key(|rx| self.rx_id(*rx));
        all
    }

    /// The row after `fills` dispensings, with the terms that the write `change` set.
    pub fn prescription(&self, rx: Rx, fills: u32, change: Serial) -> Prescription<'_> {
        let rng = &mut stream(self.seed, Stream::Prescription, rx.0.into());
        Prescription {
            id: self.rx_id(rx),
            patient: self.patient_id(rx),
            pharmacy: rng.random_range(1..=PHARMACIES),
            prescriber: self.person(rng, "Dr. "),
            drug: word(rng, &self.words.drugs),
            terms: self.terms(rx, change),
            fills,
            status: pick(rng, STATUSES),
            written_at: some_time(rng),
        }
    }

    pub fn terms(&self, rx: Rx, change: Serial) -> Terms {
        let rng = &mut stream(self.seed, Stream::Terms, change.0.rotate_left(32) ^ u64::from(rx.0));
        let (dosage, complaint) =
            (word(rng, &self.words.dosages), word(rng, &self.words.complaints));
        let mut directions = joined(&[dosage, " for ", complaint, ", ref "]);
        let original = change == Serial::ORIGINAL;
        push_code(
            &mut directions,
            if original { rng.random() } else { self.scramble(change.0, 40) },
        );
        Terms { quantity: pick(rng, QUANTITIES), directions }
    }

    pub fn dispensing_id(&self, serial: Serial) -> i64 {
        self.scramble(serial.0, 62) as i64
    }

    pub fn dispensing(&self, rx: Rx, serial: Serial) -> Dispensing {
        let rng = &mut stream(self.seed, Stream::Dispensing, serial.0);
        let mut lot = Text::new();
        push_code(&mut lot, rng.random());
        Dispensing {
            rx_id: self.rx_id(rx),
            id: self.dispensing_id(serial),
            pharmacy: rng.random_range(1..=PHARMACIES),
            pharmacist: self.person(rng, ""),
            lot,
            quantity: pick(rng, QUANTITIES),
            dispensed_at: some_time(rng),
        }
    }

    /// Why the write `serial` was made, in about 40 bytes.
    pub fn reason(&self, serial: Serial) -> Text {
        let rng = &mut stream(self.seed, Stream::Reason, serial.0);
        joined(&[pick(rng, OCCASIONS), " for ", word(rng, &self.words.complaints)])
    }

    /// At least `length` bytes of words, cut to exactly that.
    pub fn prose(&self, number: u64, length: usize) -> String {
        let rng = &mut stream(self.seed, Stream::Words, number + 1);
        let mut text = String::with_capacity(length + 64);
        while text.len() < length {
            text.extend([
                word(rng, &self.words.complaints),
                " ",
                word(rng, &self.words.drugs),
                ". ",
            ]);
        }
        text.truncate(length);
        text
    }

    fn person(&self, rng: &mut impl Rng, title: &str) -> Text {
        joined(&[title, word(rng, &self.words.given_names), " ", word(rng, &self.words.surnames)])
    }

    /// A permutation of the numbers below `2^bits`: each step can be undone.
    fn scramble(&self, number: u64, bits: u32) -> u64 {
        let mask = (1 << bits) - 1;
        let mut value = number.wrapping_add(self.seed) & mask;
        for odd in [0xbf58_476d_1ce4_e5b9_u64, 0x94d0_49bb_1331_11eb] {
            value = value.wrapping_mul(odd) & mask;
            value ^= value >> (bits / 2);
        }
        value
    }
}

impl Prescription<'_> {
    /// The columns, in the table's order.
    pub fn cells(&self) -> [Cell<'_>; 10] {
        [
            Cell::Text(&self.id),
            Cell::Bigint(self.patient),
            Cell::Integer(self.pharmacy),
            Cell::Text(&self.prescriber),
            Cell::Text(self.drug),
            Cell::Hundredths(self.terms.quantity),
            Cell::Integer(self.fills as i32),
            Cell::Text(self.status),
            Cell::Text(&self.terms.directions),
            Cell::Timestamptz(self.written_at),
        ]
    }
}

impl Dispensing {
    /// The columns, in the table's order.
    pub fn cells(&self) -> [Cell<'_>; 7] {
        [
            Cell::Text(&self.rx_id),
            Cell::Bigint(self.id),
            Cell::Integer(self.pharmacy),
            Cell::Text(&self.pharmacist),
            Cell::Text(&self.lot),
            Cell::Hundredths(self.quantity),
            Cell::Timestamptz(self.dispensed_at),
        ]
    }
}

/// A request id that looks like a random UUID, and so compresses no better than one.
pub fn request_id(round: u64, serial: Serial) -> ArrayString<36> {
    let mut bits = xxhash_rust::xxh3::xxh3_128_with_seed(&serial.0.to_le_bytes(), round);
    let mut id = ArrayString::new();
    for place in 0..id.capacity() {
        if matches!(place, 8 | 13 | 18 | 23) {
            id.push('-');
        } else {
            id.push(b"0123456789abcdef"[bits as usize % 16].into());
            bits >>= 4;
        }
    }
    id
}

fn stream(seed: u64, stream: Stream, number: u64) -> SplitMix64 {
    let key = seed.wrapping_mul(8).wrapping_add(stream as u64);
    SplitMix64::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&number.to_le_bytes(), key))
}

fn first_of_patient(rx: Rx) -> u32 {
    rx.0 / PATIENT_BLOCK * PATIENT_BLOCK + rx.0 % PATIENT_STRIDE
}

fn some_time(rng: &mut impl Rng) -> i64 {
    rng.random_range(25 * YEAR_MICROS..26 * YEAR_MICROS)
}

fn joined(parts: &[&str]) -> Text {
    let mut text = Text::new();
    parts.iter().for_each(|part| text.push_str(part));
    text
}

/// Appends the low 40 bits of `number` as eight characters.
fn push_code(text: &mut Text, number: u64) {
    const ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    (0..8).for_each(|place| text.push(ALPHABET[(number >> (5 * place)) as usize % 32].into()));
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn ids_do_not_collide() {
        let rows = Rows::new(7);
        let ids: BTreeSet<_> = (0..200_000).map(|n| rows.rx_id(Rx(n))).collect();
        assert_eq!(ids.len(), 200_000);
    }

    #[test]
    fn a_patient_has_exactly_the_listed_prescriptions() {
        let rows = Rows::new(7);
        for rx in [Rx(0), Rx(9_000), Rx(15_000)] {
            let same = |other: &Rx| rows.patient_id(*other) == rows.patient_id(rx);
            let found: BTreeSet<_> = (0..50_000).map(Rx).filter(same).collect();
            assert_eq!(found, rows.same_patient(rx).into_iter().collect());
        }
    }

    #[test]
    fn a_prescription_is_about_200_bytes() {
        let rows = Rows::new(1);
        let mut bytes = bytes::BytesMut::new();
        for n in 0..1000 {
            let row = rows.prescription(Rx(n), 0, Serial::ORIGINAL);
            row.cells().iter().for_each(|cell| cell.put(&mut bytes));
        }
        assert!((170..230).contains(&(bytes.len() / 1000)), "{}", bytes.len() / 1000);
    }
}

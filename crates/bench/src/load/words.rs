//! Vocabularies of invented names, large enough that rows compress like real records.

use rand::Rng;
use rand::seq::IndexedRandom;

const ONSETS: &[&str] = &[
    "b", "br", "c", "ch", "cl", "d", "dr", "f", "fl", "g", "gr", "h", "j", "k", "l", "m", "n", "p",
    "pr", "qu", "r", "s", "sh", "st", "t", "th", "tr", "v", "w", "z",
];
const VOWELS: &[&str] = &["a", "e", "i", "o", "u", "a", "e", "o", "ia", "ou", "y"];
const NAME_ENDS: &[&str] =
    &["n", "r", "son", "ez", "ski", "ll", "s", "ng", "rd", "tt", "va", "man"];
const DRUG_ENDS: &[&str] = &[
    "pril", "statin", "lol", "zole", "mycin", "sartan", "dipine", "xetine", "cillin", "farin",
    "mab",
];
const FORMS: &[&str] = &[
    "oral tablet",
    "oral capsule",
    "extended release tablet",
    "oral solution",
    "injection",
    "inhaler",
    "topical cream",
    "chewable tablet",
];
const STRENGTHS: &[u32] = &[1, 2, 5, 10, 20, 25, 40, 50, 75, 100, 125, 250, 500, 750];
const VERBS: &[&str] = &["Take", "Use", "Give", "Apply", "Dissolve"];
const UNITS: &[&str] = &["tablet", "capsule", "dose", "puff", "measure"];
const TIMES: &[&str] = &[
    "once daily",
    "twice daily",
    "three times a day",
    "every 4 hours",
    "every 6 hours",
    "every 12 hours",
    "at bedtime",
    "each morning",
    "once a week",
    "as needed",
];
const MANNERS: &[&str] =
    &["with food", "before meals", "with water", "after meals", "on an empty stomach"];
const COMPLAINT_ENDS: &[&str] = &["tis", "sis", "lgia", "mia", "pathy", " syndrome"];

pub struct Words {
    pub given_names: Vec<String>,
    pub surnames: Vec<String>,
    pub drugs: Vec<String>,
    pub dosages: Vec<String>,
    pub complaints: Vec<String>,
}

impl Words {
    pub fn new<R: Rng>(rng: &mut R) -> Self {
        let mut many = |count, make: fn(&mut R) -> String| (0..count).map(|_| make(rng)).collect();
        Self {
            given_names: many(2000, |rng| capitalised(&stem(rng, 2))),
            surnames: many(8000, |rng| capitalised(&stem(rng, 2)) + pick(rng, NAME_ENDS)),
            drugs: many(4000, |rng| {
                let name = stem(rng, 2) + pick(rng, DRUG_ENDS);
                format!("{name} {} mg {}", pick(rng, STRENGTHS), pick(rng, FORMS))
            }),
            dosages: many(3000, |rng| {
                let (verb, count, unit) =
                    (pick(rng, VERBS), rng.random_range(1..4), pick(rng, UNITS));
                format!("{verb} {count} {unit} {} {}", pick(rng, TIMES), pick(rng, MANNERS))
            }),
            complaints: many(2000, |rng| stem(rng, 3) + pick(rng, COMPLAINT_ENDS)),
        }
    }
}

pub fn pick<T: Copy>(rng: &mut impl Rng, choices: &[T]) -> T {
    *choices.choose(rng).expect("word lists are not empty")
}

pub fn word<'a>(rng: &mut impl Rng, words: &'a [String]) -> &'a str {
    words.choose(rng).expect("vocabularies are not empty")
}

fn stem(rng: &mut impl Rng, syllables: usize) -> String {
    (0..syllables).flat_map(|_| [pick(rng, ONSETS), pick(rng, VOWELS)]).collect()
}

fn capitalised(word: &str) -> String {
    word[..1].to_uppercase() + &word[1..]
}

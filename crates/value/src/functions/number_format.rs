//! `to_char` for numbers, with the patterns `FM`, `9`, `0`, `,`, `G`, `.` and `D`.

use super::Scalars;
use super::resolve::params::*;
use crate::numeric::Rounding;
use crate::{Numeric, Result, SqlError};

const MAX_TEMPLATE_BYTES: usize = 1000;

pub(super) fn register(r: &mut Scalars) {
    r.add(
        "to_char",
        [NUMERIC, TEXT],
        TEXT,
        f!(|n: &Numeric, template: &str| to_char(n, template)?),
    );
    for param in [INT4, INT8] {
        r.add(
            "to_char",
            [param, TEXT],
            TEXT,
            f!(|n: i64, template: &str| to_char(&n.into(), template)?),
        );
    }
}

struct Template {
    /// `FM`: no padding, and no zeros for trailing `9`s.
    is_bare: bool,
    before: String,
    whole: String,
    fraction: Option<String>,
    after: String,
}

impl Template {
    fn parse(text: &str) -> Option<Self> {
        let is_pattern = |c: char| "90,.GgDd".contains(c);
        let plain = text.replacen("FM", "", 1).replacen("fm", "", 1);
        let (start, end) = (plain.find(is_pattern)?, plain.rfind(is_pattern)? + 1);
        let digits = plain[start..end].to_uppercase().replace('G', ",").replace('D', ".");
        let (whole, fraction) =
            digits.split_once('.').map_or((&*digits, None), |(w, f)| (w, Some(f)));
        let (before, after) = (&plain[..start], &plain[end..]);
        let is_known = text.len() <= MAX_TEMPLATE_BYTES
            && whole.starts_with(['9', '0'])
            && whole.chars().all(|c| "90,".contains(c))
            && fraction.is_none_or(|f| !f.is_empty() && f.chars().all(|c| "90".contains(c)))
            && ![before, after]
                .concat()
                .contains(|c: char| c.is_ascii_alphabetic() || "\"\\".contains(c));
        is_known.then(|| Self {
            is_bare: plain.len() < text.len(),
            before: before.to_owned(),
            whole: whole.to_owned(),
            fraction: fraction.map(str::to_owned),
            after: after.to_owned(),
        })
    }
}

fn to_char(number: &Numeric, template: &str) -> Result<String> {
    let unsupported = || SqlError::unsupported(format_args!("the number template \"{template}\""));
    let template = Template::parse(template).ok_or_else(unsupported)?;
    let places = template.fraction.as_deref().unwrap_or("");
    let rounded = number.round(places.len() as i32, Rounding::HalfAway)?;
    let text = rounded.abs().to_string();
    let (mut whole, mut fraction) = text.split_once('.').unwrap_or((&text, ""));

    let slots = template.whole.replace(',', "");
    let hashes = "#".repeat(slots.len().max(places.len()));
    if whole.len() > slots.len() {
        (whole, fraction) = (&hashes[..slots.len()], &hashes[..places.len()]);
    } else if template.is_bare {
        let kept = places.trim_end_matches('9').len().max(fraction.trim_end_matches('0').len());
        fraction = &fraction[..kept];
    }
    if whole == "0" && !fraction.is_empty() {
        whole = "";
    }
    let padded = format!("{whole:0>0$}", slots.trim_start_matches('9').len());

    // Filled from the right; a separator is written only if a digit will stand before it.
    let mut digits = padded.chars().rev().peekable();
    let filled = template.whole.chars().rev().map_while(|slot| match slot {
        ',' => digits.peek().and(Some(',')),
        _ => digits.next(),
    });
    let signed: Vec<char> = filled.chain((rounded.signum() < 0).then_some('-')).collect();
    let signed: String = signed.into_iter().rev().collect();
    let width = if template.is_bare { 0 } else { template.whole.len() + 1 };
    let point = if template.fraction.is_some() { "." } else { "" };
    Ok(format!("{}{signed:>width$}{point}{fraction}{}", template.before, template.after))
}

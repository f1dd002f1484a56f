//! Which passwords every client prepares alike.
//!
//! RFC 4013 looks for forbidden characters after normalising, and libpq looks before. Each uses a
//! password that it forbids as it is.

use stringprep::tables;
use unicode_normalization::UnicodeNormalization;

/// If not, whichever way it is hashed, some drivers cannot log in with it.
pub fn is_portable_password(password: &str) -> bool {
    let by_libpq = as_libpq(password);
    stringprep::saslprep(password).as_deref().unwrap_or(password)
        == by_libpq.as_deref().unwrap_or(password)
}

fn as_libpq(password: &str) -> Option<String> {
    let spaced =
        password.chars().map(|c| if tables::non_ascii_space_character(c) { ' ' } else { c });
    let mapped: String = spaced.filter(|&c| !tables::commonly_mapped_to_nothing(c)).collect();
    let forbidden: [fn(char) -> bool; 9] = [
        tables::ascii_control_character,
        tables::non_ascii_control_character,
        tables::private_use,
        tables::non_character_code_point,
        tables::inappropriate_for_plain_text,
        tables::inappropriate_for_canonical_representation,
        tables::change_display_properties_or_deprecated,
        tables::tagging_character,
        tables::unassigned_code_point,
    ];
    let has_one_direction = !mapped.contains(tables::bidi_r_or_al)
        || !mapped.contains(tables::bidi_l)
            && mapped.starts_with(tables::bidi_r_or_al)
            && mapped.ends_with(tables::bidi_r_or_al);
    let is_allowed =
        !mapped.is_empty() && has_one_direction && !forbidden.iter().any(|&it| mapped.contains(it));
    is_allowed.then(|| mapped.nfkc().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_passwords_on_which_clients_differ_are_not_portable() {
        for password in [
            "plain",
            "p\u{e4}ss",
            "\u{fb01}n\u{b2}",
            "a\u{a0}b",
            "\u{1f600}\u{b2}",
            "\u{5d0}a",
            "a\tb",
        ] {
            assert!(is_portable_password(password), "{password:?}");
        }
        for password in
            ["1\u{1d49}\u{2b3}", "\u{32ff}5", "a\u{341}bc", "\u{5d0}\u{2122}\u{5d0}", "\u{ad}"]
        {
            assert!(!is_portable_password(password), "{password:?}");
        }
    }
}

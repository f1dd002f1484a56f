//! The ids that one piece of work passes through: `order-17`, `order-17#try-2`, `order-17#try-3`.

const SUFFIX: &str = "#try-";

/// The first id of its series, and its number there.
pub fn split(id: &str) -> (&str, u64) {
    let numbered = id.rfind('#').and_then(|at| {
        let (stem, digits) = (&id[..at], id[at..].strip_prefix(SUFFIX)?);
        let number = digits.parse().ok().filter(|it| (2..u64::MAX).contains(it))?;
        (digits == format!("{number}")).then_some((stem, number))
    });
    numbered.unwrap_or((id, 1))
}

pub fn next(id: &str) -> String {
    let (stem, number) = split(id);
    format!("{stem}{SUFFIX}{}", number + 1)
}

/// The id that must be closed before this one is used. `None` for the first of a series.
pub fn previous(id: &str) -> Option<String> {
    match split(id) {
        (_, 1) => None,
        (stem, 2) => Some(stem.into()),
        (stem, number) => Some(format!("{stem}{SUFFIX}{}", number - 1)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_number_from_two_in_its_usual_spelling_is_a_suffix() {
        for (id, after) in [
            ("order-17", "order-17#try-2"),
            ("order-17#try-2", "order-17#try-3"),
            ("order-17#try-9", "order-17#try-10"),
            ("a#try-1", "a#try-1#try-2"),
            ("a#try-02", "a#try-02#try-2"),
            ("a#try-+2", "a#try-+2#try-2"),
            ("a#try-", "a#try-#try-2"),
        ] {
            assert_eq!(next(id), after);
            assert_eq!(previous(after).as_deref(), Some(id));
        }
        assert_eq!(previous("a#try-1"), None);
    }
}

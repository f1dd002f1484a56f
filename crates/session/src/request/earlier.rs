//! Records of versions 1 and 2 have each command about a savepoint, but not its name.

/// Whether two transactions that succeeded with these commands, in this order, can have kept
/// different writes.
pub(super) fn may_keep_other_writes(commands: &[&str]) -> bool {
    // How many savepoints must be open before each command, for it and the later ones to succeed.
    let mut needed = vec![0_usize; commands.len() + 1];
    for (place, &command) in commands.iter().enumerate().rev() {
        let later = needed[place + 1];
        needed[place] = match command {
            "SAVEPOINT" => later.saturating_sub(1),
            "RELEASE" => later + 1,
            "ROLLBACK" => later.max(1),
            _ => later,
        };
    }
    // This reading takes each name for the newest savepoint's, and so keeps the most. Each write
    // that it keeps comes with the number of writes before it.
    let (mut open, mut kept, mut writes) = (vec![0; needed[0]], Vec::new(), 0);
    let mut in_doubt = Vec::new();
    for (place, &command) in commands.iter().enumerate() {
        match command {
            "SAVEPOINT" => open.push(writes),
            "RELEASE" => _ = open.pop(),
            "ROLLBACK" => {
                let (oldest, newest) = (open[needed[place] - 1], open[open.len() - 1]);
                kept.truncate(kept.partition_point(|&write| write < newest));
                in_doubt.push(oldest..newest);
            }
            "SELECT" | "EXPLAIN" | "LOCK TABLE" => {}
            _ => {
                kept.push(writes);
                writes += 1;
            }
        }
    }
    let first_from = |start| kept.get(kept.partition_point(|&write| write < start));
    in_doubt.iter().any(|range| first_from(range.start).is_some_and(|write| *write < range.end))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    /// Adds what each choice of names would keep.
    fn readings(rest: &[&str], open: &[usize], kept: &[usize], all: &mut BTreeSet<Vec<usize>>) {
        let Some((&command, rest)) = rest.split_first() else {
            all.insert(kept.to_vec());
            return;
        };
        match command {
            "SAVEPOINT" => readings(rest, &[open, &[kept.len()]].concat(), kept, all),
            "RELEASE" => (0..open.len()).for_each(|it| readings(rest, &open[..it], kept, all)),
            "ROLLBACK" => {
                (0..open.len()).for_each(|it| readings(rest, &open[..=it], &kept[..open[it]], all))
            }
            _ => readings(rest, open, &[kept, &[rest.len()]].concat(), all),
        }
    }

    #[test]
    fn it_agrees_with_trying_every_name() {
        for number in 0..4_usize.pow(9) {
            let command =
                |place: usize| ["SAVEPOINT", "RELEASE", "ROLLBACK", "INSERT"][number >> place & 3];
            let commands: Vec<_> = (0..18).step_by(2).map(command).collect();
            let mut all = BTreeSet::new();
            readings(&commands, &[], &[], &mut all);
            let found = may_keep_other_writes(&commands);
            assert!(all.is_empty() || found == (all.len() > 1), "{commands:?}");
        }
    }
}

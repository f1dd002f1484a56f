//! Runs the scripts in `tests/stories`.
//!
//! `name> SQL` sends a request on that session, and the lines under it are the answer: rows, tags
//! or `error SQLSTATE`. Sessions alternate between two projections, and are the administrator's
//! unless the name is `role@name`. `at p` names the position just reported, or checks it if `p`
//! already has a value; `{p}` stands for that value.

use std::collections::BTreeMap;

use daybook_session::Session;

use crate::{Cluster, say};

async fn tell(story: &str) {
    let cluster = Cluster::start();
    let mut sessions = BTreeMap::<&str, Session>::new();
    let mut positions = BTreeMap::new();
    let mut lines =
        story.lines().enumerate().filter(|(_, l)| !l.is_empty() && !l.starts_with('#')).peekable();
    let request = |line: &&str| line.split(' ').next().is_some_and(|word| word.ends_with('>'));
    while let Some((number, line)) = lines.next() {
        let fill = |text: &str, positions: &BTreeMap<&str, u64>| {
            let each = |text: String, (name, p): (_, &u64)| {
                text.replace(&format!("{{{name}}}"), &p.to_string())
            };
            positions.iter().fold(text.to_owned(), each)
        };
        let (name, sql) = line.split_once("> ").expect("a request");
        if !sessions.contains_key(name) {
            let role = name.split_once('@').map_or("admin", |(role, _)| role);
            sessions.insert(name, cluster.session(sessions.len(), role).await);
        }
        let session = sessions.get_mut(name).unwrap();
        let answer = say(session, &fill(sql, &positions)).await;
        let (place, mut expected) = (format!("line {}: {line}", number + 1), Vec::new());
        while let Some((_, line)) = lines.next_if(|(_, line)| !request(line)) {
            match line.strip_prefix("at ") {
                Some("no position") => assert_eq!(session.position(), None, "{place}"),
                Some(name) => {
                    let reported = session.position().expect("a position").get();
                    assert_eq!(*positions.entry(name).or_insert(reported), reported, "{place}");
                }
                None => expected.push(line),
            }
        }
        let expected: Vec<_> = expected.iter().map(|line| fill(line, &positions)).collect();
        assert_eq!(answer, expected, "{place}");
    }
}

macro_rules! stories {
    ($($name:ident),*) => {$(
        #[tokio::test]
        async fn $name() {
            tell(include_str!(concat!("../stories/", stringify!($name), ".txt"))).await;
        }
    )*};
}

stories!(
    added_key_joins,
    added_keys,
    added_keys_again,
    changes,
    conflicts,
    expired_spans,
    expired_views,
    history_start,
    labels,
    lost,
    past,
    past_after_changes,
    past_beside_present,
    past_inserts,
    persons,
    policies,
    positions,
    privileges,
    reloads,
    requests,
    reservations,
    savepoints,
    schemas,
    settings,
    statements,
    several_positions,
    taken_roles,
    column_grants,
    truncate,
    view_secrets
);

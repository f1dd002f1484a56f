//! The writes of a cluster's first entry.

use daybook_format::{Body, ClusterVersion, Label, Op, Position, Write, key};

use crate::{Catalog, ClusterKey, Role, RoleId, Verifier};

/// The encoded [`Body`] that gives a new cluster its version and its administrator.
pub fn genesis(administrator: &str, password: &str, key: &ClusterKey) -> Vec<u8> {
    let mut catalog = Catalog::default();
    let id = catalog.new_role_id();
    assert_eq!(id, RoleId::ADMINISTRATOR, "the first role is the administrator");
    catalog.put_role(Role {
        login: true,
        superuser: true,
        sealed_verifier: Some(key.seal(administrator, &Verifier::new(password))),
        ..Role::new(id, administrator.to_owned())
    });
    let changes = catalog.changes_since(&Catalog::default());
    let writes = changes.iter().map(|change| Write {
        op: Op::Insert,
        key: &change.key,
        value: change.value.as_deref().unwrap_or_default(),
    });
    let version = Write { op: Op::Insert, key: key::VERSION, value: &[ClusterVersion::NEWEST.0] };
    let mut writes = Vec::from_iter(writes.chain([version]));
    writes.sort_by_key(|write| write.key);
    let mut body = Vec::new();
    Body::encode(Label::default(), writes, &mut body);
    body
}

/// Whether `key` opens the password of each role that a cluster's first entry made.
pub fn is_key_of_genesis(key: &ClusterKey, first: &Body<'_>) -> bool {
    let mut roles = first.writes().filter_map(|write| crate::record::role_in(&write));
    roles.all(|role| role.verifier(key).is_some())
}

/// Whether `password` is the one that a cluster's first entry gave its administrator.
pub fn is_password_of_genesis(password: &str, key: &ClusterKey, first: &Body<'_>) -> bool {
    let mut roles = first.writes().filter_map(|write| crate::record::role_in(&write));
    roles.all(|role| role.verifier(key).is_some_and(|it| it.fits(password)))
}

/// The body for a cluster whose earlier entries, up to `last`, come from a backup. Its own key
/// pauses retention: the restore may have undone a hold, or be for the very history that is due.
pub fn genesis_after(last: Position, reason: &str, others: &[Write<'_>]) -> Vec<u8> {
    let key = key::restore_after(last);
    let (pause, mut body) = (Write { op: Op::Insert, key: &key, value: &[] }, Vec::new());
    let mut writes = [others, &[pause]].concat();
    writes.sort_by_key(|write| write.key);
    Body::encode(Label { reason, ..Label::default() }, writes, &mut body);
    body
}

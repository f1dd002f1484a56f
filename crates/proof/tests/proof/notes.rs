use daybook_format::{ClusterId, Hash, Position, ProjectionId};
use daybook_proof::{Checkpoint, Name, NoteError, NoteKey, PublicKeys};

const CLUSTER: ClusterId = ClusterId([7; 16]);

fn keys_of(keys: &[&NoteKey]) -> PublicKeys {
    let mut public = PublicKeys::default();
    keys.iter().for_each(|key| assert!(public.add(key.name().clone(), key.public_key())));
    public.to_string().parse().unwrap()
}

#[test]
fn a_checkpoint_opens_only_unchanged_and_under_the_logs_key() {
    let log = NoteKey::new(Name::of_log(CLUSTER), [1; 32]);
    let projection = NoteKey::new(Name::of_projection(CLUSTER, ProjectionId(0)), [2; 32]);
    let (keys, size, root) = (keys_of(&[&log, &projection]), Position::new(17), Hash([9; 32]));
    let note = Checkpoint::sign(&log, size, root);
    let origin = log.name().origin.clone();
    assert_eq!(
        Checkpoint::open(&note, &keys),
        Ok(Checkpoint { origin: origin.clone(), size, root })
    );

    let edited = note.replace("\n17\n", "\n18\n");
    assert_eq!(Checkpoint::open(&edited, &keys), Err(NoteError::Forged(origin)));
    let impostor = NoteKey::new(Name::of_log(CLUSTER), [2; 32]);
    for signer in [&projection, &impostor] {
        let note = Checkpoint::sign(signer, size, root);
        assert_eq!(Checkpoint::open(&note, &keys), Err(NoteError::Unsigned));
    }
}

#[test]
fn a_restored_cluster_keeps_the_key_and_so_opens_the_old_ones_checkpoints() {
    let old = NoteKey::new(Name::of_log(CLUSTER), [1; 32]);
    let restored = NoteKey::new(Name::of_log(ClusterId([8; 16])), [1; 32]);
    let note = Checkpoint::sign(&old, Position::new(3), Hash([9; 32]));
    let opened = Checkpoint::open(&note, &keys_of(&[&restored])).unwrap();
    assert_eq!(opened.origin, old.name().origin);
}

#[test]
fn a_bad_line_among_the_keys_is_named() {
    let text =
        format!("# kept\n{}oops\n", keys_of(&[&NoteKey::new(Name::of_log(CLUSTER), [1; 32])]));
    assert_eq!(text.parse::<PublicKeys>(), Err(NoteError::BadKey(3)));
}

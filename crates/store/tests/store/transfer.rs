//! Rebuilding one store from another.

use daybook_store::{Chunk, Export, Importer, Progress, Result, StoreError};

use crate::harness::{Node, check_all};
use crate::model::Model;

/// A donor caught in the middle of a merge.
fn donor(seed: u64, entries: usize) -> (Node, Model) {
    let (mut node, mut model) = (Node::new(seed), Model::new(seed));
    model.append_random(2 * entries);
    while node.store.durable().position.get() < entries as u64 || node.store.stats().merges == 0 {
        assert_ne!(node.store.durable(), model.last().tip, "no merge took two files");
        node.step(&mut model).unwrap();
    }
    (node, model)
}

/// Fetches what is missing, out of order and twice over. Returns how many bytes were needed.
fn fetch(importer: &Importer, export: &Export) -> Result<u64> {
    let mut fetched = 0;
    loop {
        while importer.step()? == Progress::Worked {}
        if importer.is_complete() {
            return Ok(fetched);
        }
        for chunk in importer.missing(5).into_iter().rev() {
            let bytes = export.read(chunk).unwrap();
            importer.accept(chunk, &bytes)?;
            importer.accept(chunk, &bytes)?;
            fetched += bytes.len() as u64;
        }
    }
}

fn rebuild(node: &Node, export: &Export) -> Result<u64> {
    let importer = node.store.import(&export.manifest())?;
    let fetched = fetch(&importer, export)?;
    importer.install().map(|()| fetched)
}

#[test]
fn a_lagging_store_is_replaced_while_the_donor_cleans_up() {
    for seed in 0..9 {
        let (mut donor, mut model) = donor(seed, 200);
        let (export, mut node) = (donor.store.export(), Node::new(seed));
        model.move_horizon(model.last().tip.position);
        donor.settle(&mut model);
        (0..100).for_each(|_| node.step(&mut model).unwrap());
        let before = node.store.view();

        rebuild(&node, &export).unwrap();
        assert_eq!((node.store.view().tip(), node.store.durable()), (export.tip(), export.tip()));
        check_all(&node.store.view(), &model).unwrap();
        node.settle(&mut model);
        check_all(&before, &model).unwrap();
        check_all(&node.store.view(), &model).unwrap();

        drop((before, export));
        for node in [&mut node, &mut donor] {
            node.settle(&mut model);
            node.assert_tidy();
        }
    }
}

#[test]
fn a_crash_at_any_point_leaves_the_old_state_or_the_new_and_resumes() {
    let (donor, mut model) = donor(2, 60);
    let export = donor.store.export();
    let mut least_fetched = u64::MAX;
    for changes in 0.. {
        let mut node = Node::new(changes);
        node.apply(&model, 10);
        node.store.flush().unwrap();
        let old = node.store.durable();
        node.disk.crash_after(changes);
        if rebuild(&node, &export).is_ok() && !node.disk.has_crashed() {
            break;
        }
        node.disk.lose_power();
        node.reopen();
        assert!([old, export.tip()].contains(&node.store.durable()));
        check_all(&node.store.view(), &model).unwrap();
        if node.store.durable() == old {
            while node.store.merge_step(node.now).unwrap() == Progress::Worked {}
            least_fetched = least_fetched.min(rebuild(&node, &export).unwrap());
        }
        node.settle(&mut model);
        check_all(&node.store.view(), &model).unwrap();
        node.assert_tidy();
    }
    assert_eq!(least_fetched, 0);
}

#[test]
fn only_the_damaged_file_is_fetched_again() {
    let ((donor, model), mut node) = (donor(2, 200), Node::new(1));
    let export = donor.store.export();
    assert_eq!(rebuild(&node, &export).unwrap(), export.total_bytes());
    for name in node.run_files() {
        node.disk.flip_bit(&name, 9, 0);
        node.reopen();
        let size = daybook_disk::Disk::open(&node.disk, &name).unwrap().size().unwrap();
        assert_eq!(rebuild(&node, &export).unwrap(), size);
        assert!(node.store.damage().is_none());
    }
    check_all(&node.store.view(), &model).unwrap();
}

#[test]
fn wrong_bytes_are_refused_and_an_abandoned_import_leaves_nothing() {
    let ((donor, mut model), mut node) = (donor(2, 100), Node::new(1));
    let export = donor.store.export();
    assert!(matches!(
        node.store.import(&export.manifest()[1..]),
        Err(StoreError::BadTransfer { .. })
    ));

    let importer = node.store.import(&export.manifest()).unwrap();
    let chunk = importer.missing(1)[0];
    let beyond = Chunk { offset: u64::MAX, ..chunk };
    assert!(matches!(export.read(beyond), Err(StoreError::BadTransfer { .. })));
    assert!(matches!(importer.accept(chunk, b"short"), Err(StoreError::BadTransfer { .. })));
    importer.accept(chunk, &vec![7; chunk.length as usize]).unwrap();
    assert!(matches!(fetch(&importer, &export), Err(StoreError::BadTransfer { .. })));
    assert!(matches!(importer.install(), Err(StoreError::BadTransfer { .. })));
    fetch(&importer, &export).unwrap();
    assert_eq!(importer.missing_bytes(), 0);

    drop(importer);
    node.store.abandon_import().unwrap();
    node.settle(&mut model);
    node.assert_tidy();
}

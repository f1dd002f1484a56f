//! Damaged files, full disks and failed syncs.

use std::sync::Arc;

use daybook_disk::Disk;
use daybook_format::Tip;
use daybook_store::{Options, Progress, Store, StoreError};
use rand::Rng;

use crate::harness::{Node, check_all, check_some};
use crate::model::Model;

fn filled(seed: u64, entries: usize) -> (Node, Model) {
    let (mut node, mut model) = (Node::new(seed), Model::new(seed));
    model.append_random(entries);
    node.settle(&mut model);
    (node, model)
}

fn names(error: &StoreError, name: &str) -> bool {
    matches!(error, StoreError::Damaged { file, .. } if file == name)
}

#[test]
fn a_flipped_bit_is_never_served_and_the_scrub_names_its_file() {
    for seed in 0..60 {
        let (mut node, mut model) = filled(seed, 150);
        let files = node.run_files();
        let name = &files[model.random.random_range(0..files.len())];
        let size = node.disk.open(name).unwrap().size().unwrap();
        assert!(node.disk.flip_bit(name, model.random.random_range(0..size), seed as u8 % 8));
        node.reopen();
        let view = node.store.view();
        let reads = (0..20).map(|_| check_some(&view, &mut model)).collect::<Vec<_>>();
        for error in reads.into_iter().chain([check_all(&view, &model)]).filter_map(Result::err) {
            assert!(names(&error, name), "{error}");
        }
        let steps = std::iter::repeat_with(|| node.store.scrub_step());
        let pass = steps.take_while(|step| !matches!(step, Ok(Progress::Idle)));
        let found: Vec<_> = pass.filter_map(Result::err).collect();
        assert!(found.len() == 1 && names(&found[0], name), "{found:?}");
        assert!(names(&node.store.damage().unwrap(), name));
    }
}

#[test]
fn a_missing_file_is_reported_at_once_and_a_reset_recovers() {
    let (mut node, mut model) = filled(1, 200);
    let name = node.run_files().remove(0);
    node.disk.remove(&name).unwrap();
    node.reopen();
    assert!(names(&node.store.damage().unwrap(), &name));
    node.store.reset().unwrap();
    assert_eq!(node.store.view().tip(), Tip::ORIGIN);
    node.reopen();
    assert!(node.store.is_under_repair());
    node.store.end_repair().unwrap();
    node.settle(&mut model);
    assert!(node.store.damage().is_none());
    check_all(&node.store.view(), &model).unwrap();
    node.assert_tidy();
}

#[test]
fn a_damaged_manifest_is_refused_until_set_aside() {
    let (mut node, mut model) = filled(1, 200);
    node.disk.flip_bit("manifest", 30, 0);
    let error = Store::open(Arc::new(node.disk.clone()), Options::tiny()).unwrap_err();
    assert!(names(&error, "manifest"));
    Store::set_aside(&node.disk).unwrap();
    node.reopen();
    assert!(node.store.is_under_repair());
    node.store.end_repair().unwrap();
    node.settle(&mut model);
    check_all(&node.store.view(), &model).unwrap();
    let aside = node.disk.list().unwrap().into_iter().filter(|name| name.ends_with(".aside"));
    aside.for_each(|name| node.disk.remove(&name).unwrap());
    node.assert_tidy();
}

#[test]
fn the_tables_of_a_store_that_lost_its_manifest_outlast_its_refill() {
    for (is_missing, beside) in
        [(false, None), (true, None), (true, Some("import")), (true, Some("repair"))]
    {
        let (mut node, mut model) = filled(1, 200);
        beside.into_iter().for_each(|name| node.disk.replace(name, &[]).unwrap());
        let mut tables = node.disk.list().unwrap();
        tables.retain(|name| name.ends_with(".run"));
        let contents = Vec::from_iter(tables.iter().map(|name| node.disk.read(name).unwrap()));
        match is_missing {
            true => node.disk.remove("manifest").unwrap(),
            false => node.disk.replace("manifest", &[]).unwrap(),
        }
        let error = Store::open(Arc::new(node.disk.clone()), Options::tiny()).unwrap_err();
        assert!(names(&error, "manifest"));
        Store::set_aside(&node.disk).unwrap();
        node.reopen();
        node.settle(&mut model);
        check_all(&node.store.view(), &model).unwrap();
        assert!(node.store.has_files_aside());
        let kept = tables.iter().map(|name| node.disk.read(&format!("{name}.aside")).unwrap());
        assert!(kept.eq(contents));
    }
}

#[test]
fn an_unreadable_manifest_is_damage_and_an_unreadable_import_is_ignored() {
    let (mut node, model) = filled(1, 200);
    node.disk.replace("import", b"any").unwrap();
    node.disk.spoil_inode("import").unwrap();
    node.reopen();
    check_all(&node.store.view(), &model).unwrap();

    node.disk.spoil_inode("manifest").unwrap();
    let error = Store::open(Arc::new(node.disk.clone()), Options::tiny()).unwrap_err();
    assert!(names(&error, "manifest"));
    Store::set_aside(&node.disk).unwrap();
    node.reopen();
    assert!(node.store.is_under_repair());
}

#[test]
fn a_full_disk_stops_writing_and_freeing_space_is_enough() {
    for seed in 0..30 {
        let (mut node, mut model) = (Node::new(seed), Model::new(seed));
        model.horizon_moves = 0.002;
        model.append_random(500);
        node.disk.set_capacity(Some(200 + seed * 300));
        let mut refusals = 0;
        for _ in 0..3000 {
            if let Err(error) = node.step(&mut model) {
                assert!(matches!(error, StoreError::DiskFull { .. }), "{error}");
                check_some(&node.store.view(), &mut model).unwrap();
                refusals += 1;
            }
        }
        assert!(refusals > 0);
        assert!(node.store.stats().tail_bytes < 2 * node.options.tail_bytes as u64);
        node.disk.set_capacity(None);
        node.settle(&mut model);
        node.disk.lose_power();
        node.reopen();
        assert_eq!(node.store.durable(), model.last().tip);
        check_all(&node.store.view(), &model).unwrap();
    }
}

#[test]
fn after_a_failed_sync_nothing_more_is_written() {
    for seed in 0..40 {
        let (mut node, mut model) = (Node::new(seed), Model::new(seed));
        model.append_random(300);
        (0..seed * 5).for_each(|_| node.step(&mut model).unwrap());
        node.disk.fail_next_sync();
        assert!(matches!(node.catch_up(&mut model), Err(StoreError::Fatal { .. })));
        let changes = node.disk.changes();
        assert!(matches!(node.store.flush(), Err(StoreError::Fatal { .. })));
        assert!(matches!(node.store.merge_step(node.now), Err(StoreError::Fatal { .. })));
        assert!(matches!(node.store.reset(), Err(StoreError::Fatal { .. })));
        assert_eq!(node.disk.changes(), changes);

        node.disk.restart();
        node.reopen();
        node.settle(&mut model);
        node.disk.lose_power();
        node.reopen();
        assert_eq!(node.store.durable(), model.last().tip);
        check_all(&node.store.view(), &model).unwrap();
    }
}

#[test]
fn a_file_that_cannot_be_removed_stops_no_merge() {
    let (mut node, mut model) = filled(0, 20);
    let stuck = node.run_files();
    stuck.iter().for_each(|name| node.disk.forbid_removal(name));
    model.append_random(2000);
    let refusals = (0..200_000).filter(|_| node.step(&mut model).is_err()).count();
    assert!(refusals > 0);
    assert_eq!(node.store.durable(), model.last().tip);
    assert!(node.run_files().len() <= node.store.stats().files as usize + stuck.len());
    check_all(&node.store.view(), &model).unwrap();
}

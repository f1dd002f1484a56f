//! A store whose runs were made apart answers as one that applied the log in order.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::protocol::Stretch;
use daybook_format::{Position, Time};
use daybook_store::{Loader, Options, Store};

use crate::harness::check_all;
use crate::model::Model;

#[test]
fn runs_made_in_any_order_give_the_same_answers() {
    for seed in 0..8 {
        let (mut model, disk) = (Model::new(seed), Arc::new(SimDisk::new(seed)));
        model.append_random(300);
        let loader = Loader::new(disk.clone(), Options::tiny()).unwrap();
        let make = |number: u64| {
            let before = model.entry(Position::new(number * 20)).tip;
            let (entries, after) = model.batch(before.position, 20);
            loader.make_run(&[Stretch { before, entries, after }]).unwrap()
        };
        let newest_first: Vec<_> = (0..15).rev().map(make).collect();
        for run in newest_first.into_iter().rev() {
            loader.append(run).unwrap();
            loader.merge(Time(0)).unwrap();
        }
        drop(loader);
        let view = Store::open(disk, Options::tiny()).unwrap().view();
        assert_eq!(view.tip().position, Position::new(300));
        check_all(&view, &model).unwrap();
    }
}

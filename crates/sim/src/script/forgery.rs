//! Giving a projection a store that the log does not justify.

use std::sync::Arc;

use daybook_disk::SimDisk;
use daybook_format::{BatchBuilder, Body, Entry, Header, Kind, Tip, Write};
use daybook_store::Store;

use super::{Command, Story};
use crate::workload::{row_key, value_with};
use crate::world::Node;

impl Story<'_> {
    /// Restarts a projection on a store made from the committed log, with one change:
    /// - `row`: row 0 has another dose, under the log's own hash;
    /// - `history`: row 0 has another dose, and the chain is recomputed;
    /// - `future`: there are a hundred more entries.
    pub(super) fn forge(&mut self, command: &Command<'_>) {
        let (index, change) = (self.projection(command.target()), command.required("change"));
        let checker = self.world.checker.borrow();
        let mut entries: Vec<Vec<u8>> = checker.log.entries().map(<[u8]>::to_vec).collect();
        let true_tip = checker.log.commit();
        drop(checker);
        match change {
            "row" | "history" => entries.iter_mut().for_each(|entry| *entry = altered(entry)),
            "future" => {
                (0..100).for_each(|_| entries.push(mark_after(&entries[entries.len() - 1])))
            }
            _ => panic!("{change} cannot be forged"),
        }
        let mut batch = BatchBuilder::default();
        entries.iter().for_each(|entry| batch.push(entry));
        let own_tip = entries.iter().fold(Tip::ORIGIN, |tip, entry| tip.extend(entry));

        let (disk, node) = (SimDisk::new(0), Node::Projection(index));
        let store = Store::open(Arc::new(disk.clone()), self.world.profile.store_options());
        let tip = if change == "row" { true_tip } else { own_tip };
        let made = store.and_then(|it| it.apply(&batch.finish(), tip).and_then(|()| it.flush()));
        made.expect("a new store takes entries");
        self.world.swap_disk(node, &disk, false);
        self.world.mark_damaged(node);
        if change != "row" {
            self.world.checker.borrow_mut().projections.expect_refusal(index);
        }
        self.world.start(node);
    }
}

fn altered(entry: &[u8]) -> Vec<u8> {
    let Entry { header, body } = Entry::decode(entry).expect("a committed entry decodes");
    let (key, forged, mut bytes) = (row_key(0), value_with(999), Vec::new());
    let alter = |write| match write {
        Write { key: found, .. } if *found == key => Write { value: &forged, ..write },
        _ => write,
    };
    header.encode(&mut bytes);
    Body::encode(body.label, body.writes().map(alter), &mut bytes);
    bytes
}

fn mark_after(entry: &[u8]) -> Vec<u8> {
    let (last, _) = Header::decode(entry).expect("an entry has a header");
    let mut bytes = Vec::new();
    Header { position: last.position.next(), kind: Kind::Mark, ..last }.encode(&mut bytes);
    [&bytes, Body::EMPTY].concat()
}

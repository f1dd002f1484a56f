//! The process's total is shared, so this is one test.

use std::alloc::System;
use std::hint::black_box;
use std::sync::Arc;

use daybook_memory::{
    Account, Allowance, Counting, Exceeded, Held, Kind, Share, book, check, uncharged, with_account,
};

#[global_allocator]
static ALLOCATOR: Counting<System> = Counting(System);

const MIB: usize = 1 << 20;
const ALLOWANCE: Allowance =
    Allowance { bytes: 8 * MIB, process_bytes: 12 * MIB, turnover_bytes: usize::MAX };

fn block(mib: usize) -> Vec<u8> {
    black_box(vec![0; mib * MIB])
}

#[test]
fn accounts_refuse_at_their_limits_and_recover() {
    // Many small blocks count as one large one does, and only while they are held.
    Account::new(ALLOWANCE).charge(|| {
        let small: Vec<_> = (0..9 * MIB / 256).map(|_| Box::new([0_u8; 256])).collect();
        assert_eq!(check(), Err(Exceeded::Account(8 * MIB)));
        drop(black_box(small));
        assert_eq!(check(), Ok(()));
        assert_eq!(book(9 * MIB).err(), Some(Exceeded::Account(8 * MIB)));
        let _cached = uncharged(|| block(20));
        assert_eq!(book(7 * MIB).err(), None);
    });

    // Another thread's work adds to the same account.
    Account::new(ALLOWANCE).charge(|| {
        let _ours = block(5);
        let theirs = with_account(|account| {
            let work = || account.unwrap().charge(|| (block(5), check()).1);
            std::thread::scope(|scope| scope.spawn(work).join().unwrap())
        });
        assert_eq!(theirs, Err(Exceeded::Account(8 * MIB)));
    });

    // With the process full, a large statement is refused and a small one is not.
    let mut held = Held::default();
    assert_eq!(held.cover(13 * MIB, 12 * MIB), Err(Exceeded::Process(12 * MIB)));
    assert_eq!(held.cover(12 * MIB, 12 * MIB), Ok(()));
    let run = |mib| Account::new(ALLOWANCE).charge(|| (block(mib), check()).1);
    assert_eq!((run(1), run(3)), (Ok(()), Err(Exceeded::Process(12 * MIB))));
    drop(held);
    assert_eq!(run(7), Ok(()));

    // One role's writes stop at one statement's limit, or beside its reports at seven eighths.
    let (greedy, modest) = (Arc::<Share>::default(), Arc::<Share>::default());
    for (kind, limit) in [(Kind::Unqueued, 8 * MIB), (Kind::Queued, 12 * MIB / 8 * 7)] {
        let holder = greedy.enter(kind, || Account::new(ALLOWANCE));
        let _held = holder.charge(|| block(7));
        assert_eq!(greedy.enter(Kind::Unqueued, || run(4)), Err(Exceeded::Share(limit)));
        assert_eq!(greedy.enter(Kind::Unqueued, || run(1)), Ok(()));
        assert_eq!(greedy.enter(Kind::Queued, || run(3)), Ok(()));
        assert_eq!(modest.enter(Kind::Unqueued, || run(4)), Ok(()));
    }
    assert_eq!(greedy.enter(Kind::Unqueued, || run(7)), Ok(()));

    let brief = Account::new(Allowance { turnover_bytes: 2 * MIB, ..ALLOWANCE });
    let verdict = brief.charge(|| (0..3).try_for_each(|_| (block(1), check()).1));
    assert_eq!((verdict, brief.is_past_turnover()), (Err(Exceeded::Turnover(2 * MIB)), true));
}

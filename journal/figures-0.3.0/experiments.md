# Short experiments on one machine

All nodes and the load ran on a 32-core AMD EPYC virtual machine with one disk. No request failed and no answer was wrong.
`scripts/benchmark --help` lists more experiments, whose last figures are [0.2.0's](../figures-0.2.0.md).

## Lookups for each core

```sh
scripts/benchmark --projections 1 --seconds 5 --rates 20000 ladder lookups
scripts/benchmark --projections 1 --seconds 5 --rates 20000 --server postgres --peer '--set max_wal_size=4GB' ladder lookups
```

32 connections ask without a pause, over one million prescriptions. The projection has one thread for clients. The three servers took turns on a machine that did nothing else.

| `AS OF` lookups, thousands a second | 0.3.0 at `c2cf164` | 0.2.0 | PostgreSQL 18, one standby |
|---|---|---|---|
| In all | 38.0, 31.4, 27.6 | 34.1, 30.5, 27.1 | 120.8, 101.7, 92.2 |
| Cores in use | 1.3 | 1.0 | 10.9 to 12.0 |
| For each core | 28.6, 23.9, 20.9 | 33.3, 29.6, 26.1 | 10.1, 9.3, 8.1 |

That is 2.84, 2.56 and 2.57 times PostgreSQL, so the floor of twice is met, and the target of four times **missed**. 0.2.0 has 3.2 to 3.3, because it does not
[sync each lookup's record](auditing.md#the-read-log) before it answers. The thread that syncs is the extra 0.3 of a core. In a profile, about a third of the time goes to waking threads and the disk,
and about a tenth to the store.

The ratio depends on the machine. On 8 cores, PostgreSQL did 19,500 for each core in one run, and three builds shortly before this one did 25,700, 22,100 and 20,600: only 1.1 to 1.3 times as many.

## Overloaded, beside `baseline`

This build (`561f94b`) took turns with `baseline` (`3d855d3`), and each cell has all three runs, in order. Waits are in ms.

```sh
scripts/benchmark --server FILE --preload 1000000 --seconds 5 --rates '80000 230000' ladder
```

| | This build | `baseline` |
|---|---|---|
| At 80,000 a second: write median | 6.3, 5.9, 11.4 | 3.3, 3.8, 3.8 |
| Write 1% | 24.9, 11.8, 22.9 | 22.9, 21.5, 42.5 |
| Lookup median | 3.5, 3.2, 5.6 | 0.5, 0.7, 0.6 |
| Lookup 1% | 13.6, 8.4, 14.8 | 11.6, 5.3, 13.3 |
| Offered 230,000: acknowledged, thousands | 131, 151, 121 | 154, 162, 144 |
| Seconds that the cores together waited for the host | 26, 7, 66 | 7, 11, 18 |

On one machine this build saturates **15% below** `baseline` in the median, which keeps no read log or Merkle tree and compares no rows.

## The careful transaction

With a request id, a reason and a foreign key (`bench --careful`), an overloaded cluster acknowledged 128,000 a second, against
166,000 without them: 77%. Each is **one run** of 5 s on a quiet host, with one million prescriptions, shortly before `cfc2c4b`.

# Our store against RocksDB

Writing a store is a risk, so the same job was built on RocksDB, in `experiments/rocksdb-store`
(the `rocksdb` crate, 0.24). It uses the same generator and the same checked lookups.

RocksDB was given what I thought its best case. Its own log is off. Compaction is tiered. A key is
the row's key and the inverted position, with 12-bit prefix filters, so a lookup is one seek. It
flushes once a second, as our manifest requires. It keeps no stamps and no digests.

30 million versions, offered at 200,000 entries a second. The three started together on one busy
32-core virtual machine, and each ran once. Times are CPU.

| | Daybook | RocksDB, LZ4 | RocksDB, zstd |
|---|---|---|---|
| Entries a second achieved | 200,000 (all that was offered) | 113,000 | 98,000 |
| µs an entry, all threads | 2.8 | 11.5 | 14.9 |
| Of which applying | 0.6 | 6.4 | 6.4 |
| Bytes a version | 45.4 | 59.5 | 48.6 |
| Warm `AS OF` lookup, µs | 6.6 | 25 to 29 | 25 to 33 |
| Absent key, µs | 1.6 | 9.5 | 11.2 |
| Peak memory, MiB | 362 | 490 | 473 |

RocksDB's rate is that of one thread, which also generated the entries, and includes waiting for
the last compaction. Generating is left out of the CPU figures on both sides. I tried no other
settings: a hashed memory table would cut its applying, but loses ordered scans over recent writes.

At 250,000 entries a second on twelve projections, 11.5 µs is 34 cores and 2.8 µs is 8. That decides
it. Two more reasons have no number. RocksDB's threads and files cannot run inside the deterministic
simulator. And building it needs a C++ compiler and libclang.

What we gave up is a store that others have tested for years.

```sh
cargo run --release -p daybook-bench --example store_fill -- /tmp/ours --millions 30 --rate 200000
cd experiments/rocksdb-store && cargo run --release -- /tmp/rocks 30 lz4 200000
```

# H26: a large reload could not commit beside a writer of its table

**Found by** the `history` tester, a model. The fix of W18 had caused it; 0.3.0 committed.

**How it showed.** `TRUNCATE` and an `INSERT` of 600,000 rows failed with `YD003`, while one client updated a row every 10 ms.

**Cause.** To log a key that it put back as an update, the transaction read the old row. Any write of it meant a new run.

**Fix.** The transaction no longer reads those rows. It notes which space each key comes from, and its ops are settled as it is
proposed (`projection/src/client/transaction/put_back.rs`): it holds off the old space's writers, looks at what they wrote since its
snapshot, and changes the op of each key that has come or gone. The leader refuses the proposal if that space was written after
all. It is then settled and sent again, with a hold twice as long as that try took. After five refusals the transaction runs again.

- Depending only on each key's existence would not do. Past 16,384 keys the leader is sent hashes, which any write fails, and a
  writer that inserts or deletes would still starve the reload.
- Keeping the snapshot's ops with no check would log a wrong op for a key that came or went meanwhile.

**Tests.** `session/tests/stories/reloads.txt`, with updates, deletes and inserts before the commit, and the script `reload_starves`.

**Cost.** The table's other writers wait while a reload's entry is sent. They do not wait while it runs.

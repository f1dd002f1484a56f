# What stands for destroyed entries

Records must go after seven years, but every checkpoint must still prove consistent, every retained answer must stay as it is, and each archive alone must still restore the cluster.
So something has to stand for the entries that go. This entry is about that: the base, hollow parts, and everything that reads them. None of it deletes anything by itself.
[The formats](../docs/formats.md#cuts) have the bytes. The last section says what the code that makes a cut must do.

## Why a snapshot will not do

A test plants marks, lets them expire, waits for cleanup and takes a snapshot (`crates/cli/tests/cluster/cuts.rs`). A store restored from that snapshot still has a deleted surname, deleted index keys,
the reason and person of an expired entry, and a search's parameter. They are in dictionaries, fences, stamps and records of reads. The base has none of them, and neither has a store that is made from it.

The base does keep a dropped column of a row that has not been written since. It also keeps a dropped table until that is swept, and a request's stored result until that expires. All three are live versions.

## The base

| Question | Options | Choice |
|---|---|---|
| How is it checked? | One hash over the stream is known only at the end, so a loader would write unchecked rows, and could not tell which piece to mend. A chain that runs backwards needs no index, but allows no search. | An index of the pieces' hashes, whose own hash is in the log. It costs 32 bytes of memory for each 4 MiB. |
| What are the pieces called? | By position and number, a wrong base that was proposed once would block the right one. By a piece's own hash, anyone who can list the archive could confirm a guess about a short piece. | By the base's hash and the number. So the base is computed twice: once for the hash, which a second projection must confirm anyway, and once to store it. |
| Which entries keep their actor and reason? | A bit for each entry is 750 MB at six billion. A label beside each version moves the sorting to every loader. Marks on disk need a scratch folder. | A bit for each of 2^30 entries, 128 MiB, and one more pass over the rows for each further 2^30. |
| Who reads it from the archive? | An empty projection knows no archive's address or key, since those are rows. A cache learns them from a peer, but all projections may be empty at once. | Log replicas, which already read entries from there. Projections, archivers and `backup` all ask a replica, and check each piece themselves. |

A loader reads 16 evenly spaced pieces first, to choose the dictionary. The one run that it writes may never be merged again, so a dictionary from the first piece alone would stay.

One run each, in the tests' optimised profile on a busy machine. Each entry inserted one row of about 100 bytes, and the pieces went to plain files, with no compression or archive.

| Rows | Store | Base | Writing: CPU, peak memory | Loading: CPU, peak memory | Store made from it |
|---|---|---|---|---|---|
| 3 million | 180 MB | 294 MB | 2.9 s, 16 MiB | 2.4 s, 48 MiB | 181 MB |
| 12 million | 720 MB | 1,184 MB | 14.2 s, 26 MiB | 10.3 s, 87 MiB | 728 MB |

Memory still rose between the two. By design it is bounded by the store's caches, one unfinished table and the marks, but no run was large enough to show it level off.

## Who says that there is a cut

A hollow part does not name the entry that destroyed it. That was my first plan, and it fails twice. A second cut can destroy that entry, and a restore can stop short of it.

| Reader | Believes |
|---|---|
| A log replica | Its own log, which it searches as it does for the archives' settings |
| A projection's archiver | Its own store |
| `backup` | The replicas |
| `verify` and `restore` | The entry that the archive's `cut-` file points to |

My second wrong guess was that a cut holds for every descendant. A backup that was never hollowed can contain the entry that made a cut. A cluster restored from it has every entry and no base,
so it could never have written an archive. A cut therefore names its cluster, as the archives' settings do, and a genesis repeats it only if the archive rested on it.

## Mending must not bring entries back

A writer that knows of a cut writes leaves up to it, even if it is given entries. A replica that knows of one gives leaves from below its floor, even if the part is still full. So the answer does not depend on how far hollowing has got.
Before a writer stores its first hollow part, it copies the whole base and then the `cut-` file.

A round of checks reads a share of the base with each part below the cut. A counter of its own in `sampled` would have changed a released format, and needed its own pacing.

## Comparing stores from both sides

A store records the cut that it was made from. Two stores with different cuts compare what both still have: up to the later cut, no actor, reason or record of a read. One function, `View::comparable_with`, does that for vetting,
the standing comparison and `verify`. A store cannot escape a comparison by claiming a cut, since vetting and `verify` require the log to have made it.

Hiding labels up to the log's cut in every store would have needed no new field. But the actor and reason of an old live row would then never have been compared again.

A disputed item at or below the cut is judged by the base, in a binary search. Judged by the entry, a remade store would have lost over a label that it rightly lacks, and stopped.

## A projection that is short of the cut

The replica that it follows says so, and only then, so a cluster with no cut sends nothing new. The projection loads the base as the first step of its replay, and a copy of a peer races that as it races any replay.
It turns down a peer that was made from an earlier base, unless no piece has come for ten seconds. Serving matters more than being clean, and the store's cut shows that it must be made again.

This logic is tested with real replicas and projections in lockstep, under lost messages, wrong pieces, power cuts and a full disk (`crates/projection/tests/base.rs`). The simulator makes no cut yet.
The test on real processes adds the cut's entry to a stopped cluster's archive, hollows that, and runs a cluster that is restored from it. So no test has cut a cluster while it served, or an archive in S3.

## Limits

- `restore --new-keys` refuses an archive that has been cut. The new replicas would need the old archive's key to read its leaves.
- A receipt that reads `daybook.reads` or `readers()` is called unproven once its log has a cut, whatever its bounds.
- The filter of a block that lists batches from both sides of the cut is not audited. The listing of its later batches is.
- A restore loads the base on one thread, while sixteen read ahead.

## What the code that makes a cut must do

**Proposing**

1. Replay the archive to C with `Replay::run`, which starts from any earlier base. Give the view to `BaseWriter::new`, with the default sizes. `finish` gives the index, and `BaseIndex::cut` the cut.
   A second projection confirms it with `BaseWriter::at` on its own view, while the horizon is still C.
2. For each archive, call `StoredBase::create`, and `put` the pieces of a second `BaseWriter`. Both can be repeated. Read it back with `Archive::check_base`, now and again before hollowing.
3. Nothing deletes a base. `cancel` must delete `base/C-HASH-*`, and a later cut must delete the earlier base and its `cut-` file, which hold rows that have expired since.

**Committing**

4. Write `Cut::KEY` with `Cut::value`, only under cluster version 8, with the horizon at C, and never lower than this cluster's last cut. Nothing checks those yet.
   From that entry on, replicas and writers treat the entries as gone, and any writer that mends a part marks its archive as cut.
5. Write the archives' settings again in that entry, and each register later, since a new cache reads the entries that wrote them.
6. Refuse `daybook.reads` and `readers()` without a bound after C. **A remade store has no blocks up to C, and would otherwise answer as if nobody had read.** Then let receipts with such a bound be replayed.
   `daybook.log` gives `YD002` when it meets a leaf, but not while a replica still has the entry. `BlockAudit` does not yet accept an entry that raises the floor of reads past the ledger or deletes blocks.
7. A projection that was away may hold a file of records that committed before C. It can no longer find them in a block, and would commit them again.

**Clearing**

8. To remake a store, empty it once every replica's floor is at C or later. It then loads the base, or copies a peer that has. `View::cut` says which base it has, and `status` does not show that yet.
   A cache's own `View::cut` says nothing, so ask which snapshot it rests on.
9. Call `Writer::hollow` on every listed part that starts before C, including any that overlap. It is the only function that destroys anything. It does not touch small parts, snapshots or a bucket's old versions.
   Repeat until a round of checks leaves `Checked::full_parts` empty. Nothing reports that field yet.
10. A replica that has lost both copies of its floor mends itself by reading every entry again, which a cut makes impossible. It must take the leader's floor.
11. A cluster that rests on its parent's archive loses entries if the parent cuts that archive later. It reports such parts as damage.

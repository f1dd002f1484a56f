# Snapshots

A restore replayed the whole log into a store: about two hours at full size. Caching projections will need a store in the archive too. [docs/snapshots.md](../docs/snapshots.md) has the rules.
[large-runs.md](large-runs.md) has the times.

## Choices

| Question | Options | Choice |
|---|---|---|
| Where the state is | A pointer file, or keys in the log | One key for each archive. Every step is a transaction on it, which gives the order and the fence. One key for all archives would let an outage of one hold up the others. |
| What the second projection checks | A digest that the publisher states, or the files themselves | The files. It opens a store on the archive, and compares versions, stamps and hints. A stated digest says nothing about what was uploaded. |
| How much it compares | Everything, or what is new | The runs after the longest prefix that the two manifests describe alike. If that ends below the horizon, everything, since either may have dropped versions there. |
| From which horizon | | The checker's, which may be later than the snapshot's. So a restore uses a snapshot only if it also restores the entry that names it, and with that the later horizon. |
| Names | By content, or by attempt | Both. An attempt writes only its own names, and lists only those and its base's. A file that one version of the register does not need, none later does, so a stale sweep and a late deletion are harmless. |
| How a restore finds one | A pointer file, or a listing and the log | It lists manifests, and reads on from each one's position until its attempt ends. There is no second write to crash before. The main pass checks that those entries are on the chain. |
| How a restore is protected | A lease, or time | Time, by the snapshot's size. A drill has no cluster to ask, and must not write to its parent's archive. If it loses the race it takes another snapshot, or replays. |
| Renewals | By a timer, or by progress | By progress, so a stuck worker loses its turn. An idle cluster writes none. |

## What the tests found

- **One wrong projection blocked every snapshot** (seeded). It rejected the others' as first in line, and a rejection made it the next publisher. Both parties to a rejection now go last, the checker behind the publisher.
- **SeaweedFS listed no manifest.** `object_store` drops the slash from an offset of `snapshots/`, and the server then gave nothing from that folder. Nothing was deleted, and a restore would have replayed. Folders and the made bucket hid it.
- **A piece was reported missing after it had been read back** (seeded). The likely cause is a wrong reply with another attempt's copy, which had the same bytes. I did not trace that seed. Each piece now states its attempt.
- **A projection that had just started said that there was no archive,** and `archive snapshot` believed it. It now says that it has not looked yet.
- **Padding** for the parity was taken for part of a piece's last section. The header now has the length.

Two more came from reading, and each has a test that fails without its fix:

- The weekly reading condemned only the snapshot that it had leased. For a large store that is always retired by then, and its heirs kept the damaged file.
- The grace ran from the time in the proposal that retired a snapshot, so a stall shortened it. A later transaction now starts it. Two hundred random seeds missed this, and a stall at every step finds it.

## What a second look found

Real processes under load, with kills, pauses, emptied and old disks, schema changes and a moving horizon, lost nothing and restored no wrong answer. The finds were all about waiting or silence. Each has a script.

| Problem | Options | Choice |
|---|---|---|
| A projection that stopped serving during its turn was never stepped again, so the turn kept its old files. On a disk of 1.6 times the store it could not rebuild. | Let go at once, or after a turn's 30 seconds | After 30 seconds. An election must not cost hours of copying. |
| A manifest that gave an error, and so was not damaged, stopped every later snapshot. | Sort errors into passing and lasting, or depend on no old file after a lapse | The second. A lapse nearly always changes the publisher, which means a whole copy anyway. The weekly reading asks for the same after 30 failures. |
| `archive snapshot` never ended while three projections took turns at failing. It would also have given up on a long copy after a rejection. | | A lapse is a setback, and the register says whether the attempt has advanced. |
| `verify` and `restore` went by the listing, and so passed over a lost manifest in silence. They ignored decay too. | Tell the archive's series by its files, or by its name | By its name. By its files, a copy that had gone on by itself was blamed for lacking its source's later snapshots. |
| `verify` read the snapshot after the log, by when a running cluster had deleted it. | | It reads the snapshot first, within the time that a restore has. |

## Wrong guesses in the tests

- The check for leftover files did not wait for the archive to catch up, though nothing may be deleted before that. It now waits, and fails if the archive stays behind.
- The check of leases went on for 30 seconds after the reader had released one. I first blamed the grace for that.
- I assumed that two projections share no file, and so that all of the first snapshot would go. In one run 1 of its 8 pieces was rightly still needed. The test now demands exactly the kept snapshots' files, and that some piece goes.
- The check of a restore's 30 seconds counted from the last change before a snapshot was retired. It now counts from the retirement.
- The publisher that is not fenced had to lose a file in the first seed that failed. It also hides a snapshot from a restore, so those seeds are now passed over. One must still lose a file.

## Planted bugs

`cargo test -p daybook-archive --features planted-bugs --test uploading planted`

| Bug | First seed, when it was planted |
|---|--:|
| Uploads are collected before they are listed | 0 |
| A late deletion hits a reused name | 0 |
| A drill acts on its parent's archive | Directed |
| The parent deletes under a restore | 1 |
| A lease is ignored | 0 |
| A deletion comes before its decision is archived | 0 |
| The grace runs from the proposal | Directed |
| A stalled publisher is not fenced | 60 |
| The publisher confirms itself | 1 |
| Nothing is compared | 1 |
| Old pieces are assumed to be there | 21 |

The seeded tests use a model of a store. The real comparison is tested in `crates/store`, and on real processes.

## Open

- A restore still reads the whole log, for the log replicas, and only after it has copied the snapshot. Replicas that keep a tail will end that.
- A new piece is read back once by its publisher, and up to four times by the checker: for its hash, its file's name, its hints and its rows.
- Each attempt has its own files, so a publisher that restarts copies the new ones again.
- Confirming and sweeping list every piece, and a restore every manifest. Where nothing may be deleted those lists grow.
- An archive that is emptied and started again under its name reports its old snapshot until the next listing, for up to ten minutes.
- Cleanup rewrites the oldest run, which is then copied and compared whole. Old runs have no cap yet.

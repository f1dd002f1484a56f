# Why the log's syncs waited behind the store

With 10 million prescriptions preloaded, the first minute missed the 25 ms limit every time (the
slowest 1% of writes waited 67 to 389 ms), and cleanup made writes 5.6 times as slow. Lookups were
untouched, which pointed at the disk that the log shares with twelve projections. Starting write-back
every 2 MiB had helped and not cured it.

So I measured the disk alone: a loop of synced 8 KiB writes, beside twelve processes that each did
one thing to a 32 MiB file. It is a virtual disk under ext4 with `discard` and no journal. One run each:

| The twelve | The loop's longest sync, ms |
|---|--:|
| Nothing | 0.4 |
| Replace a small file every 40 ms, as a manifest does | 0.5 |
| Write at 30 MB a second, starting write-back every 2 MiB | 1.0 |
| Write as fast as they can, the same way | **116** |
| The same, but waiting for each 512 KiB before going on | 2.3 |
| Remove the file | **28, 42 and 45** |
| Shorten it by 2 MiB every 20 ms | 3.8 |

So the manifests were innocent, and there were two causes.

**Starting write-back is not limiting it.** The earlier trial had paced its writers, and a merge is
not paced: it filled the disk's queue in order instead of at the end. A file now keeps one piece in
flight. Waiting for a piece uses up the system's one report of a failed write, so the file remembers
the error and fails its next sync.

**Removing a file stops the disk** for about 0.1 ms a megabyte, while it is told of the freed blocks.
A merge ends by removing 800 MB, on twelve projections within seconds, and five log replicas remove
a 64 MiB segment at the same instant.

| Option for removal | Why or why not |
|---|---|
| Reuse old files | Best for the disk, but files differ in size, and a crash could expose old contents under a new length |
| The store shortens a file before removing it | It does nothing for the log, and would cut a hard-linked copy or a file that a reader still has open |
| **Remove the name, and shorten the file once nobody else has it** | Chosen. It is below the `Disk` trait, so every user gets it. A write lease says whether any other handle exists |

Afterwards the slowest 1% of writes during a cleanup was within 5% of that without one.

Not cured: this disk takes 2 GB a second in bursts and about 660 MB a second for long, and seventeen
nodes at 250,000 transactions a second want more. Merges are the only writers that can wait, so time that
a merge step spends waiting now earns it four times the usual rest. That rule is not measured by itself.

## Reads that wait

Lookups and writes read the store on the threads that serve connections, where one slow read held up
hundreds of others. A "would block" error would have had to pass through every layer above the store, and
run the statement twice. Instead a read first asks only the system's cache (`RWF_NOWAIT`), and on a miss
calls a hook, with which the node hands the thread's other tasks to another thread. A cached read is
still one system call. Mapping the files would make a miss invisible, which is one more reason not to.

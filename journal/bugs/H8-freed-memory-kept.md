# H8: large reports took a projection to twice its memory settings

**Found by** the `stress` tester, a model (stress-15).

**How it showed.** With 32 large `GROUP BY`s at once the process had about 6 GiB resident. Its settings add up to 3.2.

**Cause.** The allocator keeps freed memory for 30 s, and large buffers seldom fit where others were. The statements' own counting was right: with `MIMALLOC_PURGE_DELAY=0` the old build passes the script.

**Fix.** A thread reads the process's size every 10 ms. While it is above `store_memory_mib` and three quarters of `query_memory_mib`, freed memory is given back (`cli/src/allocator.rs`).

**Test.** The script `groups_outgrow_memory`. It is about the size of a real process, so no test in a crate shows it.

**Cost.** Above that size, a large buffer's pages must be cleared again. Below it nothing changes. It works only on Linux.

**Other ways.** A delay of 100 ms still failed the script. No delay at all would bring back the stalls in [the speed journal](../speed.md).

**That was not enough.** The script passed for its fixer. In three later runs it showed twice, with 4,828 MiB on a release build and 4,408 on a debug one, against its 4,080. So the fix lowers the peak, and does not bound it.
[The queue](../report-queue.md) closed it: only a few reports run at once, and one role's spill at half of `query_memory_mib`.

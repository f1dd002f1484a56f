# R3: the repair of a file with a corrupt inode ended its replica after every start

**Found by** the `status2` tester, a model. No release had it.

**How it showed.** With a preloaded library that fails `open`, `rename` and `unlink` for one sealed file, the replica exited at each start. Before, it had gone on serving, in silence.

**Cause.** The fix for unreadable files begins a repair, which ends by renaming onto the bad name. That error was fatal.

**Fix.** Such a repair is put off, and the damage stays reported. The file cannot be replaced until the file system has been checked.

**Cost.** The repair is tried again and again meanwhile. That was [a bug](R52-repair-loops-for-ever.md), and this fix has been replaced.

**Tests.** The script `unopenable_file_ends_replica`, which takes 35 s to pass. It has no crate test.

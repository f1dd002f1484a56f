# R32: A test of gaps failed by chance

**Found by** two fixers, models, each once on a busy machine.

**How it showed.** `an_older_copy_of_the_folder_makes_a_gap` got a gap that it did not expect. On four cores, 24 at a time, it failed once in 600 runs.

**Cause.** By reading: the test's "killed" process kept its threads, which went on removing spent files while the next process listed them. That one then missed a listed file. A real folder has a lock, and a dead process has no threads.

**Fix.** The next process gets a copy of the disk, taken at the kill. The assertions are unchanged.

**Cost.** None.

**Tests.** That test, which then passed 2,400 runs of 2,400, 32 at a time.

**Review.** The `core5` tester, a model, read the change and found it as strict.

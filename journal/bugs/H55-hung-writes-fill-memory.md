# H55: each try at a hung archive kept a part's worth of memory

**Found by** the `operator2` tester, a model. The fix of H43 caused it, and no release had it.

**How it showed.** While syncs in a folder hung, a projection grew by a part at each try, and left a draft as large.

**Cause.** The thread that is left behind owned the part, and the uploader gathered a new one each time.

**Fix.** Since [W206](W206-stuck-uploaders-hold-off-healthy.md), no part is gathered until a write of 32 KiB has succeeded. The thread also frees its bytes before it syncs. With a part of 10 MiB, memory went from 166 to 170 MiB over 260 s and four tries.

**Test.** The timed `archives/hung_writes_fill_memory`.

# H31: A node froze if nobody read its standard error

**Found by** the `core4` tester, a model.

**How it showed.** With a full pipe there, an `INSERT` with a wait limit of a second had no answer for 12 s.

**Cause.** Any thread wrote its log line itself, also the one that ends waits.

**Fix.** A line waits 0.1 s for room. If there is none it is dropped, and so are later ones, at once, until there is.

**Tried.** A thread of its own, with a queue. It would lose the last lines before an abort, or else make every line wait for that thread to be scheduled.

**Cost.** Those lines are lost, with no count. A file on a hung disk still blocks.

**Tests.** `availability/blocked_stderr_freezes`.

**What is left.** The `core5` tester, a model, found that a terminal that is not read still blocks: it reports room for less than a line. See `availability/stalled_terminal_freezes`.

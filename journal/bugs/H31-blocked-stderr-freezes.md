# H31: A node froze if nobody read its standard error

**Found by** the `core4` tester, a model.

**How it showed.** With a full pipe there, an `INSERT` with a wait limit of a second had no answer for 12 s.

**Cause.** Any thread wrote its log line itself, also the one that ends waits.

**Fix.** A line waits 0.1 s for room. If there is none it is dropped, and so are later ones, at once, until there is.

**Tried.** A thread of its own, with a queue. It would lose the last lines before an abort, or else make every line wait for that thread to be scheduled.

**Cost.** Those lines are lost, with no count. A file on a hung disk still blocks.

**Tests.** `availability/blocked_stderr_freezes`.

## Terminals

**Found by** the `core5` tester, a model. A terminal that was not read still blocked, since it reports room for less than a line.

**Fix.** For a terminal alone, a thread writes each line, and the caller waits up to 0.1 s for it. Later lines are dropped until that write ends. Making standard error non-blocking would change it for the shell too, and opening the terminal again needs a right that the node may lack.

**Cost.** Each line to a terminal waits for that thread to be scheduled.

**Tests.** `lines_are_dropped_whole_while_a_write_blocks_and_only_then` in `crates/cli/src/log_lines.rs`, and `availability/stalled_terminal_freezes`.

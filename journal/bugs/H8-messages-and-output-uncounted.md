# H8: unfinished messages and unsent results had no total

**Found by** the `known` and `stress` testers, models (known-7, stress-7).

**How it showed.** Sessions that each sent most of a 60 MiB message passed 3 GiB. So did one script of 25,000 lookups `AS OF`, whose client read nothing.

**Cause.** A connection's buffers were in no budget, and a script sent nothing until its end. A buffer with one byte left in it was never shrunk.

**Fix.** A message over 256 KiB takes its announced length from a pool before it is read, and waits for room up to the wait limit. A script sends once 8 MiB are waiting, as a pipeline does.
Output that waits for its client counts against its role's cursors and transactions. Open transactions and `COPY` data now have a share for each role too.

**Tests.** `crates/wire/tests/wire/memory.rs`, `one_roles_transactions_leave_room_for_anothers` in `crates/session/tests/session/holdings.rs`, and the scripts `session_memory` and `request_passes_memory_limit`.

**Cost.** One role sends at most about twelve of the largest messages at once, and its transactions hold 1.5 GiB where they had 2. A script with over 8 MiB of such results has had answers before its commit, so it can get `40001`.

# H8: prepared statements, scripts and cached plans kept any amount of memory

**Found by** the `stress` and `known` testers, models (stress-7, stress-12, known-7).

**How it showed.** Each session could keep 1.5 GiB of prepared statements, and one script's trees passed 3.5 GiB. A prepared `SET` of 8 MB counted as nothing.

**Cause.** Whoever held a statement held its tree and its plans, which take hundreds of times its text. They were estimated from the text, and limited only for one session. Portals and transactions held them uncounted.

**Fix.** A statement now holds only its text. Trees and plans are measured as they are made, and the oldest are evicted and made again when needed (`session/src/derived.rs`).
Texts, commands and scripts draw on a pool with a share for each role (`pool.rs`, `session/named.rs`). A text that many sessions prepare counts once. Portals and cursors count their names, texts and settings, and a large plan that they keep from being evicted.

**Tests.** `holdings.rs` in `crates/session/tests/session`, `little_outlives_a_statement` in `crates/session/tests/memory`, and the scripts `session_memory`, `sessions_pass_memory_limit` and `request_passes_memory_limit`.

**Cost.** A plan in use is made again after 128 MiB of others. A script whose trees take more than that is parsed twice.
In one run, 3,000 connections with 40 prepared statements each, half of them their own, left the projection at 425 MiB, against 1,941 before.

**Other ways.** The design had trees claim their bytes. That would refuse a few thousand connections of a driver that prepares every statement, literals and all. Eviction refuses nobody.

**What is left.** Each session is assured 256 KiB in each pool and 2 MiB of rows, so the number of connections is part of the bound.

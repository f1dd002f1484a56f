# A test of shared waits, and of direct sends

A tester, a model, ran a debug build made just after b910f7a9 beside 0.6.0, on one small cluster at a time.

## What failed
- Twenty lookups that were waiting for their records all left after a `REVOKE` had returned. 0.6.0 lets one leave, and refuses the next. See `held_lookups_outlast_revoke.py`.
- On both builds, finished lookups that wait over a second behind a slow statement or a late `Sync` still leave after `REVOKE`, `NOLOGIN` or a move of the horizon. After `REVOKE`, they stop at about 256 KiB.
- `DECLARE` of an `AS OF` query does not report its position to a strict role until the first `FETCH`. 0.6.0 does. See `declare_as_of_reports_no_position.py`.

## What held
- 450 generated scripts and pipelines mixed lookups with writes, errors, savepoints, cursors, row limits, `COPY` and `Flush`. Rows, tags, errors and transaction states were the same as 0.6.0's. Large numbers in rows were masked, since positions differ.
- The reported position differed in 16 of those requests. The eight that were read were `DECLARE`, but for one `COPY` whose report was missing at its command tag. Four direct tries of `COPY` had the right position by the end of the request.
- With the log paused, 12 kinds of request gave no row and no error that quotes one. Eleven got `YD003` at the wait limit, and the canceled one got `57014`. A write behind a lookup did not commit. A bad message, `Terminate`, a simple query inside a pipeline and `SIGTERM` let no row out either.
- A cancel and `statement_timeout` stopped a later statement as in 0.6.0. A `REVOKE` stopped the lookups that had not run. `read_rate = 10` made 35 lookups take 2.5 s.
- Three log replicas and two projections took three writers, with values of up to 600 KB. A follower was paused for 7 s, a projection for 6 s, and another follower eight times briefly. The leader was paused and then killed, and at the end every node was killed.
  All 1,848 acknowledged writes were on both projections. All 1,231 scripts of three lookups were right, and had their records. No client got an error, and no node logged a panic or a bad frame.
  The slowest write took 48 ms with the follower paused and 68 ms with the projection paused, against 66 ms before any fault.

## Not tried
Links that are slow or lossy rather than paused, saturation, a release build, mixed versions, poolers, the HTTP API, memory limits, and a lookup that begins below the horizon. The order of messages was judged only by answers and the nodes' logs. The fault run was made once, and the gain in speed was not measured.

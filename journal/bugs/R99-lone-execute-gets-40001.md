# R99: a lone `EXECUTE` gets `40001` if its argument reads the database

**Found by** the `namefix` tester, a model.

**How it shows.** `EXECUTE h(current_setting('daybook.position'))` on a busy row got `40001` in 112 of 160 tries. 0.5.0 gave none. A lone statement should run again instead.

**Cause.** Since W183's fix, the argument is a `SELECT` whose result counts as sent. A later run would have to hand its new value to the statement.

That `SELECT` is also a step of a request's record. So, by reading, a projection of 0.5.0 refuses a repeat with `22023` if a newer one took the first try.

**Fix.** That of [W218](W218-execute-argument-computed-apart.md). The repeat on 0.5.0 was not run.

**Test.** `statements/lone_execute_runs_again`.

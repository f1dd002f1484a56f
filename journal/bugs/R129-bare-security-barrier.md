# R129: `WITH (security_barrier)` was refused

**Found by** the `clients4` tester, a model. 0.5.0 has it too.

**Cause.** The view's option was known only with a value, as pg_dump writes it. PostgreSQL's manual leaves the value out.

**Fix.** That spelling is taken too, at no cost. **Test.** `schema/bare_security_barrier_refused`.

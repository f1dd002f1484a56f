# S61: `import` through a pooler leaves a dump's role on the pool

**Found by** the `lastfix` tester, a model. **It is open,** and no fix has been tried.

**How it shows.** The pool's next client of the same login acts as the role that the dump took.

**Cause,** by reading. `act_as` sends a plain `SET ROLE`, and nothing resets it.

**Test.** `files/pooled_import_leaves_role`, which is expected to fail.

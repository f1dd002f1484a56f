# R74: `MOVE` does not find a portal of the protocol

**Found by** the `connectors` tester, a model.

**How it showed.** asyncpg's `Cursor.forward()` gets `34000`.

**Cause.** Portals belong to the connection, and `MOVE` looks only among the session's cursors.

**Fix.** **It is open.** No fix was built. `fetch` does the same job.

**Cost.** None.

**Tests.** `statements/portal_cannot_move`, which is expected to fail.

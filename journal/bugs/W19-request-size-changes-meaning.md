# W19: a statement's size in bytes changed its meaning

**Found by** the `clients` tester, a model.

**How it showed.** At five lengths of an argument, `RETURNING _position` was refused, and `now()` was not the time of the position read.

**Cause.** An Execute stands alone if Sync follows. That was decided from the bytes that one read of the socket had happened to bring.

**Fix.** Before a Parse, Describe or Execute, the connection reads on until it knows the next message. PostgreSQL runs an Execute that nothing
follows, so the wait ends after a second.

**Tests.** `wire/src/lookahead.rs`, and the script `request_size_changes_meaning`.

**Cost.** An Execute with no Flush or Sync after it starts up to a second later. A Sync that comes later than that, or wholly in a later read
than its Flush, is still not seen in time.

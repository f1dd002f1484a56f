# H7: a very slow reader is cut off as stalled (open)

**Found by** the `limits1` tester, a model (finding 7).

**How it shows.** With `query_limit_seconds = 3`, a client that reads 270 KB/s loses its connection. The tester's estimate for the default
is 1.5 KB/s. It came with `f7c1a41`.

**Cause,** by reading. `Messages::send_within` waits until the socket is writable, which Linux says only once a third of its buffer, of up
to 4 MiB, has drained.

**Why it is open.** No fix was tried. `TCP_NOTSENT_LOWAT` would change how every result is sent, and `SIOCOUTQ` needs the socket from under
TLS. There was no time to test either. The limit was not undone, since the old bug was worse: a client that read nothing held memory for
ever, and other roles were refused. The manual now gives the true limit.

**Test.** The regression `slow_reader_is_cut_off` shows it.

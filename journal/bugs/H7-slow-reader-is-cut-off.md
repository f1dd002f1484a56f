# H7: a very slow reader was cut off as stalled

**Found by** the `limits1` tester, a model (finding 7).

**How it showed.** With `query_limit_seconds = 3`, a client that reads 270 KB/s lost its connection. The tester's estimate for the default
was 1.5 KB/s. It came with `f7c1a41`.

**Cause.** `Messages::send_within` waited until the socket was writable, which Linux says only once a third of its buffer, of up to 4 MiB, has drained.

**Fix.** A write that waits asks the kernel, ten times in each limit, how much it still holds for the client. Any change starts the limit again. `TCP_NOTSENT_LOWAT` was not tried, since it would change how every result is sent.

**Cost.** A client that reads nothing is cut off a tenth of the limit later. Progress shows only when the client's kernel opens its window, which it does in steps of at least one segment.

**Tests.** `a_client_that_reads_slowly_keeps_its_connection` in `crates/wire/tests/wire/stalls.rs`, and `limits/slow_reader_is_cut_off`.

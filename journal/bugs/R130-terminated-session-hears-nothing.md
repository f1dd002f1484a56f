# R130: a terminated session was sometimes closed without its `57P01`

**Found by** the `wire` fixer, a model, as a test that failed once under load.

**How it showed.** `an_ending_that_replaces_an_error_is_recorded_in_its_place` got the end of its connection and no error: in 13 of 1,800 runs, six at a time on two cores.

**Cause.** A terminated session polled its last write once, so that a client that does not read cannot hold it. A socket that has just moved to another runtime is not known to be writable before that runtime's next turn. A trace showed it registered, and closed with no `epoll_wait` between.

**Fix.** The last write gets 100 ms.

**What failed.** One `yield_now` before giving up: 6 of 3,000 runs still failed.

**Test.** That one, which then passed 3,000 such runs. No certain test forces the move at that moment.

**Cost.** A terminated session whose client does not read ends 100 ms later.

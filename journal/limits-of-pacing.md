# The limits of pacing logins and large writes

Both kinds of pacing were tuned on one quick machine, and failed clients elsewhere. All figures are single runs of a debug build on a crowded machine.

## Logins

The line withholds the answer to a client's request for TLS, at first for up to 15 s. `pgbench` waits for ever, but JDBC waits 5 s by default.

| On a machine that says it is short of cores | No line | Up to 15 s | Up to 3 s |
|---|---|---|---|
| JDBC logins that failed, of 3,000 at once | 0 | 974 | 0 |
| The same of 800, with a round trip of 100 ms | 0 | 516 | 0 |

A crowd that needs over 3 s is now paced only at first. What that costs the writers was not measured.
Pacing only local clients would not mend the first row. Answering the request and then waiting would let libpq start its costly part. Neither was built.

A wrong password also slept in its place. Beside 600 clients with an old one, another role could not log in, and its cancel came after its write had committed.
The place is now given up before the password is judged.

## Slices

Fifteen syncs for 60 MB cost nothing on a quick disk. With syncs of 200 ms, small writes waited 4.0 s, against 0.6 s in 0.4.0. With 400 ms they failed.
A slice now grows with the time that the write before it took. A disk that turns slow just at the large entry still gets all fifteen.

# Lookups share the wait for their records

**Problem.** Twenty pipelined `AS OF` lookups took 650 ms from a distant site, where twenty queries of the present took 75. Each lookup waited for its record to be safe before the next one ran.

| Option | Trouble |
|---|---|
| Wait once, as the output leaves | By then the results are written, so a wait that fails can only end the connection. It fails whenever the log is away |
| Make them part of the implicit transaction | A lookup would then need a fresh snapshot and a confirmation, which it has no use for |
| **Hold their results, as a transaction's are held** | The session has a second kind of held result |

These were weighed on paper, and only the last was built. The connection already leaves gaps for held results, and goes back to the first gap after an error, so it did not change.
Anything but another such query releases the held ones first. So if the wait fails, the first lookup gets the error and nothing after it has taken effect, as before. The later lookups may leave records though nobody saw their answers.

On one crowded machine, with debug builds and psycopg's pipeline, one lookup took 4.4 ms and twenty took 50. Afterwards they took 3.4 and 5.5. Each is the median of 40, in one run. It has not been timed between sites.

Only the statements of one request share a wait. A driver that sends `Sync` after each expects each answer as soon as it is ready, and a held one could wait behind a slow query.

A fresh read still sends its record after its poll. Sending both at once would make the record name another position than the one that the client is told, and that was not built.

# A fair lock made concurrent inserts twelve times slower

The move to one runtime gave each identity column's block a `tokio::sync::Mutex`, because a session holds it while it
waits for the log. That lock hands itself to the next in its queue. It was taken for every row, so two sessions that
inserted at once woke each other for each value. No test showed it, since every answer was right.

Each session ran `INSERT ... SELECT generate_series(1, 20000)` five times, on one projection. These are debug builds on a busy machine, two runs each.

| Sessions | 0.4.0 | The fair lock for each value | The fair lock only to reserve |
|---|---|---|---|
| 1 | 0.26 s, 0.24 s | 0.34 s, 0.31 s | 0.62 s, 0.52 s |
| 4 | 0.50 s, 0.57 s | 4.5 s, 3.7 s | 0.97 s, 0.89 s |
| 8 | 1.0 s, 1.0 s | 13.0 s, 11.2 s | 1.5 s, 1.5 s |

The values at hand now have an ordinary lock, which nobody holds while waiting.
The columns were not measured under the same load. Run in turn afterwards, four times each, eight sessions took 0.9 to 1.2 s on 0.4.0, and 0.8 to 1.5 s with the fix.

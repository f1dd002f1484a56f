# The 22 contradictions of 0.5.0's manual

A model compared the pages of 0.5.0 and found 22 pairs that disagreed. A page was corrected alone only where it was the mistake.

| | The pages disagreed on | What was wrong | Now |
|--:|---|---|---|
| 1 | When `40003` comes | The page | `guarantees.md` names every cause |
| 2 | Whether long work holds up writers | The page. A large write's last pass does, by design | `transactions.md` says so. P58 keeps its strong form |
| 3 | A reader's `40001` at a savepoint | The system | Fixed, [R88](bugs/R88-needless-conflicts.md) |
| 4 | Retries after a change of leader | Both. The page forgot locks | `failover.md` names them. Handovers are [H44](bugs/H44-large-entries-and-handovers.md) |
| 5 | Shedding under overload | The system | H44. Beside all of CI, projections still shed |
| 6 | The bound on catching up, after a large entry | The page | It gives the term in bytes, and the known issues list the limit |
| 7 | Whether a report's wait counts | The page | `settings.md` names the exception |
| 8 | Statements behind a crowd of logins | The system | H44 spreads the crowd. The benchmark of 9,000 logins was not run again |
| 9 | Whether writes wait for reports | The page. They skip the queue, and share the cores | `reports.md` says both |
| 10 | A lost mount | The system | Fixed: `mount_lost_at_write` |
| 11 | How far an archive lags | The page. One figure was of what it holds, and one of what its status knows | `archive.md` gives both |
| 12 | Whether backups are encrypted | The page | The README says from which release |
| 13 | A disk of 9/8 | The system | Fixed, [R81](bugs/R81-disk-barely-fits-copy.md) |
| 14 | What promise 1 needs | The page | The README names the archive and its key. Serving after a power cut is a limit |
| 15 | Reads after three reboots | The page | The README says that they wait too |
| 16 | What a backup's key can sign | The page | `threat-model.md` tells the two keys apart |
| 17 | Passwords in the log | The page | `roles.md` names those of 0.3.0 |
| 18 | Clauses that are ignored | The page | `sql.md` speaks of queries |
| 19 | Locks that a large write ends | The page | `bulk-work.md` names the overdue ones |
| 20 | Whether the past keeps its answers | The page | `formats.md` names corrections and `_op = 'initial'`. P42 keeps its strong form |
| 21 | Whether promises were weakened | The page | `promises.md` checks the strong form of each |
| 22 | P65's bound for a large entry | The page | It points to the manual's bound |

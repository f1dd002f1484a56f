# R89: the console's dead ends

**Found by** the `console` tester, a model.

| It showed as | Cause | Now |
|---|---|---|
| A search of an enum for `active` found `inactive` too | An enum was searched as text | It is searched by its whole label |
| A link to a table with no grant led nowhere | The page had only the refusal | It links to the role's own tables |
| A role with a grant on some columns was told that it may read no table | Records lists tables that can be read whole | The page says so, and names the Query page |
| A dead projection was not named | | The message has its address. It gives no other, since the page cannot ask for one by then |
| Choosing a role under "Who saw it" jumped to the top | Each step draws the page anew | The reads are brought into view |
| A name of 63 characters left each value one letter a line | The names' column had no limit | It takes at most 45% |
| `2.711` was refused with no word of what works | | The message gives both forms |

A search of text for `P1` still finds `P10`. That is the documented search, and its heading says "contains".

**Tests.** `tests/console/dead_ends.test.js`. All seven failed before the fix.

**Also listed here.** Prisma 6.19 loses a pooled connection at each failed `COMMIT`, on PostgreSQL too. That is its own bug, so `clients.md` only warns of it.

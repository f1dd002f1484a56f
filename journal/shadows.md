# Shadows for shortcuts

Mending, shared groupings and thinned joins each came with a list of cases in which they must not run, and each list missed one (W169, W171, W172). So each shortcut is now also compared with the plain way.

## Commits

In the simulator and in debug builds, a commit that was mended, merged by the leader or speculated runs again on the state just before its entry. Its results and its writes must be equal, or the session panics.

It runs after the commit, since a run inside a pass of mending would lengthen the time that other writers are held. It never waits for the entry to be applied: tests of an early answer would then test nothing.
So it passes over a merged or speculated commit whose state is not there yet. It also passes over volatile functions, system tables, hidden keys, loads, parts, cursors and handled errors.

## Queries

Nineteen rewrites each have a switch and a note that they ran, in debug builds only. `no_rewrite_changes_a_row_or_its_place` runs each random query with none, with all, and without each that ran.
False estimates make small tables reach the rewrites that are meant for large ones. Of 600 queries, 561 had rows, and the rarest rewrite ran 43 times.

Folded constants, direct plans, spans, sliding windows and spills have no switch here.

## Lifted literals

`queries/lifted_literals_bind_as_written` puts each of many literals in each place of a statement. It sends that as it is, and again with one real parameter, which keeps the literals from being lifted.
One difference is left, and the script allows it: a text that is too long for its column gets `22001` as written, but passes when lifted if no row is given it. Nothing wrong is saved.

## What they catch

Each bug was put back by itself.

| Bug | Caught by |
|---|---|
| W169, writes that came and went | The shadow of a mended commit, at position 11 of the first seed |
| W172, groupings paired by place | Seed 85 of the queries |
| W172, an outer column as a key | Seed 163 of the queries |

Neither can catch W171, since two plans may rightly draw other values. Its scripts test what must hold for any draw.

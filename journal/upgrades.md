# Upgrades one node at a time

**Problem.** One constant covered every message, and nodes with different values refused each other. Each release stopped
3,000 pharmacies. Stored formats and answers had no switch at all: a new projection beside an old one would have given other bytes.

## One number, or one for each thing

Messages, stored formats and answers could each have a version. I chose one, because the rule that matters is the same for all three
(nothing new until nobody old is left), and an operator has one question: can I still go back?

## Where the switch lives

| Option | Verdict |
|---|---|
| In the signed roster | It reaches every node already, but needs the operator's key, and has no position. Two projections would change their answers at different moments |
| A new kind of entry | Log replicas would see it directly, but must then carry it in every segment's footer and through a refill, as they do the roster |
| **A key that an ordinary transaction writes** | Chosen. An answer reads it at its own position, so `AS OF` the past never changes, and backups and restores carry it for nothing |

The price is that log replicas do not read keys. Projections tell them, over connections that are already authenticated. That is only ever
late, and late is safe: a replica that has not heard goes on storing the old format.

## What could go wrong

- The greeting is in the clear, so a forged one could claim a newer build and set the switch off early. The versions are sent again inside TLS, and only those count.
- A member can be put back between being counted and the entry's commit. It then refuses to apply the entry, by name, and peers close its connections.
- A projection can die between applying the entry and labelling its folder. An old build therefore reads the key as well as the label.
- A transaction that began before the entry could commit old answers after it. The entry writes the schema key, which every transaction reads.

## Automatic, or a command

CockroachDB leaves a window for going back after the last node; etcd does not. With a command, a cluster that nobody finishes runs for years on old
formats, and every later release must support them. Leaving one node on the old build gives the same window, and is visible in `status`.

## The test

At first `tests/upgrade` copied the tree, made three small edits, and built that as a next release. A feature flag would have left make-believe code in the product.
At 25,000 a second that passed at its first try (`561f94b`): ten restarts under load, two of them steps back, and none of 16,464 answers wrong.

## The first real use, from 0.4.0

The make-believe release had only ever been upgraded *to*. With the real 0.4.0 beside version 6, the switch itself held, and four things around it did not:

| Found | Now |
|---|---|
| `init` and `restore` labelled folders with the oldest version, so 0.4.0 started on a log of version 6 that no node had run yet | They label with the newest. The exact version of a restored log would do less: the files are this build's in any case |
| `status` said "All is well" while one node held the version back, which this page had claimed was visible | It names the members that are awaited, and any that the rise has left behind |
| `verify` did not read the label, so a later release's files could be called damaged | It refuses them by version |
| 0.4.0 calls a backup "altered" if it holds the entry that raises the version | From that entry on, parts have a new file version, so 0.4.0 says "upgrade Daybook" |

A log replica hears of the rise up to half a second late. To try the worst of that window, I set every label back to 5 and started 0.4.0 on all nodes.
The projections refused by the key, the replicas held an election and discarded nothing, and this build then served every row.

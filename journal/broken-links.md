# One broken link, stale connections, and the wait of `REVOKE`

**Problem.** A model's review ran 0.6.0 in three sites. With only the link between two of them broken, the one without the leader served nothing, for good: the leader gave way
only if more projections complained than it served. Idle connections stayed on a projection that refused logins. And while a site was down, each `REVOKE` took 10 s.

## Who reaches whom

A follower knows which projections complain to it. It does not know whether it reaches the others, since an idle projection talks only to the leader and its source.

| Option | Why not |
|---|---|
| Hand over to any follower with a complainant | If no replica reaches all, the lead goes round. It is the planted bug `link-heir-may-reach-fewer`, which the first seed catches |
| Count open connections | One takes over a second to be given up, and the simulator has none |
| Every projection polls every replica all the time | It costs a healthy cluster messages, for a rare fault |
| The leader asks, while some follower has a complainant (built) | |

The heir serves all that the leader did and one more, so no run of handovers is longer than the number of projections. Pings are unchanged.

One projection can now depose a leader, which the old rule was written to prevent. So the new rule waits 350 ms, which outlasts one complaint, and not at all while
a projection that is served again may still be counted as a complainant. The simulator's seeds with one faulty projection still allow no election.

**Measured.** Without the rule (`link-left-broken`), the second seed with broken links fails. With it, none of 2,000 did, with a bound of 2 s for every request.
On 0.6.0, the far client of `availability/broken_link_stops_a_site` gets `40003`. With the rule it is served within the script's 3 s.

## A link that breaks again

A projection waits twice as long as its longest recent silence before it complains, so that an overloaded cluster does not depose one leader after another. A real break counted as such a silence too.
In three regions under load, five breaks 8 s apart stalled the far site for 0.9, 1.1, 2.3, 2.2 and 2.3 s. Only the loss of the connection bounded that.

A cap on the doubling would have taken the protection from a cluster that is really that slow. So a silence now counts only if the alarm proves false: the leader answers on the same connection, and within a second of being deposed.
The same five breaks then took 0.9, 1.1, 0.8, 0.9 and 0.9 s. Each is one run of a debug build on a busy machine. A break that mends before the connection is given up, in about 1.5 s, still looks like a slow leader.

## Idle connections

Closing them whenever a projection is stale would end every connection in an outage of the whole log, and send them all to log in at its return. Closing them only if a peer is
known to serve would leave a cut-off site's clients where they are, since it hears no such peer. So they stay only if most projections answer, and none serves.
The price is that a cluster with half of its projections dead closes connections in an outage of the log. This rule has unit tests and a script, but like shedding it is not in the simulator.

## The rest of the ten seconds

A projection's own silence towards its peers proves nothing, since it may still hear the leader. Only the leader knows when it could last have given a commit point.
The argument is beside `Silences`, in `crates/format/src/poll.rs`. It adds no assumption to the one that the wait had, that clocks run within 2% of each other, and it allows 3%.

| Planted rule | Caught by |
|---|---|
| A silence goes on through a change of term (`silence-outlasts-term`) | The 11th seed with broken links |
| Every projection is taken as silent for the whole term (`sql-silence-of-whole-term`) | A horizon after 36 seeds with SQL, and from another start a `REVOKE` after 13 |

**A wrong guess.** The seeds with many faults were expected to catch the first. They did not in a search of 200 s, since it needs a new leader that has not heard a projection for ten seconds while the old one did.
So each seed with broken links now ends with that story.

**Left out.** Between the two ends of a broken link, `REVOKE` still takes 10 s: the other projection is not silent, and its answer cannot arrive. The leader could pass on how far it has applied.

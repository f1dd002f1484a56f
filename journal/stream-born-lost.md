# A gap after a minority of lost disks, and a count that depended on luck

**Problem.** Seeds 1000000001857, 1000000001921 and 1000000002823, three of 2,000, failed with "a minority of lost disks left a gap".

**Cause.** A projection named the replicas' lives in a stream's opening, and the opening took seconds to commit. Meanwhile one of three replicas lost its disk, caught up and left the minority, and then another did.
The stream so began with two lives that were gone. Its recovery cannot tell that from a majority lost at once, and writes a gap.

**How I knew.** The check now notes, from the faults themselves, which lives were gone when an opening committed. In all three traces a majority was. Each trace is unchanged up to the gap, and then keeps every promise.

| Option | Verdict |
|---|---|
| Leave the gap out if the new rings are older than the stream | An empty replica does not know the position at which it lost its disk. A wrong guess would hide a true gap |
| Keep the gap, and allow it for those streams alone | Chosen. It warns of a loss that did not happen, and the manual says so. The check that a sealed stream lacks no answered record still covers them |

**Review**, by a model that did not write the change. The exception is sound, but the check was weaker than it need be. Every gap had one key, so after an allowed gap any later one was a repeat, and never reached the log.
Each stream's gap now has its own key, and is allowed only in the entry that seals that stream. A stream that an answer relied on loses the exception, as the manual says, even if that record later reaches the log.
A first draft also counted answers whose records had already committed, and so failed all three seeds. Those rely on no stream.

## The count of unreached paths

The 300 fixed seeds could leave eight of the marked paths unreached, and left exactly eight. Any change to the messages draws other traces: two drafts of [large entries](large-entries.md) left 11 and 9, with no promise broken.
The test now runs those seeds and 300 more, with the same limit. They leave six.

# Spreading a cache's fetches

**Problem.** In a review, by a model, 45 caches fetched 414 MB from the publisher, and nothing from the other two full projections.

Most of that cannot be spread. A full projection has the publisher's files only if it was copied from it, or both were restored from one snapshot, and then only until it merges them.
Other caches have the pages that their clients have read, and were asked only after the publisher had failed.

| Option | Verdict |
|---|---|
| Ask a random peer first | With peers that have nothing, nearly every miss takes two round trips |
| Have each peer announce its files | A new message, and it says nothing of a cache's pages |
| **Guess in one fetch of sixteen, and remember who had that file** | Chosen. A refusal drops the peer, so at most one fetch in sixteen takes a second round trip |

In a model of twelve peers, of which four have the file, each of the four answers between a fifth and a third of the fetches. That is the unit test. It was not measured on a cluster.

It costs something else: a paused peer that is not the publisher can now hold up a miss for 250 ms, until it is shunned.
A damaged peer can now send wrong bytes while the publisher is well, so bytes that fail their checksum are asked of the publisher if the archive fails too.

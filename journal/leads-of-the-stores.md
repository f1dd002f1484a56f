# Two leads that lose nothing

The `store` fixer, a model, tried both on debug builds.

**After `archive stop`, a place inside the stopped archive is accepted.** That is so. Archives were begun in its `store`, `snapshots` and a new subfolder, and all four then passed `verify`. Its `recent` was refused, as not empty. Listing the outer archive again beside an inner one is refused, so no sweep runs around it. Only an operator who deletes the outer folder loses the inner. A stopped archive has the bytes of a backup, and a subfolder of a backup is a lawful place, so a refusal would stop ordinary work. Nothing was changed.

**Just after the version rises, the older release still opens the folders.** That is so, in three of three runs. Every node was killed within 0.1 s of version 7, with later writes acknowledged, and every label still said 6. On 0.5.0 the log replicas served, and both projections failed at the entry that raises the version, naming the cause and answering nothing. The new build then served every row. Nothing was changed.

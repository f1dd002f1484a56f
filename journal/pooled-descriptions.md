# Knowing what a pooler's client was told

A stale and a fresh client send the same Bind, and a stale one may sleep for days. So a rule that looks only at the statement must either misread for the first, or refuse the second for ever.
Refusing a text that has had two shapes would fail every other transaction of an asyncpg client, for good.

PgBouncer does carry one thing for each client: the `DateStyle` that was last reported to it. Labels already have a stamp there, and a *mark* now follows it.

| Part | Holds |
|---|---|
| Position | The catalog's version at the client's first description |
| Path | A hash of the path then in effect |
| Client | 0, or a random number under which a projection keeps a *ledger*: the binary forms that it has told, and the shapes of renewed texts. It also tells whose a named statement is |
| Tellings | How often any projection has added a form. A ledger with the same count is complete |
| Two flags | Whether it has a renewal, and whether its position may be older than the client: that of `daybook.as_of_position`, or inherited |
| Typed at | The version that a projection must have reached to know its parameters' types, or 0 if it was told none |
| Open types | Whether it has had a text described with no declared types, as asyncpg does. Only then does an unnamed statement go by the mark, and a `SET DateStyle` with no stamp keep its age |

The client's description of a text is one of the shapes that the text has had since that position. Those come from the catalog's history, so any projection can find them.
A text is *renewed* when it is described while it has more than one. Clients that began between the same two changes of the catalog share a mark until then, unless they have a statement described.
A client with no renewal can hold only a text's first shape, which a projection remembers after it has expired.

A projection that has forgotten a renewal refuses once more. So does one that needs expired history, if one of the text's tables changed in it or is not in the path's first schema. A client with no mark may hold any retained shape.

**Not taken.** Listing the renewed texts in the mark: PgBouncer silently skips a value of more than about 125 bytes. Ending every stale client's connection: drivers do not retry that, so only one that has been told two forms loses it.

[W187](bugs/W187-pooled-statement-after-alter.md) lists what this does not cover.

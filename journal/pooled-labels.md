# Labels behind a pooler

**Problem.** In transaction mode PgBouncer gives a connection to another client without a word, so an id, reason or person from a plain `SET` labelled the next client's work.

| Option | Verdict |
|---|---|
| Refuse every plain `SET` of a label | It would break each direct client that names its person once, as the manual allows |
| Know the pooler by its login | It sends only a user and a database, as psycopg does |
| Let the pooler carry the labels | It skips a value of over 127 bytes in silence |
| Let it carry a stamp of them | Chosen |

PgBouncer keeps five reported parameters for each client, and sets them on any connection where they differ. So the session reports a stamp as the end of `DateStyle`'s value.
It uses the name `datestyle`, which the pooler matches and drivers do not. `application_name` would not do, since the pooler never restores an empty value.

A client that comes with another stamp drops the connection's labels. If its stamp says that it had some, the statements that need them get `55000`. The block after a spent id also follows its own client now.

**Cost.** One more message whenever a plain label changes. A client with no stamp is announced by exactly `SET DateStyle='...';`. A direct client other than psql that sends those very bytes, outside a transaction, ends its labels too, with a warning.

**Not covered.** A pooler that does not restore `DateStyle`. The manual names only PgBouncer.

# W222: finished work in parts, and the feed, answered for another table

**Found by** the `shapes` fixer, a model, from testers' leads.

| How it showed | Cause | Fix |
|---|---|---|
| Under another schema's path, a call gave the first schema's count and did nothing | Finished work compared only its text and role | `22023`, if its settings differ and it now names another schema's table |
| After a transaction had swapped two names, the feed gave the other table's changes | The log goes by committed names | `0A000` until the commit |

**Cost.** A finished call plans its statement.

**Leads that were no bug.** A receipt after such a swap is true of the position that it names. An insert from the past knows no later label, as the manual says.
`current_setting('daybook.position')` is refused in a statement in parts, also through a view. Defaults and policies are documented to be each part's own.

**Test.** `schema/name_answers_for_other_table`.

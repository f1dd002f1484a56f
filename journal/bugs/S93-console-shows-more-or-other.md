# S93: a console address gave away another page's search, and pages misled

**Found by** a tester, a model, who did ten jobs in a browser.

| Fault | Cause | Fix |
|---|---|---|
| A query's address held the patient who was looked up before | One address held every page's fields | It holds its own page's. The others are in the tab's history, so switching pages still keeps them |
| A search for P12 gave P123 too | Text was only searched by part | It is exact, and *contains* is a choice |
| `gm 05` was drawn as `50 mg` | `<bdi>` keeps an override from its neighbours, and not from the value | The one function that makes text nodes writes such characters as codes |
| A timeline got `42P09` | `north.stock` was also a table's exact name on the path | Those calls run with an empty path. More quotes would not do, since a name can hold them too |
| `5 → 5.00` for an untouched field | The two sides were read under different types | The earlier version is also read under the new type |

An enum's name is looked up by the console, and not in `schema_changes()`, whose answers receipts have already signed.

**Tests.** `tests/console/plain_sight.test.js`.

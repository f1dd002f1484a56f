# The console, for whoever changes it

The pages are plain JavaScript in `crates/console/assets`, compiled into the binary with no build
step. `tests/console/lint` checks their JSDoc types and style; `--write` reformats.
`tests/console/run` drives a real cluster in headless Chromium. With `CONSOLE_SCREENSHOTS=DIR` it
saves a picture of each page, and `record.png` is the one in the manual.

- Projections ask each other for a receipt's signatures only over the members' own mutual TLS, so a removed one can ask for nothing.
- What is typed in the bar counts on Enter, or with the next click. Until then the page below is dimmed, and it is hidden while the projection has not answered,
  so that no record shows under another position. `12,345` is a position, but `6,2` is refused. The bar takes along a search or a query that has been typed.
- For the time before a key was added, a timeline follows the row that had the key, also through versions with another key or none. Its receipt has only the versions with that key, each with its `_stored_row`.
- In a timeline's CSV, the row as it stood at the horizon has `op` `initial`. A `regclass` and its like, which `export` refuses, are names.

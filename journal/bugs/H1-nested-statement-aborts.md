# H1: a statement that nests without brackets aborted the projection

## Found by

The `stress` tester, a model (stress-4).

## How it showed

`EXPLAIN` 800 times, from any role, overflowed the stack. So did `DESCRIBE`, `IF` and `WHILE`. A test that repeats every keyword then found two more: `INSERT INTO t INSERT INTO t ...` and `t JOIN t JOIN t ...`.

## Cause

The limit on nesting counted brackets. The parser enters statements and bracketless joins without growing its stack, and copying a tree grows none either.

## Fix

`query/src/parse/nested.rs` refuses statements that hold statements by their first words, gives a statement with many joins a stack sized for it, and measures the finished tree before anything copies it.

## Tests

`crates/query/tests/query/nesting.rs`.

## Cost

One more walk of each newly parsed tree. A statement with more than four joins is parsed on a stack that is mapped for it. Joins may nest 200 deep.

## Other ways, and what is left

The design suggested the hooks of sqlparser's `Dialect`. That needs a copy of PostgreSQL's 64 overrides, or `derive_dialect!`, which reads whichever sqlparser source is newest in the machine's cache. Refusing by first words alone missed the two later cases.

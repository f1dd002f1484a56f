# H1: a definer named `user` got nested statements past the guard

## Found by

The `statements` tester, a model (statements-2).

## How it showed

`CREATE DEFINER = user PROCEDURE p AS` 1,000 times, from any role, overflowed the stack.

## Cause

The stack depended on a list of first words, and so on guessing every way that the parser can go.

## Fix

Every parse has a stack of 64 KiB for each token, up to the most levels that the parser's own limit and the limit on joins allow. A tree that is too deep is refused and dropped on that stack. The list of words now only chooses a message.

## Tests

`statements_within_statements_are_refused` and `any_statement_can_be_repeated_in_a_body` in `crates/query/tests/query/nesting.rs`.

## Cost

A new statement of more than about 25 tokens is parsed on a stack that is mapped for it: up to 150 MB of addresses, of which only what is used takes memory. Cached statements are not parsed.

## Other ways, and what is left

Allowing only known words before the noun would have been one more guess.

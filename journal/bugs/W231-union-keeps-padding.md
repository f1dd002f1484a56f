# W231: a union of constants and `char(4)` kept its padding

**Found by** a tester, a model, as a lead.

**How it showed.** `SELECT 'a' UNION ALL SELECT 'b' UNION ALL SELECT c` gave `'ab  '`, where PostgreSQL gives `'ab'`.

**Cause.** PostgreSQL types a chain by pairs, so the two constants make `text`. Here all arms were typed at once.

**Fix.** That case is `text` too. Where pairs would only give an error, the chain still works. A view from before cluster version 7 keeps its type.

**Test.** `queries/union_of_constants_keeps_padding`.

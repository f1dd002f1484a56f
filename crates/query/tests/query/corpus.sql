-- Names and literals
SELECT
SELECT 1, -2147483648, 1.50, 'x', NULL, true, 1 + 1 AS "Two", E'a\tb', $$it's$$, 1e3
SELECT a::text, CAST(b + 1 AS BIGINT), (c), one.d, abs(a), CASE WHEN a > 1 THEN 1 END, CASE WHEN a > 1 THEN 1 ELSE b END FROM one
SELECT DATE '2026-03-03' + 1, INTERVAL '6 months', INTERVAL '3' DAY, TIMESTAMP '2026-01-31 10:00' + INTERVAL '1 month', '2026-03-03 14:05-05'::timestamptz
SELECT extract(year FROM DATE '2026-03-03'), position('b' IN 'abc'), substring('abcdef' FROM 2 FOR 3), substring('abcdef' FOR 2), substr('abc', 2), trim(LEADING 'x' FROM 'xxa'), trim('  a '), overlay('abcdef' PLACING 'X' FROM 2 FOR 3), ceil(1.2), floor(-1.2)
SELECT TIMESTAMP '2026-03-03 14:05' AT TIME ZONE 'America/New_York', date(TIMESTAMP '2026-03-03 14:05'), pg_typeof(1::int2 + 1::int8)
SELECT EXISTS (SELECT 1), NOT EXISTS (SELECT 1), (SELECT max(a) FROM one), (SELECT 1 AS z), ARRAY[1, 2.5], ARRAY(SELECT a FROM one ORDER BY a DESC), (ARRAY['a', 'b'])[2], ARRAY[]::int[]
SELECT public.one.a, One.B FROM public.one
SELECT x.* FROM one x (p, q)
SELECT * FROM ONLY one
SELECT nope FROM one
SELECT nope.a FROM one
SELECT a FROM one, two
SELECT * FROM nope
SELECT * FROM one, one
SELECT * FROM one x (p, q, r, s, t)
SELECT nope(1)
SELECT *
SELECT 1 +
SELECT * FROM one WHERE a
SELECT * FROM one WHERE a = 'x'
SELECT * FROM one WHERE a = c
SELECT 1 / (a - 5) FROM one

-- Predicates
SELECT a, b > 2 IS TRUE, b > 2 IS NOT FALSE, b > 2 IS UNKNOWN, b IS DISTINCT FROM 2, b IS NOT DISTINCT FROM d, NOT b = 1 AND a > 3 OR c IS NULL FROM one
SELECT a, b IN (1, NULL), b NOT IN (1, 2), b IN (a, 1.0), c IN ('w1', 'w2'), b = ANY (ARRAY[1, 2]), b <> ALL ('{1,NULL}'), b > ALL (ARRAY[]::int[]), b = ANY (NULL::int[]) FROM one
SELECT c, c LIKE 'w_', c NOT LIKE '%1', c ILIKE 'W1%', c LIKE 'w#1' ESCAPE '#', c SIMILAR TO 'w(1|2)+', c ~ '1$', c OPERATOR(pg_catalog.~) '^w1' COLLATE pg_catalog.default, c LIKE ANY (ARRAY['w2', '%0']) FROM word
SELECT a, (a, b) < (5, 5), (b, a) >= (2, 8), (a, b) = (4, 1), ROW(a, b) <> ROW(4, 1), (b, c) IS NULL, (b, c) IS NOT NULL, (a, b) IN ((1, 1), (4, 4)) FROM one
SELECT * FROM two WHERE (a, b) > (7, 1) ORDER BY a, b LIMIT 5
SELECT a, nullif(b, 1), nullif(a, d), coalesce(b, d, 0), greatest(a, b, d), least(b, NULL), CASE b WHEN 1 THEN 'one' WHEN 2 THEN c END FROM one
SELECT CASE WHEN a = 5 THEN 0 ELSE 10 / (a - 5) END FROM one
SELECT coalesce(a, c) FROM one

-- Keys and indexes
SELECT * FROM one WHERE a = NULL
SELECT * FROM one WHERE a > 3 AND a >= 5 AND a < 12 AND 11 >= a
SELECT * FROM one WHERE a > 9 AND a < 3
SELECT * FROM one WHERE a < 5000000000 AND a > -5000000000
SELECT * FROM one WHERE a = 4 AND a = 5
SELECT * FROM one WHERE a > 4.5 AND a = 5.0
SELECT * FROM one WHERE a = 1 OR a = 4 OR a = 1
SELECT * FROM one WHERE b > 2
SELECT * FROM one WHERE a = (SELECT max(a) FROM two)
SELECT * FROM two WHERE a = 3 AND b IN (0, 1, 9)
SELECT * FROM two WHERE c = 'w2' AND d <= 1.5
SELECT * FROM two WHERE c = 'w2' AND d = 1
SELECT * FROM word WHERE a IN (3, 4, 5)
SELECT * FROM word WHERE a = 3
SELECT * FROM two WHERE (a, b) IN ((3, 0), (4, 2), (3, 2))
SELECT * FROM two WHERE (a, b) IN (VALUES (3, 0), (4, 2), (5, NULL))
SELECT * FROM word WHERE c LIKE 'w1%' AND c > 'w1'

-- Joins
SELECT * FROM one JOIN two USING (a)
SELECT * FROM one NATURAL LEFT JOIN heap
SELECT * FROM one RIGHT JOIN two USING (b, a)
SELECT *, one.a, heap.a FROM one FULL JOIN heap USING (a)
SELECT * FROM one FULL JOIN heap USING (a) FULL JOIN word USING (a) WHERE a > 8
SELECT * FROM word LEFT JOIN (one FULL JOIN heap USING (a)) USING (a)
SELECT j.* FROM (one JOIN two USING (a, b, c, d)) j
SELECT * FROM one CROSS JOIN word WHERE one.a < word.b
SELECT * FROM one LEFT JOIN (SELECT a, 1 AS found FROM word) w USING (a)
SELECT * FROM one LEFT JOIN word ON false
SELECT * FROM one LEFT JOIN word ON one.b = 1 AND word.b = 2 WHERE word.a IS NULL
SELECT * FROM one, LATERAL (SELECT * FROM two WHERE two.a = one.a ORDER BY b DESC LIMIT 1) last
SELECT * FROM one LEFT JOIN LATERAL (SELECT one.a AS again WHERE one.b > 2) l ON true
SELECT a, n FROM one, generate_series(1, b) n
SELECT * FROM one, (SELECT one.a) x
SELECT * FROM one JOIN two USING (nope)
SELECT * FROM one, two JOIN word ON one.a = word.a
SELECT * FROM pairs WHERE d > 2

-- Groups
SELECT count(*), count(b), sum(a), avg(a), avg(d), min(c), max(d), bool_and(a > 0), count(DISTINCT b), sum(a) FILTER (WHERE b > 1) FROM one
SELECT count(*), sum(a), array_agg(a), string_agg(c, ',') FROM one WHERE false
SELECT b, array_agg(a ORDER BY c DESC NULLS LAST, a), array_agg(DISTINCT c), array_agg(DISTINCT c ORDER BY c DESC) FROM one GROUP BY b
SELECT a % 3 AS r, (a % 3) + 1, count(*) FROM one GROUP BY r HAVING sum(a) > 0 ORDER BY count(*), 1
SELECT -a AS b, count(*) FROM one GROUP BY b, a
SELECT one.a, one.c, count(*) FROM one JOIN two USING (a) GROUP BY one.a
SELECT b, (SELECT count(*) FROM two WHERE two.b = one.b) FROM one GROUP BY b
SELECT b, c FROM one GROUP BY (b, c)
SELECT 1 FROM one HAVING true
SELECT array_agg(DISTINCT b) FROM one
SELECT count(DISTINCT c) FROM two WHERE a > 99
SELECT count(*) FROM (SELECT count(*) FROM one WHERE false) t
SELECT * FROM (SELECT count(*) AS n FROM one) t WHERE false
SELECT * FROM (SELECT b, count(*) AS n FROM one GROUP BY b) t WHERE b > 1 AND n > 3
SELECT a, count(*) FROM one
SELECT c FROM two GROUP BY a
SELECT (SELECT one.c) FROM one GROUP BY b
SELECT * FROM one WHERE count(*) > 1
SELECT sum(count(*)) FROM one
SELECT count(*) FROM one GROUP BY 1
SELECT a FROM one GROUP BY 2
SELECT abs(DISTINCT a) FROM one

-- Order, DISTINCT and LIMIT
SELECT a AS b, b AS a FROM one ORDER BY a DESC, b
SELECT a FROM one ORDER BY c NULLS FIRST, -a
SELECT a FROM one ORDER BY d DESC NULLS LAST, one.a DESC LIMIT 7 OFFSET 2
SELECT a FROM one ORDER BY a LIMIT ALL OFFSET 20
SELECT a FROM one ORDER BY a LIMIT NULL
SELECT a FROM one ORDER BY a LIMIT (SELECT count(*) FROM word)
SELECT b FROM one ORDER BY b OFFSET 1 FETCH FIRST 4 ROWS WITH TIES
SELECT a FROM one ORDER BY a FETCH FIRST ROW ONLY
SELECT DISTINCT b + 1 FROM one ORDER BY b + 1 DESC
SELECT DISTINCT ON (b) b, a FROM one ORDER BY b DESC, a DESC
SELECT DISTINCT ON (c, b) c, b FROM one ORDER BY b
SELECT * FROM (SELECT * FROM one ORDER BY a LIMIT 5) t WHERE a > 0
(SELECT a FROM one ORDER BY a LIMIT 3)
SELECT DISTINCT a FROM one ORDER BY b
SELECT DISTINCT ON (b) a FROM one ORDER BY a
SELECT a FROM one ORDER BY 3
SELECT a FROM one ORDER BY 'x'
SELECT a, b AS a FROM one ORDER BY a
SELECT a FROM one LIMIT -1
SELECT a FROM one OFFSET -1

-- Subqueries
SELECT a, b IN (SELECT b FROM heap), b NOT IN (SELECT b FROM heap WHERE false), (a, b) IN (SELECT a, b FROM heap), b >= ALL (SELECT b FROM word) FROM one
SELECT * FROM one WHERE (a, b) IN (SELECT a, b FROM heap)
SELECT * FROM one WHERE (a, b) NOT IN (SELECT a, b FROM heap)
SELECT * FROM one WHERE EXISTS (SELECT count(*) FROM two WHERE two.a = one.a AND false)
SELECT * FROM one WHERE NOT EXISTS (SELECT WHERE one.b > 1)
SELECT * FROM one WHERE EXISTS (SELECT FROM two WHERE two.a = one.a AND NOT EXISTS (SELECT FROM word WHERE word.b = two.b AND word.a = one.b))
SELECT a, (SELECT (SELECT one.a + word.b) FROM word WHERE word.a = one.a) FROM one
SELECT (SELECT a FROM one)
SELECT (SELECT a, b FROM one)
SELECT 1 IN (SELECT a, b FROM one)

-- Set operations, VALUES, WITH and functions in FROM
SELECT a FROM one UNION SELECT d FROM two UNION SELECT NULL
SELECT b FROM one EXCEPT ALL SELECT b FROM word
SELECT b FROM one INTERSECT ALL SELECT b FROM heap
SELECT b, c FROM one UNION ALL SELECT 1, 'x' EXCEPT SELECT b, c FROM heap INTERSECT SELECT b, c FROM word ORDER BY c, 1
SELECT * FROM (SELECT a, 'one' AS t FROM one UNION ALL SELECT b, 'two' FROM two) u WHERE a = 1 AND t = 'two'
SELECT a FROM one UNION SELECT c FROM one
SELECT a FROM one UNION SELECT a, b FROM one
VALUES (1, 'a'), (2.5, NULL) ORDER BY 1 DESC
SELECT * FROM (VALUES (1, 'a'), (2, 'b')) v (a, name) JOIN one USING (a)
VALUES (1), (1, 2)
WITH x AS (SELECT * FROM one WHERE b > 1), y (n) AS MATERIALIZED (SELECT a FROM x) SELECT * FROM x JOIN y ON n = b JOIN x z USING (a)
WITH one AS (SELECT a + 1 AS a FROM one) SELECT * FROM one WHERE a IN (SELECT a * 2 FROM one)
SELECT (WITH x AS (SELECT one.a) SELECT x.a + y.a FROM x, x y) FROM one
WITH RECURSIVE r (n, f) AS (SELECT 1, 1::numeric UNION ALL SELECT n + 1, f * (n + 1) FROM r WHERE n < 25) SELECT * FROM r
WITH RECURSIVE r AS (SELECT 23 AS a UNION SELECT one.b FROM r JOIN one USING (a)) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r LIMIT 3
WITH RECURSIVE r AS (SELECT 1 UNION SELECT 2) SELECT * FROM r
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 0.5 FROM r) SELECT * FROM r
WITH x AS (SELECT nope) SELECT 1
SELECT * FROM generate_series(1, 10, 4) WITH ORDINALITY
SELECT * FROM unnest(ARRAY['a', 'b'], ARRAY[1]) WITH ORDINALITY u (x, y, n)
SELECT * FROM abs(-1) x, generate_series(DATE '2026-01-01', '2026-01-03', '1 day') g (day)
SELECT a, generate_series(1, b) * 2, unnest(ARRAY[c]) FROM one

-- Windows
SELECT a, row_number() OVER w, lag(a) OVER w, lead(a, 2, -1) OVER w, ntile(3) OVER w, sum(d) OVER w, nth_value(c, 2) OVER w FROM one WINDOW w AS (PARTITION BY b ORDER BY a)
SELECT a, rank() OVER (ORDER BY b), dense_rank() OVER (ORDER BY b), percent_rank() OVER (ORDER BY b), cume_dist() OVER (ORDER BY b), count(*) OVER () FROM one
SELECT a, avg(d) OVER (ORDER BY a ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING), array_agg(a) OVER (ORDER BY a ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING), first_value(a) OVER (ORDER BY a ROWS BETWEEN 1 FOLLOWING AND 3 FOLLOWING), last_value(a) OVER (ORDER BY a DESC ROWS 1 PRECEDING) FROM one
SELECT a, count(*) FILTER (WHERE b > 1) OVER (w ORDER BY DATE '2026-01-01' + a RANGE INTERVAL '3 days' PRECEDING) FROM one WINDOW w AS (PARTITION BY a % 2)
SELECT b, sum(sum(a)) OVER (ORDER BY b + 1), rank() OVER (ORDER BY count(*), b) FROM one GROUP BY b
SELECT * FROM (SELECT a, b, row_number() OVER (PARTITION BY b ORDER BY a) AS n FROM one) t WHERE b = 2 AND a > 5
SELECT a FROM one ORDER BY rank() OVER (ORDER BY b), a
SELECT * FROM one WHERE rank() OVER () = 1
SELECT rank() FROM one
SELECT abs(a) OVER () FROM one
SELECT rank() OVER nope FROM one
SELECT sum(a) OVER (ROWS -1 PRECEDING) FROM one
SELECT sum(a) OVER (ROWS BETWEEN CURRENT ROW AND 1 PRECEDING) FROM one
SELECT rank() OVER (ORDER BY a) FROM one GROUP BY b
SELECT i, ntile(g) OVER (ORDER BY i) FROM (VALUES (1, NULL::int), (2, NULL), (3, 2), (4, NULL), (5, 9), (6, 0)) v (i, g)
SELECT (SELECT 1.1::real IN (1.1, o.x)), (SELECT 1.1::real NOT IN (1.1, o.x + 1)), 1.1::real IN (1.1, o.x) FROM (VALUES (5::real), (NULL)) o (x)
SELECT (SELECT count(*) FROM (VALUES (1.1::real), (2)) v (y) WHERE y IN (1.1, o.x, y + 1)) FROM (VALUES (2::real), (3)) o (x)
SELECT a, (SELECT count(*) FROM one i WHERE i.a IN (1.0, o.b)) FROM one o

-- An outer column as a key of a grouping.
SELECT one.a, g.* FROM one, LATERAL (SELECT one.b, count(*) FROM two WHERE two.a = one.a GROUP BY one.b) g
SELECT one.a, one.b, g.* FROM one JOIN LATERAL (SELECT a, count(*) FROM two GROUP BY a, one.b) g ON g.a = one.a
SELECT a, (SELECT count(*) FROM two WHERE two.a = one.a GROUP BY one.c) FROM one

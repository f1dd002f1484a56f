-- Statements that would take gigabytes. `{a|n|b}` is `a` written n times with `b` between, and
-- `#` in it counts from 1, `@` from 0. `BIG` is a value of about a sixteenth of the memory limit.
-- doubling
WITH RECURSIVE r (s) AS (SELECT 'ab' UNION ALL SELECT s || s FROM r) SELECT count(*) FROM r;
-- replace within replace
SELECT length({replace(|40|}'x'{, 'x', 'xxxx')|40|});
-- quoting within quoting
SELECT length({quote_literal(|60|}BIG{)|60|});
-- escaping within escaping
SELECT length({to_json(|60|}'"'::text{)::text|60|});
-- nested comparisons
SELECT {BIG || '#' = CASE WHEN |90|}true{ THEN 'a' END|90|};
-- nested GREATEST
SELECT length({greatest(BIG || '#', |90|}''{)|90|});
-- nested concatenation
SELECT length({left(BIG || '#', length(|45|}''{))|45|});
-- a value in each of many stages
WITH c0 AS (SELECT BIG AS s), {c# AS (SELECT s || '#' AS s FROM c@ LIMIT 1)|60|, } SELECT length(s) FROM c60;
-- a value in each of many joined tables
SELECT {length(t#.s)|100| + } FROM {(SELECT BIG || '#' AS s LIMIT 1) t#|100|, };
-- many subqueries' results
SELECT {length((SELECT BIG || '#'))|400| + };
-- many aggregates
SELECT {length(max(BIG || n + #))|400|, } FROM generate_series(1, 2) n;
-- many collections of one shared value
SELECT {length(string_agg(s, '#'))|400|, } FROM (SELECT BIG AS s LIMIT 1) t;
-- the greatest value of many groups
SELECT length(max(BIG || n)) FROM generate_series(1, 1000) n GROUP BY n;
-- many collections of JSON
SELECT jsonb_typeof(jsonb_agg(n)) FROM generate_series(1, 100000000) n GROUP BY n % 1000;
-- a running collection
SELECT cardinality(array_agg(n) OVER (ORDER BY n)) FROM generate_series(1, 100000) n;
-- large results of a window function
SELECT length(lag(BIG || n) OVER ()) FROM generate_series(1, 1000) n;
-- many window functions
SELECT {lag(n, #) OVER ()|1000| + } FROM generate_series(1, 100000) n;
-- many functions that give rows
SELECT {string_to_table(s, NULL, '#')|1000|, } FROM (SELECT repeat('x', 100000) AS s LIMIT 1) t;
-- many documents
SELECT {jsonb_typeof((SELECT ('[' || repeat('[#],', 100000) || '0]')::jsonb))|300|, };
-- indentation
SELECT length(jsonb_pretty((repeat('[', 90) || repeat('0,', 300000) || '0' || repeat(']', 90))::jsonb));
-- tiny numbers with long texts
SELECT length(array_agg(1e-16000 * n)::text) FROM generate_series(1, 1000000) n;
-- huge numbers
SELECT n FROM generate_series(1, 1000000) n ORDER BY 1e130000 + n;
-- long keys from one shared value
SELECT * FROM pair WHERE a = BIG AND b IN ({#|2000|, });
-- a long list
SELECT 0 NOT IN (SELECT n FROM generate_series(1, 1000000000) n);
-- a wide join, sorted
SELECT * FROM {generate_series(1, 10) t#|30|, } ORDER BY t30;
-- views that double
SELECT * FROM v14;
-- WITH queries that double, and cannot share a result
SELECT (WITH c0 AS (SELECT {'#'::text|20| || } || n AS s), {c# AS (SELECT a.s FROM c@ a, c@ b)|40|, } SELECT * FROM c40) FROM generate_series(1, 2) n;
-- a large tree
SELECT 1 IN ({(SELECT 1)|150000|,});
-- a write
INSERT INTO pair SELECT {left(max(BIG || n + #), 1)|400| || }, 1 FROM generate_series(1, 2) n;
-- a pattern with many groups
SELECT regexp_match(repeat('a', 100), '{(a?)|6000|}');

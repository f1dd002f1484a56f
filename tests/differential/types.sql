-- Each paragraph is one story for test_types.py, written as those of schemas.sql are.

-- an enum's values
CREATE TYPE state AS ENUM ('open', 'held', 'done', '', 'it''s "x", y'); CREATE TYPE other AS ENUM ('open')
CREATE TABLE t (id int PRIMARY KEY, s state DEFAULT 'open' CHECK (s <> ''), more state[])
?SELECT * FROM t WHERE s = 'nope'
INSERT INTO t VALUES (1, 'done', '{held,NULL}'), (2, DEFAULT, '{}'), (3, 'held', ARRAY['it''s "x", y']::state[]), (4, NULL, NULL)
?INSERT INTO t VALUES (5, 'Open')
?INSERT INTO t VALUES (5, '')
?INSERT INTO t VALUES (5, NULL, '{nope}')
?INSERT INTO t VALUES (5, 'open'::text)
?SELECT id FROM t WHERE s = 'open'::other
?SELECT id FROM t WHERE s = 'open'::text
?SELECT id FROM t WHERE s LIKE 'o%'
?SELECT s::other FROM t
?SELECT s::int FROM t
?SELECT s::text::other FROM t
SELECT id, s::text, more::text, s < 'done', s || '!', to_jsonb(s), to_json(more), pg_typeof(more)::text FROM t ORDER BY t.s -- ordered
SELECT id FROM t ORDER BY more DESC -- ordered
SELECT min(s)::text, max(s)::text, count(DISTINCT s), array_agg(s ORDER BY s DESC)::text, jsonb_object_agg(s, id) FILTER (WHERE id < 4) FROM t
SELECT id, coalesce(s, 'held')::text, greatest(s, 'held')::text, nullif(s, 'open')::text, CASE s WHEN 'open' THEN 1 END, format('%s %L', s, s) FROM t
SELECT id, s IN ('open', 'done'), s = ANY ('{held}'), s BETWEEN 'held' AND 'done', 'held' = ANY (more), more @> '{held}', (more || s)::text FROM t
SELECT x::text FROM (SELECT s FROM t UNION SELECT 'open') u (x) ORDER BY u.x -- ordered
SELECT a.id, b.id, rank() OVER (ORDER BY a.s) FROM t a JOIN t b USING (s) WHERE a.s IN (SELECT unnest(more) FROM t)
PREPARE p AS SELECT id FROM t WHERE s = $1 OR $1 = ANY (more)
EXECUTE p('held')
?EXECUTE p('late')
CREATE INDEX ON t (s); CREATE UNIQUE INDEX ON t ((true)) WHERE s = 'open'
CREATE TABLE keyed (s state PRIMARY KEY); INSERT INTO keyed SELECT s FROM t WHERE id < 4
ALTER TABLE t ADD FOREIGN KEY (s) REFERENCES keyed ON UPDATE CASCADE, ADD was state DEFAULT 'held'
ALTER TYPE state ADD VALUE 'late' BEFORE 'held'; ALTER TYPE state ADD VALUE 'new' BEFORE 'open'; ALTER TYPE state ADD VALUE 'later' AFTER 'late'; ALTER TYPE state ADD VALUE 'last'
UPDATE keyed SET s = 'late' WHERE s = 'done'
EXECUTE p('late')
?UPDATE t SET s = 'last' WHERE id = 4
?UPDATE t SET s = 'open' WHERE id = 4
SELECT id, was::text FROM t WHERE s > 'new' ORDER BY s DESC LIMIT 2 -- ordered
SELECT enumlabel FROM pg_enum WHERE enumtypid = 'state'::regtype ORDER BY enumsortorder -- ordered
?CREATE INDEX ON t ((s::text))

-- an enum's name, owner and users
CREATE SCHEMA a; CREATE TYPE a."Odd.one" AS ENUM (); CREATE TYPE a.state AS ENUM ('b', 'a'); CREATE TYPE state AS ENUM ('a', 'b')
?CREATE TYPE state AS ENUM ()
?CREATE TYPE twice AS ENUM ('a', 'a')
?ALTER TYPE state ADD VALUE 'a'
ALTER TYPE state ADD VALUE IF NOT EXISTS 'a'
?ALTER TYPE state ADD VALUE 'c' AFTER 'nope'
?ALTER TYPE nope ADD VALUE 'c'
?SELECT * FROM state
?CREATE TABLE IF NOT EXISTS state (n int)
?DROP TABLE state
?GRANT SELECT ON state TO ann
SET search_path = a, public
CREATE TABLE public.t (s state, odd "Odd.one"[], n int CHECK ('b'::state < 'a')); CREATE VIEW public.v AS SELECT state 'b' < ALL ('{a}'::state ARRAY) AS is_less
SET search_path = public
INSERT INTO t VALUES ('a'); SELECT * FROM v
SELECT attname, format_type(atttypid, atttypmod), typname, typtype, typcategory, pg_type_is_visible(atttypid) FROM pg_attribute JOIN pg_type y ON y.oid = atttypid WHERE attrelid = 't'::regclass AND attnum > 0
SELECT data_type::text, udt_schema::text, udt_name::text FROM information_schema.columns WHERE table_name = 't'
COMMENT ON TYPE state IS 'of a thing'; SELECT obj_description(to_regtype('state'), 'pg_type')
GRANT CREATE ON SCHEMA public TO ann; GRANT ALL ON ALL TABLES IN SCHEMA public TO ann
ann> INSERT INTO t VALUES ('b') RETURNING s::text
ann> ?CREATE TABLE own (s a.state)
ann> ?ALTER TYPE state ADD VALUE 'c'
ann> ?DROP TYPE state
ALTER TYPE state OWNER TO bob
?DROP ROLE bob
bob> ALTER TYPE state ADD VALUE 'c'
?DROP TYPE a."Odd.one"
ALTER TYPE a."Odd.one" RENAME TO odd; ALTER TYPE a.odd SET SCHEMA public; SELECT pg_typeof(odd)::text FROM t
?ALTER TYPE a.state SET SCHEMA public
DROP TABLE t
?DROP TYPE a.state
DROP VIEW v
?DROP SCHEMA a
DROP SCHEMA a CASCADE; DROP TYPE IF EXISTS nope, state, odd CASCADE; DROP ROLE bob
SELECT count(*) FROM pg_enum

-- domains
CREATE TYPE state AS ENUM ('open', 'done'); CREATE DOMAIN early state DEFAULT 'open' CHECK (VALUE < 'done'::state)
CREATE DOMAIN dose AS numeric(5,1) DEFAULT 1 NOT NULL CHECK (VALUE > 0) CONSTRAINT most CHECK (value <= 50)
CREATE DOMAIN code varchar(4) CHECK (VALUE ~ '^[A-Z]\d+$'); CREATE DOMAIN list int[] NULL CHECK (cardinality(VALUE) < 3)
?CREATE DOMAIN dose int
CREATE DOMAIN whole int
?CREATE TABLE t (id whole GENERATED ALWAYS AS IDENTITY)
?CREATE DOMAIN d int NULL NOT NULL
?CREATE DOMAIN d int DEFAULT 'x'
?CREATE DOMAIN d int CHECK (n > 0)
?CREATE DOMAIN d int CHECK (VALUE IN (SELECT 1))
CREATE TABLE t (id code PRIMARY KEY, n dose, own dose DEFAULT 2, s early, l list, twice dose GENERATED ALWAYS AS (n * 2) STORED)
INSERT INTO t (id) VALUES ('A1') RETURNING id, n, own, s::text, l, twice
INSERT INTO t VALUES ('A2', 1.26, DEFAULT, NULL, '{1}') RETURNING n + 1, length(id), l
?INSERT INTO t VALUES ('a3')
?INSERT INTO t VALUES ('A3000')
?INSERT INTO t VALUES ('A3', NULL)
?INSERT INTO t VALUES ('A3', 0.04)
?INSERT INTO t VALUES ('A3', 26)
?INSERT INTO t VALUES ('A1') ON CONFLICT (id) DO UPDATE SET own = -1
?UPDATE t SET own = own - 2 WHERE id = 'A1'
?UPDATE t SET own = own + NULL WHERE id = 'A1'
?UPDATE t SET s = 'done'
?UPDATE t SET l = '{1,2,3}'
ALTER TABLE t ADD later dose
?ALTER TABLE t ADD bad dose DEFAULT 0
?ALTER DOMAIN dose ADD CHECK (VALUE > 1)
?ALTER DOMAIN dose ADD CONSTRAINT most CHECK (true)
?ALTER DOMAIN list SET NOT NULL
?ALTER DOMAIN dose DROP CONSTRAINT nope
?ALTER DOMAIN state DROP DEFAULT
ALTER DOMAIN dose ADD CHECK (VALUE <> 13); ALTER DOMAIN dose DROP CONSTRAINT most; ALTER DOMAIN dose SET DEFAULT 60; ALTER DOMAIN dose RENAME TO amount
INSERT INTO t (id) VALUES ('A3') RETURNING n, own, later
?UPDATE t SET own = own + 11 WHERE id = 'A1'
SELECT id, later FROM t
SELECT conname, contype, conrelid FROM pg_constraint WHERE contypid = 'amount'::regtype
SELECT attname, attnotnull, atthasdef, format_type(atttypid, atttypmod), typtype, typcategory, typnotnull, format_type(typbasetype, typtypmod) FROM pg_attribute JOIN pg_type y ON y.oid = atttypid WHERE attrelid = 't'::regclass AND attnum > 0
SELECT domain_name::text, data_type::text, udt_name::text, is_nullable::text, numeric_scale::int, character_maximum_length::int FROM information_schema.columns WHERE table_name = 't'
ALTER DOMAIN amount DROP DEFAULT
?ALTER TABLE t ADD bad amount
ALTER DOMAIN amount DROP NOT NULL; ALTER TABLE t ALTER own TYPE numeric(5,1)
UPDATE t SET own = -1, n = NULL RETURNING twice
ALTER DOMAIN code SET NOT NULL; CREATE TABLE child (id code REFERENCES t ON DELETE SET NULL); INSERT INTO child VALUES ('A1')
?DELETE FROM t
ann> ?ALTER DOMAIN code DROP NOT NULL
?DROP DOMAIN amount
DROP TABLE t, child
?DROP TYPE state
?DROP DOMAIN state
DROP DOMAIN amount, early; DROP TYPE state, code

-- a table from a query
CREATE TYPE state AS ENUM ('open', 'done')
CREATE TABLE t (id serial PRIMARY KEY, name varchar(5) NOT NULL, n numeric(5,1) DEFAULT 1, c char(3), s state, l int[])
INSERT INTO t (name, c, s, l) VALUES ('a', 'x', 'done', '{1}'), ('b', NULL, 'open', NULL)
CREATE TABLE a AS SELECT *, n / 3, 'x' AS word, NULL AS nothing FROM t
CREATE TABLE b (one, "Two") AS WITH w AS (SELECT max(s), sum(n), count(*) FROM t) SELECT * FROM w WITH DATA
CREATE TABLE c AS SELECT 1 WITH NO DATA
CREATE TABLE d (x) WITH (fillfactor = 80) AS VALUES (1, 'a'), (2.5, NULL)
CREATE TABLE IF NOT EXISTS c AS SELECT 2
?CREATE TABLE c AS SELECT 2
?CREATE TABLE e (x, y) AS SELECT 1
?CREATE TABLE e (x int) AS SELECT 1
?CREATE TABLE e AS SELECT id, id FROM t
?CREATE TABLE e AS SELECT 1 / (id - 2) FROM t
?CREATE TABLE e AS SELECT * FROM e
BEGIN; INSERT INTO t (name) VALUES ('c'); CREATE TABLE e AS (SELECT id FROM t); ALTER TABLE e ADD PRIMARY KEY (id); UPDATE e SET id = -id; COMMIT
INSERT INTO a DEFAULT VALUES
SELECT id, name, n, c, s::text, l, "?column?", word, nothing FROM a
SELECT one::text, "Two", count, d.*, e.* FROM b, d, e
SELECT * FROM c
SELECT relname, attname, format_type(atttypid, atttypmod), attnotnull, atthasdef FROM pg_attribute JOIN pg_class r ON r.oid = attrelid WHERE relnamespace = 2200 AND relkind = 'r' AND attnum > 0
GRANT SELECT (id) ON t TO ann; ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY few ON t USING (s = 'open')
ann> ?CREATE TABLE own AS SELECT id FROM t
GRANT CREATE ON SCHEMA public TO ann
ann> ?CREATE TABLE own AS SELECT * FROM t
ann> ?CREATE TABLE own AS SELECT * FROM a
ann> CREATE TABLE own AS SELECT id FROM t
ann> SELECT * FROM own
bob> ?SELECT * FROM own

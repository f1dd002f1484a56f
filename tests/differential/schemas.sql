-- Each paragraph is one story for test_schemas.py. A line is the administrator's unless it starts
-- with a role. One that starts with ? must fail, with the same SQLSTATE on both servers.

-- making, renaming and dropping
CREATE SCHEMA a
?CREATE SCHEMA a
CREATE SCHEMA IF NOT EXISTS a
CREATE SCHEMA IF NOT EXISTS public
?CREATE SCHEMA pg_mine
?CREATE SCHEMA information_schema
CREATE SCHEMA "Odd ""one"".x"
CREATE TABLE "Odd ""one"".x"."T.t" (id serial PRIMARY KEY)
INSERT INTO "Odd ""one"".x"."T.t" DEFAULT VALUES RETURNING id
CREATE SCHEMA AUTHORIZATION ann
CREATE SCHEMA b AUTHORIZATION bob
?CREATE SCHEMA c AUTHORIZATION nobody
?DROP ROLE bob
?ALTER SCHEMA a RENAME TO b
?ALTER SCHEMA a RENAME TO pg_a
?ALTER SCHEMA nope RENAME TO c
CREATE TABLE a.t (id int PRIMARY KEY); INSERT INTO a.t VALUES (1)
CREATE TABLE child (id int REFERENCES a.t); CREATE VIEW v AS SELECT a.t.id FROM a.t
ALTER SCHEMA a RENAME TO c
?SELECT * FROM a.t
SELECT * FROM c.t, v
?INSERT INTO child VALUES (2)
?DROP SCHEMA c
?DROP SCHEMA nope
DROP SCHEMA IF EXISTS nope, b
BEGIN; DROP SCHEMA c CASCADE; CREATE SCHEMA c; ROLLBACK
SELECT * FROM v
DROP SCHEMA c CASCADE
?SELECT * FROM v
INSERT INTO child VALUES (2)
DROP SCHEMA public CASCADE
?CREATE TABLE t (n int)
SELECT current_schema
CREATE SCHEMA public; CREATE TABLE child (n int); GRANT SELECT ON child TO bob
bob> ?SELECT * FROM public.child
bob> ?SELECT * FROM child

-- qualified names in every statement
CREATE SCHEMA a; CREATE SCHEMA b
CREATE TABLE a.t (id serial PRIMARY KEY, n int CHECK (n > 0)); CREATE TABLE b.t (id serial PRIMARY KEY, n int)
?CREATE TABLE nope.t (n int)
?SELECT * FROM nope.t
?INSERT INTO nope.t VALUES (1)
?TRUNCATE nope.t
?DROP TABLE nope.t
DROP TABLE IF EXISTS nope.t
ALTER TABLE IF EXISTS nope.t ADD x int
INSERT INTO a.t (n) VALUES (1), (2) RETURNING a.t.id
INSERT INTO DB.b.t (n) SELECT DB.a.t.n * 10 FROM DB.a.t
?SELECT * FROM other.a.t
SELECT * FROM a.t JOIN b.t ON a.t.id = b.t.id
SELECT b.t.*, a.t.n FROM a.t, b.t
?SELECT t.n FROM a.t, b.t
?SELECT b.t.n FROM a.t
?SELECT a.t.n FROM a.t AS t
?SELECT * FROM a.t, a.t
?SELECT * FROM a.t, b.t AS t
SELECT (SELECT max(b.t.n + a.t.n) FROM b.t) FROM a.t
SELECT * FROM a.t JOIN b.t USING (id) FOR UPDATE
UPDATE a.t SET n = b.t.n FROM b.t WHERE a.t.id = b.t.id RETURNING a.t.n
DELETE FROM b.t USING a.t WHERE a.t.id = b.t.id AND a.t.id = 2
INSERT INTO a.t VALUES (1, 5) ON CONFLICT (id) DO UPDATE SET n = a.t.n + excluded.n RETURNING n
CREATE INDEX i ON a.t (n); CREATE INDEX i ON b.t (n)
?DROP INDEX i
ALTER INDEX a.i RENAME TO j; DROP INDEX b.i; DROP INDEX a.j
SELECT setval('b.t_id_seq', 40)
ALTER SEQUENCE a.t_id_seq RESTART WITH 70
INSERT INTO a.t DEFAULT VALUES RETURNING id
INSERT INTO b.t DEFAULT VALUES RETURNING id
CREATE SEQUENCE a.s START 5; CREATE TABLE a.u (id int DEFAULT nextval('a.s'::regclass)); ALTER SEQUENCE a.s OWNED BY a.u.id
INSERT INTO a.u DEFAULT VALUES RETURNING id
COMMENT ON TABLE a.t IS 'one'; COMMENT ON COLUMN b.t.n IS 'two'
BEGIN; LOCK TABLE a.t, b.t; TRUNCATE b.t; COMMIT
SELECT * FROM a.t UNION ALL TABLE b.t
CREATE TABLE a.c (p int CONSTRAINT k REFERENCES a.t DEFERRABLE); CREATE TABLE b.c (p int CONSTRAINT k REFERENCES a.t DEFERRABLE)
BEGIN; SET CONSTRAINTS a.k DEFERRED; INSERT INTO a.c VALUES (999)
?INSERT INTO b.c VALUES (999)
ROLLBACK

-- the path
CREATE SCHEMA a; CREATE SCHEMA "B"; CREATE SCHEMA admin
CREATE TABLE t (n text); CREATE TABLE a.t (n text); CREATE TABLE "B".t (n text); CREATE TABLE public.t (n text)
INSERT INTO admin.t VALUES ('own'); INSERT INTO a.t VALUES ('a'); INSERT INTO "B".t VALUES ('B'); INSERT INTO public.t VALUES ('public')
PREPARE q AS SELECT n, current_schema FROM t
PREPARE w AS UPDATE t SET n = n || '!' RETURNING n
EXECUTE q
SET search_path = nope, "B", A, '$user', a
SHOW search_path
EXECUTE q
EXECUTE w
BEGIN; SET LOCAL search_path TO a
EXECUTE w
SAVEPOINT s; SET search_path = public
EXECUTE q
ROLLBACK TO s
EXECUTE q
COMMIT
EXECUTE q
SELECT set_config('search_path', ' A ,"B"', false)
EXECUTE q
DROP TABLE t
EXECUTE q
CREATE TABLE t (n text)
SELECT * FROM t
?SELECT set_config('search_path', 'a b', false)
?SELECT set_config('search_path', 'a,', false)
?SELECT set_config('search_path', '"a', false)
SET search_path = 'a, public'
SHOW search_path
?EXECUTE q
SET SCHEMA 'B'
EXECUTE q
SET search_path = ''
SHOW search_path
?SELECT * FROM t
?DROP TABLE t
?CREATE TABLE u (n int)
SET search_path = pg_catalog, a
SELECT current_schema
?CREATE TABLE u (n int)
SET search_path = information_schema
SELECT count(*) FROM tables WHERE table_name = 't'
RESET search_path
EXECUTE q

-- views keep what their names meant
CREATE SCHEMA a; CREATE SCHEMA b
CREATE TABLE b.t (n int); INSERT INTO b.t VALUES (2); CREATE TABLE u (n int); INSERT INTO u VALUES (0)
SET search_path = a, b, public
CREATE VIEW v AS SELECT n FROM t UNION SELECT n FROM u
CREATE VIEW classes AS SELECT relname FROM pg_class WHERE oid IN ('t'::regclass, 'u'::regclass)
CREATE TABLE t (n int); CREATE TABLE u (n int); INSERT INTO t VALUES (1)
CREATE VIEW pair AS SELECT a.t.n, b.t.n AS m FROM t, b.t
SELECT * FROM v
SET search_path = ''
SELECT * FROM a.v, a.pair
ALTER TABLE b.t RENAME TO moved; ALTER TABLE b.moved SET SCHEMA public; ALTER TABLE a.t SET SCHEMA b
ALTER SCHEMA a RENAME TO c; ALTER SCHEMA public RENAME TO a
SELECT * FROM c.v, c.pair
SELECT * FROM c.classes
?DROP TABLE a.moved

-- moving
CREATE SCHEMA a; CREATE SCHEMA b
CREATE TABLE t (id serial PRIMARY KEY, n int); CREATE INDEX i ON t (n); CREATE VIEW v AS TABLE t; CREATE SEQUENCE s
INSERT INTO t DEFAULT VALUES; CREATE TABLE b.i (n int)
?ALTER TABLE t SET SCHEMA b
?ALTER TABLE t SET SCHEMA nope
?ALTER TABLE nope SET SCHEMA a
ALTER TABLE IF EXISTS nope SET SCHEMA a
?ALTER VIEW t SET SCHEMA a
?ALTER SEQUENCE t_id_seq SET SCHEMA a
ALTER TABLE t SET SCHEMA public
ALTER TABLE ONLY t SET SCHEMA a; ALTER VIEW v SET SCHEMA b; ALTER SEQUENCE s SET SCHEMA b
INSERT INTO a.t DEFAULT VALUES
SELECT * FROM b.v
SELECT setval('a.t_id_seq', 9)
?SELECT setval('t_id_seq', 9)
DROP INDEX a.i; DROP SEQUENCE b.s
CREATE TABLE t (id serial PRIMARY KEY)

-- checks and definitions after a move
CREATE SCHEMA a; CREATE SCHEMA b
CREATE TABLE a.t (n int CHECK (a.t.n > 0), tags int[]); INSERT INTO a.t VALUES (1, '{7}')
CREATE VIEW v AS SELECT a.t.tags[1] AS tag, a.t.* FROM DB.a.t
ALTER TABLE a.t SET SCHEMA b
?INSERT INTO b.t VALUES (0)
SELECT * FROM v
SELECT pg_get_viewdef('v') LIKE '%FROM b.t;'
SELECT 'b.t'::regclass::text, pg_table_is_visible('b.t'::regclass), has_schema_privilege('ann', 'b', 'USAGE')
SET search_path = b
SELECT 'b.t'::regclass::text, 'public.v'::regclass::text, pg_table_is_visible('t'::regclass)

-- privileges
CREATE SCHEMA a; CREATE TABLE a.t (n int PRIMARY KEY); INSERT INTO a.t VALUES (1); CREATE TABLE t (n int)
GRANT ALL ON ALL TABLES IN SCHEMA a, public TO ann; GRANT CREATE ON SCHEMA public TO ann
ann> SET search_path = a, public
ann> SELECT current_schema, count(*) FROM t
ann> ?SELECT * FROM a.t
ann> ?INSERT INTO a.t VALUES (2)
ann> ?UPDATE a.t SET n = 2
ann> ?DELETE FROM a.t
ann> ?TRUNCATE a.t
ann> ?CREATE VIEW v AS TABLE a.t
ann> ?CREATE TABLE c (n int REFERENCES a.t)
ann> ?BEGIN; LOCK a.t IN ACCESS SHARE MODE
ann> ROLLBACK
GRANT USAGE ON SCHEMA a TO ann
ann> SELECT current_schema, count(*) FROM t
ann> ?CREATE TABLE mine (n int)
ann> CREATE VIEW public.v AS TABLE t; GRANT SELECT ON v TO bob; CREATE TABLE public.mine (n int)
ann> ?ALTER TABLE mine SET SCHEMA a
bob> SELECT * FROM v
GRANT ALL ON SCHEMA a TO ann
ann> ALTER TABLE mine SET SCHEMA a
REVOKE ALL ON SCHEMA a FROM ann
ann> ?SELECT * FROM a.mine
ann> ?DROP TABLE a.mine
ann> ?GRANT SELECT ON a.mine TO bob
bob> SELECT * FROM v
?GRANT SELECT ON SCHEMA a TO ann
?GRANT USAGE ON a.t TO ann
?GRANT USAGE ON SCHEMA nope TO ann
bob> ?CREATE SCHEMA bob
bob> ?DROP SCHEMA a CASCADE
bob> ?ALTER SCHEMA a OWNER TO bob
ALTER SCHEMA a OWNER TO bob
bob> ?SELECT * FROM a.t
bob> ?ALTER TABLE a.mine ADD m int
bob> DROP TABLE a.mine
bob> ?ALTER SCHEMA a RENAME TO b
GRANT CREATE, CONNECT ON DATABASE DB TO bob
bob> ALTER SCHEMA a RENAME TO b; CREATE SCHEMA bob; CREATE TABLE t (n int); SELECT * FROM bob.t
bob> ?CREATE SCHEMA c AUTHORIZATION ann
bob> ?ALTER SCHEMA b OWNER TO ann
REVOKE CREATE ON DATABASE DB FROM bob
bob> ?CREATE SCHEMA c
GRANT USAGE ON SCHEMA public TO bob; REVOKE USAGE ON SCHEMA public FROM PUBLIC
ann> ?SELECT * FROM t
ann> ?SELECT * FROM public.t
bob> SELECT * FROM v
GRANT bob TO ann
ann> SELECT * FROM public.t

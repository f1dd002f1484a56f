-- Stories for test_policies.py about grants on columns, default privileges and SET ROLE.

-- reading columns
ALTER TABLE rx DISABLE ROW LEVEL SECURITY; REVOKE ALL ON rx FROM PUBLIC
ann> ?SELECT count(*) FROM rx
?GRANT SELECT (nope) ON rx TO ann
GRANT SELECT (id, shop) ON rx TO ann; GRANT SELECT (n) ON rx TO PUBLIC
ann> SELECT id, shop, n FROM rx
bob> SELECT count(*), max(n) FROM rx
bob> ?SELECT id FROM rx
ann> ?SELECT * FROM rx
ann> ?SELECT r.* FROM rx r
ann> ?SELECT count(*) FROM (SELECT * FROM rx) r
ann> ?SELECT 1, '', 1, '' UNION TABLE rx
ann> ?SELECT id FROM rx WHERE note = 'a'
ann> ?SELECT id FROM rx ORDER BY note
ann> ?SELECT count(*) FROM rx GROUP BY note
ann> ?SELECT note FROM rx GROUP BY id
ann> ?SELECT DISTINCT ON (note) id FROM rx
ann> ?SELECT rank() OVER (PARTITION BY note) FROM rx
ann> ?SELECT count(*) FILTER (WHERE note > 'a') FROM rx
ann> ?SELECT d FROM rx r (a, b, c, d)
ann> ?SELECT (SELECT rx.note) FROM rx
ann> ?SELECT x FROM rx, LATERAL (SELECT note x) l
ann> ?SELECT id FROM rx JOIN (SELECT 'a' note) s USING (note)
ann> ?SELECT id FROM rx NATURAL JOIN (SELECT 'a' note) s
ann> ?SELECT note FROM rx FULL JOIN staff USING (shop)
ann> ?SELECT j.note FROM (rx JOIN staff USING (shop)) j
ann> ?SELECT j.* FROM (staff LEFT JOIN rx USING (shop)) j
ann> SELECT id, who FROM rx FULL JOIN staff USING (shop)
ann> ?SELECT id FROM rx FOR UPDATE
ann> ?COPY rx TO STDOUT
ann> SELECT has_table_privilege('rx', 'SELECT'), has_any_column_privilege('rx', 'SELECT'), has_any_column_privilege('rx', 'UPDATE')
SELECT has_column_privilege('ann', 'rx', 'id', 'SELECT'), has_column_privilege('ann', 'rx', 4::int2, 'SELECT'), has_column_privilege('public', 'rx', 'n', 'INSERT, SELECT')
?SELECT has_column_privilege('rx', 'nope', 'SELECT')
SELECT attname, attacl::text FROM pg_attribute WHERE attrelid = 'rx'::regclass AND attnum > 0
SELECT grantee::text, column_name::text, privilege_type::text FROM information_schema.column_privileges WHERE table_name = 'rx'
CREATE VIEW open AS SELECT id FROM rx; CREATE VIEW shut AS SELECT id, note FROM rx
ALTER VIEW open OWNER TO ann; ALTER VIEW shut OWNER TO ann; GRANT SELECT ON open, shut TO bob
bob> SELECT id FROM open
bob> ?SELECT id FROM shut
ALTER TABLE rx RENAME shop TO place; ALTER TABLE rx RENAME note TO shop
ann> SELECT place FROM rx
ann> ?SELECT shop FROM rx
ALTER TABLE rx DROP n; ALTER TABLE rx ADD n int
ann> ?SELECT n FROM rx
bob> ?SELECT count(*) FROM rx
GRANT SELECT ON rx TO ann; REVOKE SELECT (id) ON rx FROM ann
ann> SELECT id FROM rx
REVOKE SELECT ON rx FROM ann
ann> ?SELECT place FROM rx

-- writing columns
CREATE POLICY p ON rx USING (note <> 'c' AND EXISTS (SELECT FROM staff WHERE who = current_user))
REVOKE ALL ON rx, staff FROM PUBLIC; GRANT CREATE ON SCHEMA public TO ann
GRANT SELECT (id), INSERT (id, note), UPDATE (n) ON rx TO ann; GRANT SELECT (shop) ON staff TO ann
ann> ?SELECT id FROM rx
GRANT SELECT (who) ON staff TO PUBLIC
ann> SELECT id FROM rx FOR UPDATE
ann> INSERT INTO rx (id, note) VALUES (5, 'e') RETURNING id
ann> ?INSERT INTO rx (id, note) VALUES (6, 'e') RETURNING note
ann> ?INSERT INTO rx VALUES (6, 'ann')
ann> ?INSERT INTO rx (id, note, n) VALUES (6, 'e', DEFAULT)
ann> UPDATE rx SET n = 7 WHERE id = 1
ann> ?UPDATE rx SET n = n + 1 WHERE id = 1
ann> ?UPDATE rx SET n = 7 WHERE note = 'a'
ann> ?UPDATE rx SET note = 'x' WHERE id = 1
ann> ?UPDATE rx SET n = 7 RETURNING *
ann> INSERT INTO rx (id, note) VALUES (5, 'e') ON CONFLICT (id) DO UPDATE SET n = 1
ann> ?INSERT INTO rx (id, note) VALUES (5, 'e') ON CONFLICT (id) DO UPDATE SET note = 'f'
ann> ?INSERT INTO rx (id, note) VALUES (5, 'e') ON CONFLICT (id) DO UPDATE SET n = length(rx.note)
ann> ?DELETE FROM rx
GRANT DELETE ON rx TO ann; GRANT ALL (n, note) ON rx TO bob
ann> ?DELETE FROM rx WHERE n = 1
ann> DELETE FROM rx WHERE id = 5
bob> UPDATE rx SET n = n + 1 RETURNING note
GRANT INSERT (id) ON rx TO bob
bob> ?INSERT INTO rx (id, note) VALUES (1, 'e') ON CONFLICT (id) DO NOTHING
bob> INSERT INTO rx (id, note) VALUES (1, 'e') ON CONFLICT DO NOTHING
REVOKE ALL PRIVILEGES (note) ON rx FROM bob
bob> ?SELECT note FROM rx
GRANT REFERENCES (n) ON rx TO ann
ann> ?CREATE TABLE child (id int REFERENCES rx)
GRANT REFERENCES (id) ON rx TO ann
ann> CREATE TABLE child (id int REFERENCES rx)
SELECT * FROM rx

-- default privileges
CREATE SCHEMA s; GRANT ALL ON SCHEMA s, public TO PUBLIC; GRANT CREATE ON DATABASE DB TO ann
ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO ann
ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT INSERT, DELETE ON TABLES TO ann, bob
ALTER DEFAULT PRIVILEGES IN SCHEMA s REVOKE SELECT, DELETE ON TABLES FROM ann
ann> ALTER DEFAULT PRIVILEGES GRANT USAGE ON SCHEMAS TO bob
ALTER DEFAULT PRIVILEGES FOR ROLE ann GRANT ALL ON TABLES TO PUBLIC
ann> ?ALTER DEFAULT PRIVILEGES FOR ROLE bob GRANT SELECT ON TABLES TO ann
?ALTER DEFAULT PRIVILEGES IN SCHEMA nope GRANT SELECT ON TABLES TO ann
?ALTER DEFAULT PRIVILEGES FOR ROLE nobody GRANT SELECT ON TABLES TO ann
?ALTER DEFAULT PRIVILEGES IN SCHEMA s GRANT USAGE ON SCHEMAS TO ann
?ALTER DEFAULT PRIVILEGES GRANT USAGE ON TABLES TO ann
?ALTER DEFAULT PRIVILEGES GRANT SELECT (id) ON TABLES TO ann
SELECT pg_get_userbyid(defaclrole), defaclnamespace = 0, defaclobjtype FROM pg_default_acl
SELECT defaclacl::text FROM pg_default_acl WHERE defaclnamespace <> 0 OR defaclobjtype = 'n'
ALTER DEFAULT PRIVILEGES GRANT USAGE, SELECT ON SEQUENCES TO ann, bob
CREATE TABLE t (n serial); CREATE TABLE s.t (n serial); CREATE VIEW v AS SELECT 1 n
ann> SELECT * FROM public.t a, s.t b, v
ann> ?INSERT INTO t DEFAULT VALUES
ann> INSERT INTO s.t DEFAULT VALUES
ann> ?DELETE FROM s.t
bob> DELETE FROM s.t
bob> ?SELECT * FROM s.t
ann> CREATE SCHEMA hers; CREATE TABLE hers.t (n int)
bob> UPDATE hers.t SET n = n
REVOKE ALL ON v FROM ann; CREATE OR REPLACE VIEW v AS SELECT 2 n
ann> ?SELECT * FROM v
ALTER DEFAULT PRIVILEGES REVOKE ALL ON TABLES FROM ann; CREATE TABLE u (n int)
ann> SELECT * FROM t
ann> ?SELECT * FROM u
DROP SCHEMA s CASCADE
SELECT count(*) FROM pg_default_acl WHERE defaclobjtype <> 'S'

-- taking a role
CREATE POLICY p ON rx USING (shop = current_user); GRANT CREATE ON SCHEMA public TO bob
ann> ?SET ROLE bob
ann> ?SET ROLE nobody
ann> ?SELECT set_config('role', 'admin', false)
ann> SET ROLE ann
GRANT bob TO ann; CREATE SCHEMA AUTHORIZATION bob
ann> PREPARE own AS SELECT id FROM rx
ann> EXECUTE own
ann> SET ROLE bob
ann> EXECUTE own
ann> SELECT current_user, session_user, current_setting('role'), current_schema
ann> CREATE TABLE public.t (who text DEFAULT current_user); INSERT INTO t DEFAULT VALUES RETURNING who
SELECT tableowner FROM pg_tables WHERE tablename = 't'
ann> RESET ALL
ann> SHOW role
ann> RESET ROLE
ann> BEGIN; SET LOCAL ROLE 'bob'; DECLARE c CURSOR FOR SELECT id FROM rx; SAVEPOINT s; SET ROLE NONE; SELECT id FROM rx
ann> ROLLBACK TO s; FETCH ALL c
ann> COMMIT; SELECT id FROM rx
ann> BEGIN; SET ROLE bob; ROLLBACK; SELECT current_user
ann> SELECT set_config('role', 'bob', false)
ann> UPDATE rx SET n = 0 RETURNING id
ann> DISCARD ALL
ann> SELECT current_user
ALTER ROLE ann NOINHERIT
ann> ?SELECT * FROM t
ann> SELECT pg_has_role('bob', 'MEMBER'), pg_has_role('bob', 'USAGE'), rolinherit FROM pg_roles WHERE rolname = user
ann> SET SESSION ROLE TO bob; SELECT * FROM t
SET ROLE ann
SHOW is_superuser
SELECT id FROM rx
?CREATE ROLE cat
SET ROLE bob; SELECT id FROM rx
RESET ROLE; SHOW is_superuser
BEGIN; CREATE ROLE cat; CREATE POLICY c ON rx TO cat USING (id = 1); SET LOCAL ROLE cat; DECLARE c CURSOR FOR SELECT id FROM rx; FETCH ALL c
ROLLBACK

-- Stories for test_policies.py, in the form of schemas.sql. Each starts with that file's SETUP.

-- making, altering and dropping
CREATE POLICY p ON rx USING (shop = current_user)
?CREATE POLICY p ON rx USING (true)
?CREATE POLICY q ON nope USING (true)
?CREATE POLICY q ON rx TO nobody USING (true)
?CREATE POLICY q ON rx USING (nope = 1)
?CREATE POLICY q ON rx USING (n)
?CREATE POLICY q ON rx USING (count(*) > 0)
?CREATE POLICY q ON rx FOR SELECT WITH CHECK (true)
?CREATE POLICY q ON rx FOR DELETE WITH CHECK (true)
?CREATE POLICY q ON rx FOR INSERT USING (true)
CREATE VIEW v AS SELECT * FROM rx
?CREATE POLICY q ON v USING (true)
?ALTER TABLE v ENABLE ROW LEVEL SECURITY
ann> ?CREATE POLICY q ON rx USING (true)
ann> ?ALTER POLICY p ON rx USING (true)
ann> ?DROP POLICY p ON rx
ann> ?ALTER TABLE rx DISABLE ROW LEVEL SECURITY
ann> SELECT * FROM rx
ann> SELECT row_security_active('rx'), row_security_active('staff')
SELECT row_security_active('rx')
ALTER POLICY p ON rx RENAME TO "Own rows"
?ALTER POLICY p ON rx USING (true)
ALTER POLICY "Own rows" ON rx TO bob, CURRENT_USER
ann> SELECT * FROM rx
bob> SELECT * FROM rx
CREATE ROLE cat; CREATE POLICY r ON rx AS RESTRICTIVE FOR UPDATE TO cat USING (n > 1) WITH CHECK (n < 9)
?ALTER POLICY r ON rx RENAME TO "Own rows"
?DROP ROLE cat
COMMENT ON POLICY r ON rx IS 'why'
SELECT polname, obj_description(oid, 'pg_policy') FROM pg_policy
SELECT schemaname, tablename, policyname, permissive, roles, cmd FROM pg_policies
SELECT qual, with_check FROM pg_policies WHERE policyname = 'r'
SELECT relname, relrowsecurity, relforcerowsecurity FROM pg_class WHERE relname IN ('rx', 'staff', 'v')
SELECT tablename, rowsecurity FROM pg_tables WHERE schemaname = 'public'
DROP POLICY r ON rx; DROP ROLE cat
?DROP POLICY r ON rx
DROP POLICY IF EXISTS r ON rx
DROP POLICY IF EXISTS r ON nope
ALTER TABLE rx DISABLE ROW LEVEL SECURITY
ann> SELECT * FROM rx

-- who is exempt
CREATE POLICY p ON rx USING (shop = current_user); ALTER TABLE rx OWNER TO ann
ann> SELECT * FROM rx
ann> ALTER TABLE rx FORCE ROW LEVEL SECURITY
ann> SELECT * FROM rx
SELECT * FROM rx
ann> ALTER TABLE rx NO FORCE ROW LEVEL SECURITY
bob> SELECT * FROM rx
GRANT ann TO bob
bob> SELECT * FROM rx
REVOKE ann FROM bob; CREATE ROLE auditors BYPASSRLS ROLE bob
bob> SELECT * FROM rx
bob> SET row_security = off
bob> ?SELECT * FROM rx
bob> ?UPDATE rx SET n = 0
bob> ?INSERT INTO rx VALUES (9, 'bob')
bob> SELECT * FROM staff
bob> ?ALTER ROLE bob BYPASSRLS
ALTER ROLE bob BYPASSRLS
bob> SELECT * FROM rx
SELECT rolname, rolbypassrls FROM pg_roles WHERE rolname IN ('ann', 'bob')

-- writes
CREATE POLICY p ON rx USING (shop = current_user)
ann> INSERT INTO rx VALUES (5, 'ann', 0, 'e') RETURNING *
ann> ?INSERT INTO rx VALUES (6, 'bob', 0, 'f')
ann> ?INSERT INTO rx VALUES (6, NULL, 0, 'f')
ann> ?INSERT INTO rx VALUES (6, 'bob', -1, 'f')
ann> ?INSERT INTO rx VALUES (3, 'ann', 0, 'f')
ann> INSERT INTO rx VALUES (3, 'ann', 0, 'f') ON CONFLICT DO NOTHING
ann> ?INSERT INTO rx VALUES (3, 'ann', 0, 'f') ON CONFLICT (id) DO UPDATE SET shop = 'ann'
ann> ?INSERT INTO rx VALUES (1, 'ann', 0, 'f') ON CONFLICT (id) DO UPDATE SET shop = 'bob'
ann> INSERT INTO rx VALUES (1, 'ann', 7, 'f') ON CONFLICT (id) DO UPDATE SET n = excluded.n RETURNING *
ann> UPDATE rx SET n = n + 1 WHERE id = 3
ann> UPDATE rx SET n = n + 1 WHERE id = 1 RETURNING n
ann> ?UPDATE rx SET shop = 'bob' WHERE id = 1
ann> UPDATE rx SET n = other.n FROM rx other WHERE other.id = rx.id + 1
ann> DELETE FROM rx WHERE id IN (2, 3) RETURNING note
ann> SELECT * FROM rx FOR UPDATE
CREATE TABLE child (id int REFERENCES rx ON DELETE CASCADE, shop text); GRANT ALL ON child TO PUBLIC
ALTER TABLE child ENABLE ROW LEVEL SECURITY; CREATE POLICY p ON child USING (shop = current_user)
bob> INSERT INTO child VALUES (1, 'bob')
bob> ?INSERT INTO child VALUES (2, 'bob')
ann> DELETE FROM rx
SELECT * FROM child
SELECT * FROM rx

-- settings and lookups
CREATE POLICY p ON rx USING (n = current_setting('app.n')::int)
ann> ?SELECT * FROM rx
ann> SET app.n = '2'
ann> SELECT * FROM rx
ann> SET app.n = 'x'
ann> ?SELECT * FROM rx
ALTER POLICY p ON rx USING (shop IN (SELECT shop FROM staff WHERE who = current_user))
ann> SELECT * FROM rx
ALTER POLICY p ON rx USING (EXISTS (SELECT FROM staff WHERE who = current_user AND shop = rx.shop))
UPDATE staff SET shop = 'bob' WHERE who = 'ann'
ann> SELECT * FROM rx
ann> WITH staff AS (SELECT 'ann' who, 'ann' shop) SELECT * FROM rx
ALTER TABLE staff ENABLE ROW LEVEL SECURITY
ann> SELECT * FROM rx
CREATE POLICY p ON staff USING (shop IN (SELECT shop FROM rx))
ann> ?SELECT * FROM rx
ALTER POLICY p ON staff USING (pg_has_role('bob', 'MEMBER'))
ann> SELECT * FROM rx
bob> SELECT * FROM rx
REVOKE ALL ON staff FROM PUBLIC
bob> ?SELECT * FROM rx
CREATE VIEW mine AS SELECT shop FROM staff WHERE who = current_user; GRANT SELECT ON mine TO PUBLIC
ALTER POLICY p ON rx USING (shop IN (SELECT * FROM mine))
ann> SELECT * FROM rx

-- views
CREATE POLICY p ON rx TO ann USING (n < 4); CREATE POLICY q ON rx TO bob USING (shop = current_user)
CREATE VIEW whole AS SELECT * FROM rx; CREATE VIEW anns AS SELECT id FROM rx; CREATE VIEW bobs AS TABLE rx
ALTER VIEW anns OWNER TO ann; ALTER VIEW bobs OWNER TO bob; GRANT SELECT ON whole, anns, bobs TO PUBLIC
ann> SELECT * FROM whole
bob> SELECT * FROM anns
ann> SELECT * FROM bobs
SELECT * FROM anns
ALTER TABLE rx ADD later int DEFAULT 1; UPDATE rx SET later = 2 WHERE id = 1; ALTER POLICY p ON rx USING (later = 2)
bob> SELECT * FROM anns

-- changes of schema
CREATE POLICY p ON rx USING (n > 1 AND shop = (SELECT shop FROM staff WHERE who = current_user))
?ALTER TABLE rx DROP n
?ALTER TABLE rx ALTER n TYPE bigint
?ALTER TABLE staff DROP shop
?ALTER TABLE staff ALTER shop TYPE varchar
?DROP TABLE staff
ALTER TABLE rx DROP note; ALTER TABLE rx RENAME n TO m; ALTER TABLE rx ADD n int DEFAULT 9
ALTER TABLE staff RENAME shop TO place; ALTER TABLE staff RENAME TO people; ALTER TABLE rx RENAME TO ry
CREATE TABLE staff (who text, shop text); INSERT INTO staff VALUES ('ann', 'bob'); GRANT ALL ON staff TO ann
CREATE SCHEMA closed; ALTER TABLE people SET SCHEMA closed
ann> SELECT * FROM ry
ann> UPDATE ry SET m = 5 WHERE id = 2
ann> ?UPDATE ry SET m = 0 WHERE id = 2
BEGIN; ALTER TABLE ry DROP m CASCADE; SELECT count(*) FROM pg_policy
ROLLBACK
ann> SELECT * FROM ry
DROP SCHEMA closed CASCADE
SELECT count(*) FROM pg_policy
ann> SELECT * FROM ry

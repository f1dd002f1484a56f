-- Each paragraph is one story for test_formulas.py, written as those of schemas.sql are.

-- a partial unique index
CREATE TABLE t (id int PRIMARY KEY, shop int, lot int, open bool)
CREATE UNIQUE INDEX ON t (shop) WHERE lot IS NULL
CREATE UNIQUE INDEX ON t (shop, lot DESC) WHERE open
INSERT INTO t VALUES (1, 1, NULL, true), (2, 1, 1, true), (3, 1, 1, false), (4, NULL, NULL, true), (5, NULL, NULL, NULL)
?INSERT INTO t VALUES (6, 1, NULL, false)
?UPDATE t SET open = true WHERE id = 3
UPDATE t SET open = false WHERE shop = 1 AND lot = 1 AND open RETURNING id
UPDATE t SET open = true WHERE id = 3
DELETE FROM t WHERE shop = 1 AND lot IS NULL RETURNING id
UPDATE t SET lot = NULL, id = 9 WHERE id = 2
SELECT * FROM t WHERE shop = 1
?CREATE UNIQUE INDEX ON t (shop) WHERE id > 0
?CREATE TABLE child (shop int REFERENCES t (shop))
?SELECT lot FROM t GROUP BY shop
CREATE UNIQUE INDEX one ON t ((true)) WHERE id > 8
?INSERT INTO t VALUES (10)
TRUNCATE t
INSERT INTO t VALUES (10, 1)
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 't'

-- expressions, and what the catalogs say of them
CREATE TABLE t (id int PRIMARY KEY, name text, n numeric, doc jsonb, "At" timestamptz)
CREATE UNIQUE INDEX ON t (lower(name) text_pattern_ops) INCLUDE (n)
CREATE INDEX ON t ((id + 1) DESC, "At", (id * 2), (name)) WHERE id > 1
SELECT indexname, indexdef FROM pg_indexes WHERE tablename = 't'
SELECT indnatts, indnkeyatts, indkey::text, indoption::text, pg_get_expr(indexprs, indrelid), pg_get_expr(indpred, indrelid), pg_get_indexdef(indexrelid, 1, false) FROM pg_index WHERE indrelid = 't'::regclass
SELECT attname, attnum, atttypid FROM pg_attribute JOIN pg_index ON indexrelid = attrelid WHERE indrelid = 't'::regclass
CREATE UNIQUE INDEX spelt ON t ((n::text))
CREATE INDEX dose ON t (((doc ->> 'dose')::int))
CREATE INDEX day ON t ((("At" AT TIME ZONE 'Asia/Tokyo')::date))
INSERT INTO t VALUES (1, 'Ann', 1.0, '{"dose": 5}'), (2, NULL, 1.00, '{}'), (3, NULL, NULL, NULL)
?INSERT INTO t VALUES (4, 'ANN')
?UPDATE t SET n = 1.00 WHERE id = 1
?UPDATE t SET doc = '{"dose": "high"}' WHERE id = 2
UPDATE t SET name = 'ANN' WHERE lower(name) = 'ann' RETURNING *
?CREATE INDEX ON t (("At"::date))
?CREATE INDEX ON t (id) WHERE "At" > now()
?CREATE INDEX ON t (concat(name, id))
?CREATE INDEX ON t ((("At" AT TIME ZONE 'UTC')::text))
?CREATE INDEX ON t ((("At" AT TIME ZONE 'UTC') || name))
?CREATE INDEX ON t (id) WHERE name = current_user
?CREATE INDEX ON t (gen_random_uuid())
?CREATE INDEX ON t (id) WHERE id IN (SELECT 1)
?CREATE INDEX ON t (sum(id))
?CREATE INDEX ON t (generate_series(1, id))
?CREATE INDEX ON t (id) WHERE id
?CREATE INDEX ON t (lower(nope))

-- conflict targets
CREATE TABLE t (id int PRIMARY KEY, name text, state text, n int DEFAULT 0)
CREATE UNIQUE INDEX ON t (lower(name)) WHERE state = 'open'
CREATE UNIQUE INDEX by_name ON t (name) WHERE state IN ('held', 'void')
INSERT INTO t VALUES (1, 'a', 'open'), (2, 'a', 'held')
INSERT INTO t VALUES (3, 'A', 'open') ON CONFLICT (lower(name)) WHERE state = 'open' DO UPDATE SET n = t.n + 1 WHERE t.n < 5 RETURNING *
INSERT INTO t AS x SELECT 3, 'A', 'open' ON CONFLICT ((lower(x.name))) WHERE n > 0 AND state = 'open' DO NOTHING
INSERT INTO t VALUES (3, 'A', 'done') ON CONFLICT (lower(name)) WHERE state = 'open' DO UPDATE SET n = 9 RETURNING *
INSERT INTO t VALUES (4, 'a', 'void') ON CONFLICT (name) WHERE state = 'held' DO UPDATE SET state = 'done' RETURNING *
INSERT INTO t VALUES (5, 'A', 'open'), (6, 'b', 'open'), (7, 'B', 'open'), (8, NULL, 'open') ON CONFLICT DO NOTHING RETURNING id
INSERT INTO t VALUES (1) ON CONFLICT (id) WHERE n > 0 DO NOTHING
?INSERT INTO t VALUES (9, 'b', 'open'), (10, 'B', 'open') ON CONFLICT (lower(name)) WHERE state = 'open' DO UPDATE SET n = 1
?INSERT INTO t VALUES (9, 'b', 'open') ON CONFLICT (name) WHERE state = 'held' DO NOTHING
?INSERT INTO t VALUES (9) ON CONFLICT (lower(name)) DO NOTHING
?INSERT INTO t VALUES (9) ON CONFLICT (name) DO NOTHING
?INSERT INTO t VALUES (9) ON CONFLICT (name) WHERE state = 'open' DO NOTHING
?INSERT INTO t VALUES (9) ON CONFLICT (upper(name)) WHERE state = 'open' DO NOTHING
?INSERT INTO t VALUES (9) ON CONFLICT ON CONSTRAINT by_name DO NOTHING
GRANT INSERT, SELECT (name) ON t TO ann
ann> ?INSERT INTO t VALUES (9, 'b', 'open') ON CONFLICT (lower(name)) WHERE state = 'open' DO NOTHING
GRANT SELECT (state) ON t TO ann
ann> INSERT INTO t VALUES (9, 'b', 'open') ON CONFLICT (lower(name)) WHERE state = 'open' DO NOTHING
SELECT * FROM t

-- indexes through changes of their table
CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2)
CREATE TABLE t (gone int, id int PRIMARY KEY, name varchar(5), n int REFERENCES parent ON DELETE SET NULL)
CREATE VIEW v AS SELECT id, name, n FROM t
INSERT INTO t VALUES (0, 1, 'a', 1), (0, 2, 'A', 2)
ALTER TABLE t ADD live bool DEFAULT true
CREATE UNIQUE INDEX orphans ON t (lower(t.name)) WHERE n IS NULL
CREATE UNIQUE INDEX living ON t (name) WHERE live
ALTER TABLE t DROP gone; ALTER TABLE t RENAME name TO "Label"; ALTER TABLE t RENAME live TO name
DELETE FROM parent WHERE id = 1
?DELETE FROM parent WHERE id = 2
SELECT * FROM v WHERE lower(name) = 'a' AND n IS NULL
SELECT * FROM t WHERE "Label" = 'A' AND name
DROP VIEW v; ALTER TABLE t ALTER "Label" TYPE text, ALTER n TYPE bigint; ALTER TABLE t RENAME TO u
?INSERT INTO u VALUES (3, 'A', NULL, false)
ALTER TABLE u DROP n
INSERT INTO u VALUES (3, 'A', false)
SELECT indexname FROM pg_indexes WHERE tablename = 'u'

-- generated columns
CREATE TABLE t (total numeric(6,1) GENERATED ALWAYS AS (n * price) STORED CHECK (total < 100), id int PRIMARY KEY, n int DEFAULT 2, price numeric, name text, folded text NOT NULL GENERATED ALWAYS AS (lower(t.name)) STORED UNIQUE)
INSERT INTO t (id, price, name) VALUES (1, 1.26, 'Ann') RETURNING *
INSERT INTO t VALUES (DEFAULT, 2, NULL, 3, 'Bob', DEFAULT), (DEFAULT, 3, 1, 1, 'Cy', DEFAULT) RETURNING *
?INSERT INTO t VALUES (1, 4, 1, 1, 'x')
?INSERT INTO t OVERRIDING SYSTEM VALUE VALUES (NULL, 4, 1, 1, 'x')
?INSERT INTO t SELECT * FROM t
?INSERT INTO t (id) VALUES (4)
?INSERT INTO t (id, name) VALUES (4, 'ANN')
?UPDATE t SET total = 1
?UPDATE t SET n = n + 100 WHERE id = 1
?UPDATE t SET n = -1000000 WHERE id = 1
UPDATE t SET n = n + 1 WHERE id = 1 RETURNING total
UPDATE t SET n = total, total = DEFAULT WHERE folded = 'ann' RETURNING *
UPDATE t SET folded = DEFAULT RETURNING *
UPDATE t SET price = g FROM generate_series(1, 3) g WHERE id = g RETURNING t.*
INSERT INTO t (id, price, name) VALUES (9, 4, 'ANN') ON CONFLICT (folded) DO UPDATE SET n = excluded.total RETURNING *
GRANT SELECT (id), INSERT (id, name), UPDATE (n) ON t TO ann
ann> UPDATE t SET n = 5 WHERE id = 1
ann> INSERT INTO t (id, name) VALUES (5, 'Di')
ann> ?UPDATE t SET total = DEFAULT
ALTER TABLE t ENABLE ROW LEVEL SECURITY; CREATE POLICY small ON t USING (total < 10)
ann> ?UPDATE t SET n = 50 WHERE id = 1
ann> UPDATE t SET n = 3
ALTER TABLE t RENAME n TO "Count"; UPDATE t SET "Count" = 4 RETURNING *
?ALTER TABLE t ALTER total SET DEFAULT 1
?ALTER TABLE t ALTER total DROP DEFAULT
?ALTER TABLE t ALTER "Count" TYPE bigint
?ALTER TABLE t DROP price
ALTER TABLE t DROP price CASCADE, DROP folded
SELECT * FROM t

-- defining generated columns
?CREATE TABLE t (a int GENERATED ALWAYS AS (a) STORED)
?CREATE TABLE t (a int GENERATED ALWAYS AS (b) STORED, b int GENERATED ALWAYS AS (1) STORED)
?CREATE TABLE t (a int DEFAULT 1 GENERATED ALWAYS AS (1) STORED)
?CREATE TABLE t (a serial GENERATED ALWAYS AS (1) STORED)
?CREATE TABLE t (a int GENERATED ALWAYS AS (1) STORED GENERATED ALWAYS AS (2) STORED)
?CREATE TABLE t (a date GENERATED ALWAYS AS (current_date) STORED)
?CREATE TABLE t (a int GENERATED ALWAYS AS ((SELECT 1)) STORED)
?CREATE TABLE t (b text, a int GENERATED ALWAYS AS (b) STORED)
CREATE TABLE parent (id int PRIMARY KEY); INSERT INTO parent VALUES (1), (2)
?CREATE TABLE t (n int, a int GENERATED ALWAYS AS (1) STORED REFERENCES parent ON DELETE SET NULL)
CREATE TABLE t (n int, id int GENERATED ALWAYS AS (n + 1) STORED PRIMARY KEY, up int DEFAULT 1 REFERENCES parent ON UPDATE CASCADE ON DELETE SET NULL)
ALTER TABLE t ADD twice int GENERATED ALWAYS AS (up * 2) STORED UNIQUE
CREATE TABLE child (id int REFERENCES t ON UPDATE CASCADE)
INSERT INTO t (n, up) VALUES (1, 1), (2, 2); INSERT INTO child VALUES (2)
UPDATE parent SET id = 7 WHERE id = 1; DELETE FROM parent WHERE id = 2; UPDATE t SET n = n + 10 WHERE id = 2
SELECT * FROM t, child
SELECT attname, attgenerated, atthasdef FROM pg_attribute WHERE attrelid = 't'::regclass AND attnum > 0
SELECT column_default::text, is_generated::text, generation_expression::text FROM information_schema.columns WHERE table_name = 't'

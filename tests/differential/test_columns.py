"""Columns of the types that no key can have."""

from pair import Pair

SCRIPT = """
CREATE TABLE wide (id int PRIMARY KEY, r real, f float8 DEFAULT 0.1, t time(3), i interval)
ALTER TABLE wide ADD j json, ADD a int[], ADD s text[]
INSERT INTO wide VALUES (1, 1.1, 'NaN', '24:00', '1 day', '{"b": 1,  "b": 2}', '{1,NULL}', '{"a b",""}')
INSERT INTO wide (id, r, t, i, a) VALUES (2, '-0', '01:02:03.45678', '24 hours', '{}')
INSERT INTO wide (id, r, f) SELECT n, n / 7.0, n / 3.0 FROM generate_series(3, 300) n
UPDATE wide SET f = f + 1, a = a || 7, i = i * 2 WHERE id = 2 RETURNING *
ALTER TABLE wide ADD u uuid[] DEFAULT '{}', ADD z timestamptz[] DEFAULT '{2026-03-03 14:05+01}'
SELECT * FROM wide
SELECT id FROM wide WHERE r = 0 OR f > 99.5 OR 1 = ANY (a) OR t < '02:00' OR j::jsonb ->> 'b' = '2'
SELECT count(DISTINCT i), sum(i), min(t), max(r), sum(f) FILTER (WHERE id > 1) FROM wide
SELECT id FROM wide ORDER BY f DESC, id LIMIT 3
ALTER TABLE wide ALTER r TYPE float8, ALTER a TYPE text, ALTER t TYPE time
SELECT id, r, a, t FROM wide
INSERT INTO wide (id, j) VALUES (0, '{')
SELECT column_name::text, data_type::text FROM information_schema.columns WHERE table_name = 'wide'
DROP TABLE wide
"""


def test_they_hold_what_postgresql_holds(pair: Pair) -> None:
    for sql in SCRIPT.strip().splitlines():
        pair.compare(sql)

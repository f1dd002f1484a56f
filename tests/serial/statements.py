"""A random schema with constraints and a policy, and statements that collide on it."""

from random import Random

SMALL = """
UPDATE t SET a = a + {d} WHERE id = {i}
UPDATE t SET a = a + {d} WHERE id = {i} RETURNING a, b, s
UPDATE t SET b = {s} WHERE id = {i}
UPDATE t SET b = {s} WHERE id = {i} RETURNING a * 2, m
UPDATE t SET a = a - {s} WHERE id = {i} AND a >= {s}
UPDATE t SET m = m + 0.{s}5 WHERE id = {i} AND m < 50 RETURNING m
UPDATE t SET a = b, b = abs(a) % 9 WHERE id = {i}
UPDATE t SET a = NULL WHERE id = {i}
UPDATE t SET a = coalesce(a, 0) + 1, m = 1 WHERE id = {i}
UPDATE t SET u = {u} WHERE id = {i}
UPDATE t SET p = {p} WHERE id = {i}
UPDATE t SET id = {j} WHERE id = {i}
DELETE FROM t WHERE id = {i}
DELETE FROM t WHERE id = {i} AND a > 3 RETURNING a
INSERT INTO t (id, p, a, b, u) VALUES ({i}, {p}, {d}, {s}, {u}) ON CONFLICT DO NOTHING
INSERT INTO t (id, p, a, b) VALUES ({i}, {p}, {d}, {s}) ON CONFLICT (id) DO UPDATE SET a = t.a + excluded.a WHERE t.b <> excluded.b RETURNING a
UPDATE t SET a = a + 1 WHERE u = {u}
UPDATE t SET a = a + {d} WHERE id IN ({i}, {j})
UPDATE t SET b = (SELECT f FROM p WHERE id = {p}) WHERE id = {i}
UPDATE p SET f = {k} WHERE id = {p}
UPDATE p SET cap = cap + {d} WHERE id = {p}
UPDATE p SET code = {q} + {k} * 10 WHERE id = {p}
UPDATE p SET id = {q} WHERE id = {p}
DELETE FROM p WHERE id = {p} AND f = 0 AND cap % 4 = 0
INSERT INTO p VALUES ({p}, {q}, 1, 20) ON CONFLICT DO NOTHING
INSERT INTO o VALUES ({j}, {i}, NULL, {d}) ON CONFLICT (id) DO UPDATE SET t = excluded.t
UPDATE o SET code = {q} WHERE id = {i}
DELETE FROM o WHERE id = {i}
UPDATE o SET v = v + {d} WHERE id = {i}
INSERT INTO z VALUES ({i}, {d}) ON CONFLICT (id) DO UPDATE SET v = z.v + 1
DELETE FROM z WHERE id = {i}
INSERT INTO bag VALUES ({s}, {d})
UPDATE staff SET k = {k} WHERE who = 'shop'
SELECT id, a, b FROM t WHERE id = {i}
SELECT a FROM t WHERE id = {i} FOR UPDATE
""".strip().splitlines()
LARGE = """
UPDATE t SET a = (a * 3 + 1) % 23 WHERE b = {s}
UPDATE t SET b = (b + 1) % 8 WHERE a > {s}
UPDATE t SET b = (b + 1) % 8 WHERE b BETWEEN {k} AND {s}
UPDATE t SET m = (m + a) % 40 WHERE p = {p}
UPDATE t SET a = (a + p.f) % 19 FROM p WHERE p.id = t.p AND p.cap > 10
UPDATE t SET a = z.v % 17 FROM z WHERE z.id = t.id
UPDATE t SET a = (SELECT count(*) FROM o WHERE o.t = t.id) WHERE b = {s}
UPDATE t SET p = {q} WHERE p = {p} AND b < {s}
UPDATE t SET p = {p} WHERE p IS NULL
UPDATE t SET u = u + 1 WHERE a = {s}
UPDATE t SET b = {s} WHERE NOT EXISTS (SELECT 1 FROM z WHERE z.id = t.id) AND a = {k}
UPDATE t SET a = {d} WHERE s = {s}
UPDATE t SET m = {s} WHERE a + b = {s}
UPDATE t SET m = {s} WHERE b IN (SELECT f FROM p)
DELETE FROM t WHERE a = {s} AND b = {k}
DELETE FROM t USING p WHERE p.id = t.p AND p.f = 0 AND t.b = {s} AND t.a < 2
DELETE FROM o WHERE NOT EXISTS (SELECT 1 FROM t WHERE t.id = o.t AND t.a > 0)
DELETE FROM o WHERE t = {i}
DELETE FROM z
DELETE FROM z WHERE v % 3 = {k}
DELETE FROM bag WHERE x = {s}
UPDATE bag SET v = v + 1 WHERE x < {s}
DELETE FROM z;INSERT INTO z SELECT id, a + b FROM t WHERE b < {s}
DELETE FROM z;INSERT INTO z SELECT id, f FROM w WHERE a = {s}
INSERT INTO z SELECT id, a FROM t WHERE b = {s} AND id NOT IN (SELECT id FROM z)
DELETE FROM z;INSERT INTO z SELECT b, sum(a) FROM t WHERE b IS NOT NULL GROUP BY b
DELETE FROM z;INSERT INTO z SELECT id, a FROM t ORDER BY a, id LIMIT 3
DELETE FROM z;INSERT INTO z SELECT p.id, (SELECT sum(a) FROM t WHERE t.p = p.id) FROM p
DELETE FROM z;INSERT INTO z SELECT t.id, cap FROM p JOIN t ON t.p = p.id WHERE t.b = {s}
DELETE FROM z;INSERT INTO z SELECT id, a FROM t WHERE b = {s} AND a < 2;DELETE FROM t WHERE b = {s} AND a < 2
DELETE FROM o;INSERT INTO o SELECT id, id, NULL, a FROM t WHERE b = {s} AND a > 4
INSERT INTO t (id, p, a, b) SELECT n, NULL, n % 9, n % 7 FROM generate_series(0, {rows}) n ON CONFLICT DO NOTHING
UPDATE p SET cap = (SELECT count(*) FROM t WHERE t.p = p.id AND a > 2)
UPDATE p SET f = (f + 1) % 3 WHERE cap > {s}
UPDATE o SET v = t.a FROM t WHERE t.id = o.t
UPDATE z SET v = (v + w.f) % 99 FROM w WHERE w.id = z.id
SELECT count(*), sum(a) FROM t WHERE b = {s}
SELECT max(a) FROM t WHERE p = {p}
SELECT id FROM t WHERE a > {s} ORDER BY id DESC LIMIT 2
SELECT min(u) FROM t WHERE b > 3
SELECT count(*) FROM t
SELECT count(f) FROM w WHERE b = {s}
SELECT EXISTS (SELECT 1 FROM t WHERE a = {s} AND b = {k})
UPDATE t SET b = {s} WHERE id = (SELECT min(id) FROM t WHERE b = {k}) RETURNING id
""".strip().splitlines()
SCHEMA_CHANGES = """
TRUNCATE z
TRUNCATE bag
TRUNCATE o
ALTER TABLE t ADD COLUMN x INT DEFAULT {s}
ALTER TABLE t DROP COLUMN x
ALTER TABLE t ALTER m SET DEFAULT {s}
ALTER TABLE o ALTER v TYPE NUMERIC(12,1)
ALTER TABLE o ALTER v TYPE BIGINT USING v + 1
ALTER TABLE t ALTER m TYPE NUMERIC(8,3)
ALTER TABLE t ALTER m TYPE NUMERIC(6,2)
ALTER POLICY own ON t USING (b <> {s})
""".strip().splitlines()
SCHEMA = """
CREATE DOMAIN qty AS INT CHECK (VALUE BETWEEN -400 AND 400);
CREATE TABLE p (id INT PRIMARY KEY, code INT UNIQUE, f INT NOT NULL DEFAULT 1, cap INT CHECK (cap >= 0));
CREATE TABLE t (id INT PRIMARY KEY, p INT REFERENCES p ON DELETE {0} ON UPDATE {1} {timing}, a qty,
    b INT, u INT, m NUMERIC(6,2) DEFAULT 1, s INT GENERATED ALWAYS AS ({formula}) STORED {check});
CREATE UNIQUE INDEX ON t {index};
CREATE TABLE o (id INT PRIMARY KEY,
    t INT REFERENCES t ON DELETE {2} ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
    code INT REFERENCES p (code) ON UPDATE CASCADE ON DELETE SET NULL, v INT);
CREATE TABLE z (id INT PRIMARY KEY, v BIGINT);
CREATE TABLE bag (x INT, v INT);
CREATE TABLE staff (who TEXT PRIMARY KEY, k INT);
INSERT INTO staff VALUES ('shop', 0);
CREATE VIEW w AS SELECT t.id, t.a, t.b, p.f FROM t LEFT JOIN p ON p.id = t.p;
INSERT INTO p SELECT n, n, 1, 50 FROM generate_series(0, {parents}) n;
INSERT INTO t (id, p, a, b, u)
    SELECT n, n % {parents}, n % 9, n % 7, n * 20 FROM generate_series(0, {rows}) n;
CREATE ROLE shop LOGIN PASSWORD 'pw';
GRANT ALL ON p, t, o, z, bag, staff TO shop;
GRANT SELECT ON w TO shop;
ALTER TABLE t ENABLE ROW LEVEL SECURITY;
CREATE POLICY own ON t USING ({policy})
"""
POLICIES = [
    "b % 3 <> (SELECT k FROM staff WHERE who = current_user)",
    "a < 12",
    "EXISTS (SELECT 1 FROM p WHERE p.id = t.p AND f <> 2)",
]
INDEXES = ["t (b)", "t (p)", "t ((a + b))", "t (a) WHERE b > 3", "o (t)", "t (s)"]
#: Those that no change of schema drops.
COLUMNS = {
    "p": "id, code, f, cap",
    "t": "id, p, a, b, u, m, s",
    "o": "id, t, code, v",
    "z": "id, v",
    "bag": "x, v",
}


class Workload:
    """A seed takes only some of the statements, so that those meet often."""

    def __init__(self, random: Random) -> None:
        choice = random.choice
        self.rows, self.parents = choice([12, 40, 300, 2500]), choice([4, 12])
        self.schema = SCHEMA.format(
            *random.choices(["CASCADE", "SET NULL", "NO ACTION"], k=3),
            timing=choice(["", "DEFERRABLE INITIALLY DEFERRED"]),
            formula=choice(["a + b", "b * 2", "u + 1"]),
            check=choice(["", ", CHECK (a + b < 300)"]),
            index=choice(["(u)", "(u) WHERE b > 3", "((u + b))", "(u, p) WHERE a > 0"]),
            policy=choice(POLICIES),
            rows=self.rows,
            parents=self.parents,
        ).split(";")
        self.small = random.sample(SMALL, choice([8, 16, len(SMALL)]))
        refills = [it for it in LARGE if "generate_series" in it]
        self.large = random.sample(LARGE, choice([5, 14, len(LARGE)])) + refills
        self.changes = random.sample(SCHEMA_CHANGES, choice([0, 0, 4, len(SCHEMA_CHANGES)]))

    def transaction(self, random: Random, may_alter: bool, is_bulk: bool) -> list[str]:
        below, texts = random.randrange, []
        for _ in range(random.choice([1, 1, 2, 3, 4])):
            forms = self.large if is_bulk and random.random() < 0.7 else self.small
            if may_alter and self.changes and random.random() < 0.1:
                forms = self.changes
            text = random.choice(forms).format(
                **{key: below(6 if random.random() < 0.6 else self.rows + 3) for key in "ij"},
                **{parent: below(self.parents + 2) for parent in "pq"},
                d=random.randint(-6, 7),
                s=below(8),
                k=below(3),
                u=below(6) * 20 + below(2),
                rows=self.rows,
            )
            texts += text.split(";")
        return texts


def index_change(random: Random) -> str:
    """No result may depend on it, so it is not run again."""
    number = random.randrange(len(INDEXES))
    create = f"CREATE INDEX i{number} ON {INDEXES[number]}"
    return random.choice([f"DROP INDEX i{number}", create, create])

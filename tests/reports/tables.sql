-- A regulator's tables. Each is followed by the query that makes its row number n, of :fills fills in all.

-- pharmacy: 3000
CREATE TABLE pharmacy (pharmacy INT PRIMARY KEY, region INT NOT NULL, chain TEXT, opened DATE NOT NULL);
SELECT n, n % 50, nullif('chain ' || n % 40, 'chain 0'), DATE '1990-01-01' + (n * 37 % 9000)::int;

-- drug: 2000
CREATE TABLE drug (drug INT PRIMARY KEY, name TEXT NOT NULL, schedule INT, strength NUMERIC(6, 2) NOT NULL);
SELECT n, 'drug ' || n * 7919 % 10007, nullif(n % 6, 0), 1 + n % 80 * 0.25;

-- patient: fills / 6
CREATE TABLE patient (patient BIGINT PRIMARY KEY, born DATE NOT NULL, region INT, surname TEXT NOT NULL);
SELECT n, DATE '1930-01-01' + (n * 7919 % 32003)::int, nullif(n % 51, 50), 'name ' || n * 2654435761 % 200003;

-- rx: fills / 3
CREATE TABLE rx (rx_id BIGINT PRIMARY KEY, patient BIGINT NOT NULL, drug INT NOT NULL, prescriber INT, written DATE NOT NULL, status TEXT NOT NULL);
SELECT n, n * 2654435761 % 4294967291 % (:fills / 6), n * 48271 % 1000003 % 2000, nullif(n * 69621 % 100003, 7),
  DATE '2019-01-01' + (n * 2555 / (:fills / 3))::int, CASE n % 20 WHEN 0 THEN 'cancelled' ELSE 'active' END;

-- fill: fills
CREATE TABLE fill (fill_id BIGINT PRIMARY KEY, rx_id BIGINT NOT NULL, patient BIGINT NOT NULL, pharmacy INT NOT NULL, drug INT NOT NULL,
  qty NUMERIC(8, 2) NOT NULL, price FLOAT8 NOT NULL, at TIMESTAMPTZ NOT NULL);
SELECT n, n * 2246822519 % 4294967291 % (:fills / 3), n * 2246822519 % 4294967291 % (:fills / 3) * 2654435761 % 4294967291 % (:fills / 6),
  n * 40503 % 65521 % 3000, n * 2246822519 % 4294967291 % (:fills / 3) * 48271 % 1000003 % 2000,
  1 + n * 31 % 359 * 0.5, n * 17 % 4001 * 0.25, TIMESTAMPTZ '2019-01-01 00:00+00' + n * 220752000 / :fills * INTERVAL '1 second';

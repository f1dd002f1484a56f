-- Reports of many shapes, to find plans that fall off a cliff.

-- key-in-or
SELECT count(*), sum(qty) FROM fill f, rx r
WHERE (f.rx_id = r.rx_id AND r.status = 'cancelled' AND qty > 170) OR (r.rx_id = f.rx_id AND r.drug < 20 AND qty < 10);

-- or-of-keys
SELECT count(*) FROM pharmacy p JOIN rx r ON r.rx_id = p.pharmacy OR r.patient = p.pharmacy WHERE p.region = 3;

-- not-distinct
SELECT count(*) FROM patient a JOIN pharmacy p ON a.region IS NOT DISTINCT FROM nullif(p.pharmacy, 7) WHERE a.patient < 20000;

-- date-interval
SELECT count(*), min(patient) FROM rx WHERE written >= DATE '2022-03-01' AND written < DATE '2022-03-01' + INTERVAL '1 day';

-- date-timestamptz
SELECT count(*), min(patient) FROM rx WHERE written > TIMESTAMPTZ '2025-12-28 12:00+00';

-- key-numeric
SELECT count(*), sum(qty) FROM fill WHERE fill_id BETWEEN 1000.5 AND 2000.0;

-- with-twice
WITH sold AS (SELECT pharmacy, sum(qty) AS total FROM fill GROUP BY 1) SELECT * FROM sold WHERE total = (SELECT max(total) FROM sold);

-- with-self-join
WITH monthly AS (SELECT drug, date_trunc('month', at) AS month, count(*) AS fills FROM fill GROUP BY 1, 2)
SELECT count(*) FROM monthly a JOIN monthly b ON a.drug = b.drug AND b.month = a.month + INTERVAL '1 month'
  JOIN monthly c ON c.drug = a.drug AND c.month = a.month + INTERVAL '1 year' WHERE b.fills > a.fills AND c.fills > b.fills;

-- correlated-max
SELECT count(*) FROM rx a WHERE drug < 100 AND written = (SELECT max(written) FROM rx b WHERE b.patient = a.patient);

-- correlated-no-index
SELECT pharmacy, (SELECT sum(qty) FROM fill f WHERE f.pharmacy = p.pharmacy) FROM pharmacy p WHERE pharmacy < 12;

-- not-in
SELECT count(*) FROM patient WHERE patient NOT IN (SELECT patient FROM rx WHERE drug < 200);

-- in-or
SELECT count(*) FROM rx WHERE drug = 5 OR rx_id IN (SELECT rx_id FROM fill WHERE qty > 175);

-- exists-or
SELECT count(*) FROM rx r WHERE drug = 5 OR EXISTS (SELECT FROM fill f WHERE f.rx_id = r.rx_id AND qty > 175);

-- exists-in-case
SELECT sum(CASE WHEN EXISTS (SELECT FROM fill f WHERE f.patient = p.patient AND f.drug = 9) THEN 1 ELSE 0 END) FROM patient p;

-- in-having
SELECT count(*), sum(qty) FROM fill WHERE patient IN (SELECT patient FROM fill GROUP BY 1 HAVING sum(qty) > 1000);

-- two-pharmacies
SELECT count(DISTINCT a.patient) FROM fill a JOIN fill b ON a.patient = b.patient AND a.pharmacy <> b.pharmacy
  AND b.at BETWEEN a.at AND a.at + INTERVAL '300 days' WHERE a.drug < 100;

-- full-join
SELECT count(*), count(a.patient), count(b.patient)
FROM (SELECT patient FROM rx WHERE drug < 500) a FULL JOIN (SELECT patient FROM fill WHERE pharmacy < 300) b USING (patient);

-- left-is-null
SELECT count(*) FROM rx LEFT JOIN fill USING (rx_id) WHERE fill_id IS NULL;

-- small-left-large
SELECT p.pharmacy, count(fill_id) FROM pharmacy p LEFT JOIN fill f USING (pharmacy) WHERE region = 7 GROUP BY 1;

-- small-exists-large
SELECT count(*) FROM drug d WHERE EXISTS (SELECT FROM fill f WHERE f.drug = d.drug AND price > 10);

-- star
SELECT p.region, schedule, extract(year FROM born)::int / 10, sum(qty * strength)
FROM fill f JOIN pharmacy p USING (pharmacy) JOIN drug USING (drug) JOIN patient a USING (patient) WHERE chain = 'chain 3' GROUP BY 1, 2, 3;

-- calendar
SELECT day, count(rx_id) FROM generate_series(TIMESTAMP '2022-01-01', TIMESTAMP '2022-03-31', INTERVAL '1 day') day
  LEFT JOIN rx ON written >= day AND written < day + INTERVAL '7 days' GROUP BY 1;

-- lateral-latest
SELECT count(*), max(l.written) FROM patient p,
  LATERAL (SELECT written FROM rx WHERE rx.patient = p.patient ORDER BY written DESC LIMIT 1) l WHERE region = 4;

-- distinct-on
SELECT sum(qty) FROM (SELECT DISTINCT ON (patient) qty FROM fill ORDER BY patient, fill_id DESC) latest;

-- top-of-each
SELECT * FROM (SELECT pharmacy, fill_id, row_number() OVER (PARTITION BY pharmacy ORDER BY price DESC, fill_id) AS place FROM fill) r WHERE place <= 3;

-- running-total
SELECT max(total) FROM (SELECT sum(qty) OVER (ORDER BY fill_id ROWS 100 PRECEDING) AS total FROM fill) r;

-- first-page-of-window
SELECT fill_id, sum(qty) OVER (ORDER BY fill_id) FROM fill ORDER BY fill_id LIMIT 100;

-- first-page-of-groups
SELECT patient, count(*) FROM rx GROUP BY 1 ORDER BY 1 LIMIT 100;

-- first-page-of-join
SELECT fill_id, status, surname FROM fill JOIN rx USING (rx_id) JOIN patient p ON p.patient = rx.patient ORDER BY fill_id DESC LIMIT 100;

-- any-page-of-join
SELECT count(*) FROM (SELECT * FROM rx JOIN fill USING (rx_id) LIMIT 100) page;

-- deep-page
SELECT * FROM rx ORDER BY written, rx_id OFFSET 50000 LIMIT 100;

-- several-distinct
SELECT drug, count(DISTINCT patient), count(DISTINCT pharmacy) FROM fill GROUP BY 1;

-- few-distinct
SELECT DISTINCT drug, qty > 90 FROM fill;

-- except
SELECT count(*) FROM (SELECT patient FROM rx EXCEPT SELECT patient FROM fill) e;

-- union-filtered
SELECT count(*) FROM (SELECT rx_id AS id, patient FROM rx UNION ALL SELECT fill_id, patient FROM fill) u JOIN drug ON id = drug;

-- by-text
SELECT upper(surname), count(*) FROM patient WHERE surname LIKE '%77%' GROUP BY 1;

-- lists
SELECT prescriber, string_agg(drug::text, ',' ORDER BY rx_id) FROM rx GROUP BY 1;

-- pivot
SELECT to_char(at, 'YYYY-MM'), count(*) FILTER (WHERE qty > 100), sum(CASE WHEN drug < 100 THEN price END) FROM fill GROUP BY 1;

-- recursive
WITH RECURSIVE chain(id, depth) AS (SELECT rx_id, 0 FROM rx WHERE rx_id < 1000 UNION ALL SELECT patient, depth + 1 FROM chain JOIN rx ON rx_id = id WHERE depth < 20)
SELECT count(*), sum(id) FROM chain;

-- grouped-view-join
SELECT surname, n FROM patient JOIN (SELECT patient, count(*) AS n FROM rx GROUP BY 1) c USING (patient) WHERE born = DATE '1970-01-01';

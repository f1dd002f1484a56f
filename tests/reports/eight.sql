-- Eight reports on every fill. One that ends in an ORDER BY must give its rows in the same order.

-- by-patient
SELECT patient, count(*), sum(qty), min(at), max(at) FROM fill GROUP BY patient;

-- extract
SELECT patient, fill_id, drug, qty FROM fill ORDER BY patient, fill_id;

-- join
SELECT rx_id, prescriber, pharmacy, qty FROM rx JOIN fill USING (rx_id);

-- join-by-year
SELECT extract(year FROM at), count(prescriber), sum(qty) FROM rx JOIN fill USING (rx_id) GROUP BY 1;

-- lag
SELECT count(*) FROM (SELECT at - lag(at) OVER (PARTITION BY patient ORDER BY at) AS gap FROM fill) gaps WHERE gap < INTERVAL '200 days';

-- distinct
SELECT count(DISTINCT patient) FROM fill;

-- float-average
SELECT pharmacy, avg(price) FROM fill GROUP BY pharmacy;

-- never-filled
SELECT rx_id, patient FROM rx WHERE NOT EXISTS (SELECT FROM fill WHERE fill.rx_id = rx.rx_id);

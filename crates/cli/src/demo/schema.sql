CREATE TABLE IF NOT EXISTS prescriptions (
  rx_id TEXT PRIMARY KEY, patient_id BIGINT NOT NULL, pharmacy_id INTEGER NOT NULL,
  prescriber TEXT NOT NULL, drug TEXT NOT NULL, quantity NUMERIC(8,2) NOT NULL,
  fills INTEGER NOT NULL, status TEXT NOT NULL, directions TEXT, written_at TIMESTAMPTZ NOT NULL);
CREATE INDEX IF NOT EXISTS prescriptions_patient_id_idx ON prescriptions (patient_id);
CREATE TABLE IF NOT EXISTS dispensings (
  rx_id TEXT, dispensing_id BIGINT, pharmacy_id INTEGER NOT NULL, pharmacist TEXT NOT NULL,
  lot TEXT, quantity NUMERIC(8,2) NOT NULL, dispensed_at TIMESTAMPTZ NOT NULL,
  PRIMARY KEY (rx_id, dispensing_id));

CREATE TABLE rx (
  rx_id TEXT PRIMARY KEY,
  drug VARCHAR(40) NOT NULL,
  quantity NUMERIC(8,2),
  fills INTEGER NOT NULL DEFAULT 0 CHECK (fills >= 0)
);
CREATE TABLE fill (
  id BIGINT GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  rx_id TEXT NOT NULL REFERENCES rx ON DELETE CASCADE,
  handed_out TIMESTAMPTZ DEFAULT now(),
  "Note" JSONB,
  UNIQUE (rx_id, handed_out)
);
CREATE INDEX fill_time ON fill (handed_out DESC, id);
CREATE VIEW refilled AS SELECT rx_id, fills FROM rx WHERE fills > 1;

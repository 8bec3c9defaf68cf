-- What the earlier builds were given, before each was killed. Their folders are in folders/.
CREATE ROLE books LOGIN;
CREATE SCHEMA ledger;
GRANT USAGE ON SCHEMA ledger TO books;
CREATE TYPE ledger.state AS ENUM ('open', 'shut');
CREATE DOMAIN ledger.code AS text CHECK (VALUE ~ '^[a-zé]+[0-9]+$');
CREATE TABLE ledger.accounts (
  id bigserial PRIMARY KEY, name ledger.code UNIQUE, state ledger.state DEFAULT 'open', balance numeric(12, 2) CHECK (balance >= 0),
  letters text GENERATED ALWAYS AS (regexp_replace(name, '[0-9]', '', 'g')) STORED
);
CREATE TABLE ledger.entries (account bigint REFERENCES ledger.accounts, at timestamptz, details jsonb, PRIMARY KEY (account, at))
  PARTITION BY RANGE (at);
CREATE TABLE ledger.january PARTITION OF ledger.entries FOR VALUES FROM ('2026-01-01 00:00Z') TO ('2026-02-01 00:00Z');
CREATE TABLE ledger.later PARTITION OF ledger.entries DEFAULT;
CREATE UNIQUE INDEX by_number ON ledger.accounts (regexp_replace(name, '\D', '', 'g'));
CREATE VIEW ledger.total AS SELECT sum(balance) FROM ledger.accounts;
GRANT SELECT ON ledger.total TO books;
INSERT INTO ledger.accounts (name, balance) SELECT 'rené' || i, i FROM generate_series(1, 50) i;
INSERT INTO ledger.entries SELECT i, timestamptz '2026-01-01 00:00Z' + i * interval '1 day', jsonb_build_object('n', i) FROM generate_series(1, 50) i;
BEGIN;
SET LOCAL regionfast.idempotency_key = 'paid';
UPDATE ledger.accounts SET balance = balance + 0.5, state = 'shut' WHERE id = 7;
COMMIT;

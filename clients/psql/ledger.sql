-- A ledger with most kinds of object, for psql to describe and pg_dump to dump.
CREATE SCHEMA audit;
CREATE TYPE kind AS ENUM ('person', 'merchant');
CREATE TABLE accounts (
  id bigserial PRIMARY KEY,
  dropped int,
  name varchar(40) NOT NULL UNIQUE,
  kind kind DEFAULT 'person',
  balance numeric(12,2) NOT NULL DEFAULT 0,
  overdraft numeric(12,2) NOT NULL DEFAULT 0 CHECK (overdraft <= balance),
  tags text[]
);
ALTER TABLE accounts DROP dropped;
CREATE TABLE entries (
  id bigint GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
  account bigint NOT NULL REFERENCES accounts ON DELETE CASCADE,
  at timestamptz DEFAULT now(),
  amount bigint CHECK (amount <> 0),
  "order" jsonb
);
CREATE INDEX recent ON entries (account, at DESC) WHERE amount > 100;
CREATE TABLE audit.notes (note text DEFAULT 'none');
CREATE VIEW totals AS SELECT account, sum(amount) AS total FROM entries GROUP BY account;
COMMENT ON TABLE accounts IS 'who has money';
COMMENT ON COLUMN accounts.name IS 'as on the card';
INSERT INTO accounts (name, kind, balance, tags) VALUES ('ann', 'person', 10.50, '{a,"b c"}'), ('shop', 'merchant', 0, NULL);
INSERT INTO entries (account, at, amount, "order") VALUES (1, '2024-01-01Z', -5, '{"n": 1}'), (2, '2024-01-01Z', 5, NULL);
INSERT INTO audit.notes VALUES (E'two\nlines');

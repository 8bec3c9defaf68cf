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
CREATE DOMAIN audit.cents AS bigint NOT NULL DEFAULT 0 CHECK (VALUE <> 13);
CREATE DOMAIN audit.a_fee AS audit.cents;
CREATE TYPE leg AS (account bigint, amount numeric(12,2));
CREATE FUNCTION doubled(n bigint, by int DEFAULT 2) RETURNS bigint LANGUAGE sql IMMUTABLE STRICT AS 'SELECT n * by';
CREATE TABLE audit.fees (fee audit.a_fee CHECK (doubled(fee) < 100), payer kind CHECK (payer <> 'merchant'::kind));
CREATE FUNCTION richest(OUT who text, OUT balance numeric) LANGUAGE sql STABLE AS 'SELECT name, balance FROM accounts ORDER BY 2 DESC';
CREATE FUNCTION holders(legs leg[]) RETURNS SETOF accounts LANGUAGE plpgsql SECURITY DEFINER SET search_path = public, pg_temp AS $$
BEGIN RETURN QUERY SELECT a.* FROM accounts a JOIN unnest(legs) l ON l.account = a.id; END $$;
CREATE PROCEDURE charge(fee audit.cents) LANGUAGE sql AS 'INSERT INTO audit.fees VALUES (fee)';
CREATE FUNCTION audit.note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN INSERT INTO audit.notes VALUES (TG_OP || TG_ARGV[0]); RETURN NULL; END $$;
CREATE TRIGGER noted AFTER INSERT OR UPDATE OF amount ON entries FOR EACH ROW WHEN (NEW.amount <> 0) EXECUTE FUNCTION audit.note('!');
CREATE CONSTRAINT TRIGGER late AFTER DELETE ON entries DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION audit.note('?');
COMMENT ON FUNCTION richest IS 'who has most';
COMMENT ON CONSTRAINT accounts_name_key ON accounts IS 'one each';
COMMENT ON TABLE accounts IS 'who has money';
COMMENT ON COLUMN accounts.name IS 'as on the card';
INSERT INTO accounts (name, kind, balance, tags) VALUES ('ann', 'person', 10.50, '{a,"b c"}'), ('shop', 'merchant', 0, NULL);
INSERT INTO entries (account, at, amount, "order") VALUES (1, '2024-01-01Z', -5, '{"n": 1}'), (2, '2024-01-01Z', 5, NULL);
INSERT INTO audit.notes VALUES (E'two\nlines');

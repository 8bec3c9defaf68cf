-- Every kind of dependency, with names chosen so that pg_dump's own order, by kind and then by name, is wrong.
CREATE SCHEMA z;

-- A function that takes a table's rows brings the table forward, ahead of all that the table needs.
CREATE TYPE z.mood AS ENUM ('calm', 'cross');
CREATE TYPE z.only_cast AS ENUM ('x');
CREATE SEQUENCE z.numbers;
CREATE SEQUENCE z.in_expression;
CREATE FUNCTION z.new_id() RETURNS text LANGUAGE sql AS $$SELECT 'x'$$;
CREATE FUNCTION z.positive(n int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT n > 0';
CREATE FUNCTION z.twice(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n * 2';
CREATE FUNCTION z.small(n int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT n < 100';
CREATE FUNCTION z.seven() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 7';
CREATE DOMAIN z.size AS int DEFAULT z.seven() CHECK (z.small(VALUE));
CREATE DOMAIN a_size AS z.size;
CREATE DOMAIN a_number AS bigint DEFAULT nextval('z.numbers');
CREATE TABLE accounts (
  id text PRIMARY KEY DEFAULT z.new_id(),
  n int CHECK (z.positive(n)),
  doubled int GENERATED ALWAYS AS (z.twice(n)) STORED,
  size a_size,
  number a_number,
  moods z.mood[] DEFAULT '{calm}',
  label text DEFAULT 'x'::z.only_cast::text,
  code text DEFAULT 'c' || nextval('z.in_expression'),
  counted serial,
  identified int GENERATED ALWAYS AS IDENTITY
);
CREATE FUNCTION a_check(a accounts) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT a.n > 0';
CREATE INDEX by_twice ON accounts (z.twice(n)) WHERE z.positive(n);
INSERT INTO accounts (n) VALUES (1);

-- Types in signatures, and a parameter's default.
CREATE TYPE a_pair AS (mood z.mood, moods z.mood[]);
CREATE FUNCTION z.eight() RETURNS int LANGUAGE sql AS 'SELECT 8';
CREATE FUNCTION a_signature(pairs a_pair[], n int DEFAULT z.eight()) RETURNS int LANGUAGE sql AS 'SELECT n';

-- A standard body means the same under the empty search path with which a dump loads its rows.
CREATE FUNCTION plus_one(n int) RETURNS int IMMUTABLE RETURN n + 1;
CREATE FUNCTION plus_two(n int) RETURNS int IMMUTABLE RETURN plus_one(plus_one(n::a_size));
CREATE TABLE standard (n int CHECK (plus_two(n) > 2));
INSERT INTO standard VALUES (1);

-- Circles: a table or a domain needs a function that needs it.
CREATE TABLE hoop (id int PRIMARY KEY, n int);
CREATE FUNCTION first_of(c hoop DEFAULT NULL) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 5';
ALTER TABLE hoop ALTER n SET DEFAULT first_of(), ADD CONSTRAINT round CHECK (n >= first_of());
INSERT INTO hoop VALUES (1);
CREATE DOMAIN ring AS int;
CREATE TABLE ringed (n ring);
-- The function names the table, and not its row type: PostgreSQL 15.20 would refuse to alter the domain.
CREATE FUNCTION in_ring(n int, other regclass DEFAULT 'public.ringed') RETURNS bool LANGUAGE sql IMMUTABLE
  AS 'SELECT n <> 3';
ALTER DOMAIN ring ADD CHECK (in_ring(VALUE));

-- Views: on a primary key, on functions and types, on each other, and in a function's signature.
CREATE TABLE charges (id int PRIMARY KEY, name text);
INSERT INTO charges VALUES (1, 'one');
CREATE VIEW grouped AS SELECT id, name FROM charges GROUP BY id;
CREATE VIEW above_grouped AS SELECT name FROM grouped;
CREATE FUNCTION all_grouped() RETURNS SETOF grouped LANGUAGE sql AS 'TABLE public.grouped';
CREATE FUNCTION z.nine() RETURNS int LANGUAGE sql AS 'SELECT 9';
CREATE SEQUENCE z.in_view;
CREATE VIEW calling AS SELECT z.nine(), 'cross'::z.mood AS mood, 4::z.size + 0 AS size, nextval('z.in_view') > 0 AS drawn;
CREATE FUNCTION a_calling() RETURNS SETOF calling LANGUAGE sql AS 'TABLE public.calling';

-- Views whose tables have changed since, and whose columns are named apart from their queries.
CREATE TABLE l (gone int, id int, x int);
CREATE TABLE r (id int, y int);
INSERT INTO l VALUES (0, 1, 2);
INSERT INTO r VALUES (1, 3);
CREATE TABLE u (a int, b int);
INSERT INTO u VALUES (1, 2);
CREATE FUNCTION us() RETURNS SETOF u LANGUAGE sql AS 'TABLE public.u';
CREATE VIEW of_function AS SELECT * FROM us();
CREATE VIEW by_position AS SELECT second, third FROM l t (first, second, third);
CREATE VIEW captured AS SELECT (SELECT x FROM r) AS x FROM l;
CREATE VIEW starred (one, two) AS SELECT * FROM r;
CREATE VIEW sorted (renamed) AS SELECT -id AS negated FROM l UNION SELECT y FROM r ORDER BY negated;
CREATE VIEW listed (a, b) AS VALUES (1, 2);
ALTER TABLE l DROP gone;
CREATE VIEW joined AS SELECT * FROM l NATURAL JOIN r;
ALTER TABLE r ADD x int DEFAULT 9;
ALTER TABLE r RENAME y TO why;
ALTER TABLE u ADD c int DEFAULT 3;
ALTER TABLE u RENAME a TO first;

-- Triggers and foreign keys.
CREATE FUNCTION z.shout() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN new.name := upper(new.name); RETURN new; END';
CREATE TRIGGER shout BEFORE INSERT ON charges FOR EACH ROW WHEN (z.positive(new.id)) EXECUTE FUNCTION z.shout();
CREATE UNIQUE INDEX by_name ON charges (name);
CREATE TABLE a_child (name text REFERENCES charges (name), n int);
INSERT INTO a_child VALUES ('one', 0);
ALTER TABLE a_child ADD CHECK (z.positive(n)) NOT VALID;

-- Owners and privileges.
ALTER TABLE accounts OWNER TO bookkeeper;
REVOKE TRUNCATE ON accounts FROM bookkeeper;
GRANT SELECT, UPDATE ON accounts TO "the app";
GRANT USAGE ON SEQUENCE z.numbers TO "the app";
ALTER SCHEMA z OWNER TO bookkeeper;
ALTER TYPE z.mood OWNER TO bookkeeper;
ALTER TYPE a_pair OWNER TO bookkeeper;
ALTER DOMAIN a_size OWNER TO bookkeeper;
CREATE VIEW guarded WITH (security_barrier) AS SELECT id FROM accounts WHERE n > 1;
ALTER VIEW guarded OWNER TO bookkeeper;
ALTER VIEW grouped SET (security_invoker = true);
CREATE FUNCTION whoami() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user::text';
ALTER FUNCTION whoami OWNER TO bookkeeper;
REVOKE EXECUTE ON FUNCTION whoami, us FROM PUBLIC;
GRANT EXECUTE ON FUNCTION whoami TO "the app";
CREATE PROCEDURE nobodys(IN n int, OUT m int) LANGUAGE sql AS 'SELECT n';
REVOKE ALL ON PROCEDURE nobodys FROM PUBLIC, admin;
ALTER DEFAULT PRIVILEGES REVOKE EXECUTE ON FUNCTIONS FROM PUBLIC;
ALTER DEFAULT PRIVILEGES FOR ROLE bookkeeper IN SCHEMA z GRANT SELECT ON TABLES TO "the app";

-- Partitions on two levels, with a key, an index and a foreign key that they inherit; a GIN index; bits.
CREATE TABLE merchants (id int PRIMARY KEY, flags bit(4) DEFAULT B'0001', labels jsonb);
CREATE INDEX ON merchants USING gin (labels jsonb_path_ops);
CREATE TABLE receipts (
  id bigserial, day date, merchant int REFERENCES merchants, amount int CHECK (amount > 0), PRIMARY KEY (id, day)
) PARTITION BY RANGE (day);
CREATE INDEX ON receipts (merchant);
CREATE TABLE receipts_old PARTITION OF receipts FOR VALUES FROM (MINVALUE) TO ('2024-01-01') PARTITION BY HASH (id);
CREATE TABLE receipts_old_0 PARTITION OF receipts_old FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE receipts_old_1 PARTITION OF receipts_old FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE receipts_new PARTITION OF receipts DEFAULT;
INSERT INTO merchants (id, labels) VALUES (1, '{"a": 1}');
INSERT INTO receipts (day, merchant, amount) SELECT date '2023-12-25' + i, 1, i FROM generate_series(1, 10) i;

-- An aggregate of one's own, over a polymorphic function.
CREATE FUNCTION later(anyelement, anyelement) RETURNS anyelement LANGUAGE sql STRICT AS 'SELECT greatest($1, $2)';
CREATE AGGREGATE latest(anyelement) (SFUNC = later, STYPE = anyelement);
CREATE VIEW last_receipt AS SELECT latest(day) FROM receipts;

-- Materialized views: one with an index, a view over it, and one without data over that.
CREATE MATERIALIZED VIEW takings AS SELECT merchant, sum(amount) AS total FROM receipts GROUP BY merchant;
CREATE UNIQUE INDEX ON takings (merchant);
CREATE VIEW big_takings AS SELECT * FROM takings WHERE total > 10;
CREATE MATERIALIZED VIEW a_later AS SELECT merchant FROM big_takings WITH NO DATA;

-- Row security, with a policy whose other table has been renamed since.
CREATE TABLE leases (merchant int, tenant name);
CREATE TABLE shops (id int, tenant name);
ALTER TABLE leases ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY;
CREATE POLICY own ON leases TO "the app", bookkeeper USING (tenant = current_user) WITH CHECK (merchant > 0);
CREATE POLICY known ON leases AS RESTRICTIVE FOR SELECT USING (merchant IN (SELECT shops.id FROM shops));
ALTER TABLE shops RENAME TO stores;

-- A composite type that is younger than its table, a foreign key to partitions, and triggers that only some have.
CREATE TABLE invoices (id int PRIMARY KEY) PARTITION BY HASH (id);
CREATE TABLE even_invoices PARTITION OF invoices FOR VALUES WITH (MODULUS 2, REMAINDER 0);
CREATE TABLE odd_invoices PARTITION OF invoices FOR VALUES WITH (MODULUS 2, REMAINDER 1);
CREATE TABLE levies (invoice int REFERENCES invoices ON DELETE CASCADE, network cidr);
CREATE DOMAIN cents AS bigint CHECK (VALUE > 0 AND NOT (VALUE = 13));
CREATE TYPE price AS (amount cents, currency text);
ALTER TABLE levies ADD COLUMN price price, ADD COLUMN extras price[];
CREATE TABLE levy_counts (added bigint);
CREATE FUNCTION count_levies() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN INSERT INTO levy_counts SELECT count(*) FROM added; RETURN NULL; END $$;
CREATE TRIGGER counted AFTER INSERT ON levies REFERENCING NEW TABLE AS added EXECUTE FUNCTION count_levies();
CREATE VIEW euro_levies AS SELECT * FROM levies WHERE (price).currency = 'eur' WITH LOCAL CHECK OPTION;
CREATE FUNCTION void_levy() RETURNS trigger LANGUAGE plpgsql
  AS $$ BEGIN DELETE FROM invoices WHERE id = OLD.invoice; RETURN OLD; END $$;
CREATE TRIGGER voided INSTEAD OF DELETE ON euro_levies FOR EACH ROW EXECUTE FUNCTION void_levy();
INSERT INTO invoices VALUES (1), (2), (3);
INSERT INTO levies VALUES (1, '10/8', (5, 'eur'), '{"(1,\"a b\")"}'), (2, NULL, (6, 'usd'), NULL);

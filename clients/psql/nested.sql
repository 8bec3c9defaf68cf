-- For each scenario, a client begins a transaction, and runs begin_payment. Another connection runs the rival's statement.
-- The client then runs the step twice, each time in a nested block whose error it catches, and commits. It notes whether
-- all that has ended without an exception.
CREATE TABLE scenarios (ref int PRIMARY KEY, rival text, step text, must_pay bool, told_paid bool);
CREATE TABLE payments (ref int PRIMARY KEY);
CREATE TABLE counters (id int PRIMARY KEY, n int);
CREATE TABLE receipts (ref int);
INSERT INTO counters VALUES (1, 0);

CREATE PROCEDURE begin_payment(ref int) LANGUAGE plpgsql AS $$
BEGIN
  IF ref < 5 THEN -- the last takes its snapshot only in the step, and so after the migration
    PERFORM n FROM counters;
  END IF;
  INSERT INTO payments VALUES (begin_payment.ref);
END $$;

CREATE PROCEDURE redeem() LANGUAGE sql AS $$
  UPDATE counters SET n = n - 100 WHERE id = 1 AND n >= 100;
  SELECT pg_cancel_backend(pg_backend_pid());
  SELECT pg_sleep(30);
$$;

INSERT INTO scenarios VALUES
  (1, 'SELECT 1', 'INSERT INTO counters VALUES (1, 0)', true),
  (2, 'SELECT 1', 'CALL redeem()', true),
  (3, 'UPDATE counters SET n = n + 1', 'SELECT n FROM counters WHERE id = 1 FOR UPDATE NOWAIT', false),
  (4, 'UPDATE counters SET n = n + 1', 'CALL redeem()', false),
  (5, 'ALTER TABLE payments ADD note text', 'INSERT INTO receipts SELECT id FROM counters', false);

CREATE VIEW misled AS SELECT * FROM scenarios
  WHERE told_paid IS DISTINCT FROM (ref IN (SELECT ref FROM payments)) OR must_pay AND NOT told_paid;

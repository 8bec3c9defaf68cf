-- Both systems must print the same for this, after ledger.sql.
\dt
\dt audit.*
\di
\ds
\dv
\dT
\df
\dD audit.*
\dd
\sf holders
\d leg
\d accounts
\d+ entries
\d totals
\d recent
\d audit.notes
\copy audit.notes FROM PROGRAM 'printf "a\n\"b,c\"\n"' CSV
\copy (SELECT * FROM audit.notes ORDER BY 1) TO STDOUT CSV HEADER
SELECT * FROM accounts ORDER BY id;
SELECT * FROM entries ORDER BY id;
SELECT * FROM totals ORDER BY account;
INSERT INTO accounts (name) VALUES ('new') RETURNING id > 2 AS fresh;
INSERT INTO entries (account, amount) VALUES (1, 1) RETURNING id > 2 AS fresh;
CALL charge(7);
SELECT * FROM richest(), holders(ARRAY[(2, 1)]::leg[]), audit.fees, (SELECT count(*) FROM audit.notes) n;

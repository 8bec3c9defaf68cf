# TH1. The name of a variable's field goes by the columns that its row was read with.
CREATE TABLE toll (id int PRIMARY KEY, due int, paid int); INSERT INTO toll VALUES (1, 5, 7)
	CREATE TABLE
	INSERT 0 1
DO $$ DECLARE r toll; BEGIN SELECT * INTO r FROM toll; ALTER TABLE toll DROP due, ADD due bigint; r.paid := 8; UPDATE toll SET due = r.due * 10, paid = r.paid; END $$
	DO
TABLE toll
	id:int4 | paid:int4 | due:int8
	1 | 8 | 50
	SELECT 1
DO $$ DECLARE r toll; BEGIN SELECT * INTO r FROM toll; ALTER TABLE toll RENAME due TO net; ALTER TABLE toll RENAME paid TO due; UPDATE toll SET net = r.due + 1; END $$
	DO
TABLE toll
	id:int4 | due:int4 | net:int8
	1 | 8 | 51
	SELECT 1
DO $$ DECLARE r toll; BEGIN SELECT * INTO r FROM toll; ALTER TABLE toll DROP net; UPDATE toll SET due = r.net; END $$
	DO
TABLE toll
	id:int4 | due:int4
	1 | 51
	SELECT 1
# TK2. That holds for a copy of the variable, and through assignments to its fields.
CREATE TABLE fee (id int PRIMARY KEY, amount int, gross int); INSERT INTO fee VALUES (1, 20, 30)
	CREATE TABLE
	INSERT 0 1
DO $$ DECLARE r fee; q fee; k record; BEGIN SELECT * INTO r FROM fee; ALTER TABLE fee DROP amount, ADD amount int; q := r; k := q; UPDATE fee SET amount = q.amount + k.amount; END $$
	DO
DO $$ DECLARE r fee; BEGIN SELECT * INTO r FROM fee; ALTER TABLE fee DROP amount, ADD amount bigint, ADD unit text; r.unit := 'cent'; UPDATE fee SET amount = r.amount; END $$
	ERROR 42703
TABLE fee
	id:int4 | gross:int4 | amount:int4
	1 | 30 | 40
	SELECT 1
DO $$ DECLARE r fee; BEGIN SELECT * INTO r FROM fee; ALTER TABLE fee RENAME amount TO x; ALTER TABLE fee RENAME gross TO amount; ALTER TABLE fee RENAME x TO gross; SELECT 8, 9 INTO r.amount, r.gross; UPDATE fee SET amount = r.amount, gross = r.gross; END $$
	DO
TABLE fee
	id:int4 | amount:int4 | gross:int4
	1 | 8 | 9
	SELECT 1
# TM4. And for a row that an expression has chosen.
DO $$ DECLARE r fee; q fee; k fee; BEGIN SELECT * INTO r FROM fee; k := r; k.gross := 1; ALTER TABLE fee DROP gross, ADD gross int; q := coalesce(q, r, k); k := CASE WHEN r.id = 0 THEN NULL ELSE k END; UPDATE fee SET gross = q.gross * 10 + k.gross; END $$
	DO
TABLE fee
	id:int4 | amount:int4 | gross:int4
	1 | 8 | 91
	SELECT 1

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

# pg_sequences shows how far each sequence has come.
CREATE SEQUENCE unused CACHE 20
	CREATE SEQUENCE
CREATE TABLE orders (id serial PRIMARY KEY)
	CREATE TABLE
INSERT INTO orders SELECT FROM generate_series(1, 3)
	INSERT 0 3
SELECT schemaname, sequencename, data_type, start_value, min_value, max_value, increment_by, cycle, cache_size, last_value FROM pg_sequences ORDER BY 2
	schemaname:name | sequencename:name | data_type:2206 | start_value:int8 | min_value:int8 | max_value:int8 | increment_by:int8 | cycle:bool | cache_size:int8 | last_value:int8
	public | orders_id_seq | integer | 1 | 1 | 2147483647 | 1 | f | 1 | 3
	public | unused | bigint | 1 | 1 | 9223372036854775807 | 1 | f | 20 | NULL
	SELECT 2
SELECT pg_typeof(sequenceowner), sequenceowner = current_user FROM pg_sequences LIMIT 1
	pg_typeof:2206 | ?column?:bool
	name | t
	SELECT 1

-- Prints columns.txt when PostgreSQL 15 runs it: psql -XAtf columns.sql
-- Users' views store these OIDs, so they must never change. Those of PostgreSQL's views vary by build, so we make our own.
SELECT '# Schema, name, OID, and columns with their types; "/C" is a collation, and "!" means NOT NULL. Made by columns.sql.';
SELECT concat_ws(' ', c.relnamespace::regnamespace, c.relname,
         CASE WHEN c.oid < 10000 THEN c.oid::int8 ELSE 10000 + abs(hashtext(c.relname)) % 2999 END,
         string_agg(a.attname || ':' ||
           CASE WHEN t.typname IN ('anyarray', 'inet', 'pg_lsn') THEN 'text' ELSE coalesce(b.typname, t.typname) END ||
           CASE WHEN a.attcollation = 950 AND coalesce(b.typname, t.typname) IN ('text', '_text', 'varchar')
                THEN '/C' ELSE '' END ||
           CASE WHEN a.attnotnull THEN '!' ELSE '' END, ' ' ORDER BY a.attnum))
FROM pg_class c
JOIN pg_attribute a ON a.attrelid = c.oid AND a.attnum > 0
JOIN pg_type t ON t.oid = a.atttypid
LEFT JOIN pg_type b ON b.oid = t.typbasetype
WHERE c.relnamespace = 'pg_catalog'::regnamespace AND (
        c.relkind = 'r' AND c.relname NOT IN ('pg_statistic', 'pg_statistic_ext_data')
        OR c.relname IN ('pg_roles', 'pg_user', 'pg_settings', 'pg_tables', 'pg_views', 'pg_matviews', 'pg_indexes',
                         'pg_sequences', 'pg_seclabels', 'pg_policies', 'pg_available_extensions', 'pg_prepared_xacts',
                         'pg_statio_all_tables', 'pg_stat_all_tables', 'pg_stat_user_tables', 'pg_statio_user_tables',
                         'pg_stat_all_indexes', 'pg_stat_user_indexes', 'pg_statio_all_indexes',
                         'pg_statio_user_indexes'))
   OR c.relnamespace = 'information_schema'::regnamespace AND c.relname IN (
        'schemata', 'tables', 'columns', 'views', 'sequences', 'table_constraints', 'key_column_usage', 'check_constraints',
        'constraint_column_usage', 'referential_constraints', 'table_privileges', 'role_table_grants', 'triggers', 'domains',
        'routines', 'parameters')
GROUP BY c.oid
ORDER BY c.relnamespace, c.relname;

-- The views over the tables in tables/. Each starts on a line of its own, which ends in AS.

CREATE VIEW pg_catalog.pg_tables AS
SELECT pg_schema_name(relnamespace) AS schemaname, relname AS tablename,
       pg_get_userbyid(relowner) AS tableowner,
       NULL::name AS tablespace, relhasindex AS hasindexes, false AS hasrules,
       false AS hastriggers, relrowsecurity AS rowsecurity
FROM pg_class WHERE relkind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT pg_schema_name(relnamespace) AS schemaname, relname AS viewname,
       pg_get_userbyid(relowner) AS viewowner,
       pg_get_viewdef(oid) AS definition
FROM pg_class WHERE relkind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT schemaname, viewname AS matviewname, viewowner AS matviewowner, NULL::name AS tablespace,
       false AS hasindexes, false AS ispopulated, definition
FROM pg_views WHERE false;

CREATE VIEW pg_catalog.pg_indexes AS
SELECT pg_schema_name(t.relnamespace) AS schemaname, t.relname AS tablename, i.relname AS indexname,
       NULL::name AS tablespace, pg_get_indexdef(i.oid) AS indexdef
FROM pg_class t JOIN pg_index ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid;

CREATE VIEW pg_catalog.pg_statio_all_tables AS
SELECT oid AS relid, pg_schema_name(relnamespace) AS schemaname,
       relname FROM pg_class WHERE relkind = 'r';

CREATE VIEW pg_catalog.pg_sequences AS
SELECT pg_schema_name(relnamespace) AS schemaname, relname AS sequencename,
       pg_get_userbyid(relowner) AS sequenceowner, seqtypid::regtype AS data_type,
       seqstart AS start_value, seqmin AS min_value, seqmax AS max_value,
       seqincrement AS increment_by, seqcycle AS cycle, seqcache AS cache_size,
       CASE WHEN has_table_privilege(c.oid, 'SELECT') AND has_schema_privilege(relnamespace, 'USAGE')
            THEN pg_sequence_last_value(c.oid)
       END AS last_value
FROM pg_sequence JOIN pg_class c ON c.oid = seqrelid;

CREATE VIEW pg_catalog.pg_stat_user_indexes AS
SELECT indrelid AS relid, indexrelid, pg_schema_name(t.relnamespace) AS schemaname, t.relname,
       i.relname AS indexrelname
FROM pg_class t JOIN pg_index ON t.oid = indrelid JOIN pg_class i ON i.oid = indexrelid;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper,
       rolreplication AS userepl, rolbypassrls AS usebypassrls, rolpassword AS passwd,
       rolvaliduntil AS valuntil, rolconfig AS useconfig
FROM pg_roles WHERE rolcanlogin;

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name,
       pg_get_userbyid(nspowner) AS schema_owner
FROM pg_namespace;

CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, pg_schema_name(relnamespace) AS table_schema,
       relname AS table_name,
       CASE relkind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
       CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into, 'NO' AS is_typed
FROM pg_class WHERE relkind IN ('r', 'v');

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name,
       definition AS view_definition, 'NONE' AS check_option, 'NO' AS is_updatable,
       'NO' AS is_insertable_into
FROM pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, pg_schema_name(relnamespace) AS table_schema,
       relname AS table_name,
       attname AS column_name, attnum::int4 AS ordinal_position,
       CASE attgenerated WHEN '' THEN adbin END AS column_default,
       CASE WHEN attnotnull THEN 'NO' ELSE 'YES' END AS is_nullable,
       CASE WHEN typelem <> 0 THEN 'ARRAY' WHEN typcategory = 'E' THEN 'USER-DEFINED'
            ELSE format_type(atttypid, NULL)
       END AS data_type,
       CASE WHEN typname IN ('varchar', 'bpchar') THEN nullif(atttypmod, -1) - 4
       END AS character_maximum_length,
       CASE typname WHEN 'int2' THEN 16 WHEN 'int4' THEN 32 WHEN 'int8' THEN 64
                    WHEN 'float4' THEN 24 WHEN 'float8' THEN 53
                    WHEN 'numeric' THEN (nullif(atttypmod, -1) - 4) / 65536
       END AS numeric_precision,
       CASE WHEN typname = 'numeric' THEN 10
            WHEN typname IN ('int2', 'int4', 'int8', 'float4', 'float8') THEN 2
       END AS numeric_precision_radix,
       CASE WHEN typname = 'numeric' THEN (nullif(atttypmod, -1) - 4) % 65536
            WHEN typname IN ('int2', 'int4', 'int8') THEN 0
       END AS numeric_scale,
       CASE WHEN typname = 'date' THEN 0
            WHEN typcategory IN ('D', 'T') THEN coalesce(nullif(atttypmod, -1), 6)
       END AS datetime_precision,
       NULL::name AS collation_name, domain_name, current_database() AS udt_catalog,
       pg_schema_name(typnamespace) AS udt_schema, typname AS udt_name,
       CASE attidentity WHEN '' THEN 'NO' ELSE 'YES' END AS is_identity,
       CASE attidentity WHEN 'a' THEN 'ALWAYS' WHEN 'd' THEN 'BY DEFAULT'
       END AS identity_generation,
       CASE attgenerated WHEN '' THEN 'NEVER' ELSE 'ALWAYS' END AS is_generated,
       CASE WHEN attgenerated <> '' THEN adbin END AS generation_expression,
       CASE relkind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_updatable,
       (pg_identity_of(attrelid, attname))[1] AS identity_start,
       (pg_identity_of(attrelid, attname))[2] AS identity_increment,
       (pg_identity_of(attrelid, attname))[3] AS identity_maximum,
       (pg_identity_of(attrelid, attname))[4] AS identity_minimum, 'NO' AS identity_cycle
FROM (SELECT relnamespace, relname, relkind, attrelid, attname, attnum, attidentity, attgenerated,
             attnotnull OR typnotnull AS attnotnull,
             CASE typtype WHEN 'd' THEN typbasetype ELSE atttypid END AS atttypid,
             greatest(atttypmod, typtypmod) AS atttypmod,
             CASE typtype WHEN 'd' THEN typname END AS domain_name
      FROM pg_class c JOIN pg_attribute ON attrelid = c.oid JOIN pg_type d ON d.oid = atttypid) a
JOIN pg_type t ON t.oid = atttypid
LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
WHERE relkind IN ('r', 'v') AND has_column_privilege(attrelid, attnum, 'SELECT, INSERT, UPDATE, REFERENCES');

CREATE VIEW information_schema.table_constraints AS
SELECT current_database() AS constraint_catalog, pg_schema_name(connamespace) AS constraint_schema,
       conname AS constraint_name, current_database() AS table_catalog,
       pg_schema_name(relnamespace) AS table_schema,
       relname AS table_name,
       CASE contype WHEN 'p' THEN 'PRIMARY KEY' WHEN 'u' THEN 'UNIQUE' WHEN 'c' THEN 'CHECK'
                    ELSE 'FOREIGN KEY'
       END AS constraint_type,
       CASE WHEN condeferrable THEN 'YES' ELSE 'NO' END AS is_deferrable,
       CASE WHEN condeferred THEN 'YES' ELSE 'NO' END AS initially_deferred,
       CASE WHEN convalidated OR contype IN ('c', 'f') THEN 'YES' ELSE 'NO' END AS enforced
FROM pg_class c JOIN pg_constraint ON c.oid = conrelid;

CREATE VIEW information_schema.check_constraints AS
SELECT current_database() AS constraint_catalog, pg_schema_name(connamespace) AS constraint_schema,
       conname AS constraint_name, '(' || conbin || ')' AS check_clause
FROM pg_constraint WHERE contype = 'c';

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS constraint_catalog, pg_schema_name(connamespace) AS constraint_schema,
       conname AS constraint_name, current_database() AS table_catalog,
       pg_schema_name(relnamespace) AS table_schema,
       relname AS table_name, attname AS column_name,
       array_position(conkey, attnum) AS ordinal_position,
       CASE contype WHEN 'f' THEN array_position(conkey, attnum)
       END AS position_in_unique_constraint
FROM pg_class c
JOIN pg_constraint ON c.oid = conrelid
JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
WHERE contype IN ('p', 'u', 'f');

CREATE VIEW information_schema.constraint_column_usage AS
SELECT current_database() AS table_catalog, pg_schema_name(relnamespace) AS table_schema,
       relname AS table_name,
       attname AS column_name, current_database() AS constraint_catalog,
       pg_schema_name(connamespace) AS constraint_schema, conname AS constraint_name
FROM pg_constraint
JOIN pg_class c ON c.oid = CASE contype WHEN 'f' THEN confrelid ELSE conrelid END
JOIN pg_attribute ON attrelid = c.oid AND attnum = ANY (coalesce(confkey, conkey));

CREATE VIEW information_schema.referential_constraints AS
WITH actions (letter, words) AS
  (VALUES ('a', 'NO ACTION'), ('r', 'RESTRICT'), ('c', 'CASCADE'), ('n', 'SET NULL'))
SELECT current_database() AS constraint_catalog, pg_schema_name(connamespace) AS constraint_schema,
       conname AS constraint_name, current_database() AS unique_constraint_catalog,
       pg_schema_name(relnamespace) AS unique_constraint_schema, relname AS unique_constraint_name,
       'NONE' AS match_option, u.words AS update_rule, d.words AS delete_rule
FROM pg_constraint
JOIN pg_class i ON i.oid = conindid
JOIN actions u ON u.letter = confupdtype::text
JOIN actions d ON d.letter = confdeltype::text;

CREATE VIEW information_schema.table_privileges AS
SELECT pg_get_userbyid(relowner) AS grantor,
       g.grantee,
       current_database() AS table_catalog, pg_schema_name(relnamespace) AS table_schema,
       relname AS table_name,
       privilege AS privilege_type,
       CASE WHEN g.grantee = pg_get_userbyid(relowner) THEN 'YES' ELSE 'NO' END AS is_grantable
FROM pg_table_grants g JOIN pg_class c ON c.oid = relid;

CREATE VIEW information_schema.role_table_grants AS
SELECT * FROM information_schema.table_privileges WHERE grantee <> 'PUBLIC';

CREATE VIEW pg_catalog.pg_policies AS
SELECT pg_schema_name(c.relnamespace) AS schemaname, c.relname AS tablename, polname AS policyname,
       CASE WHEN polpermissive THEN 'PERMISSIVE' ELSE 'RESTRICTIVE' END AS permissive,
       ARRAY(SELECT CASE WHEN id = 0 THEN 'public' ELSE pg_get_userbyid(id) END
             FROM unnest(polroles) AS id ORDER BY 1) AS roles,
       CASE polcmd WHEN 'r' THEN 'SELECT' WHEN 'a' THEN 'INSERT' WHEN 'w' THEN 'UPDATE'
                   WHEN 'd' THEN 'DELETE' ELSE 'ALL' END AS cmd,
       polqual AS qual, polwithcheck AS with_check
FROM pg_catalog.pg_policy JOIN pg_catalog.pg_class c ON c.oid = polrelid;

CREATE VIEW information_schema.column_privileges AS
SELECT DISTINCT pg_get_userbyid(relowner) AS grantor, g.grantee,
       current_database() AS table_catalog, pg_schema_name(relnamespace) AS table_schema,
       relname AS table_name, attname AS column_name, privilege AS privilege_type,
       CASE WHEN g.grantee = pg_get_userbyid(relowner) THEN 'YES' ELSE 'NO' END AS is_grantable
FROM (SELECT relid, attnum, grantee, privilege FROM pg_catalog.pg_column_grants
      UNION ALL SELECT relid, NULL, grantee, privilege FROM pg_catalog.pg_table_grants
      WHERE privilege NOT IN ('DELETE', 'TRUNCATE')) g
JOIN pg_class c ON c.oid = relid
JOIN pg_attribute a ON attrelid = relid AND a.attnum = coalesce(g.attnum, a.attnum)
WHERE NOT attisdropped;

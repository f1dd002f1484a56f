//! Tables of things that Daybook never has. Tools join to them all the same.

use super::Declaration;
use crate::objects::Oid;

const fn empty(name: &'static str, oid: Oid, columns: &'static str) -> Declaration {
    Declaration { name, oid, columns, rows: |_| Box::new(std::iter::empty()) }
}

pub(super) const TABLES: &[Declaration] = &[
    empty("pg_shdescription", 2396, "objoid oid, classoid oid, description text"),
    empty("pg_enum", 3501, "oid oid, enumtypid oid, enumsortorder float4, enumlabel name"),
    empty(
        "pg_range",
        3541,
        "rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid",
    ),
    empty(
        "pg_extension",
        3079,
        "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool,
         extversion text",
    ),
    empty("pg_inherits", 2611, "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"),
    empty("pg_partitioned_table", 3350, "partrelid oid, partstrat char, partnatts int2"),
    empty(
        "pg_policy",
        3256,
        "oid oid, polname name, polrelid oid, polcmd char, polpermissive bool, polroles oid[],
         polqual text, polwithcheck text",
    ),
    empty(
        "pg_proc",
        1255,
        "oid oid, proname name, pronamespace oid, proowner oid, prokind char, prorettype oid,
         proretset bool, pronargs int2, proargtypes oid[], proallargtypes oid[],
         proargnames text[]",
    ),
    empty(
        "pg_publication",
        6104,
        "oid oid, pubname name, pubowner oid, puballtables bool, pubinsert bool, pubupdate bool,
         pubdelete bool, pubtruncate bool, pubviaroot bool",
    ),
    empty("pg_publication_namespace", 6237, "oid oid, pnpubid oid, pnnspid oid"),
    empty(
        "pg_publication_rel",
        6106,
        "oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2[]",
    ),
    empty(
        "pg_rewrite",
        2618,
        "oid oid, rulename name, ev_class oid, ev_type char, ev_enabled char",
    ),
    empty(
        "pg_statistic_ext",
        3381,
        "oid oid, stxrelid oid, stxname name, stxnamespace oid, stxowner oid, stxstattarget int4,
         stxkind text[]",
    ),
    empty(
        "pg_trigger",
        2620,
        "oid oid, tgrelid oid, tgparentid oid, tgname name, tgfoid oid, tgtype int2,
         tgenabled char, tgisinternal bool, tgconstraint oid",
    ),
];

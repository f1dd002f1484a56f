//! Tables of things that Daybook never has. Tools join to them all the same.

use super::{Declaration, rows};
use crate::objects::Oid;

const fn empty(name: &'static str, oid: Oid, columns: &'static str) -> Declaration {
    Declaration { name, oid, columns, rows: |_| rows([]) }
}

pub(super) const TABLES: &[Declaration] = &[
    empty("pg_shdescription", 2396, "objoid oid, classoid oid, description text"),
    empty(
        "pg_range",
        3541,
        "rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid",
    ),
    empty(
        "pg_extension",
        3079,
        "oid oid, extname name, extowner oid, extnamespace oid, extrelocatable bool,
         extversion text; extconfig oid[], extcondition text[]",
    ),
    empty("pg_inherits", 2611, "inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool"),
    empty(
        "pg_partitioned_table",
        3350,
        "partrelid oid, partstrat char, partnatts int2; partclass oid[]",
    ),
    empty(
        "pg_proc",
        1255,
        "oid oid, proname name, pronamespace oid, proowner oid, prokind char, prorettype oid,
         proretset bool, pronargs int2, proargtypes oid[], proallargtypes oid[],
         proargnames text[]; prolang oid, proacl text[]",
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
    empty("pg_amop", 2602, "oid oid, amopfamily oid"),
    empty("pg_amproc", 2603, "oid oid, amprocfamily oid"),
    empty(
        "pg_cast",
        2605,
        "oid oid, castsource oid, casttarget oid, castfunc oid, castcontext char, castmethod char",
    ),
    empty("pg_conversion", 2607, "oid oid, conname name, connamespace oid, conowner oid"),
    empty(
        "pg_event_trigger",
        3466,
        "oid oid, evtname name, evtevent name, evtowner oid, evtfoid oid, evtenabled char,
         evttags text[]",
    ),
    empty(
        "pg_foreign_data_wrapper",
        2328,
        "oid oid, fdwname name, fdwowner oid, fdwhandler oid, fdwvalidator oid, fdwacl text[],
         fdwoptions text[]",
    ),
    empty(
        "pg_foreign_server",
        1417,
        "oid oid, srvname name, srvowner oid, srvfdw oid, srvtype text, srvversion text,
         srvacl text[], srvoptions text[]",
    ),
    empty("pg_foreign_table", 3118, "ftrelid oid, ftserver oid, ftoptions text[]"),
    empty(
        "pg_init_privs",
        3394,
        "objoid oid, classoid oid, objsubid int4, privtype char, initprivs text[]",
    ),
    empty(
        "pg_language",
        2612,
        "oid oid, lanname name, lanowner oid, lanispl bool, lanpltrusted bool, lanplcallfoid oid,
         laninline oid, lanvalidator oid, lanacl text[]",
    ),
    empty("pg_largeobject_metadata", 2995, "oid oid, lomowner oid, lomacl text[]"),
    empty(
        "pg_operator",
        2617,
        "oid oid, oprname name, oprnamespace oid, oprowner oid, oprkind char, oprleft oid,
         oprright oid, oprcode regproc",
    ),
    empty(
        "pg_opfamily",
        2753,
        "oid oid, opfmethod oid, opfname name, opfnamespace oid, opfowner oid",
    ),
    empty(
        "pg_seclabels",
        12002,
        "objoid oid, classoid oid, objsubid int4, provider text, label text",
    ),
    empty(
        "pg_seclabel",
        3596,
        "objoid oid, classoid oid, objsubid int4, provider text, label text",
    ),
    empty("pg_shseclabel", 3592, "objoid oid, classoid oid, provider text, label text"),
    empty(
        "pg_subscription",
        6100,
        "oid oid, subdbid oid, subname name, subowner oid, subenabled bool, subbinary bool,
         substream bool, subtwophasestate char, subdisableonerr bool, subconninfo text,
         subslotname name, subsynccommit text, subpublications text[]",
    ),
    empty(
        "pg_transform",
        3576,
        "oid oid, trftype oid, trflang oid, trffromsql regproc, trftosql regproc",
    ),
    empty(
        "pg_ts_config",
        3602,
        "oid oid, cfgname name, cfgnamespace oid, cfgowner oid, cfgparser oid",
    ),
    empty(
        "pg_ts_dict",
        3600,
        "oid oid, dictname name, dictnamespace oid, dictowner oid, dicttemplate oid,
         dictinitoption text",
    ),
    empty(
        "pg_ts_parser",
        3601,
        "oid oid, prsname name, prsnamespace oid, prsstart regproc, prstoken regproc,
         prsend regproc, prsheadline regproc, prslextype regproc",
    ),
    empty(
        "pg_ts_template",
        3764,
        "oid oid, tmplname name, tmplnamespace oid, tmplinit regproc, tmpllexize regproc",
    ),
];

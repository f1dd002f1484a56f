//! In cluster version 5, a definition is stored only if 0.4.0 can run it too.
//!
//! These lists have what that release knows, so a name that is added later needs no thought here.

use std::ops::ControlFlow;

use daybook_catalog::name_in_text;
use daybook_format::ClusterVersion;
use daybook_query::{Bound, Edition, Extensions, identifier, qualified_name};
use daybook_value::{Result, SqlError};
use sqlparser::ast::{self, Expr, FunctionArg, ObjectName, TableFactor, Visit, Visitor};

use super::Editor;

const RELATIONS: &str = "applied check_constraints columns constraint_column_usage \
    key_column_usage log pg_am pg_attrdef pg_attribute pg_auth_members pg_class pg_collation \
    pg_constraint pg_database pg_depend pg_description pg_enum pg_extension pg_index pg_indexes \
    pg_inherits pg_namespace pg_opclass pg_partitioned_table pg_policy pg_proc pg_publication \
    pg_publication_namespace pg_publication_rel pg_range pg_rewrite pg_roles pg_sequence \
    pg_settings pg_shdescription pg_stat_activity pg_statio_all_tables pg_statistic_ext \
    pg_table_grants pg_tables pg_tablespace pg_trigger pg_type pg_user pg_views reads \
    referential_constraints role_table_grants schemata table_constraints table_privileges tables \
    views";

/// Each with the most arguments that it takes, unless it takes any number.
const FUNCTIONS: &str = "changes/2 checkpoint/1 cluster_version/0 col_description/2 \
    consistency_proof/2 current_catalog/0 current_database/0 current_role/0 current_schema/0 \
    current_schemas/1 current_setting/2 current_user/0 gen_random_uuid/0 has_database_privilege/2 \
    has_table_privilege/2 inclusion_proof/2 obj_description/2 pg_advisory_unlock_all/0 \
    pg_backend_pid/0 pg_cancel_backend/1 pg_collation_is_visible/1 pg_database_size/1 \
    pg_encoding_to_char/1 pg_function_is_visible/1 pg_get_constraintdef/2 pg_get_expr/3 \
    pg_get_function_arguments/1 pg_get_function_result/1 pg_get_indexdef/3 pg_get_keywords/0 \
    pg_get_partkeydef/1 pg_get_ruledef/2 pg_get_serial_sequence/2 \
    pg_get_statisticsobjdef_columns/1 pg_get_triggerdef/2 pg_get_userbyid/1 pg_get_viewdef/2 \
    pg_has_role/2 pg_indexes_size/1 pg_is_in_recovery/0 pg_my_temp_schema/0 \
    pg_partition_ancestors/1 pg_relation_is_publishable/1 pg_relation_size/1 \
    pg_sequence_last_value/1 pg_size_pretty/1 pg_sleep/1 pg_table_is_visible/1 pg_table_size/1 \
    pg_terminate_backend/1 pg_total_relation_size/1 pg_type_is_visible/1 readers receipt/3 \
    request_rows/2 request_succeeded/1 schema_changes/1 session_user/0 set_config/3 \
    shobj_description/2 table_id/1 to_regclass/1 to_regnamespace/1 to_regtype/1 user/0 version/0";

const SETTINGS: &str = "application_name bytea_output check_function_bodies client_encoding \
    client_min_messages datestyle daybook.as_of_position daybook.min_position daybook.person \
    daybook.position daybook.read_log daybook.reason daybook.request_id daybook.wait_limit \
    default_table_access_method default_tablespace default_transaction_isolation \
    default_transaction_read_only escape_string_warning extra_float_digits \
    idle_in_transaction_session_timeout in_hot_standby integer_datetimes intervalstyle \
    is_superuser jit lc_collate lc_ctype lock_timeout max_connections max_identifier_length \
    max_index_keys password_encryption role row_security search_path server_encoding \
    server_version server_version_num session_authorization standard_conforming_strings \
    statement_timeout synchronous_commit timezone transaction_isolation transaction_read_only \
    transaction_timeout xmloption";

/// The hidden ones that its system tables have gained.
const LATER_COLUMNS: [&str; 4] = ["_relations", "_schema", "_search_path", "_table"];

impl Editor<'_, '_> {
    /// Call for a new view, check or default, which is `what`. The other definitions need version 6.
    pub(super) fn check_storable(
        &self,
        tree: &(impl Visit + ToString),
        bound: &Bound,
        what: &str,
    ) -> Result<()> {
        self.check_seventh_has(bound, what)?;
        if self.has_schemas()? {
            return Ok(());
        }
        bound.check_storable(Edition::Interim, what)?;
        let in_database =
            plain(tree).contains("daybook.public.").then(|| "a database's name".into());
        let form = in_database
            .or_else(|| tree.visit(&mut Names(self.run.extensions, bound)).break_value());
        form.map_or(Ok(()), |form| Err(Bound::unstorable(&form, what)))
    }

    /// In cluster version 7, 0.6.0 must be able to run it.
    fn check_seventh_has(&self, bound: &Bound, what: &str) -> Result<()> {
        const LATER_FUNCTIONS: [&str; 1] = ["is_read_whole"];
        /// Each with its schema, and its number of arguments if it takes brackets.
        const LATER_TABLES: [(&str, &str, Option<usize>); 4] = [
            ("events", "daybook", Some(1)),
            ("events", "daybook", Some(2)),
            ("destructions", "daybook", None),
            ("pg_duties", "pg_catalog", None),
        ];
        let is_read = |&(name, schema, args): &(&str, &str, _)| {
            let table = self.run.extensions.table(Some(schema), name, args);
            table.is_some_and(|it| bound.virtual_tables.iter().any(|&(id, _)| id == it.id))
        };
        let mut calls = bound.host_calls.iter().map(|call| &*call.name);
        let function = calls.find(|name| LATER_FUNCTIONS.contains(name));
        match function.or_else(|| LATER_TABLES.into_iter().find(is_read).map(|it| it.0)) {
            Some(name) if self.cluster_version()? < Some(ClusterVersion::EIGHTH) => {
                let form = format!("{name} in {what}, before cluster version 8,");
                Err(SqlError::unsupported(form)
                    .with_hint("Finish the upgrade of every member. A query can have it already."))
            }
            _ => Ok(()),
        }
    }
}

/// Stops at the first that 0.4.0 lacks.
struct Names<'a>(&'a dyn Extensions, &'a Bound);

fn plain(tree: &impl ToString) -> String {
    tree.to_string().to_lowercase().replace('"', "")
}

fn stop_if(is_new: bool, name: &impl ToString) -> ControlFlow<String> {
    if is_new { ControlFlow::Break(name.to_string()) } else { ControlFlow::Continue(()) }
}

impl Names<'_> {
    /// A function, or a relation if it has no brackets.
    fn name(&self, written: &ObjectName, args: Option<&[FunctionArg]>) -> ControlFlow<String> {
        stop_if(written.0.len() > 2, written)?;
        let Ok((schema, name)) = &qualified_name(written) else { return ControlFlow::Continue(()) };
        let (schema, count) = (schema.as_deref(), args.map(<[_]>::len));
        let is_table = self.0.table(schema, name, count).is_some();
        let Some(args) = args else {
            let is_hosts = is_table || self.0.view(schema, name).is_some();
            return stop_if(is_hosts && !RELATIONS.split(' ').any(|it| it == name), written);
        };
        let fits = |known: &str| match known.split_once('/') {
            Some((known, most)) => known == name && count <= most.parse().ok(),
            None => known == name,
        };
        let is_hosts = is_table || self.0.function(schema, name, args.len()).is_some();
        stop_if(is_hosts && !FUNCTIONS.split(' ').any(fits), written)?;
        if let ("current_setting", [first, ..]) = (&**name, args)
            && let Some(setting) = plain(first).split('\'').nth(1)
        {
            let is_users = setting.contains('.') && !setting.starts_with("daybook.");
            stop_if(!is_users && !SETTINGS.split(' ').any(|it| it == setting), first)?;
        }
        // Its own functions take a table's name without a schema.
        args.iter()
            .filter(|_| schema == Some("daybook"))
            .try_for_each(|it| stop_if(plain(it).contains("'public."), it))
    }
}

impl Visitor for Names<'_> {
    type Break = String;

    fn pre_visit_table_factor(&mut self, factor: &TableFactor) -> ControlFlow<String> {
        match factor {
            TableFactor::Table { name, args, .. } => {
                self.name(name, args.as_ref().map(|it| &*it.args))
            }
            TableFactor::Function { name, args, .. } => self.name(name, Some(args)),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_expr(&mut self, expr: &Expr) -> ControlFlow<String> {
        match expr {
            Expr::Function(ast::Function {
                name,
                args: ast::FunctionArguments::List(list),
                ..
            }) => self.name(name, Some(&list.args)),
            _ => ControlFlow::Continue(()),
        }
    }

    fn pre_visit_ident(&mut self, word: &ast::Ident) -> ControlFlow<String> {
        let is_later = LATER_COLUMNS.contains(&&*identifier(word));
        stop_if(is_later && !self.1.virtual_tables.is_empty(), word)
    }

    /// Any string may be a `regclass`, if the definition has one.
    fn pre_visit_value(&mut self, value: &ast::ValueWithSpan) -> ControlFlow<String> {
        let text = value.clone().into_string().filter(|_| self.1.uses_names);
        let Some((schema, name)) = text.as_deref().and_then(name_in_text) else {
            return ControlFlow::Continue(());
        };
        let parts = schema.into_iter().chain([name]).map(|it| ast::Ident::with_quote('"', it));
        self.name(&Vec::from_iter(parts).into(), None)
    }
}

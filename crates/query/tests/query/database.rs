//! A store and a catalog, with just enough of CREATE and INSERT to fill them.

use std::collections::BTreeMap;
use std::sync::Arc;

use daybook_catalog::{Catalog, Column, Index, Source, Table, View, ViewColumn};
use daybook_disk::RealDisk;
use daybook_format::{
    BatchBuilder, Body, Header, Kind, Label, Op, Position, Term, Timestamp, Write,
};
use daybook_query::{
    Binder, Context, Env, Limits, NoExtensions, Plan, ReadPoint, Scratch, ast, identifier, parse,
    type_from,
};
use daybook_store::{Options, Reader, Snapshot, Store};
use daybook_value::{Result, Type, Value, key, text};
use itertools::Itertools;

pub struct Database {
    store: Store,
    pub catalog: Catalog,
    hidden_keys: i64,
    _folder: tempfile::TempDir,
}

/// A result in PostgreSQL's text form. Rows are their values between bars.
#[derive(Debug, PartialEq, Eq)]
pub struct Answer {
    pub columns: Vec<String>,
    pub rows: Vec<String>,
}

type Writes = BTreeMap<Vec<u8>, (Op, Vec<u8>)>;

impl Database {
    /// Runs a script of CREATE TABLE, CREATE INDEX, CREATE VIEW and INSERT.
    pub fn new(script: &str) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let options = Options { block_bytes: 256, ..Options::default() };
        let store = Store::open(Arc::new(RealDisk::new(folder.path()).unwrap()), options).unwrap();
        let mut database =
            Self { store, catalog: Catalog::default(), hidden_keys: 0, _folder: folder };
        database.write(script);
        database.flush();
        database
    }

    /// Each INSERT is one entry, a second after the last. It replaces rows with the same key.
    pub fn write(&mut self, script: &str) {
        for parsed in parse(script).unwrap() {
            match parsed.statement {
                ast::Statement::CreateTable(create) => self.create_table(&create),
                ast::Statement::CreateIndex(create) => self.create_index(&create),
                ast::Statement::CreateView(create) => {
                    let sources = self.catalog.relations().map(Source::of).collect();
                    let (id, name, sql) = (
                        self.catalog.new_space(),
                        create.name.to_string(),
                        create.query.to_string(),
                    );
                    let mut binder = Binder::new(&self.catalog, &NoExtensions, Vec::new());
                    let plan = binder.query(&create.query).unwrap();
                    let columns = plan.columns().iter().cloned();
                    let columns = columns
                        .map(|it| ViewColumn { name: it.name, ty: it.ty, comment: None })
                        .collect();
                    self.catalog.put_relation(View {
                        comment: None,
                        schema: daybook_catalog::PUBLIC.into(),
                        path: Default::default(),
                        id,
                        name,
                        sql,
                        zone: String::new(),
                        reading: daybook_value::Reading::LATEST,
                        columns,
                        sources,
                        renamed: Default::default(),
                        was_replaced: false,
                        lineage: Vec::new(),
                        earlier_lineage: Vec::new(),
                        earlier_sources: Vec::new(),
                    });
                }
                ast::Statement::Insert(insert) => {
                    let names = insert.columns.iter().map(ToString::to_string).collect_vec();
                    self.change(&insert.table.to_string(), &names, &insert.source.unwrap(), false);
                }
                ast::Statement::Delete(delete) => {
                    let ast::FromTable::WithFromKeyword(from) = delete.from else {
                        panic!("DELETE needs FROM")
                    };
                    let rows =
                        format!("SELECT * FROM {} WHERE {}", from[0], delete.selection.unwrap());
                    self.change(
                        &from[0].to_string(),
                        &[],
                        &daybook_query::parse_query(&rows).unwrap(),
                        true,
                    );
                }
                other => panic!("the test database cannot run {other}"),
            }
        }
    }

    fn create_table(&mut self, create: &ast::CreateTable) {
        let mut table = Table::new(self.catalog.new_space(), create.name.to_string());
        for column in &create.columns {
            table.add_column(Column::new(
                identifier(&column.name),
                type_from(&column.data_type).unwrap(),
            ));
        }
        if let [ast::TableConstraint::PrimaryKey(key)] = create.constraints.as_slice() {
            table.key = key
                .columns
                .iter()
                .map(|column| table.place(&column.to_string()).unwrap())
                .collect();
        }
        self.catalog.put_relation(table);
    }

    /// The table must still be empty.
    fn create_index(&mut self, create: &ast::CreateIndex) {
        let mut table = Table::clone(
            self.catalog
                .relation_in(daybook_catalog::PUBLIC, &create.table_name.to_string())
                .unwrap()
                .as_table()
                .unwrap(),
        );
        table.indexes.push(Index {
            notes: Default::default(),
            computed: None,
            space: self.catalog.new_space(),
            name: create.name.as_ref().unwrap().to_string(),
            columns: create
                .columns
                .iter()
                .map(|column| table.place(&column.to_string()).unwrap())
                .collect(),
            descending: Vec::new(),
            classes: Default::default(),
            unique: create.unique,
            resumed: 0,
            constraint: None,
            valid: true,
            unfinished_at: None,
            covers_past: true,
        });
        self.catalog.put_relation(table);
    }

    fn change(&mut self, table: &str, names: &[String], rows: &ast::Query, delete: bool) {
        let table = Arc::clone(
            self.catalog.relation_in(daybook_catalog::PUBLIC, table).unwrap().as_table().unwrap(),
        );
        let mut places = names.iter().map(|name| table.place(name).unwrap()).collect_vec();
        if places.is_empty() {
            places.extend(0..table.columns.len());
        }
        let types = places.iter().map(|&place| table.columns[place].ty).collect_vec();
        let plan =
            Binder::new(&self.catalog, &NoExtensions, Vec::new()).query_as(rows, &types).unwrap();
        let (snapshot, settings, mut writes) =
            (self.latest(), daybook_value::Context::default(), Writes::new());
        let outcome =
            plan.execute(&Env::new(&snapshot, &[], &Context::new(&settings)), &mut |given| {
                let (mut row, mut key) = (vec![Value::Null; table.columns.len()], Vec::new());
                places.iter().zip(given).for_each(|(&place, value)| row[place] = value.clone());
                table.encode_key(&row, &mut key);
                if table.key.is_empty() {
                    self.hidden_keys += 1;
                    key::put(&mut key, &Value::Int(self.hidden_keys));
                }
                let old = snapshot.get(&key)?;
                if let Some(old) = &old {
                    let mut values = Vec::new();
                    table.decode(&key, &old.value, None, &mut values)?;
                    put_row(&table, &key, &values, Op::Delete, &mut writes)?;
                }
                if delete {
                    Ok(())
                } else {
                    put_row(
                        &table,
                        &key,
                        &row,
                        if old.is_some() { Op::Update } else { Op::Insert },
                        &mut writes,
                    )
                }
            });
        outcome.unwrap();
        self.apply(&writes);
    }

    fn apply(&self, writes: &Writes) {
        let (before, mut entry, mut batch) =
            (self.store.view().tip(), Vec::new(), BatchBuilder::default());
        let position = before.position.next();
        let time = Timestamp(position.get() as i64 * 1_000_000);
        Header { position, term: Term(1), time, kind: Kind::Mark }.encode(&mut entry);
        let label = Label {
            actor: "clerk",
            request_id: "",
            reason: if position.get() % 2 == 0 { "even" } else { "" },
        };
        Body::encode(
            label,
            writes.iter().map(|(key, (op, value))| Write { op: *op, key, value }),
            &mut entry,
        );
        batch.push(&entry);
        let batch = batch.finish();
        self.store.apply(&batch, batch.chain(before).unwrap()).unwrap();
    }

    pub fn flush(&self) {
        self.store.flush().unwrap();
    }

    pub fn latest(&self) -> Snapshot {
        self.store.view().latest()
    }

    /// Gives the plan, its parameters' types, and the snapshot that the statement asks for.
    pub fn prepare(&self, sql: &str) -> Result<(Plan, Vec<Type>, Snapshot)> {
        let parsed = parse(sql)?.remove(0);
        let ast::Statement::Query(query) = &parsed.statement else {
            panic!("{sql} is not a query")
        };
        let position = match parsed
            .at
            .map(|at| at.resolve(&[], &daybook_value::Context::default()))
            .transpose()?
        {
            Some(ReadPoint::AsOf(position)) => position,
            Some(ReadPoint::AsOfTime(time)) => self.store.view().position_at(time)?,
            Some(ReadPoint::AtLeast(_)) | None => self.latest().position(),
        };
        let mut binder = Binder::new(&self.catalog, &NoExtensions, Vec::new());
        Ok((binder.query(query)?, binder.finish()?.parameters, self.store.view().at(position)?))
    }

    pub fn run(&self, sql: &str) -> Result<Answer> {
        self.run_within(sql, Limits::default())
    }

    pub fn run_within(&self, sql: &str, limits: Limits) -> Result<Answer> {
        let (plan, _, snapshot) = self.prepare(sql)?;
        limits.account().charge(|| answer(&plan, &snapshot, &[], limits))
    }

    pub fn rows(&self, sql: &str) -> Vec<String> {
        self.run(sql).unwrap_or_else(|error| panic!("{sql}: {error}")).rows
    }

    pub fn explain(&self, sql: &str) -> String {
        let ((plan, _, snapshot), settings) =
            (self.prepare(sql).unwrap(), daybook_value::Context::default());
        plan.explain(&Env::new(&snapshot, &[], &Context::new(&settings)), false).unwrap().join("\n")
    }

    pub fn position(&self) -> Position {
        self.latest().position()
    }
}

fn put_row(table: &Table, key: &[u8], row: &[Value], op: Op, writes: &mut Writes) -> Result<()> {
    let mut value = Vec::new();
    table.encode_value(row, &mut value)?;
    writes.insert(key.to_vec(), (op, value));
    for index in &table.indexes {
        let mut entry_key = Vec::new();
        let entry_value = index.encode_entry(row, key, &mut entry_key).to_vec();
        writes.insert(entry_key, (op, entry_value));
    }
    Ok(())
}

pub fn answer(
    plan: &Plan,
    reader: &dyn Reader,
    params: &[Value],
    limits: Limits,
) -> Result<Answer> {
    answer_with(plan, reader, params, limits, None)
}

pub fn answer_with(
    plan: &Plan,
    reader: &dyn Reader,
    params: &[Value],
    limits: Limits,
    scratch: Option<&Scratch>,
) -> Result<Answer> {
    let settings = daybook_value::Context::default();
    let (context, mut rows) = (Context { limits, scratch, ..Context::new(&settings) }, Vec::new());
    plan.execute(&Env::new(reader, params, &context), &mut |row| {
        let mut texts = row.iter().zip(plan.columns()).map(|(value, column)| match value {
            Value::Null => "NULL".to_owned(),
            value => text::to_string(column.ty, value, &settings),
        });
        rows.push(texts.join("|"));
        Ok(())
    })?;
    Ok(Answer { columns: plan.columns().iter().map(|column| column.name.clone()).collect(), rows })
}

import { sql } from "kysely";

/** @param {import("kysely").Kysely<any>} db */
export async function up({ schema }) {
  await schema.createType("status").asEnum(["open", "filled"]).execute();
  await schema
    .createTable("patient")
    .addColumn("id", "serial", (it) => it.primaryKey())
    .addColumn("name", "varchar(100)", (it) => it.notNull().unique())
    .addColumn("notes", "jsonb")
    .addColumn("created_at", "timestamptz", (it) => it.defaultTo(sql`now()`).notNull())
    .execute();
  await schema
    .createTable("script")
    .addColumn("id", "bigint", (it) => it.generatedAlwaysAsIdentity().primaryKey())
    .addColumn("patient_id", "integer", (it) => it.references("patient.id").onDelete("cascade").notNull())
    .addColumn("quantity", "numeric(8, 2)", (it) => it.check(sql`quantity > 0`))
    .addColumn("status", sql`status`, (it) => it.defaultTo("open"))
    .execute();
  await schema.createIndex("script_patient").on("script").column("patient_id").execute();
}

/** @param {import("kysely").Kysely<any>} db */
export async function down({ schema }) {
  await schema.dropTable("script").execute();
  await schema.dropTable("patient").execute();
  await schema.dropType("status").execute();
}

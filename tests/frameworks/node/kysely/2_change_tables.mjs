/** @param {import("kysely").Kysely<any>} db */
export async function up({ schema }) {
  await schema.alterTable("script").renameTo("prescription").execute();
  await schema.alterTable("patient").alterColumn("name", (it) => it.setDataType("text")).execute();
  await schema.alterTable("prescription").addColumn("drug", "text", (it) => it.notNull()).execute();
  await schema.alterTable("prescription").addUniqueConstraint("once", ["patient_id", "drug"]).execute();
}

/** @param {import("kysely").Kysely<any>} db */
export async function down({ schema }) {
  await schema.alterTable("prescription").dropConstraint("once").execute();
  await schema.alterTable("prescription").dropColumn("drug").execute();
  await schema.alterTable("patient").alterColumn("name", (it) => it.setDataType("varchar(100)")).execute();
  await schema.alterTable("prescription").renameTo("script").execute();
}

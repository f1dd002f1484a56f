/** @param {import("knex").Knex} db */
export async function up(db) {
  await db.schema.renameTable("scripts", "prescriptions");
  await db.schema.alterTable("patients", (t) => {
    t.string("name", 500).notNullable().alter();
    t.boolean("is_active").notNullable().defaultTo(true);
    t.renameColumn("born", "born_on");
  });
  await db.schema.alterTable("prescriptions", (t) => {
    t.dropNullable("drug");
    t.unique(["patient_id", "drug"]);
  });
  await db.schema.createView("drugs", (view) => view.as(db("prescriptions").select("drug")));
}

/** @param {import("knex").Knex} db */
export async function down(db) {
  await db.schema.dropView("drugs");
  await db.schema.alterTable("prescriptions", (t) => {
    t.dropUnique(["patient_id", "drug"]);
    t.setNullable("drug");
  });
  await db.schema.alterTable("patients", (t) => {
    t.renameColumn("born_on", "born");
    t.dropColumn("is_active");
    t.string("name", 100).notNullable().alter();
  });
  await db.schema.renameTable("prescriptions", "scripts");
}

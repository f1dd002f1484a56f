/** @param {import("knex").Knex} db */
export async function up(db) {
  await db.schema.createTable("patients", (t) => {
    t.increments();
    t.string("name", 100).notNullable().unique();
    t.date("born");
    t.jsonb("notes").defaultTo("{}").comment("in full");
    t.uuid("token").defaultTo(db.fn.uuid());
    t.timestamps(true, true);
  });
  await db.schema.createTable("scripts", (t) => {
    t.bigIncrements();
    t.integer("patient_id").notNullable().references("patients.id").onDelete("CASCADE").index();
    t.text("drug");
    t.decimal("quantity", 8, 2).checkPositive();
    t.enu("status", ["open", "filled"]).defaultTo("open");
    t.enu("route", ["oral", "topical"], { useNative: true, enumName: "route" });
  });
}

/** @param {import("knex").Knex} db */
export async function down(db) {
  await db.schema.dropTable("scripts").dropTable("patients").raw("DROP TYPE route");
}

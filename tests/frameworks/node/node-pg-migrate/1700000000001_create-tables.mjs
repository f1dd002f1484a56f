/** @param {import("node-pg-migrate").MigrationBuilder} pgm */
export function up(pgm) {
  pgm.createSchema("pharmacy");
  pgm.createType("status", ["open", "filled"]);
  pgm.createDomain("quantity", "numeric(8, 2)", { check: "VALUE > 0" });
  pgm.createTable(
    "patients",
    {
      id: "id",
      name: { type: "varchar(100)", notNull: true, unique: true, comment: "in full" },
      created_at: { type: "timestamp", notNull: true, default: pgm.func("current_timestamp") },
    },
    { comment: "one row for each person" },
  );
  const scripts = { schema: "pharmacy", name: "scripts" };
  pgm.createTable(scripts, {
    id: { type: "bigint", primaryKey: true, sequenceGenerated: { precedence: "ALWAYS" } },
    patient_id: { type: "integer", notNull: true, references: "patients", onDelete: "CASCADE" },
    quantity: "quantity",
    status: { type: "status", default: "open" },
  });
  pgm.createIndex(scripts, "patient_id");
}

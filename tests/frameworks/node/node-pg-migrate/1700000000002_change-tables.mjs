/** @param {import("node-pg-migrate").MigrationBuilder} pgm */
export function up(pgm) {
  const scripts = { schema: "pharmacy", name: "scripts" };
  pgm.renameTable("patients", "people");
  pgm.addColumns(scripts, { drug: { type: "text", notNull: true, default: "" } });
  pgm.addConstraint(scripts, "once", { unique: ["patient_id", "drug"] });
  pgm.renameColumn("people", "name", "full_name");
  pgm.createView("names", {}, "SELECT full_name FROM people");
}

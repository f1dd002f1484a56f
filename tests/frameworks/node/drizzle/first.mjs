import { sql } from "drizzle-orm";
import * as pg from "drizzle-orm/pg-core";

export const status = pg.pgEnum("status", ["open", "filled"]);

export const patients = pg.pgTable("patients", {
  id: pg.serial().primaryKey(),
  name: pg.varchar({ length: 100 }).notNull().unique(),
  allergies: pg.text().array(),
  notes: pg.jsonb(),
  token: pg.uuid().defaultRandom(),
  created_at: pg.timestamp({ withTimezone: true }).defaultNow().notNull(),
});

export const prescriptions = pg.pgTable(
  "prescriptions",
  {
    id: pg.integer().primaryKey().generatedAlwaysAsIdentity(),
    patient_id: pg.integer().notNull().references(() => patients.id, { onDelete: "cascade" }),
    fills: pg.integer().default(0),
    status: status().default("open"),
  },
  (it) => [pg.index("by_patient").on(it.patient_id), pg.check("counted", sql`${it.fills} >= 0`)],
);

import * as pg from "drizzle-orm/pg-core";
import { prescriptions } from "./first.mjs";

export * from "./first.mjs";

export const dispensings = pg.pgTable(
  "dispensings",
  {
    prescription_id: pg.integer().notNull().references(() => prescriptions.id),
    day: pg.date().notNull(),
    quantity: pg.numeric({ precision: 8, scale: 2 }),
  },
  (it) => [pg.primaryKey({ columns: [it.prescription_id, it.day] })],
);

export const days = pg.pgView("days").as((query) => query.select({ day: dispensings.day }).from(dispensings));

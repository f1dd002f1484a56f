// Migrates with Kysely. Its arguments are a URL, and `up`, `down` or `show`.
import fs from "node:fs/promises";
import path from "node:path";
import { FileMigrationProvider, Kysely, Migrator, NO_MIGRATIONS, PostgresDialect } from "kysely";
import pg from "pg";

const [connectionString, action] = process.argv.slice(2);
const db = new Kysely({ dialect: new PostgresDialect({ pool: new pg.Pool({ connectionString }) }) });
const provider = new FileMigrationProvider({ fs, path, migrationFolder: `${import.meta.dirname}/kysely` });
const migrator = new Migrator({ db, provider });

if (action === "show") {
  console.log(JSON.stringify(await db.introspection.getTables(), null, 1));
} else {
  const { error } = await (action === "up" ? migrator.migrateToLatest() : migrator.migrateTo(NO_MIGRATIONS));
  if (error) throw error;
}
await db.destroy();

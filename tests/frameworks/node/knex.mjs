// Migrates with Knex. Its arguments are a URL, and `up`, `down` or `show`.
import knex from "knex";

const [connection, action] = process.argv.slice(2);
const migrations = { directory: `${import.meta.dirname}/knex`, loadExtensions: [".mjs"] };
const db = knex({ client: "pg", connection, migrations });

if (action === "up") await db.migrate.latest();
if (action === "down") await db.migrate.rollback(undefined, true);
if (action === "show") {
  for (const table of ["patients", "prescriptions"]) console.log(await db(table).columnInfo());
  const [ann] = await db("patients").insert({ name: "Ann" }).returning("id");
  await db("prescriptions").insert({ patient_id: ann.id, drug: "warfarin", quantity: 1.5 });
  await db.transaction(async (trx) => {
    console.log(await trx("patients").select("name").forShare());
    console.log(await trx("patients").select("name").forKeyShare());
    console.log(await trx("prescriptions").select("drug", "status").forNoKeyUpdate());
    console.log(await trx("patients").del());
  });
}
await db.destroy();

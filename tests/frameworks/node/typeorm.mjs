// Makes a schema with TypeORM, changes it, and reads and writes. Its argument is a libpq URL.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { DataSource, EntitySchema, MoreThan } from "typeorm";

const url = new URL(process.argv[2]);
const ssl = { ca: readFileSync(url.searchParams.get("sslrootcert") ?? "", "utf8") };
url.search = "";

/** @param {Record<string, import("typeorm").EntitySchemaColumnOptions>} later */
async function connect(later) {
  const patient = new EntitySchema({
    name: "patient",
    columns: {
      id: { type: Number, primary: true, generated: true },
      name: { type: String, length: 50, unique: true, comment: "in full" },
      ...later,
    },
  });
  /** @type {import("typeorm").EntitySchemaOptions<import("typeorm").ObjectLiteral>} */
  const rx = {
    name: "rx",
    columns: {
      id: { type: Number, primary: true, generated: true },
      kg: { type: "double precision", default: 0 },
      written: { type: "timestamptz", createDate: true },
    },
    relations: { patient: { type: "many-to-one", target: "patient", onDelete: "CASCADE" } },
    indices: [{ columns: ["written"] }],
  };
  const entities = [patient, new EntitySchema(rx)];
  const db = new DataSource({ type: "postgres", url: url.href, ssl, entities, synchronize: true });
  await db.initialize();
  assert.deepEqual((await db.driver.createSchemaBuilder().log()).upQueries, []);
  return db;
}

const first = await connect({});
await first.transaction(async (db) => {
  const patient = await db.getRepository("patient").save({ name: "Ann" });
  await db.getRepository("rx").save([{ patient, kg: 1.5 }, { patient }]);
});
await first.destroy();

const db = await connect({ ward: { type: "text", default: "east" } });
const [found, count] = await db
  .getRepository("rx")
  .findAndCount({ where: { kg: MoreThan(1) }, relations: { patient: true }, take: 5 });
assert.deepEqual([count, found[0].kg, found[0].patient.ward], [1, 1.5, "east"]);
await db.getRepository("patient").delete({ name: "Ann" });
assert.equal(await db.getRepository("rx").count(), 0);
await db.destroy();

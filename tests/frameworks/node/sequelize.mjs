// Makes a schema with Sequelize, migrates it, and reads and writes. Its argument is a libpq URL.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { DataTypes, Op, Sequelize } from "sequelize";

const url = new URL(process.argv[2]);
const ssl = { ca: readFileSync(url.searchParams.get("sslrootcert") ?? "", "utf8") };
url.search = "";
const db = new Sequelize(url.href, { logging: false, dialectOptions: { ssl } });

const Patient = db.define("patient", {
  name: { type: DataTypes.STRING, allowNull: false, unique: true },
  notes: { type: DataTypes.JSONB, comment: "in full" },
});
const Rx = db.define(
  "prescription",
  { quantity: DataTypes.DECIMAL(8, 2), fills: { type: DataTypes.INTEGER, defaultValue: 0 } },
  { indexes: [{ fields: ["patientId"] }] },
);
Patient.hasMany(Rx, { onDelete: "CASCADE" });
Rx.belongsTo(Patient);
await db.sync();
await db.sync();

const ann = await Patient.create({ name: "Ann", notes: { kg: 70 } });
const patientId = ann.get("id");
await db.transaction(async (transaction) => {
  await Rx.bulkCreate([{ patientId, quantity: 1.5 }, { patientId, quantity: 30 }], { transaction });
  await Rx.increment("fills", { where: { quantity: { [Op.gt]: 2 } }, transaction });
});
await Patient.upsert({ name: "Ann", notes: { kg: 71 } });

const schema = db.getQueryInterface();
await schema.addColumn("patients", "ward", { type: DataTypes.STRING(10), defaultValue: "east" });
await schema.changeColumn("patients", "ward", { type: DataTypes.TEXT, allowNull: false });
await schema.renameColumn("patients", "ward", "unit");
const columns = await schema.describeTable("patients");
assert.deepEqual([columns.unit.type, columns.notes.comment, columns.id.primaryKey], ["TEXT", "in full", true]);
await schema.removeColumn("patients", "unit");
await db.sync({ alter: true });

const found = await Patient.findAndCountAll({ where: { "notes.kg": 71 }, include: Rx, limit: 5 });
assert.equal(found.rows[0].toJSON().prescriptions.length, 2);
assert.equal(await Rx.sum("fills"), 1);
await ann.destroy();
assert.equal(await Rx.count(), 0);
await db.drop();
await db.close();

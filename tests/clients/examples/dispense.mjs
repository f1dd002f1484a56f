// Usage: WRITER READER REQUEST_ID RX_ID. Prints the write's position and the fills.
import { setTimeout } from "node:timers/promises";
import pg from "pg";

const RETRY = /^(08|40001|40003|57P01|57P03|YD003)/; // Class 08 is a lost connection.
// A connection that breaks also raises an event, which ends the process if nobody listens.
const ignore = () => {};

/** @type {(pool: pg.Pool, requestId: string, rxId: string) => Promise<string>} */
async function dispense(pool, requestId, rxId) {
  for (;;) {
    let db;
    try {
      db = (await pool.connect()).on("error", ignore);
      await db.query("BEGIN");
      await db.query("SELECT set_config('daybook.request_id', $1, true)", [requestId]);
      await db.query("UPDATE rx SET fills = fills + 1 WHERE rx_id = $1", [rxId]);
      const results = [await db.query("COMMIT; SHOW daybook.position")].flat();
      db.off("error", ignore).release();
      return results[1].rows[0]["daybook.position"];
    } catch (error) {
      db?.release(true);
      if (error instanceof pg.DatabaseError) {
        if (error.code === "YD004") requestId = String(error.detail);
        else if (!RETRY.test(error.code ?? "")) throw error;
      }
      await setTimeout(100);
    }
  }
}

/** @type {(pool: pg.Pool, token: string, rxId: string) => Promise<number>} */
async function fills(pool, token, rxId) {
  const query = "SELECT fills FROM rx AT LEAST POSITION $1 WHERE rx_id = $2";
  return (await pool.query(query, [token, rxId])).rows[0].fills;
}

const [writerUrl, readerUrl, requestId, rxId] = process.argv.slice(2);
const [writer, reader] = [writerUrl, readerUrl].map((url) => new pg.Pool({ connectionString: url }));
for (const pool of [writer, reader]) pool.on("error", ignore);
const position = await dispense(writer, requestId, rxId);
console.log(`${position}|${await fills(reader, position, rxId)}`);
await Promise.all([writer.end(), reader.end()]);

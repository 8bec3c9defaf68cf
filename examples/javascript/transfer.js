// Makes one transfer, exactly once. Usage: node transfer.js ID PAYER PAYEE AMOUNT (needs the package pg).
const { Pool, DatabaseError } = require("pg");
const { setTimeout: sleep } = require("node:timers/promises");

const retryable = ["40001", "40P01", "40003", "57P01", "57P03"];

async function attempt(pool, { id, payer, payee, amount }, declined) {
  const db = await pool.connect();
  const ignore = () => {}; // a lost connection fails the query too
  db.on("error", ignore);
  try {
    await db.query("BEGIN");
    await db.query("SELECT set_config('regionfast.idempotency_key', $1::uuid::text, true)", [id]);
    if (!declined) {
      await db.query("UPDATE accounts SET balance = balance - $1 WHERE id = $2", [amount, payer]);
      await db.query("UPDATE accounts SET balance = balance + $1 WHERE id = $2", [amount, payee]);
      await db.query("INSERT INTO transfers VALUES ($1, $2, $3, $4)", [payer, id, payee, amount]);
      await db.query("INSERT INTO entries (account, transfer, amount) VALUES ($1, $2, $3), ($4, $2, $5)", [payer, id, -amount, payee, amount]);
    }
    await db.query("COMMIT");
  } catch (error) {
    // A refusal must not cost a login, so the connection is closed only if it cannot roll back.
    await db.query("ROLLBACK").then(() => db.off("error", ignore).release(), (lost) => db.release(lost));
    throw error;
  }
  db.off("error", ignore).release();
}

// Returns whether the transfer was paid. After an exception, call it again later with the same id.
async function settle(pool, transfer) {
  let declined = false, settled = false;
  for (let n = 0; n < 20; n++) {
    try {
      if (settled) {
        const found = await pool.query("SELECT 1 FROM transfers WHERE payer = $1 AND id = $2", [transfer.payer, transfer.id]);
        return found.rowCount > 0;
      }
      await attempt(pool, transfer, declined);
      if (!declined) return true;
      settled = true;
    } catch (error) {
      // The connection is back in the pool by now, so a pause after "overloaded" holds up no other payment.
      if (error.code === "53000") await sleep((1 + Math.random()) * Math.min(100 * 2 ** n, 1000));
      else if (!(error instanceof DatabaseError) || retryable.includes(error.code)) await sleep(Math.random() * Math.min(10 * 2 ** n, 1000));
      else if (error.constraint === "idempotency_key") settled = true;
      else if (error.code.startsWith("23")) declined = true; // an overdraft, or no such account
      else throw error;
    }
  }
  throw new Error(`transfer ${transfer.id} is not settled yet`);
}

const [id, payer, payee, amount] = process.argv.slice(2);
// A pool of a fixed size, which keeps its connections. The rest is from PGHOST, PGPORT, PGUSER and PGDATABASE.
const pool = new Pool({ max: 4, idleTimeoutMillis: 0 });
pool.on("error", () => {}); // an idle connection was lost, and the pool will replace it
settle(pool, { id, payer, payee, amount: BigInt(amount) })
  .then((paid) => console.log(paid ? "paid" : "declined"))
  .finally(() => pool.end());

// Plays the scenarios of psql/nested.sql through node-postgres, with savepoints as libraries above it send them.
const { Client } = require("pg");

async function block(db, begin, end, undo, work) {
  try {
    await db.query(begin);
    await work();
    await db.query(end);
    return true;
  } catch {
    await db.query(undo).catch(() => {});
    return false;
  }
}

(async () => {
  const [db, other] = [new Client(), new Client()];
  await Promise.all([db.connect(), other.connect()]);
  for (const { ref, rival, step } of (await other.query("SELECT * FROM scenarios ORDER BY ref")).rows) {
    const paid = await block(db, "BEGIN", "COMMIT", "ROLLBACK", async () => {
      await db.query("CALL begin_payment($1)", [ref]);
      await other.query(rival);
      for (const name of ["first", "second"]) {
        await block(db, `SAVEPOINT ${name}`, `RELEASE ${name}`, `ROLLBACK TO ${name}`, () => db.query(step));
      }
    });
    await other.query("UPDATE scenarios SET told_paid = $1 WHERE ref = $2", [paid, ref]);
  }
  await Promise.all([db.end(), other.end()]);
})();

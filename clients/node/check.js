// node-postgres: parameters, named statements, types, errors and transactions.
const assert = require("node:assert/strict");
const { Client } = require("pg");

(async () => {
  const db = new Client();
  await db.connect();
  await db.query("CREATE TABLE t (id serial PRIMARY KEY, n numeric(8,2), at timestamptz, tags text[], doc jsonb, raw bytea)");
  const row = { n: "1.50", at: new Date("2024-02-29T12:00:00.123Z"), tags: ["a b", null], doc: { a: [1] }, raw: Buffer.from([0, 255]) };
  const insert = { name: "insert", text: "INSERT INTO t VALUES (DEFAULT, $1, $2, $3, $4, $5) RETURNING *", values: Object.values(row) };
  for (const id of [1, 2]) assert.deepEqual((await db.query(insert)).rows, [{ id, ...row }]);
  await assert.rejects(db.query("INSERT INTO t (id) VALUES ($1)", [1]), { code: "23505", constraint: "t_pkey" });
  await db.query("BEGIN");
  assert.equal((await db.query("DELETE FROM t WHERE id = ANY ($1)", [[1, 2, 3]])).rowCount, 2);
  await db.query("ROLLBACK");
  assert.equal((await db.query({ text: "SELECT id FROM t", rows: 1 }).then(() => db.query("SELECT count(*) FROM t"))).rows[0].count, "2");
  await db.end();
})();

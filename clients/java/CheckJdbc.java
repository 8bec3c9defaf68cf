// JDBC: batches, generated keys, binary transfer, fetch sizes, savepoints, timeouts, metadata, calls and migrations.
import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

public class CheckJdbc {
  static void expect(Object got, Object want) {
    if (!want.equals(got)) throw new AssertionError("got " + got + ", want " + want);
  }

  static String column(ResultSet rows, String name) throws SQLException {
    var values = new ArrayList<String>();
    while (rows.next()) values.add(rows.getString(name));
    return String.join(" ", values);
  }

  static void checkCalls(Connection db) throws SQLException {
    db.createStatement().execute("CREATE FUNCTION split(n bigint, OUT half bigint, OUT rest bigint) LANGUAGE sql AS 'SELECT n / 2, n % 2';"
        + "CREATE PROCEDURE twice(n bigint, OUT result bigint) LANGUAGE plpgsql AS 'BEGIN result := 2 * n; END'");
    CallableStatement upper = db.prepareCall("{? = call upper(?)}");
    upper.registerOutParameter(1, Types.VARCHAR);
    upper.setString(2, "a");
    upper.execute();
    expect(upper.getString(1), "A");
    for (var entry : Map.of("{call split(?, ?, ?)}", List.of(3L, 1L), "CALL twice(?, ?)", List.of(14L)).entrySet()) {
      CallableStatement call = db.prepareCall(entry.getKey());
      call.setLong(1, 7);
      for (int i = 0; i < entry.getValue().size(); i++) call.registerOutParameter(i + 2, Types.BIGINT);
      call.execute();
      for (int i = 0; i < entry.getValue().size(); i++) expect(call.getLong(i + 2), entry.getValue().get(i));
    }
  }

  static void checkMigration(Connection db) throws SQLException {
    db.createStatement().execute("CREATE TABLE growing AS SELECT 1 AS a");
    PreparedStatement all = db.prepareStatement("SELECT * FROM growing");
    for (int i = 0; i < 8; i++) all.executeQuery().close();
    db.createStatement().execute("ALTER TABLE growing ADD b int DEFAULT 2");
    expect(column(all.executeQuery(), "b"), "2");
  }

  public static void main(String[] args) throws Exception {
    try (Connection db = DriverManager.getConnection(args[0])) {
      checkCalls(db);
      checkMigration(db);
      db.createStatement().execute("DROP TABLE growing");
      Statement plain = db.createStatement();
      plain.execute("CREATE TYPE mood AS ENUM ('sad', 'glad');"
          + "CREATE TABLE t (id bigserial PRIMARY KEY, n numeric(8,2), at timestamptz, name varchar(9), ints int[], m mood DEFAULT 'sad');"
          + "CREATE TABLE u (t bigint REFERENCES t); CREATE INDEX by_name ON t (name DESC, n)");
      var at = OffsetDateTime.parse("2024-02-29T12:00:00.123456Z");
      db.setAutoCommit(false);
      db.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      PreparedStatement insert = db.prepareStatement("INSERT INTO t (n, at, name, ints) VALUES (?, ?, ?, ?)", new String[] {"id"});
      for (int i = 0; i < 300; i++) {
        insert.setBigDecimal(1, new BigDecimal("1.50"));
        insert.setObject(2, at);
        insert.setString(3, "n" + i);
        insert.setArray(4, db.createArrayOf("int4", new Integer[] {i}));
        insert.addBatch();
      }
      insert.executeBatch();
      expect(column(insert.getGeneratedKeys(), "id").split(" ").length, 300);
      Savepoint before = db.setSavepoint();
      expect(plain.executeUpdate("DELETE FROM t"), 300);
      db.rollback(before);
      db.commit();

      PreparedStatement select = db.prepareStatement("SELECT * FROM t WHERE name = ?");
      for (int i = 0; i < 8; i++) { // after five, the driver prepares the statement and asks for binary
        select.setString(1, "n" + i);
        ResultSet row = select.executeQuery();
        row.next();
        expect(List.of(row.getObject("n"), row.getObject("at", OffsetDateTime.class), ((Integer[]) row.getArray("ints").getArray())[0], row.getObject("m")),
            List.of(new BigDecimal("1.50"), at, i, "sad"));
        expect(row.getMetaData().isAutoIncrement(1), true);
      }
      plain.setFetchSize(7);
      expect(column(plain.executeQuery("SELECT id FROM t"), "id").split(" ").length, 300);
      db.setAutoCommit(true);

      DatabaseMetaData meta = db.getMetaData();
      expect(column(meta.getTables(null, "public", "%", new String[] {"TABLE"}), "TABLE_NAME"), "t u");
      expect(column(meta.getColumns(null, "public", "t", "%"), "TYPE_NAME"), "bigserial numeric timestamptz varchar _int4 mood");
      expect(column(meta.getPrimaryKeys(null, "public", "t"), "COLUMN_NAME"), "id");
      expect(column(meta.getImportedKeys(null, "public", "u"), "FK_NAME"), "u_t_fkey");
      expect(column(meta.getIndexInfo(null, "public", "t", false, false), "COLUMN_NAME"), "id name n");

      plain.setQueryTimeout(1);
      try {
        plain.execute("SELECT pg_sleep(60)");
        throw new AssertionError("not cancelled");
      } catch (SQLException e) {
        expect(e.getSQLState(), "57014");
      }
    }
  }
}

// Makes one transfer, exactly once. Usage: java Transfer.java ID PAYER PAYEE AMOUNT (needs PostgreSQL's JDBC driver and HikariCP)
import com.zaxxer.hikari.*;
import java.sql.*;
import java.util.*;
import javax.sql.DataSource;
import org.postgresql.util.PSQLException;

public record Transfer(UUID id, long payer, long payee, long amount) {
  static final Set<String> RETRYABLE = Set.of("40001", "40P01", "40003", "57P01", "57P03");
  static final String USE_KEY = "BEGIN; SELECT set_config('regionfast.idempotency_key', ?, true);";
  static final String DECLINE = USE_KEY + "COMMIT";
  static final String PAY = USE_KEY + """
      UPDATE accounts SET balance = balance - ? WHERE id = ?;
      UPDATE accounts SET balance = balance + ? WHERE id = ?;
      INSERT INTO transfers VALUES (?, ?, ?, ?);
      INSERT INTO entries (account, transfer, amount) VALUES (?, ?, ?), (?, ?, ?);
      COMMIT""";

  /** Returns whether the transfer was paid. After an exception, call it again later with the same id. */
  boolean settle(DataSource pool) throws SQLException, InterruptedException {
    boolean declined = false, settled = false;
    for (int n = 0; n < 20; n++) {
      try (Connection db = pool.getConnection()) {
        if (settled) return run(db, "SELECT 1 FROM transfers WHERE payer = ? AND id = ?", payer, id).next();
        if (declined) run(db, DECLINE, id.toString());
        else run(db, PAY, id.toString(), amount, payer, amount, payee, payer, id, payee, amount, payer, id, -amount, payee, id, amount);
        if (!declined) return true;
        settled = true;
      } catch (SQLTransientConnectionException e) { // the pool has waited for a second already
        continue;
      } catch (PSQLException e) {
        String state = e.getSQLState();
        // The connection is back in the pool by now, so a pause after "overloaded" holds up no other payment.
        if (state.equals("53000")) Thread.sleep((long) ((1 + Math.random()) * Math.min(100 << n, 1000)));
        else if (state.startsWith("08") || RETRYABLE.contains(state)) Thread.sleep((long) (Math.random() * Math.min(10 << n, 1000)));
        else if (!state.startsWith("23")) throw e;
        else if ("idempotency_key".equals(e.getServerErrorMessage().getConstraint())) settled = true;
        else declined = true; // an overdraft, or no such account
      }
    }
    throw new SQLTimeoutException("transfer " + id + " is not settled yet");
  }

  static ResultSet run(Connection db, String sql, Object... values) throws SQLException {
    PreparedStatement statement = db.prepareStatement(sql);
    for (int i = 0; i < values.length; i++) statement.setObject(i + 1, values[i]);
    try {
      statement.execute();
    } catch (SQLException failure) {
      try (Statement undo = db.createStatement()) {
        undo.execute("ROLLBACK"); // the pool does not know of our BEGIN, and would lend the failed transaction out
      } catch (SQLException lost) { // the pool then replaces the connection
        failure.addSuppressed(lost);
      }
      throw failure;
    }
    return statement.getResultSet();
  }

  public static void main(String[] args) throws Exception {
    var env = System.getenv();
    var config = new HikariConfig();
    config.setJdbcUrl("jdbc:postgresql://%s:%s/%s".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGDATABASE")));
    config.setUsername(env.get("PGUSER"));
    config.setPassword(env.get("PGPASSWORD"));
    config.setMaximumPoolSize(4); // with minimumIdle left unset, the pool has this size from the start
    config.setConnectionTimeout(1000);
    var transfer = new Transfer(UUID.fromString(args[0]), Long.parseLong(args[1]), Long.parseLong(args[2]), Long.parseLong(args[3]));
    try (var pool = new HikariDataSource(config)) {
      System.out.println(transfer.settle(pool) ? "paid" : "declined");
    }
  }
}

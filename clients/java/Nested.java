// Plays the scenarios of psql/nested.sql through JDBC's savepoints, its autosave, or a session of Hibernate.
import java.sql.*;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;
import org.hibernate.jdbc.Work;

public class Nested {
  static void tryStep(Connection db, String step, boolean autosave) {
    try {
      Savepoint before = autosave ? null : db.setSavepoint();
      try {
        db.createStatement().execute(step);
      } catch (SQLException e) {
        if (!autosave) db.rollback(before);
      }
      if (!autosave) db.releaseSavepoint(before);
    } catch (SQLException e) {
      // The payment can do without the step.
    }
  }

  static boolean inTransaction(String url, String way, Work work) {
    if (way.equals("hibernate")) {
      try (SessionFactory factory = new Configuration().setProperty("hibernate.connection.url", url).buildSessionFactory()) {
        factory.inTransaction(session -> session.doWork(work));
        return true;
      } catch (jakarta.persistence.PersistenceException e) {
        return false;
      }
    }
    try (Connection db = DriverManager.getConnection(url)) {
      db.setAutoCommit(false);
      work.execute(db);
      db.commit();
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  public static void main(String[] args) throws SQLException {
    try (Connection other = DriverManager.getConnection(args[0])) {
      ResultSet scenario = other.createStatement().executeQuery("SELECT * FROM scenarios ORDER BY ref");
      while (scenario.next()) {
        int ref = scenario.getInt("ref");
        boolean paid = inTransaction(args[0], args[1], db -> {
          db.createStatement().execute("CALL begin_payment(" + ref + ")");
          other.createStatement().execute(scenario.getString("rival"));
          for (int i = 0; i < 2; i++) tryStep(db, scenario.getString("step"), args[1].equals("autosave"));
        });
        other.createStatement().execute("UPDATE scenarios SET told_paid = " + paid + " WHERE ref = " + ref);
      }
    }
  }
}

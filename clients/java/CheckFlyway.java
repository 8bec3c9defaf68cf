// Flyway: migrate, validate, and find nothing left to do.
import org.flywaydb.core.Flyway;

public class CheckFlyway {
  public static void main(String[] args) {
    Flyway flyway = Flyway.configure().dataSource(args[0], null, null).locations("filesystem:" + args[1]).load();
    if (flyway.migrate().migrationsExecuted != 2) throw new AssertionError("not migrated");
    flyway.validate();
    if (flyway.migrate().migrationsExecuted != 0) throw new AssertionError("migrated twice");
  }
}

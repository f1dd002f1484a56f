import java.sql.DriverManager;
import java.sql.SQLException;

/** Sends the lines of its input as one batch, and prints any error's code. */
public class Batch {
  public static void main(String[] args) throws Exception {
    try (var db = DriverManager.getConnection(args[0])) {
      db.setAutoCommit(Boolean.parseBoolean(args[1]));
      var batch = db.createStatement();
      for (String line : new String(System.in.readAllBytes()).split("\n")) batch.addBatch(line);
      batch.executeBatch();
      if (!db.getAutoCommit()) db.commit();
    } catch (SQLException error) {
      System.out.print(error.getSQLState());
    }
  }
}

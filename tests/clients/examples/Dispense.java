import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Set;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLException;

/** Usage: WRITER READER REQUEST_ID RX_ID. Prints the write's position and the fills. */
public class Dispense {
  static final Set<String> RETRY = Set.of("40001", "40003", "YD003", "57P01", "57P03");

  static long dispense(String url, String requestId, String rxId) throws Exception {
    while (true) {
      try (Connection db = DriverManager.getConnection(url);
          var name = db.prepareStatement("SELECT set_config('daybook.request_id', ?, true)");
          var update = db.prepareStatement("UPDATE rx SET fills = fills + 1 WHERE rx_id = ?")) {
        db.setAutoCommit(false);
        name.setString(1, requestId);
        name.execute();
        update.setString(1, rxId);
        update.executeUpdate();
        db.commit();
        return Long.parseLong(db.unwrap(PGConnection.class).getParameterStatus("daybook.position"));
      } catch (SQLException error) {
        String state = error.getSQLState(); // Class 08 is a lost connection.
        if (state.equals("YD004")) {
          requestId = ((PSQLException) error).getServerErrorMessage().getDetail();
        } else if (!RETRY.contains(state) && !state.startsWith("08")) {
          throw error;
        }
        Thread.sleep(100);
      }
    }
  }

  static int fills(String url, long token, String rxId) throws SQLException {
    try (Connection db = DriverManager.getConnection(url);
        var read = db.prepareStatement("SELECT fills FROM rx AT LEAST POSITION ? WHERE rx_id = ?")) {
      read.setLong(1, token);
      read.setString(2, rxId);
      var rows = read.executeQuery();
      rows.next();
      return rows.getInt(1);
    }
  }

  public static void main(String[] args) throws Exception {
    long position = dispense(args[0], args[2], args[3]);
    System.out.println(position + "|" + fills(args[1], position, args[3]));
  }
}

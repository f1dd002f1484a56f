import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;

/** Runs each line of input, a statement and its one argument, and prints a line about it. */
public class Statements {
  public static void main(String[] args) throws Exception {
    boolean isTyped = Boolean.parseBoolean(args[1]);
    var input = new BufferedReader(new InputStreamReader(System.in));
    try (var db = DriverManager.getConnection(args[0])) {
      for (String line; (line = input.readLine()) != null; ) {
        String[] parts = line.split("\t");
        try (var statement = db.prepareStatement(parts[0])) {
          if (!isTyped) statement.setObject(1, parts[1], Types.OTHER);
          else if (parts[1].contains(".")) statement.setBigDecimal(1, new BigDecimal(parts[1]));
          else statement.setInt(1, Integer.parseInt(parts[1]));
          var rows = statement.executeQuery();
          var cells = new ArrayList<String>();
          var columns = rows.getMetaData();
          while (rows.next()) {
            for (int n = 1; n <= columns.getColumnCount(); n++) {
              cells.add(columns.getColumnName(n) + "=" + rows.getObject(n));
            }
          }
          System.out.println("rows " + String.join(" ", cells));
        } catch (SQLException error) {
          System.out.println("error " + error.getSQLState());
        }
      }
    }
  }
}

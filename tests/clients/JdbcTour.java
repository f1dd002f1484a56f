import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.OffsetDateTime;
import java.util.StringJoiner;
import java.util.UUID;

/** Prints what JDBC makes of the tables of schema.sql, of a batch, and of a cursor. */
public class JdbcTour {
  static void print(ResultSet rows, String... columns) throws SQLException {
    while (rows.next()) {
      var line = new StringJoiner("|");
      for (String column : columns) line.add(rows.getString(column));
      System.out.println(line);
    }
  }

  static void describe(Connection db) throws SQLException {
    var meta = db.getMetaData();
    print(meta.getTables(null, "public", "r%", new String[] {"TABLE", "VIEW"}), "TABLE_NAME");
    print(meta.getColumns(null, "public", "rx", "%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE");
    print(meta.getImportedKeys(null, "public", "fill"), "FKCOLUMN_NAME", "PKTABLE_NAME");
    print(meta.getPrimaryKeys(null, "public", "fill"), "COLUMN_NAME", "KEY_SEQ", "PK_NAME");
    print(meta.getIndexInfo(null, "public", "fill", false, true), "INDEX_NAME", "COLUMN_NAME", "ASC_OR_DESC");
    print(meta.getSchemas(null, "p%c"), "TABLE_SCHEM");
    var columns = db.createStatement().executeQuery("SELECT * FROM fill").getMetaData();
    System.out.println(columns.getColumnTypeName(4) + "|" + columns.getColumnType(4));
  }

  static void writeAndRead(Connection db) throws SQLException {
    db.setAutoCommit(false);
    db.createStatement()
        .execute("CREATE TABLE jdbc (id serial PRIMARY KEY, n numeric, t timestamptz, u uuid)");
    var insert = "INSERT INTO jdbc (n, t, u) VALUES (?, ?, ?)";
    var batch = db.prepareStatement(insert, Statement.RETURN_GENERATED_KEYS);
    for (int n = 0; n < 3; n++) {
      batch.setBigDecimal(1, new BigDecimal(n + ".50"));
      batch.setObject(2, OffsetDateTime.parse("2026-03-03T14:05:00-05:00"));
      batch.setObject(3, new UUID(0, n));
      batch.addBatch();
    }
    batch.executeBatch();
    print(batch.getGeneratedKeys(), "id");
    db.commit();
    var read = db.prepareStatement("SELECT * FROM jdbc WHERE id = ANY (?) ORDER BY id");
    read.setArray(1, db.createArrayOf("int4", new Integer[] {1, 3}));
    read.setFetchSize(1);
    // From the sixth use on, the statement is prepared on the server and answers in binary.
    for (int use = 0; use < 6; use++) read.executeQuery();
    var rows = read.executeQuery();
    while (rows.next()) {
      var time = rows.getObject("t", OffsetDateTime.class);
      System.out.println(rows.getBigDecimal("n") + "|" + time + "|" + rows.getObject("u"));
    }
  }

  public static void main(String[] args) throws SQLException {
    try (Connection db = DriverManager.getConnection(args[0])) {
      describe(db);
      writeAndRead(db);
    }
  }
}

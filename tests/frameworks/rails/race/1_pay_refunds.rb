# It commits apart from the row that records it, so only the lock keeps it from happening twice.
class PayRefunds < ActiveRecord::Migration[6.1]
  disable_ddl_transaction!

  def up
    transaction do
      execute "INSERT INTO refunds VALUES (#{connection.quote(ARGV[1])})"
      puts "migrating"
      $stdout.flush
      $stdin.read
    end
  end
end

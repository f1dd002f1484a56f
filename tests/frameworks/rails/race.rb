# One deployment of an application. Takes a libpq connection string, and a name for the deployment.
require_relative "connect"

ActiveRecord::MigrationContext.new("#{__dir__}/race", ActiveRecord::SchemaMigration).migrate

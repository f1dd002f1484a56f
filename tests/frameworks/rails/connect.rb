# Connects Active Record to the URL or connection string that is the program's first argument.
require "active_record"
require "active_support/all"
require "pg"

given = PG::Connection.conninfo_parse(ARGV.fetch(0)).to_h { |it| [it[:keyword], it[:val]] }.compact
ActiveRecord::Base.establish_connection(given.merge("adapter" => "postgresql", "database" => given.fetch("dbname")))
ActiveRecord::Migration.verbose = false

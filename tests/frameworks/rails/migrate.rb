# Active Record as a Rails application uses it. Takes a URL, and `up`, `down` or `show`.
require_relative "connect"

migrations = ActiveRecord::MigrationContext.new("#{__dir__}/db/migrate", ActiveRecord::SchemaMigration)

class Patient < ActiveRecord::Base
  has_many :prescriptions
end

class Prescription < ActiveRecord::Base
  attribute :taken_every, :interval
  belongs_to :patient
end

# Prints db/schema.rb, and what the models give.
def show
  schema = ActiveRecord::SchemaDumper.dump(ActiveRecord::Base.connection, StringIO.new).string
  # PostgreSQL always has this extension.
  puts schema.lines.grep_v(/extension|^$/)
  ann = Patient.create!(name: "Ann", allergies: ["penicillin"], notes: { kg: 70 }, letter: { to: "Dr Okafor" })
  rx = ann.prescriptions.create!(drug: "warfarin", quantity: 1.5, taken_every: 1.day + 12.hours)
  rx.with_lock { rx.increment!(:fills) }
  Patient.transaction { p Patient.lock("FOR SHARE").pluck(:name, :allergies, :notes) }
  Patient.upsert_all([{ name: "Ann", born_on: "1950-03-01", created_at: Time.now, updated_at: Time.now }], unique_by: :name)
  p Patient.where("letter ->> 'to' = ?", "Dr Okafor").pluck(:born_on)
  p Prescription.joins(:patient).pluck(:name, :drug, :quantity, :fills, :taken_every)
  Patient.destroy_all
  p Prescription.count
end

case (action = ARGV[1])
when "up" then migrations.migrate
when "down" then migrations.migrate(0)
when "show" then show
else abort "unknown action #{action}"
end

class CreateTables < ActiveRecord::Migration[6.1]
  def change
    create_table :patients, comment: "one row for each person" do |t|
      t.string :name, null: false, limit: 100, index: { unique: true }
      t.text :email
      t.date :born
      t.text :allergies, array: true, default: []
      t.jsonb :notes, default: {}, null: false
      t.json :letter
      t.boolean :is_active, default: true
      t.timestamps
    end
    create_table :scripts do |t|
      t.references :patient, null: false, foreign_key: { on_delete: :cascade }
      t.string :drug, comment: "the generic name"
      t.decimal :quantity, precision: 8, scale: 2
      t.integer :fills, default: 0
      t.interval :taken_every
      t.binary :scan
      t.check_constraint "fills >= 0", name: "fills_are_counted"
    end
    create_table :pharmacies, id: :uuid do |t|
      t.float :latitude
      t.time :opens_at
    end
    create_join_table :patients, :pharmacies
  end
end

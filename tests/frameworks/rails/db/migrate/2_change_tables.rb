class ChangeTables < ActiveRecord::Migration[6.1]
  def change
    rename_table :scripts, :prescriptions
    rename_column :patients, :born, :born_on
    add_column :prescriptions, :status, :string, default: "open", null: false
    add_reference :prescriptions, :pharmacy, type: :uuid, foreign_key: true
    add_index :prescriptions, %i[drug fills], where: "fills > 0", name: "refilled"
    add_index :patients, "lower(email)", name: "any_case"
    rename_index :prescriptions, "refilled", "were_refilled"
    change_column_null :prescriptions, :drug, false
    change_column_default :patients, :is_active, from: true, to: false
    remove_column :prescriptions, :scan, :binary
    reversible do |direction|
      direction.up { change_column :patients, :name, :string, limit: 500, null: false }
    end
  end
end

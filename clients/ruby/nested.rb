# Plays the scenarios of psql/nested.sql through Rails' Active Record.
require "logger"
require "active_record"
require "pg"

ActiveRecord::Base.establish_connection(adapter: "postgresql", database: ENV["PGDATABASE"])
other = PG.connect

def attempt(**options, &work)
  ActiveRecord::Base.transaction(**options, &work)
  true
rescue ActiveRecord::ActiveRecordError
  false
end

other.exec("SELECT * FROM scenarios ORDER BY ref").each do |scenario|
  paid = attempt do
    ActiveRecord::Base.connection.execute("CALL begin_payment(#{scenario["ref"]})")
    other.exec(scenario["rival"])
    2.times { attempt(requires_new: true) { ActiveRecord::Base.connection.execute(scenario["step"]) } }
  end
  other.exec_params("UPDATE scenarios SET told_paid = $1 WHERE ref = $2", [paid, scenario["ref"]])
end

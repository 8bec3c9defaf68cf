# A double-entry ledger as Rails' users write it. Run it as: ruby ledger_rails.rb SECONDS URL...
# Each URL gets four clients, and the waits are those of the run's second half.
require "active_record"
require "securerandom"

ACCOUNTS = 20_000
OPENING = 1_000_000
SECONDS = Float(ARGV.first)
URLS = ARGV.drop(1).each_with_index.to_h { |url, i| [i.zero? ? :default : :"url#{i}", url] }

ActiveRecord::Base.legacy_connection_handling = false if ActiveRecord::VERSION::MAJOR < 7

class Record < ActiveRecord::Base
  self.abstract_class = true
  self.belongs_to_required_by_default = true
  connects_to shards: URLS.transform_values { |url| { writing: { url: url } } }
end

Record.connection.instance_eval do
  create_table(:fees) { |t| t.string :plan, index: { unique: true }; t.bigint :fixed }
  create_table(:accounts) { |t| t.bigint :balance; t.datetime :updated_at }
  create_table(:transfers) do |t|
    t.uuid :reference, index: { unique: true }
    t.references :payer, :payee, foreign_key: { to_table: :accounts }
    t.timestamps
  end
  create_table(:entries) { |t| t.references :transfer, :account, foreign_key: true; t.bigint :amount }
  create_table(:events) { |t| t.jsonb :payload }
end

class Fee < Record; end
class Account < Record; end
class Event < Record; end

class Transfer < Record
  belongs_to :payer, class_name: "Account"
  belongs_to :payee, class_name: "Account"
  has_many :entries
end

class Entry < Record
  belongs_to :transfer
  belongs_to :account
end

def transfer(payer, payee, reference)
  Record.transaction do
    amount = 100 + Fee.find_by!(plan: "standard").fixed
    legs = { payer => -amount, payee => amount }
    accounts = Account.where(id: legs.keys).order(:id).lock.index_by(&:id)
    legs.each { |id, change| accounts[id].update!(balance: accounts[id].balance + change) }
    made = Transfer.create!(reference: reference, payer: accounts[payer], payee: accounts[payee])
    legs.each { |id, change| made.entries.create!(account: accounts[id], amount: change) }
    Event.create!(payload: { transfer: made.id })
  end
rescue ActiveRecord::StatementInvalid => e
  retry if e.is_a?(ActiveRecord::TransactionRollbackError) || e.cause.is_a?(PG::InsufficientResources)
  raise
end

def now = Process.clock_gettime(Process::CLOCK_MONOTONIC)

Fee.create!(plan: "standard", fixed: 25)
Account.insert_all!((1..ACCOUNTS).map { |id| { id: id, balance: OPENING } })
ending = now + SECONDS
clients = (URLS.keys * 4).map do |shard|
  Thread.new do
    sent = []
    while (began = now) < ending
      payer, payee = rand(1..ACCOUNTS), rand(1..ACCOUNTS)
      next if payer == payee
      ActiveRecord::Base.connected_to(role: :writing, shard: shard) { transfer(payer, payee, SecureRandom.uuid) }
      sent << { shard: shard, began: began, wait: 1000 * (now - began) }
    end
    sent
  end
end
committed = clients.flat_map(&:value)
counted = committed.select { |t| t[:began] > ending - SECONDS / 2 }
medians = counted.group_by { |t| t[:shard] }.values.map { |sent| sent.map { |t| t[:wait].round }.sort[sent.size / 2] }
puts "#{(counted.size / (SECONDS / 2)).round} transfers/s; medians by URL #{medians} ms"

raise "a transfer is missing, or has committed twice" unless [Transfer.count, Event.count].all?(committed.size)
posted = Entry.group(:account_id).sum(:amount)
raise "a balance differs from its entries" unless Account.all.all? { |a| a.balance == OPENING + posted.fetch(a.id, 0) }

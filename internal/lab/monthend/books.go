package monthend

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// year is the one that the books cover. Payments fall after it, so its rows never change.
const year = 2025

// startOf returns the first moment of a month of the year. Month 13 is the next January.
func startOf(month time.Month) time.Time { return time.Date(year, month, 1, 0, 0, 0, 0, time.UTC) }

// schema returns the statements that make the tables. A settlement is what the bank says of a transfer.
func schema() []string {
	statements := []string{
		"CREATE TABLE customers (id bigint PRIMARY KEY, email text NOT NULL, name text NOT NULL)",
		"CREATE UNIQUE INDEX customers_email ON customers (lower(email))",
		`CREATE TABLE accounts (id bigint PRIMARY KEY, customer_id bigint NOT NULL REFERENCES customers,
			kind text NOT NULL, currency char(3) NOT NULL, balance numeric(19,4) NOT NULL)`,
		"CREATE INDEX accounts_customer ON accounts (customer_id)",
		`CREATE TABLE transfers (id bigint PRIMARY KEY, external_ref text NOT NULL UNIQUE,
			payer bigint NOT NULL REFERENCES accounts, payee bigint NOT NULL REFERENCES accounts,
			amount numeric(19,4) NOT NULL CHECK (amount > 0), fee numeric(19,4) NOT NULL,
			created_at timestamptz NOT NULL)`,
		"CREATE INDEX transfers_payee ON transfers (payee, created_at)",
		"CREATE TABLE settlement (ref text NOT NULL, amount numeric(19,4) NOT NULL)",
		"CREATE TABLE month_end (id bigint PRIMARY KEY, balance numeric(19,4) NOT NULL)",
		`CREATE TABLE entries (id bigint, transfer_id bigint NOT NULL, account_id bigint NOT NULL,
			amount numeric(19,4) NOT NULL, created_at timestamptz, PRIMARY KEY (id, created_at))
			PARTITION BY RANGE (created_at)`,
	}
	for month := time.January; month <= 13; month++ {
		from, to := startOf(month), startOf(month+1)
		statements = append(statements, fmt.Sprintf(
			"CREATE TABLE entries_%s PARTITION OF entries FOR VALUES FROM ('%s') TO ('%s')",
			from.Format("2006_01"), from.Format(timeLayout), to.Format(timeLayout)))
	}
	return append(statements,
		"CREATE INDEX entries_account ON entries (account_id, created_at)",
		"CREATE INDEX entries_transfer ON entries (transfer_id)")
}

// Account 1 takes every fee. The merchants follow it, the busiest first, and the other accounts are wallets.
const (
	feeAccount      = 1
	busiestMerchant = 2
)

// books is the year's ledger, which follows from a seed. Ids count from 1.
type books struct {
	seed                             uint64
	accounts, firstWallet, transfers int
	closing                          []money // each account's balance at the end of the year
}

func newBooks(seed uint64, entries int) *books {
	b := &books{seed: seed, accounts: entries / 15, transfers: entries / 3}
	b.firstWallet = busiestMerchant + max(20, b.accounts/100)
	b.closing = make([]money, b.accounts+1)
	for t := range b.all {
		for _, e := range t.entries() {
			b.closing[e.account] += e.amount
		}
	}
	for id := 1; id <= b.accounts; id++ {
		if b.misstated(id) {
			b.closing[id] += cent
		}
	}
	return b
}

// misstated picks the few accounts that differ from their entries, so that a reconciliation has something to find.
func (b *books) misstated(account int) bool { return account%(b.accounts/7) == 0 }

func (b *books) kind(account int) string {
	switch {
	case account == feeAccount:
		return "fees"
	case account < b.firstWallet:
		return "merchant"
	}
	return "wallet"
}

type transfer struct {
	id, payer, payee int
	scatter          uint64 // makes the order of references unlike that of ids
	amount, fee      money
	at               time.Time
}

// transfer returns one of the year's, or a payment if the id is beyond them. A payment has no fee and less skew, so
// that its wait is due to the step beside it, and not to a queue for one row.
func (b *books) transfer(id int) transfer {
	random := rand.NewPCG(b.seed, uint64(id))
	below := func(n int) int { return int(random.Uint64() % uint64(n)) }
	t := transfer{id: id, scatter: random.Uint64(), at: yearEnd}
	t.payer = b.firstWallet + below(b.accounts+1-b.firstWallet)
	t.amount = money(100+below(20_000)) * cent
	uniform := float64(below(1<<40)) / (1 << 40)
	skewed := uniform * uniform
	if id <= b.transfers {
		skewed *= uniform
		t.fee = 25 * cent
		t.at = yearStart.Add(time.Duration((id-1)*secondsInYear/b.transfers) * time.Second)
	}
	t.payee = busiestMerchant + int(skewed*float64(b.firstWallet-busiestMerchant))
	return t
}

var (
	yearStart, yearEnd = startOf(time.January), startOf(13)
	secondsInYear      = int(yearEnd.Sub(yearStart).Seconds())
)

// all yields the year's transfers, in order of id and of time.
func (b *books) all(yield func(transfer) bool) {
	for id := 1; id <= b.transfers; id++ {
		if !yield(b.transfer(id)) {
			return
		}
	}
}

func (t transfer) ref() string { return fmt.Sprintf("pay_%016x%016x", t.scatter, t.id) }

type entry struct {
	id, account int
	amount      money
}

// entries returns the payer's, the payee's and any fee's.
func (t transfer) entries() []entry {
	first := 3*t.id - 2
	all := []entry{{first, t.payer, -t.amount}, {first + 1, t.payee, t.amount - t.fee}, {first + 2, feeAccount, t.fee}}
	if t.fee == 0 {
		return all[:2]
	}
	return all
}

// table makes a table's rows, from the accounts or the transfers with the ids 1 to last.
type table struct {
	name  string
	last  int
	write func(out *rows, id int)
}

// tables lists all but the entries, each after those that it refers to.
func (b *books) tables() []table {
	return []table{
		{"customers", b.accounts, func(out *rows, id int) {
			out.add(id, fmt.Sprintf("User%d@example.com", id), customerName(id))
		}},
		{"accounts", b.accounts, func(out *rows, id int) { out.add(id, id, b.kind(id), "USD", b.closing[id]) }},
		b.transfersThrough(b.transfers),
		{"settlement", b.settlements(), func(out *rows, id int) {
			told, _ := b.settlement(id)
			out.add(told.ref(), told.amount)
		}},
	}
}

func customerName(id int) string { return fmt.Sprintf("Customer %09d", id) }

func (b *books) transfersThrough(last int) table {
	return table{"transfers", last, func(out *rows, id int) {
		t := b.transfer(id)
		out.add(t.id, t.ref(), t.payer, t.payee, t.amount, t.fee, t.at)
	}}
}

func (b *books) entriesThrough(lastTransfer int) table {
	return table{"entries", lastTransfer, func(out *rows, id int) { b.transfer(id).writeEntries(out) }}
}

func (t transfer) writeEntries(out *rows) {
	for _, e := range t.entries() {
		out.add(e.id, t.id, e.account, e.amount, t.at)
	}
}

// settlements is how many transfers the bank's file tells of: those of about the last month.
func (b *books) settlements() int { return b.transfers / 12 }

// settlement returns a transfer as the bank tells it, now and then with a wrong reference or amount, and as it was.
func (b *books) settlement(id int) (told, actual transfer) {
	actual = b.transfer(b.transfers + 1 - id)
	told = actual
	switch actual.scatter % 100 {
	case 0:
		told.scatter++
	case 1, 2:
		told.amount += cent
	}
	return told, actual
}

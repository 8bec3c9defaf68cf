package monthend

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

// query is one of the back office's reports. No payment changes its answer.
type query struct {
	name, sql string
	answer    func(out *rows)
}

// Conditions on created_at.
const (
	inYear = "created_at < '2026-01-01'"
	inJune = "e.created_at >= '2025-06-01' AND e.created_at < '2025-07-01'"
)

func (b *books) reports() []query {
	sample := b.transfer(b.transfers / 2)
	const last20 = "SELECT id, amount FROM entries WHERE account_id = %d AND %s ORDER BY created_at DESC LIMIT 20"
	return []query{
		{"sum_entries", "SELECT count(*), sum(amount) FROM entries WHERE " + inYear,
			func(out *rows) { out.add(3*b.transfers, money(0)) }},
		{"sum_partition", "SELECT count(*), sum(amount) FROM entries_2025_06", b.sumOfJune},
		{"trial_balance", `SELECT a.kind, a.currency,
			sum(e.amount) FILTER (WHERE e.amount > 0), sum(e.amount) FILTER (WHERE e.amount < 0)
			FROM entries e JOIN accounts a ON a.id = e.account_id WHERE ` + inJune + ` GROUP BY 1, 2 ORDER BY 1, 2`,
			b.trialBalance},
		{"reconcile", `SELECT a.id, a.balance - coalesce(e.s, 0) FROM accounts a
			LEFT JOIN (SELECT account_id, sum(amount) s FROM entries GROUP BY 1) e ON e.account_id = a.id
			WHERE a.balance <> coalesce(e.s, 0) ORDER BY 1`, b.misstatements},
		{"settlement_join", `SELECT count(*) FILTER (WHERE t.id IS NULL), count(*) FILTER (WHERE t.amount <> s.amount),
			count(*) FROM settlement s LEFT JOIN transfers t ON t.external_ref = s.ref`, b.unsettled},
		{"top_merchants", `SELECT c.name, sum(t.amount) FROM transfers t JOIN accounts a ON a.id = t.payee
			JOIN customers c ON c.id = a.customer_id WHERE t.created_at >= '2025-10-01' AND t.` + inYear + `
			GROUP BY c.name ORDER BY 2 DESC, 1 LIMIT 10`, b.topMerchants},
		{"daily_volume", `SELECT date_trunc('day', created_at), count(*), sum(amount) FROM transfers
			WHERE ` + inYear + ` GROUP BY 1 ORDER BY 1`, b.dailyVolume},
		{"wallet_year", fmt.Sprintf(`SELECT id, created_at, amount, sum(amount) OVER (ORDER BY created_at, id)
			FROM entries WHERE account_id = %d AND %s ORDER BY created_at, id`, sample.payer, inYear),
			func(out *rows) { b.walletStatement(out, sample.payer) }},
		{"merchant_month", fmt.Sprintf(`SELECT e.id, t.external_ref, e.amount,
			sum(e.amount) OVER (ORDER BY e.created_at, e.id) FROM entries e JOIN transfers t ON t.id = e.transfer_id
			WHERE e.account_id = %d AND %s ORDER BY e.created_at, e.id`, busiestMerchant, inJune), b.merchantStatement},
		{"last_20_merchant", fmt.Sprintf(last20, busiestMerchant, inYear),
			func(out *rows) { b.last20(out, busiestMerchant) }},
		{"last_20_fees", fmt.Sprintf(last20, feeAccount, inYear), func(out *rows) { b.last20(out, feeAccount) }},
		{"one_transfer", fmt.Sprintf("SELECT * FROM entries WHERE transfer_id = %d ORDER BY id", sample.id),
			sample.writeEntries},
		{"export_month", "COPY (SELECT * FROM entries e WHERE " + inJune + " ORDER BY id) TO STDOUT", b.exportOfJune},
	}
}

// june yields that month's transfers.
func (b *books) june(yield func(transfer) bool) {
	for t := range b.all {
		if t.at.Month() == time.June && !yield(t) {
			return
		}
	}
}

func (b *books) sumOfJune(out *rows) {
	count := 0
	for t := range b.june {
		count += len(t.entries())
	}
	out.add(count, money(0))
}

func (b *books) exportOfJune(out *rows) {
	for t := range b.june {
		t.writeEntries(out)
	}
}

func (b *books) trialBalance(out *rows) {
	const null = ""
	var paid, fees money
	for t := range b.june {
		paid += t.amount
		fees += t.fee
	}
	out.add("fees", "USD", fees, null)
	out.add("merchant", "USD", paid-fees, null)
	out.add("wallet", "USD", null, -paid)
}

func (b *books) misstatements(out *rows) {
	for id := 1; id <= b.accounts; id++ {
		if b.misstated(id) {
			out.add(id, cent)
		}
	}
}

func (b *books) unsettled(out *rows) {
	var unknown, different int
	for id := 1; id <= b.settlements(); id++ {
		told, actual := b.settlement(id)
		if told.scatter != actual.scatter {
			unknown++
		} else if told.amount != actual.amount {
			different++
		}
	}
	out.add(unknown, different, b.settlements())
}

func (b *books) topMerchants(out *rows) {
	taken := map[int]money{}
	for t := range b.all {
		if t.at.Month() >= time.October {
			taken[t.payee] += t.amount
		}
	}
	merchants := slices.SortedFunc(maps.Keys(taken), func(x, y int) int {
		return cmp.Or(cmp.Compare(taken[y], taken[x]), cmp.Compare(x, y))
	})
	for _, id := range merchants[:min(10, len(merchants))] {
		out.add(customerName(id), taken[id])
	}
}

func (b *books) dailyVolume(out *rows) {
	counts, sums := map[int]int{}, map[int]money{}
	for t := range b.all {
		day := t.at.YearDay()
		counts[day]++
		sums[day] += t.amount
	}
	for _, day := range slices.Sorted(maps.Keys(counts)) {
		out.add(yearStart.AddDate(0, 0, day-1), counts[day], sums[day])
	}
}

func (b *books) walletStatement(out *rows, wallet int) {
	var balance money
	for t := range b.all {
		if e := t.entries()[0]; e.account == wallet {
			balance += e.amount
			out.add(e.id, t.at, e.amount, balance)
		}
	}
}

func (b *books) merchantStatement(out *rows) {
	var balance money
	for t := range b.june {
		if e := t.entries()[1]; e.account == busiestMerchant {
			balance += e.amount
			out.add(e.id, t.ref(), e.amount, balance)
		}
	}
}

func (b *books) last20(out *rows, account int) {
	for id, found := b.transfers, 0; id > 0 && found < 20; id-- {
		for _, e := range b.transfer(id).entries() {
			if e.account == account {
				out.add(e.id, e.amount)
				found++
			}
		}
	}
}

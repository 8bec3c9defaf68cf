package monthend

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// balances is those of all accounts, by id.
type balances []money

// readBalances reads a table that must have each account once.
func readBalances(ctx context.Context, conn *pgx.Conn, table string, accounts int) (balances, error) {
	read := make(balances, 1, accounts+1)
	var id, balance int64
	// ForEachRow returns the error.
	result, _ := conn.Query(ctx, "SELECT id, (balance * 10000)::bigint FROM "+table+" ORDER BY id")
	_, err := pgx.ForEachRow(result, []any{&id, &balance}, func() error {
		if int(id) != len(read) {
			return fmt.Errorf("%s has account %d in place of %d", table, id, len(read))
		}
		read = append(read, money(balance))
		return nil
	})
	if err == nil && len(read) != accounts+1 {
		err = fmt.Errorf("%s has %d of %d accounts", table, len(read)-1, accounts)
	}
	return read, err
}

// after returns the balances that the payments lead to.
func (b balances) after(made payments) balances {
	next := slices.Clone(b)
	for _, ofWallet := range made {
		for _, p := range ofWallet {
			next[p.payer] -= p.amount
			next[p.payee] += p.amount
		}
	}
	return next
}

func (b balances) mustBe(want balances) error {
	for id := range want {
		if b[id] != want[id] {
			return fmt.Errorf("account %d has %v, and should have %v", id, b[id], want[id])
		}
	}
	return nil
}

// history is what happened to the accounts round one step, apart from the step's own work.
type history struct {
	before balances
	made   payments
	step   period
}

// seen finds a balance that a wallet may have had during the step, and that fits. It returns the payments up to it.
func (h history) seen(wallet int, fits func(money) bool) (upTo []*payment, found bool) {
	balance := h.before[wallet]
	for i, p := range h.made[wallet] {
		endedBefore := p.err == nil && p.to.Before(h.step.from)
		if !endedBefore && fits(balance) {
			return h.made[wallet][:i], true
		}
		if p.from.After(h.step.to) {
			return nil, false
		}
		balance -= p.amount
	}
	return h.made[wallet], fits(balance)
}

// checkSnapshot checks that the balances are those of one moment of the step. The wallets tell which payments it has.
func (h history) checkSnapshot(saved balances) error {
	included := payments{}
	newest := &payment{}
	for wallet := range h.made {
		upTo, found := h.seen(wallet, func(balance money) bool { return balance == saved[wallet] })
		if !found {
			return fmt.Errorf("account %d did not have %v during the step", wallet, saved[wallet])
		}
		included[wallet] = upTo
		for _, p := range upTo {
			if p.from.After(newest.from) {
				newest = p
			}
		}
	}
	for wallet, all := range h.made {
		for _, p := range all[len(included[wallet]):] {
			if p.err == nil && p.to.Before(newest.from) {
				return fmt.Errorf("the balances have payment %d, but not the earlier %d", newest.id, p.id)
			}
		}
	}
	return saved.mustBe(h.before.after(included))
}

const addInterest = "UPDATE accounts SET balance = balance + round(balance * 0.0001, 4) WHERE kind = 'wallet'"

// interestOn is what addInterest adds. A half rounds away from zero.
func interestOn(balance money) money {
	if balance < 0 {
		return -interestOn(-balance)
	}
	return (balance + 5_000) / 10_000
}

// checkInterest checks that the accounts from first to last, and no others, got interest once during the step.
func (h history) checkInterest(got balances, first, last int) error {
	want := h.before.after(h.made)
	for id := first; id <= last; id++ {
		added := got[id] - want[id]
		if _, found := h.seen(id, func(balance money) bool { return interestOn(balance) == added }); !found {
			return fmt.Errorf("account %d got %v, which is the interest on no balance that it had", id, added)
		}
		want[id] += added
	}
	return got.mustBe(want)
}

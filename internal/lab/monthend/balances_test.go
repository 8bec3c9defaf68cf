package monthend

import (
	"testing"
	"time"
)

// threeWallets pay account 1 round a step that lasts from second 10 to second 20.
func threeWallets() history {
	during := func(from, to int64) period { return period{time.Unix(from, 0), time.Unix(to, 0)} }
	h := history{before: make(balances, 5), made: payments{}, step: during(10, 20)}
	for wallet, when := range map[int]period{2: during(1, 2), 3: during(11, 12), 4: during(13, 14)} {
		h.made[wallet] = []*payment{{transfer: transfer{id: wallet, payer: wallet, payee: 1, amount: dollar}, period: when}}
	}
	return h
}

func TestSavedBalancesMustBeOfOneMomentInTheStep(t *testing.T) {
	const d = dollar
	h := threeWallets()
	wantError(t, h.checkSnapshot(balances{0, d, -d, 0, 0}), "")
	wantError(t, h.checkSnapshot(balances{0, 3 * d, -d, -d, -d}), "")
	wantError(t, h.checkSnapshot(balances{0, 0, 0, 0, 0}), "account 2 did not have")
	wantError(t, h.checkSnapshot(balances{0, d, -d, -d, 0}), "account 1 has 1.0000, and should have 2.0000")
	wantError(t, h.checkSnapshot(balances{0, 2 * d, -d, 0, -d}), "payment 4, but not the earlier 3")
}

func TestInterestMustBeOnABalanceInTheStep(t *testing.T) {
	const d = dollar
	h := threeWallets()
	wantError(t, h.checkInterest(balances{0, 3 * d, -d - 1, -d - 1, -d}, 2, 4), "")
	wantError(t, h.checkInterest(balances{0, 3 * d, -d, -d, -d}, 2, 4), "account 2 got 0.0000")
	wantError(t, h.checkInterest(balances{0, 3 * d, -d - 1, 0, -d}, 2, 4), "account 3 got 1.0000") // a lost update
	wantError(t, h.checkInterest(balances{0, 3 * d, -d - 1, -d, -d - 1}, 2, 3), "account 4 has")
}

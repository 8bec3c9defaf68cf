package ledger

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"regionfast/internal/lab/wan"
)

// Workload says what data there is and what is done to it.
type Workload struct {
	Seed     uint64 `json:"seed"`
	Accounts int64  `json:"accounts"`
	Ranges   int    `json:"ranges"`  // a quarter for each table; zero: only what homes need
	Ballast  int64  `json:"ballast"` // bytes of old transfers, which make the ranges large
	Layout   Layout `json:"layout,omitempty"`
	// NarrowBallast leaves the long memo out of the old transfers, so that there are many more of them.
	NarrowBallast bool `json:"narrow_ballast,omitempty"`
	// LargeRanges of transfers, each in another region, are filled until they are about to split.
	LargeRanges int `json:"large_ranges,omitempty"`

	Schema   Schema   `json:"schema,omitempty"`
	FeeOrder FeeOrder `json:"fee_order,omitempty"` // with ORM and Fee

	Fee       bool `json:"fee"`        // a third leg, to one account
	Flash     bool `json:"flash"`      // the merchant changes every 10 s
	NearZero  bool `json:"near_zero"`  // the merchant opens empty, is in half of all transfers, and pays out half of those
	OneByOne  bool `json:"one_by_one"` // each statement waits for its answer
	ForUpdate bool `json:"for_update"` // both accounts are locked and read first
	Function  bool `json:"function"`   // one call of a function that reads both accounts: see transferFunction
	NoHomes   bool `json:"no_homes"`
	Uniform   bool `json:"uniform"` // no Zipf and no merchant

	// BusierMerchant multiplies the merchant's share of the transfers and of the reads. Zero means one.
	BusierMerchant float64 `json:"busier_merchant,omitempty"`

	System System `json:"system"`
}

// System is the database, and the way it is used.
type System string

// The systems.
const (
	Regionfast System = "regionfast"
	Postgres   System = "postgres"
	// PostgresEarlyRelease commits locally, which frees the locks, and then waits for the standbys.
	// Other clients can see a transfer that a failover undoes.
	PostgresEarlyRelease System = "postgres-early-release"
)

const (
	opening     = 1_000_000_000_000
	maxAmount   = 10_000
	tooMuch     = 1000 * opening // no account comes near it
	feeAmount   = 1
	flashPeriod = 10 * time.Second
	zipfSkew    = 0.99
	tables      = 4
	quietRank   = 1000 // an account below the busiest thousand of its region is quiet
)

// Validate says what is wrong with the workload, if anything.
func (w Workload) Validate() error {
	switch {
	case w.Accounts < 100 || w.Accounts > 5e9 || w.Accounts%wan.Regions != 0:
		return fmt.Errorf("the number of accounts must be a multiple of 5 from 100 to 5,000,000,000, not %d", w.Accounts)
	case w.Ranges < 0 || w.Ranges%(tables*wan.Regions) != 0:
		return fmt.Errorf("the number of ranges must be a multiple of 20 (four tables in five regions), not %d", w.Ranges)
	case w.Layout != "" && w.Layout != Together && w.Layout != Inferred && w.Layout != Apart:
		return fmt.Errorf("the layout is together, inferred or apart, not %q", w.Layout)
	case w.slices()*4 > w.perRegion():
		return fmt.Errorf("%d ranges need at least %d accounts", w.Ranges, w.slices()*4*wan.Regions)
	case w.LargeRanges < 0 || w.LargeRanges > wan.Regions:
		return fmt.Errorf("there can be up to %d large ranges, not %d", wan.Regions, w.LargeRanges)
	case w.Uniform && (w.Flash || w.NearZero):
		return errors.New("--uniform has no merchant, so it does not go with --flash or --near-zero")
	case w.Function && (w.Fee || w.ForUpdate):
		return errors.New("--function locks its two accounts itself, so it goes with neither --fee nor --for-update")
	case w.BusierMerchant != 0 && !(w.BusierMerchant >= 1 && w.BusierMerchant <= 10):
		return fmt.Errorf("--busier-merchant is from 1 to 10, not %v", w.BusierMerchant)
	case w.BusierMerchant != 0 && (w.Uniform || w.NearZero || w.Schema == ORM):
		return errors.New("--busier-merchant goes with none of --uniform, --near-zero and --schema orm")
	case w.Flash && w.NearZero:
		return errors.New("--near-zero needs one merchant, so it does not go with --flash")
	}
	return w.validateSchema()
}

// Region r is home to the accounts from r*perRegion up to the next region's.
func (w Workload) perRegion() int64 { return w.Accounts / wan.Regions }

func (w Workload) home(account int64) wan.Region { return wan.Region(account / w.perRegion()) }

func (w Workload) firstAccount(r wan.Region) int64 { return int64(r) * w.perRegion() }

// sliceStart is the first account of a slice.
func (w Workload) sliceStart(r wan.Region, slice int64) int64 {
	return w.firstAccount(r) + slice*w.perRegion()/w.slices()
}

// Merchant is the busiest account, at home in us-east. With Flash it is the first of many.
func (w Workload) Merchant() int64 { return w.perRegion() / 2 }

func (w Workload) feeAccount() int64 { return w.perRegion() / 4 }

func (w Workload) merchantAt(t time.Duration) int64 {
	if !w.Flash {
		return w.Merchant()
	}
	// Golden steps spread the merchants over the upper half of us-east, away from the fee account.
	_, fraction := math.Modf(float64(t/flashPeriod) * math.Phi)
	return w.Merchant() + int64(fraction*float64(w.perRegion()/2))
}

func (w Workload) openingOf(account int64) int64 {
	if w.NearZero && account == w.Merchant() {
		return 0
	}
	return opening
}

// leg is one entry of a transfer.
type leg struct{ account, amount int64 }

// legs returns a transfer's entries, the payer's first. They sum to zero.
func (w Workload) legs(t *transfer, room *[3]leg) []leg {
	room[0] = leg{t.payer, -t.amount}
	room[1] = leg{t.payee, t.amount}
	if !w.Fee {
		return room[:2]
	}
	room[0].amount -= feeAmount
	room[2] = leg{w.feeAccount(), feeAmount}
	return room[:]
}

// drawer draws transfers.
type drawer struct {
	Workload
	random         *rand.Rand
	zipf           zipf
	stride, offset int64 // scatter ranks over a region's accounts, one to one
}

func newDrawer(w Workload, stream uint64) *drawer {
	n := w.perRegion()
	d := &drawer{Workload: w, random: rand.New(rand.NewPCG(w.Seed, stream)), zipf: newZipf(n, zipfSkew)}
	if w.Schema == ORM {
		d.zipf = payeeZipf(w.Accounts)
	}
	d.offset = int64(w.Seed % uint64(n))
	for d.stride = int64(float64(n) / math.Phi); gcd(d.stride, n) != 1; {
		d.stride++
	}
	return d
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (d *drawer) chance(p float64) bool { return d.random.Float64() < p }

func (d *drawer) otherRegion(r wan.Region) wan.Region {
	return (r + 1 + wan.Region(d.random.IntN(wan.Regions-1))) % wan.Regions
}

// account draws an ordinary account: not the merchant, the fee account or the one to avoid.
func (d *drawer) account(r wan.Region, merchant, avoid int64) (account int64, quiet bool) {
	for {
		rank := d.random.Int64N(d.perRegion())
		if !d.Uniform {
			rank = d.zipf.draw(d.random)
		}
		account = d.firstAccount(r) + (rank*d.stride+d.offset)%d.perRegion()
		if account != merchant && account != avoid && account != d.feeAccount() {
			return account, d.Uniform || rank >= quietRank
		}
	}
}

// draw fills in what a client in a region wants at a time.
func (d *drawer) draw(t *transfer, from wan.Region, due time.Duration) {
	t.from, t.due, t.random = from, due, d.random.Uint64()
	t.amount = 1 + d.random.Int64N(maxAmount)
	merchant := d.merchantAt(due)
	var quiet bool
	if d.Schema == ORM {
		quiet = d.drawORMAccounts(t)
	} else {
		quiet = d.drawAccounts(t, merchant)
	}
	if d.chance(0.02) {
		t.amount += tooMuch
	}
	t.twice = d.chance(0.01)
	if t.twice {
		t.secondFrom = d.otherRegion(from)
	}
	t.read.account = t.payer
	switch p := d.random.Float64(); {
	case p < 0.1:
		t.read.kind = historyRead
	case p < 0.1+0.01*max(d.BusierMerchant, 1) && !d.Uniform:
		t.read.kind = merchantRead
		t.read.account = merchant
	case quiet:
		t.read.kind = quietRead
	default:
		t.read.kind = busyRead
	}
}

// drawAccounts draws a transfer's payer and payee, and reports whether the payer is quiet.
func (d *drawer) drawAccounts(t *transfer, merchant int64) (quiet bool) {
	t.payer, quiet = d.account(t.from, merchant, -1)

	withMerchant := 0.1 * max(d.BusierMerchant, 1)
	payouts := 0.15
	if d.NearZero {
		withMerchant = 0.5
		payouts = 0.5
	}
	switch {
	case !d.Uniform && d.chance(withMerchant):
		t.class = merchantClass
		t.payee = merchant
		if d.chance(payouts) {
			t.payer, t.payee, quiet = t.payee, t.payer, false
		}
	case d.chance(0.2):
		t.class = crossRegionClass
		t.payee, _ = d.account(d.otherRegion(t.from), merchant, t.payer)
	default:
		t.class = localClass
		t.payee, _ = d.account(t.from, merchant, t.payer)
	}
	return quiet
}

// drawProbe fills in one of the transfers that, between them, write to every range of a region.
func (d *drawer) drawProbe(t *transfer, r wan.Region, probe int64, due time.Duration) {
	payerSlice, payeeSlice, keySlice := d.probed(probe)
	accountIn := func(slice int64) int64 {
		first := d.sliceStart(r, slice)
		end := d.sliceStart(r, slice+1)
		return first + d.random.Int64N(end-first)
	}
	special := func(account int64) bool { return account == d.feeAccount() || account == d.Merchant() }
	for t.payer == t.payee || special(t.payer) || special(t.payee) {
		t.payer, t.payee = accountIn(payerSlice), accountIn(payeeSlice)
	}
	t.from = r
	t.due = due
	t.class = probeClass
	t.amount = 1
	t.read.account = t.payer
	t.random = uint64(d.keyStart(keySlice))<<(64-keyBits) | d.random.Uint64()>>keyBits
}

// Keys are split by the first keyBits bits of their uuid.
const keyBits = 24

func (w Workload) keyStart(slice int64) int64 { return slice << keyBits / w.keySlices() }

// zipf draws ranks from 0 to n-1, rank k in proportion to (k+1)^-s. The standard library's needs s
// above 1. This is rejection-inversion (Hörmann and Derflinger, 1996), which is exact and needs no table.
type zipf struct{ n, s, low, high float64 }

func newZipf(n int64, s float64) zipf {
	z := zipf{n: float64(n), s: s}
	z.low, z.high = z.area(1.5)-1, z.area(z.n+0.5)
	return z
}

// area is an integral of x^-s.
func (z zipf) area(x float64) float64 { return math.Pow(x, 1-z.s) / (1 - z.s) }

func (z zipf) draw(random *rand.Rand) int64 {
	for {
		u := z.low + random.Float64()*(z.high-z.low)
		k := min(z.n, max(1, math.Round(math.Pow(u*(1-z.s), 1/(1-z.s)))))
		if u >= z.area(k+0.5)-math.Pow(k, -z.s) {
			return int64(k) - 1
		}
	}
}

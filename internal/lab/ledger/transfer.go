package ledger

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"iter"
	"sync"
	"time"

	"regionfast/internal/lab/wan"
)

// transfer is what a client wanted, and what it was told. Times count from Bank.epoch. The three
// requests (first, second and read) are each written by one goroutine.
type transfer struct {
	due                  time.Duration
	payer, payee, amount int64
	random               uint64 // the first half of its id
	serial               uint32 // its place in the log
	feeLookUp            uint32 // with ORM: the microseconds that the first copy's latest look-up of the fee took
	from, secondFrom     wan.Region
	class                class
	twice                bool
	part                 uint8   // the load machine that sent it
	sealed               outcome // what Seal found, if it was given up in doubt

	first, second sending
	read          reading
}

type class uint8

const (
	localClass class = iota
	crossRegionClass
	merchantClass
	probeClass
)

// sending is one client's effort to get a transfer answered.
type sending struct {
	ended   time.Duration // zero if it was never answered
	late    uint32        // microseconds from when it was due until the generator got to it
	outcome outcome
	doubt   bool // an attempt may have committed unacknowledged
	retried bool
	node    uint8 // asked first
}

type outcome uint8

const (
	unfinished outcome = iota
	committed
	repeated // an earlier attempt, or the other copy, had committed
	declined
	failed // by an error that should not happen
)

func (s sending) acknowledged() bool { return s.outcome == committed || s.outcome == repeated }
func (s sending) answered() bool     { return s.acknowledged() || s.outcome == declined }

type reading struct {
	ended            time.Duration // zero if it was never answered
	account, balance int64
	kind             readKind
}

type readKind uint8

const (
	noRead readKind = iota
	quietRead
	busyRead
	merchantRead
	historyRead
)

// readDelay is how long after a transfer its read is due. By then the transfer has nearly always been
// acknowledged, so the read does not merely queue behind it, and a stale answer can be caught.
const readDelay = 500 * time.Millisecond

func (t *transfer) readDue() time.Duration { return t.due + readDelay }

func (t *transfer) String() string {
	return fmt.Sprintf("transfer %d of part %d (%d from account %d to %d, due at %v)", t.serial, t.part, t.amount, t.payer, t.payee, t.due.Round(time.Millisecond))
}

// id is a transfer's uuid: random at first, so that keys spread evenly, and then naming the run, the load
// machine and the place in its log, so that the check needs no index.
type id [16]byte

const ballastPart = 0xff

func newID(random uint64, run, part uint8, serial uint32) (u id) {
	binary.BigEndian.PutUint64(u[0:], random)
	u[6], u[8] = u[6]&0x0f|0x80, 0x80 // version 8: laid out as we please
	u[10] = run
	u[11] = part
	binary.BigEndian.PutUint32(u[12:], serial)
	return u
}

func (u id) run() uint8     { return u[10] }
func (u id) part() int      { return int(u[11]) }
func (u id) serial() uint32 { return binary.BigEndian.Uint32(u[12:]) }

func (u id) appendText(text []byte) []byte {
	for _, group := range [][]byte{u[:4], u[4:6], u[6:8], u[8:10]} {
		text = append(hex.AppendEncode(text, group), '-')
	}
	return hex.AppendEncode(text, u[10:])
}

func (u id) String() string { return string(u.appendText(nil)) }

// log holds every transfer, in blocks that never move and that the garbage collector need not scan.
type log struct {
	mu     sync.Mutex
	blocks []*[blockSize]transfer
	length uint32
}

const blockSize = 1 << 12

// add is safe for concurrent use. The other methods are for when nothing is being sent.
func (l *log) add() *transfer {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.length%blockSize == 0 {
		l.blocks = append(l.blocks, new([blockSize]transfer))
	}
	t := l.at(l.length)
	t.serial = l.length
	l.length++
	return t
}

func (l *log) at(serial uint32) *transfer { return &l.blocks[serial/blockSize][serial%blockSize] }

func (l *log) all() iter.Seq[*transfer] {
	return func(yield func(*transfer) bool) {
		for i := uint32(0); i < l.length && yield(l.at(i)); i++ {
		}
	}
}

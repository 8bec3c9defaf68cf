package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"regionfast/internal/base/assert"
)

// A look-up runs on a shard, and should wait for the disk only for the block that has its row. So the rest of each table
// is pinned in memory, as far as it fits, and the block cache makes way for that:
//
//	data | filter | index, tombstones, properties, metaindex, footer
//	                `------------------ the tail ------------------'
//
// A tail is pinned as it is on the disk, and so compressed. Pebble's reads of it are served from there, beneath the block
// cache. A filter is either pinned or not used. See journal/pinned-indexes.md.

// These are shares of the block cache. With narrow rows the tails are 0.5% of a large store, and the filters of its runs as
// much again, while the advised memory gives the cache 1.3%. The bottom's filters, which are the largest for each read
// that they spare, are pinned only in a store that is small for its memory.
const (
	tailsShare, withRunFiltersShare, withBottomFiltersShare = 5.0 / 8, 6.0 / 8, 3.0 / 8

	// pinStepBytes is about the most that one change of the files reads beyond the tails of new tables, since flushes wait.
	pinStepBytes = 8 << 20
	// pinReaders is how many tables are read at once. It takes that to keep an SSD busy while a store opens.
	pinReaders = 16
	// leastMapped is the size from which pinned bytes are outside Go's heap.
	leastMapped = 8 << 10
)

// pinned is some bytes of a table. A nil one has none.
type pinned struct {
	data   []byte
	mapped []byte // the same memory, if the last user is to unmap it
	users  atomic.Int32
}

// newPinned returns zeroes. The caller is their one user.
func newPinned(size int) (p *pinned, err error) {
	p = new(pinned)
	p.users.Store(1)
	if size < leastMapped {
		p.data = make([]byte, size)
		return p, nil
	}
	p.mapped, err = syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	p.data = p.mapped
	return p, err
}

func (p *pinned) bytes() []byte {
	if p == nil {
		return nil
	}
	return p.data
}

// hold adds a user, unless the last has gone.
func (p *pinned) hold() bool {
	for p != nil {
		users := p.users.Load()
		if users == 0 || p.users.CompareAndSwap(users, users+1) {
			return users > 0
		}
	}
	return false
}

func (p *pinned) release() {
	if p != nil && p.users.Add(-1) == 0 && p.mapped != nil {
		assert.NoError(syscall.Munmap(p.mapped), "releasing a part of a table")
	}
}

// summary is what the store keeps of a table's file. Of a table of columns it knows nothing, and pins nothing.
type summary struct {
	onlyTombstones   bool
	timeAbove        uint64 // all its versions
	tailAt, filterAt block.Handle
	tail, filter     *pinned
}

// summaries has those of a fileSet, which holds what they pin. It lacks the files that could not be read.
type summaries map[fileNumber]summary

type fileNumber uint64

func fileOf(table *pebble.SSTableInfo) fileNumber { return fileNumber(table.BackingSSTNum) }

func (s *Store) pathOf(file fileNumber) string {
	return s.uncheckedFS.PathJoin(s.dir, fmt.Sprintf("%06d.sst", file))
}

func (all summaries) release() {
	for _, summary := range all {
		summary.tail.release()
		summary.filter.release()
	}
}

// pinning is the state of what is pinned. s.changing guards it.
type pinning struct {
	room         int64  // what the shares are of
	unreserve    func() // gives the pinned bytes back to the block cache
	lacksFilters bool   // some of the runs' do not fit
	catchingUp   bool   // a goroutine is about to pin more
}

// pinPlan is what is to be pinned of one file.
type pinPlan struct {
	summary
	file                   fileNumber
	space                  keyspace
	isNew, failed          bool
	readsTail, readsFilter bool
}

// pin returns the summaries for Pebble's list of tables, given the last ones. The caller holds s.changing.
func (s *Store) pin(levels [][]pebble.SSTableInfo, last summaries) summaries {
	plans := listFiles(levels, last)
	s.forEach(plans, func(p *pinPlan) bool { return p.isNew }, summarize)
	postponed := s.choosePins(plans)
	s.forEach(plans, func(p *pinPlan) bool { return p.readsTail || p.readsFilter }, s.readPins)

	all := make(summaries, len(plans))
	var bytes int64
	progressed := false
	for _, p := range plans {
		if !p.isNew || !p.failed {
			all[p.file] = p.summary
			bytes += int64(len(p.tail.bytes()) + len(p.filter.bytes()))
		} else {
			p.tail.release()
			p.filter.release()
		}
		progressed = progressed || (p.readsTail || p.readsFilter) && !p.failed
	}
	if bytes != s.pinnedBytes.Load() {
		s.reservePinned(bytes)
	}
	if postponed && progressed && !s.pins.catchingUp {
		s.pins.catchingUp = s.spawn(s.pinMore)
	}
	return all
}

func (s *Store) pinMore() {
	s.changing.Lock()
	defer s.changing.Unlock()
	s.pins.catchingUp = false
	s.showFiles(nil)
}

// listFiles returns each file once, those of the newest run first.
func listFiles(levels [][]pebble.SSTableInfo, last summaries) (plans []pinPlan) {
	listed := make(map[fileNumber]bool, len(last))
	for _, tables := range levels {
		for i := range tables {
			if file := fileOf(&tables[i]); !listed[file] {
				listed[file] = true
				summary, known := last[file]
				plans = append(plans, pinPlan{summary: summary, file: file, space: keyspaceOf(tables[i].Smallest.UserKey), isNew: !known})
			}
		}
	}
	slices.SortStableFunc(plans, func(a, b pinPlan) int { return cmp.Compare(b.space, a.space) })
	return plans
}

// choosePins holds what stays pinned, and marks what is to be read. It reports whether it has left some for later.
func (s *Store) choosePins(plans []pinPlan) (postponed bool) {
	var taken, read uint64
	fits := func(part block.Handle, share float64) bool {
		return part.Length > 0 && float64(taken+part.Length) <= share*float64(s.pins.room)
	}
	mayRead := func(part block.Handle) bool {
		if read >= pinStepBytes && !s.repeatable {
			postponed = true
			return false
		}
		read += part.Length
		return true
	}
	for i := range plans {
		if p := &plans[i]; p.tail.hold() {
			taken += p.tailAt.Length
		}
	}
	for i := range plans {
		if p := &plans[i]; p.tail == nil && fits(p.tailAt, tailsShare) {
			taken += p.tailAt.Length
			p.readsTail = p.isNew || mayRead(p.tailAt)
		}
	}
	s.pins.lacksFilters = false
	for i := range plans {
		p := &plans[i]
		share := withRunFiltersShare
		if p.space == bottom {
			share = withBottomFiltersShare
		}
		if fits(p.filterAt, share) {
			taken += p.filterAt.Length
			p.readsFilter = !p.filter.hold() && mayRead(p.filterAt)
		} else {
			p.filter = nil
			s.pins.lacksFilters = s.pins.lacksFilters || p.space != bottom && p.filterAt.Length > 0
		}
	}
	return postponed
}

// forEach opens the files of some plans for a visit. Damage is left for whoever reads the table next.
func (s *Store) forEach(plans []pinPlan, wanted func(*pinPlan) bool, visit func(*pinPlan, vfs.File) error) {
	var readers errgroup.Group
	readers.SetLimit(pinReaders)
	for i := range plans {
		p := &plans[i]
		if !wanted(p) {
			continue
		}
		work := func() error {
			file, err := s.uncheckedFS.Open(s.pathOf(p.file))
			if err == nil {
				err = errors.Join(visit(p, file), file.Close())
			}
			p.failed = err != nil
			return nil
		}
		if s.repeatable {
			_ = work()
		} else {
			readers.Go(work)
		}
	}
	_ = readers.Wait()
}

func summarize(p *pinPlan, file vfs.File) error {
	t := tableReader{file: file}
	if err := t.describe(); err != nil {
		return err
	}
	p.timeAbove = math.MaxUint64
	if t.properties == nil {
		return nil
	}
	p.onlyTombstones = t.hasOnlyTombstones()
	p.timeAbove = t.timeAbove()
	p.filterAt = t.named[filterName]
	p.tailAt.Offset = min(t.topIndex.Offset, t.endOfRows())
	if p.filterAt.Length > 0 {
		p.tailAt.Offset = min(t.topIndex.Offset, endOf(p.filterAt))
	}
	p.tailAt.Length = t.size - p.tailAt.Offset
	return nil
}

func (s *Store) readPins(p *pinPlan, file vfs.File) (err error) {
	if p.readsTail {
		if p.tail, err = readPinned(file, p.tailAt.Offset, p.tailAt.Length); err != nil {
			return err
		}
	}
	if !p.readsFilter {
		return nil
	}
	filter, err := readPinned(file, p.filterAt.Offset, p.filterAt.Length+block.TrailerLen)
	if err != nil {
		return err
	}
	if !passesChecksum(filter.data) || filter.data[p.filterAt.Length] != notCompressed {
		filter.release()
		s.log.Warn("a table's filter is damaged; reading the table without it", "file", s.pathOf(p.file))
		p.filterAt = block.Handle{}
		return nil
	}
	filter.data = filter.data[:p.filterAt.Length]
	p.filter = filter
	return nil
}

func readPinned(file vfs.File, offset, length uint64) (*pinned, error) {
	p, err := newPinned(int(length))
	if err != nil {
		return nil, err
	}
	if n, err := file.ReadAt(p.data, int64(offset)); n < len(p.data) {
		p.release()
		return nil, cmp.Or(err, os.ErrInvalid)
	}
	return p, nil
}

// reservePinned shrinks the block cache by so many bytes, in place of the last such call. The caller holds s.changing.
func (s *Store) reservePinned(bytes int64) {
	// What has been reserved twice for a moment would be evicted. What has not been is only some slack.
	if s.pins.unreserve != nil {
		s.pins.unreserve()
	}
	s.pins.unreserve = s.cache.Reserve(int(bytes))
	s.pinnedBytes.Store(bytes)
}

// pinnedFS serves the reads of pinned tails.
type pinnedFS struct {
	vfs.FS
	view *atomic.Pointer[view]
}

func (fs *pinnedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	digits, isTable := strings.CutSuffix(fs.PathBase(name), ".sst")
	number, numberErr := strconv.ParseUint(digits, 10, 64)
	if err != nil || !isTable || numberErr != nil {
		return file, err
	}
	return pinnedTable{file, fileNumber(number), fs.view}, nil
}

type pinnedTable struct {
	vfs.File
	number fileNumber
	view   *atomic.Pointer[view]
}

func (t pinnedTable) ReadAt(into []byte, offset int64) (int, error) {
	if files := t.view.Load().files; files != nil {
		summary := files.summaries[t.number]
		from := offset - int64(summary.tailAt.Offset)
		if from >= 0 && uint64(from)+uint64(len(into)) <= summary.tailAt.Length && summary.tail.hold() {
			defer summary.tail.release()
			return copy(into, summary.tail.data[from:]), nil
		}
	}
	return t.File.ReadAt(into, offset)
}

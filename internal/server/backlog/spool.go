package backlog

import (
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"os"
	"time"

	"regionfast/internal/base"
	"regionfast/internal/base/codec"
	"regionfast/internal/kv"
)

// blockBytes is how much of a run is read at a time. A page reads up to that much in vain for each run.
const blockBytes = 32 << 10

var errNoRoom = errors.New("the disk has too little room")

// spool is a file with the changes of some spans, for after < timestamp <= through.
type spool struct {
	spans     []base.Span
	mode      kv.ChangeMode
	pageBytes int
	room      int64 // the most that the file may have
	stop      context.CancelCauseFunc

	// Cluster.mu guards these. The first two change only until the spool is ready.
	after, through base.Timestamp
	ready          bool
	reached        base.Timestamp // where the last page of the reader that it was begun for has ended
	usedAt         time.Time

	// These belong to the task that fills the spool, and do not change once it is ready.
	file   *os.File
	cipher cipher.AEAD // with a key that only this process knows, as the rows may have to be encrypted on the disk
	sealed uint64      // how many blocks there have ever been
	size   int64
	blocks []block // in order of their first timestamp, once it is ready
}

// block is some changes of one run.
type block struct {
	first, last    base.Timestamp
	number         uint64
	offset         int64
	length, weight int // in the file, and in memory
}

type changeList []kv.Change

func (list *changeList) Code(c *codec.Coder) {
	codec.Slice(c, (*[]kv.Change)(list), (*kv.Change).Code)
}

func (s *spool) open(folder string) error {
	key := make([]byte, 32)
	rand.Read(key)
	keyed, err := aes.NewCipher(key)
	if err == nil {
		s.cipher, err = cipher.NewGCM(keyed)
	}
	if err == nil {
		s.file, err = os.CreateTemp(folder, "backlog")
	}
	if err != nil {
		return err
	}
	_ = os.Remove(s.file.Name()) // at worst it stays, and cannot be read
	return nil
}

func (s *spool) clear() error {
	s.size = 0
	s.blocks = nil
	return s.file.Truncate(0)
}

func (b block) nonce() []byte { return binary.BigEndian.AppendUint64(make([]byte, 4, 12), b.number) }

// write adds a run, which is in commit order.
func (s *spool) write(run changeList) error {
	for len(run) > 0 {
		s.sealed++
		b := block{first: run[0].Version.Time, number: s.sealed, offset: s.size}
		count := 0
		for ; count < len(run) && b.weight < min(blockBytes, s.pageBytes/16+1); count++ {
			b.weight += run[count].Size()
			b.last = run[count].Version.Time
		}
		some := run[:count]
		run = run[count:]
		data := s.cipher.Seal(nil, b.nonce(), codec.Append(nil, &some), nil)
		b.length = len(data)
		s.size += int64(b.length)
		if s.size > s.room {
			return errNoRoom
		}
		if _, err := s.file.WriteAt(data, b.offset); err != nil {
			return err
		}
		s.blocks = append(s.blocks, b)
	}
	return nil
}

func (s *spool) read(b block) (changes changeList, _ error) {
	data := make([]byte, b.length)
	_, err := s.file.ReadAt(data, b.offset)
	if err == nil {
		data, err = s.cipher.Open(data[:0], b.nonce(), data, nil)
	}
	if err == nil {
		err = codec.Decode(data, &changes)
	}
	return changes, err
}

// page returns the beginning of a query's answer, for the spans that the spool has, and in no order.
func (s *spool) page(query kv.ChangeQuery) (kv.ChangePage, error) {
	page := kv.ChangePage{Through: min(query.Through, s.through)}
	room := query.MaxBytes
	for _, b := range s.blocks {
		if b.first > page.Through {
			break
		} else if b.first <= query.After {
			continue
		}
		room -= b.weight
		if room <= 0 {
			page.Through = min(page.Through, kv.CeilTick(b.first))
		}
	}
	for _, b := range s.blocks {
		if b.first > page.Through {
			break
		} else if b.last <= query.After {
			continue
		}
		changes, err := s.read(b)
		if err != nil {
			return kv.ChangePage{}, err
		}
		for _, change := range changes {
			at := change.Version.Time
			if query.After < at && at <= page.Through && len(base.Point(change.Key).Clip(query.Spans)) > 0 {
				page.Changes = append(page.Changes, change)
			}
		}
	}
	return page, nil
}

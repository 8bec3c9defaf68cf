package raftlog

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionfast/internal/base/codec"
	"regionfast/internal/base/probe"
)

// segment is one file of the log: a header, then frames.
type segment struct {
	header
	size     int64    // of the part in use; a recycled or torn file is longer. Guarded by Log.mu
	file     vfs.File // nil until Sync creates it, which is before any chunk of it leaves memory
	reserved int64    // how much of the file has blocks; Sync's own
}

// header is durable before the file gets its name, so a bad one is always corruption.
type header struct {
	number       uint32
	salt         uint32 // keeps a client from composing data that would pass as frames after recycling
	previousSize int64  // where the previous segment ends
	extent       extent // of some durable checkpoint, maybe not the last
	sealed       seal   // some durable seal, for when a checkpoint has outlived the seal that followed it
}

const (
	headerBytes   = 80 // a frame and nine numbers, of at most 56 bytes together
	formatVersion = 1

	segmentSuffix = ".log"
	spareSuffix   = ".spare"
)

func (h *header) Code(c *codec.Coder) {
	version := formatVersion
	codec.Uint(c, &version)
	if version != formatVersion {
		c.Fail()
	}
	codec.Uint(c, &h.number)
	codec.Uint(c, &h.salt)
	codec.Uint(c, &h.previousSize)
	h.extent.Code(c)
	h.sealed.Code(c)
}

// seed starts the checksum of the frame at an offset. The multiplier is odd, so no two segments
// with one salt share a seed at one offset.
func (h *header) seed(offset int64) uint32 {
	return (h.number*0x9e3779b1 + uint32(offset)) ^ h.salt
}

func sizeOf(segments []*segment) (size int64) {
	for _, s := range segments {
		size += s.size
	}
	return size
}

func (l *Log) path(number uint32, suffix string) string {
	return l.opts.FS.PathJoin(l.opts.Dir, fmt.Sprintf("%010d%s", number, suffix))
}

func (l *Log) segmentPath(number uint32) string { return l.path(number, segmentSuffix) }

func parseName(name, suffix string) (uint32, bool) {
	digits, ok := strings.CutSuffix(name, suffix)
	number, err := strconv.ParseUint(digits, 10, 32)
	return uint32(number), ok && err == nil
}

// createFile gives a segment its file, a spare one if it can: overwriting changes no metadata, so
// a sync need not wait for the file system's journal.
func (l *Log) createFile(s *segment) error {
	spare := l.path(s.number, spareSuffix)
	l.mu.Lock()
	if n := len(l.spares); n > 0 {
		probe.Hit("a segment's file is used again")
		spare = l.spares[n-1]
		l.spares = l.spares[:n-1]
	}
	l.mu.Unlock()

	file, err := l.opts.FS.OpenReadWrite(spare, vfs.WriteCategoryUnspecified)
	if err == nil {
		if err = l.install(s, file, spare); err == nil {
			s.file = file
			return nil
		}
		_ = file.Close()
	}
	return fmt.Errorf("creating segment %d of the Raft log: %w", s.number, err)
}

func (l *Log) install(s *segment, file vfs.File, spare string) error {
	var block [headerBytes]byte
	appendFrame(block[:0], 0, codec.Append(nil, &s.header))
	if _, err := file.WriteAt(block[:], 0); err != nil {
		return err
	}
	if err := file.SyncData(); err != nil {
		return l.fail(err)
	}
	if err := l.opts.FS.Rename(spare, l.path(s.number, segmentSuffix)); err != nil {
		return err
	}
	if err := l.dir.Sync(); err != nil {
		return l.fail(err)
	}
	return nil
}

// reserveStep is small enough that a machine full of idle nodes wastes little disk.
const reserveStep = 4 << 20

// reserve allocates blocks ahead of the writes. Failure costs only speed: if the disk is full, the
// write will say so.
func (s *segment) reserve(end, segmentBytes int64) {
	if end > s.reserved {
		to := max(end, min(end+reserveStep, segmentBytes))
		_ = s.file.Preallocate(s.reserved, to-s.reserved)
		s.reserved = to
	}
}

func (l *Log) openSegment(number uint32) (*segment, error) {
	file, err := l.opts.FS.OpenReadWrite(l.path(number, segmentSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	s := &segment{file: file}
	block, err := s.readUpTo(make([]byte, headerBytes), 0)
	if err == nil && (codec.Decode(checkFrame(block, 0), &s.header) != nil || s.number != number) {
		err = fmt.Errorf("%w: %s has a bad header", ErrCorrupt, l.segmentPath(number))
	}
	if err != nil {
		_ = file.Close()
		return nil, err
	}
	return s, nil
}

// readUpTo fills buf, or as much of it as the file has.
func (s *segment) readUpTo(buf []byte, offset int64) ([]byte, error) {
	n, err := s.file.ReadAt(buf, offset)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, fmt.Errorf("reading the Raft log: %w", err)
	}
	return buf[:n], nil
}

// usualFrame is enough to fetch most frames with one read.
const usualFrame = 512

// readFrame returns bytes that begin with the frame at an offset, unchecked.
func (s *segment) readFrame(offset int64) ([]byte, error) {
	data, err := s.readUpTo(make([]byte, usualFrame), offset)
	if err != nil || len(data) < usualFrame || frameSize(data) <= usualFrame {
		return data, err
	}
	info, err := s.file.Stat() // the length may be damaged, and must not size a buffer by itself
	if err != nil {
		return nil, fmt.Errorf("reading the Raft log: %w", err)
	}
	return s.readUpTo(make([]byte, min(frameSize(data), info.Size()-offset)), offset)
}

// IsSpare reports whether a file of the log is one whose contents are about to be overwritten, and will never be read.
func IsSpare(name string) bool { return strings.HasSuffix(name, spareSuffix) }

package transport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"time"

	"regionfast/internal/base/host"
)

// A frame is a header and any number of messages:
//
//	length of the messages (4)   CRC-32C of them (4)   stamp (4)   tick (1)   { length (varint)  port (1)  bytes } ...
//
// The length's top bit says that the messages are compressed together (compress.go), and its next bit that the frame
// is a receipt and has no messages (connection.go). The checksum is there because TCP's own misses about one
// corruption in 65,000. The stamp is the sender's clock, and the tick how seldom it wants frames (ticker.go).
const (
	headerSize      = 13
	tickUnit        = 100 * time.Microsecond
	compressedBit   = 1 << 31
	receiptBit      = 1 << 30
	messageOverhead = binary.MaxVarintLen32 + 1
	frameSize       = 32 << 10 // a longer message gets a frame to itself

	// MaxMessage is the longest message that is carried.
	MaxMessage = host.MaxMessage
)

var (
	errBadFrame = errors.New("a frame was damaged")
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	epoch       = time.Now()
)

// stamp is a clock in microseconds that wraps around, which is enough to measure a round trip.
func stamp() uint32 { return uint32(time.Since(epoch).Microseconds()) }

func between(earlier, later uint32) time.Duration {
	return time.Duration(int32(later-earlier)) * time.Microsecond
}

func appendMessage(frame []byte, port host.Port, message []byte) []byte {
	frame = binary.AppendUvarint(frame, uint64(len(message)))
	return append(append(frame, byte(port)), message...)
}

// seal fills in a frame's header. flags is compressedBit, receiptBit or zero.
func seal(frame []byte, stamp, flags uint32, tick time.Duration) {
	body := frame[headerSize:]
	binary.BigEndian.PutUint32(frame, uint32(len(body))|flags)
	binary.BigEndian.PutUint32(frame[4:], crc32.Checksum(body, castagnoli))
	binary.BigEndian.PutUint32(frame[8:], stamp)
	frame[12] = byte(min(tick, host.LongestBeat) / tickUnit)
}

// frame is a frame that has been read.
type frame struct {
	body      []byte
	owned     bool // otherwise body is valid only until the reader is next read
	isReceipt bool
	stamp     uint32
	tick      time.Duration
}

func readFrame(r *bufio.Reader) (f frame, err error) {
	header, err := r.Peek(headerSize)
	if err != nil {
		return f, err
	}
	first := binary.BigEndian.Uint32(header)
	sum := binary.BigEndian.Uint32(header[4:])
	f.stamp = binary.BigEndian.Uint32(header[8:])
	f.tick = min(time.Duration(header[12])*tickUnit, host.LongestBeat)
	f.isReceipt = first&receiptBit != 0
	length := int(first &^ (compressedBit | receiptBit))
	r.Discard(headerSize)
	switch {
	case length > MaxMessage+messageOverhead:
		err = errBadFrame
	case length > r.Size():
		f.body = make([]byte, length)
		f.owned = true
		_, err = io.ReadFull(r, f.body)
	default:
		f.body, err = r.Peek(length)
		r.Discard(len(f.body))
	}
	if err == nil && crc32.Checksum(f.body, castagnoli) != sum {
		err = errBadFrame
	}
	if err == nil && first&compressedBit != 0 {
		if f.body, err = decompressor().DecodeAll(f.body, nil); err != nil {
			err = errBadFrame
		}
		f.owned = true
	}
	return f, err
}

// unpack delivers each message in memory of its own. Receivers keep some for minutes (Raft entries),
// and a slice of the frame would keep all of the frame alive.
func unpack(body []byte, owned bool, deliver func(host.Port, []byte)) error {
	whole := len(body)
	for len(body) > 0 {
		length, n := binary.Uvarint(body)
		if n <= 0 || length >= uint64(len(body)-n) {
			return errBadFrame
		}
		end := n + 1 + int(length)
		port := host.Port(body[n])
		message := body[n+1 : end : end]
		if !owned || end != whole {
			message = bytes.Clone(message)
		}
		deliver(port, message)
		body = body[end:]
	}
	return nil
}

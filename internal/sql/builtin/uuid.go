package builtin

import (
	"crypto/rand"
	"encoding/binary"
	"time"

	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file makes UUIDs, and reads their parts. The layouts are those of RFC 9562.

func init() {
	// The last of these names is that of the extension uuid-ossp.
	define("gen_random_uuid uuidv4 uuid_generate_v4", nil, types.UUID, func(env *env, _ []value) (value, error) {
		return stampUUID(env, randomUUID(), 4), nil
	}).volatile()
	define("uuidv7", nil, types.UUID, uuidv7).volatile()
	define("uuidv7", of(types.Interval), types.UUID, func(*env, []value) (value, error) {
		return null, sqlerr.Unsupported("uuidv7 with a shift")
	}).volatile()
	define("uuid_extract_version", of(types.UUID), types.Int2, func(_ *env, a []value) (value, error) {
		if version, ok := uuidVersion(a[0].Str()); ok {
			return types.NewInt(int64(version)), nil
		}
		return null, nil
	})
	define("uuid_extract_timestamp", of(types.UUID), types.Timestamptz, func(_ *env, a []value) (value, error) {
		return uuidTime(a[0].Str()), nil
	})
}

func randomUUID() (id [16]byte) {
	rand.Read(id[:])
	return id
}

// stampUUID sets the version and the variant of a new UUID, and notes it among the statement's.
func stampUUID(env *env, id [16]byte, version byte) value {
	id[6] = id[6]&0x0f | version<<4
	id[8] = id[8]&0x3f | 0x80
	text := string(id[:])
	env.RandomUUIDs = [2]string{text, env.RandomUUIDs[0]}
	return types.NewString(text)
}

// uuidv7 begins with the milliseconds since 1970, and 12 bits of their fraction. It rises within a session.
func uuidv7(env *env, _ []value) (value, error) {
	now, err := readClock(env)
	if err != nil {
		return null, err
	}
	const fractionBits = 12
	fraction := int64(now.Nanosecond()%1e6) << fractionBits / 1e6
	tick := max(now.UnixMilli()<<fractionBits|fraction, env.LastUUIDTick+1)
	env.LastUUIDTick = tick
	id := randomUUID()
	binary.BigEndian.PutUint64(id[:], uint64(tick>>fractionBits<<16|tick%(1<<fractionBits)))
	return stampUUID(env, id, 7), nil
}

func uuidVersion(id string) (_ byte, ok bool) { return id[6] >> 4, id[8]&0xc0 == 0x80 }

// uuidTime returns the time in a UUID of version 1 or 7, and otherwise NULL.
func uuidTime(id string) value {
	head := binary.BigEndian.Uint64([]byte(id))
	switch version, ok := uuidVersion(id); {
	case ok && version == 1: // tenths of microseconds since 1582, with the low bits first
		const microsBefore1970 = 12_219_292_800_000_000
		tenths := head>>32 | head>>16&0xffff<<32 | head&0x0fff<<48
		return types.NewTimestamptz(time.UnixMicro(int64(tenths/10) - microsBefore1970))
	case ok && version == 7:
		return types.NewTimestamptz(time.UnixMilli(int64(head >> 16)))
	}
	return null
}

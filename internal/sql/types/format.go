package types

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"strconv"
	"unsafe"

	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// Format returns the text form, or "null" as messages have it.
func (t *Type) Format(env *Env, v Value) string {
	switch {
	case v.IsNull():
		return "null"
	case t.Category == CategoryString:
		return v.Str()
	}
	return string(t.AppendText(env, nil, v))
}

// AppendText appends the text form of v, which is not NULL.
func (t *Type) AppendText(env *Env, buf []byte, v Value) []byte {
	switch v.kind {
	case KindInt:
		return t.appendInt(env, buf, v.n)
	case KindFloat:
		return appendFloat(buf, v.Float(), t == Float4)
	case KindNumeric:
		return decimal.Append(buf, v.Numeric())
	case KindInterval:
		return v.Interval().Append(buf)
	case KindList:
		if t.Elem != nil {
			return t.appendArray(env, buf, v)
		}
		return t.appendRecord(env, buf, v)
	}
	switch s := v.Str(); {
	case t == Bytea:
		return hex.AppendEncode(append(buf, `\x`...), bytesOf(s))
	case t == UUID && len(s) == 16:
		for _, group := range [...]string{s[:4], s[4:6], s[6:8], s[8:10]} {
			buf = append(hex.AppendEncode(buf, bytesOf(group)), '-')
		}
		return hex.AppendEncode(buf, bytesOf(s[10:]))
	case t == QChar && s >= "\x80":
		return fmt.Appendf(buf, `\%o`, s[0])
	default:
		return append(buf, s...)
	}
}

// bytesOf returns a string's own bytes, which must not be modified.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

func (t *Type) appendInt(env *Env, buf []byte, n int64) []byte {
	switch t.Base() {
	case Bool:
		return append(buf, "ft"[n&1])
	case Date:
		return datetime.AppendDate(buf, n)
	case Time:
		return datetime.AppendClock(buf, uint64(n))
	case Timestamp:
		return datetime.AppendTimestamp(buf, n, nil, false)
	case Timestamptz:
		return datetime.AppendTimestamp(buf, n, env.Location(), false)
	}
	if t.isReg() {
		return append(buf, t.regName(env, OID(n))...)
	}
	for _, label := range t.Labels {
		if label.Rank == n {
			return append(buf, label.Name...)
		}
	}
	return strconv.AppendInt(buf, n, 10)
}

// appendFloat appends the shortest digits that read back as f.
func appendFloat(buf []byte, f float64, single bool) []byte {
	size, plainDigits := 64, 15
	if single {
		size, plainDigits = 32, 6
	}
	switch {
	case math.IsNaN(f):
		return append(buf, "NaN"...)
	case math.IsInf(f, 1):
		return append(buf, "Infinity"...)
	case math.IsInf(f, -1):
		return append(buf, "-Infinity"...)
	}
	scientific := strconv.AppendFloat(buf, f, 'e', -1, size)
	exponent, _ := strconv.Atoi(string(scientific[bytes.LastIndexByte(scientific, 'e')+1:]))
	if exponent < -4 || exponent >= plainDigits {
		return scientific
	}
	return strconv.AppendFloat(buf, f, 'f', -1, size)
}

package types

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"unsafe"

	"regionfast/internal/sql/types/datetime"
	"regionfast/internal/sql/types/decimal"
)

// printer bounds the text of nested values. Each level of ROW(ROW(...)) doubles its quotes, so forty levels would
// otherwise print a terabyte.
type printer struct {
	env     *Env
	limit   int  // on the text of a row or an array that holds others
	counted bool // the memory for escaping is reserved
	err     error
}

// mayEscape reports whether printing may go on to escape a nested value of so many bytes, with which its parent's text
// has reached the total.
func (p *printer) mayEscape(bytes, total int) bool {
	const copies, large = 4, 64 << 10 // one to escape, and two that may each be twice as long
	switch {
	case p.err != nil:
	case total > p.limit:
		p.err = ErrTooLarge()
	case p.counted && bytes >= large:
		p.err = p.env.Reserve(copies * bytes)
	}
	return p.err == nil
}

// Format returns the text form for a message, where NULL is "null" and a huge row or array is "...". Use Text for data
// that may be a row or an array.
func (t *Type) Format(env *Env, v Value) string {
	switch {
	case v.IsNull():
		return "null"
	case t.Category == CategoryString:
		return v.Str()
	}
	p := printer{env: env, limit: MaxValueBytes / 4}
	text := t.appendText(&p, nil, v)
	if p.err != nil {
		return "..."
	}
	return string(text)
}

// Text returns the whole text form of v, which is not NULL, or else an error.
func (t *Type) Text(env *Env, v Value) (string, error) {
	if t.Category == CategoryString {
		return v.Str(), nil
	}
	text, err := t.AppendText(env, nil, v)
	if err != nil {
		return "", err
	}
	return string(text), nil
}

// AppendText is Text for a buffer. It may reserve scratch memory, which the caller gives back.
func (t *Type) AppendText(env *Env, buf []byte, v Value) ([]byte, error) {
	p := printer{env: env, limit: MaxValueBytes, counted: true}
	buf = t.appendText(&p, buf, v)
	return buf, p.err
}

// AppendStored is AppendText for the value of a table's column. It cannot fail, since the column's type bounds how
// deeply the value is nested.
func (t *Type) AppendStored(env *Env, buf []byte, v Value) []byte {
	return t.appendText(&printer{env: env, limit: math.MaxInt}, buf, v)
}

func (t *Type) appendText(p *printer, buf []byte, v Value) []byte {
	env := p.env
	switch v.kind {
	case KindInt:
		return t.appendInt(env, buf, v.n)
	case KindFloat:
		return appendFloat(buf, v.Float(), t == Float4)
	case KindNumeric:
		return v.appendNumeric(buf)
	case KindInterval:
		if env != nil && env.IntervalStyle == "iso_8601" {
			return v.Interval().AppendISO(buf)
		} else if env != nil && env.IntervalStyle == "postgres_verbose" {
			return v.Interval().AppendVerbose(buf)
		}
		return v.Interval().Append(buf)
	case KindList:
		if t.Elem != nil {
			return t.appendArray(p, buf, v)
		}
		return t.appendRecord(p, buf, v)
	}
	switch s := v.Str(); {
	case t == Bytea:
		return hex.AppendEncode(append(buf, `\x`...), bytesOf(s))
	case t == Inet:
		return appendInet(buf, NewString(s).Inet())
	case t == Cidr:
		return append(buf, NetworkText(v.Inet())...)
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

func (v Value) appendNumeric(buf []byte) []byte {
	if short, ok := v.Short(); ok {
		return short.Append(buf)
	}
	return decimal.Append(buf, v.Numeric())
}

// bytesOf returns a string's own bytes, which must not be modified.
func bytesOf(s string) []byte { return unsafe.Slice(unsafe.StringData(s), len(s)) }

func (t *Type) appendInt(env *Env, buf []byte, n int64) []byte {
	switch t.Base() {
	case Bool:
		return append(buf, "ft"[n&1])
	case LSN:
		return appendLSN(buf, n)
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
	if t.Category == CategoryEnum {
		return append(buf, LostLabel(n).Name...)
	}
	return strconv.AppendInt(buf, n, 10)
}

// LostLabel returns what stands for a label that rows have, and that an unsafe recovery has taken from their enum.
func LostLabel(rank int64) Label {
	return Label{Name: "lost_label_" + strconv.FormatInt(rank, 10), Rank: rank}
}

// isTie reports whether digits lie halfway between f and the next float, or beyond. Go lets a tie stand
// for f, and PostgreSQL does not: it prints 1e23 as 9.999999999999999e+22.
func isTie(digits []byte, f float64, single bool) bool {
	if magnitude := math.Abs(f); magnitude < 1<<24 || !single && magnitude < 1<<53 {
		return false // a tie has more digits than are ever printed
	}
	shown, _ := new(big.Rat).SetString(string(digits))
	gap := new(big.Rat).Sub(shown, new(big.Rat).SetFloat64(f))
	mirrored := shown.Add(shown, gap) // is the next float, or beyond, for a tie
	next := math.Nextafter(f, math.Inf(gap.Sign()))
	if single {
		next = float64(math.Nextafter32(float32(f), float32(math.Inf(gap.Sign()))))
	}
	return gap.Sign() != 0 && !math.IsInf(next, 0) && mirrored.Cmp(new(big.Rat).SetFloat64(next)) != -gap.Sign()
}

// appendFloat appends the shortest digits that read back as f.
func appendFloat(buf []byte, f float64, single bool) []byte {
	size := 64
	plainDigits := 15
	if single {
		size = 32
		plainDigits = 6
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
	for digits := bytes.IndexByte(scientific[len(buf):], 'e') - 3; isTie(scientific[len(buf):], f, single); digits++ {
		scientific = strconv.AppendFloat(buf, f, 'e', max(digits, 0), size)
	}
	exponent, _ := strconv.Atoi(string(scientific[bytes.LastIndexByte(scientific, 'e')+1:]))
	if exponent < -4 || exponent >= plainDigits {
		return scientific
	}
	return strconv.AppendFloat(buf, f, 'f', -1, size)
}

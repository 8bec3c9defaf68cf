package decimal

import (
	"encoding/binary"
	"strconv"

	"github.com/cockroachdb/apd/v3"
)

// On the wire a numeric is 16-bit words: the count of digits, the power of the first, the sign, the
// scale, and then the digits, in base 10,000.
const (
	signNegative    = 0x4000
	signNaN         = 0xc000
	signInfinity    = 0xd000
	signNegInfinity = 0xf000
)

// AppendBinary appends d as PostgreSQL sends it.
func AppendBinary(buf []byte, d *Number) []byte {
	sign := 0
	scale := Scale(d)
	weight := 0
	digits := ""
	switch {
	case IsNaN(d):
		sign = signNaN
	case !IsFinite(d) && d.Negative:
		sign, scale = signNegInfinity, 32 // what PostgreSQL happens to send
	case !IsFinite(d):
		sign = signInfinity
		scale = 32
	case !d.IsZero():
		weight = Magnitude(d) >> 2
		digits = "000"[Magnitude(d)&3:] + Digits(d)
		digits += "000"[:-len(digits)&3]
		if d.Negative {
			sign = signNegative
		}
	}
	for _, word := range [...]int{len(digits) / 4, weight, sign, scale} {
		buf = binary.BigEndian.AppendUint16(buf, uint16(word))
	}
	for ; digits != ""; digits = digits[4:] {
		group, _ := strconv.Atoi(digits[:4])
		buf = binary.BigEndian.AppendUint16(buf, uint16(group))
	}
	return buf
}

// ParseBinary is the inverse of AppendBinary. It returns false for malformed data.
func ParseBinary(data []byte) (*Number, bool) {
	word := func(i int) int { return int(binary.BigEndian.Uint16(data[2*i:])) }
	if len(data) < 8 || len(data) != 8+2*word(0) {
		return nil, false
	}
	count := word(0)
	weight := int(int16(word(1)))
	sign := word(2)
	scale := word(3)
	switch {
	case sign == signNaN:
		return NaN, true
	case sign == signInfinity:
		return Infinity, true
	case sign == signNegInfinity:
		return NegInfinity, true
	case sign&^signNegative != 0 || count > (MaxWhole+MaxScale)/4+1 || scale > MaxScale:
		return nil, false
	}
	d := &Number{Negative: sign == signNegative, Exponent: int32(4 * (weight + 1 - count))}
	var digit apd.BigInt
	for i := range count {
		if word(4+i) > 9999 {
			return nil, false
		}
		d.Coeff.Add(d.Coeff.Mul(&d.Coeff, pow10(4)), digit.SetInt64(int64(word(4+i))))
	}
	if shift := scale + int(d.Exponent); shift >= 0 {
		d.Coeff.Mul(&d.Coeff, pow10(shift))
	} else {
		d.Coeff.Quo(&d.Coeff, pow10(-shift))
	}
	d.Exponent = int32(-scale)
	return Normalize(d), true
}

package builtin

import (
	"net/netip"

	"regionfast/internal/sql/types"
)

var inet = sqlType[netip.Prefix]{types.Inet, value.Inet, always(types.NewInet)}

func init() {
	within := func(a, b netip.Prefix) bool { return a.Bits() >= b.Bits() && b.Contains(a.Addr()) }
	pure2("<<=", inet, inet, boolean, within)
	pure2(">>=", inet, inet, boolean, func(a, b netip.Prefix) bool { return within(b, a) })
	pure2("<<", inet, inet, boolean, func(a, b netip.Prefix) bool { return within(a, b) && a.Bits() > b.Bits() })
	pure2(">>", inet, inet, boolean, func(a, b netip.Prefix) bool { return within(b, a) && b.Bits() > a.Bits() })
	pure2("&&", inet, inet, boolean, netip.Prefix.Overlaps)
	pure1("host", inet, text, func(p netip.Prefix) string { return p.Addr().String() })
	pure1("masklen", inet, int4, func(p netip.Prefix) int64 { return int64(p.Bits()) })
	pure1("family", inet, int4, func(p netip.Prefix) int64 { return 4 + int64(p.Addr().BitLen()/128*2) })
}

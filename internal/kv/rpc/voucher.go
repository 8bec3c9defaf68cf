package rpc

import (
	"regionfast/internal/base"
	"regionfast/internal/base/codec"
)

// Voucher answers a Vouch. Any replica of the range that has applied its log up to Index, and is of this Generation, has
// every write that the request's spans will ever have at or below the request's timestamp.
type Voucher struct {
	Range       base.RangeID
	Generation  uint64
	Term, Index uint64 // of a committed entry

	Written base.Timestamp // for LeaseReads: the range has had no write and no schema change above this
}

// Code is the voucher's binary form.
func (v *Voucher) Code(c *codec.Coder) {
	codec.Uint(c, &v.Range)
	codec.Uint(c, &v.Generation)
	codec.Uint(c, &v.Term)
	codec.Uint(c, &v.Index)
	codec.Uint(c, &v.Written)
}

// VouchedRead is a read of some keys of a span, by a voucher for that span and that timestamp.
type VouchedRead struct {
	Voucher
	Span          base.Span
	Time, Catalog base.Timestamp // as in a Request
}

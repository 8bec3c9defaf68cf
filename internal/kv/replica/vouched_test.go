package replica

import (
	"testing"

	"regionfast/internal/base"
	"regionfast/internal/cluster/directory"
	"regionfast/internal/kv/replica/state"
	"regionfast/internal/kv/rpc"
)

func TestAReplicaHonoursOnlyAVoucherThatFitsIt(t *testing.T) {
	for name, spoil := range map[string]func(*replica, *rpc.VouchedRead){
		"another range":       func(_ *replica, read *rpc.VouchedRead) { read.Range++ },
		"a later generation":  func(_ *replica, read *rpc.VouchedRead) { read.Generation++ },
		"an older generation": func(_ *replica, read *rpc.VouchedRead) { read.Generation-- },
		"a later index":       func(_ *replica, read *rpc.VouchedRead) { read.Index++ },
		"other keys":          func(_ *replica, read *rpc.VouchedRead) { read.Span.End = "z" },
		"an older catalog":    func(r *replica, _ *rpc.VouchedRead) { r.state.SchemaBarrier = 6 },
		"a wiped replica":     func(r *replica, _ *rpc.VouchedRead) { r.stall = &stall{wiped: true} },
	} {
		span := base.Span{Start: "a", End: "m"}
		r := &replica{of: 7, state: state.New(&directory.Descriptor{ID: 7, Generation: 3, Span: span})}
		voucher := rpc.Voucher{Range: 7, Generation: 3, Index: r.state.Applied}
		read := rpc.VouchedRead{Voucher: voucher, Span: span, Catalog: 5}
		if !r.honours(read) {
			t.Fatal("a voucher that fits is not honoured")
		}
		spoil(r, &read)
		if r.honours(read) {
			t.Errorf("a voucher is honoured despite %s", name)
		}
	}
}

package types

import "testing"

func TestABinaryArrayWithUnknownFlagsIsRefused(t *testing.T) {
	data := Int4.Array().AppendBinary(nil, NewList([]Value{NewInt(1)}))
	for flags, valid := range []bool{true, true, false} {
		data[7] = byte(flags)
		if _, err := Int4.Array().Receive(new(Env), data); (err == nil) != valid {
			t.Errorf("with the flags %d, the error is %v", flags, err)
		}
	}
}

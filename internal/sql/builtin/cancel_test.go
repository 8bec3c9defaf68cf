package builtin

import (
	"context"
	"testing"

	"regionfast/internal/sql/types"
)

func TestASearchOfAnArrayCanBeCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	one := types.NewInt(1)
	args := []types.Value{types.NewList([]types.Value{one}), one, one}
	for _, name := range []string{"array_position", "array_positions", "array_remove", "array_replace"} {
		for _, f := range Overloads(name) {
			if _, err := f.Eval(&types.Env{Context: ctx}, args[:len(f.Args)]); err == nil {
				t.Errorf("%s went on after it was cancelled", name)
			}
		}
	}
}

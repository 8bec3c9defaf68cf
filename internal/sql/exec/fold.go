package exec

import (
	"slices"

	"regionfast/internal/sql/catalog"
	"regionfast/internal/sql/types"
)

// Fold is an aggregate of the user's. Step computes the next state from the slots State and Args, and Final computes the
// result from State.
type Fold struct {
	State                Slot
	Args                 []Slot
	Initial, Step, Final *Expr
	// Strict says that rows with a NULL are skipped, and that without an initial value the first row is the state.
	Strict bool
	ID     catalog.ID // of the aggregate
}

// Aggregate returns the ID of the aggregate, or 0 for the nil Fold of a built-in one.
func (f *Fold) Aggregate() catalog.ID {
	if f == nil {
		return 0
	}
	return f.ID
}

// folding is a Fold's builtin.Accumulator for one group.
type folding struct {
	*Fold
	c       *Context
	state   types.Value
	begun   bool // Initial has been evaluated
	started bool // the state has had a value
}

func (f *folding) begin() (err error) {
	if !f.begun {
		f.begun = true
		f.state, err = f.Initial.Eval(f.c)
		f.started = !f.state.IsNull()
	}
	return err
}

func (f *folding) Add(_ *types.Env, args []types.Value) (err error) {
	if err := f.begin(); err != nil || f.Strict && slices.ContainsFunc(args, types.Value.IsNull) {
		return err
	}
	if f.Strict && !f.started {
		f.state = args[0]
		f.started = true
		return nil
	}
	f.c.slots[f.State] = f.state
	for i, slot := range f.Args {
		f.c.slots[slot] = args[i]
	}
	f.state, err = f.Step.Eval(f.c)
	return err
}

func (f *folding) Result() (types.Value, error) {
	if err := f.begin(); err != nil {
		return types.Null, err
	}
	f.c.slots[f.State] = f.state
	return f.Final.Eval(f.c)
}

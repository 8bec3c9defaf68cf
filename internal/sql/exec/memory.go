package exec

import (
	"regionfast/internal/sql/sqlerr"
	"regionfast/internal/sql/types"
)

// This file counts the memory of single values, and the depth of the stack.
//
// An operator that gathers rows counts them itself. Any other value is in a slot, on the stack of arguments or in a
// cache, and is there only until its expression is evaluated again. So it is enough to count the latest value of each
// expression. A call's arguments stop counting once it has returned.

const (
	// largeValue is the least that is counted. A smaller value takes no more than its expression did to parse and plan.
	largeValue = 1 << 10
	// largeInput is the size of arguments from which a function's working space is reserved before it runs.
	largeInput = 64 << 10
	// MaxHeight bounds Plan.Height, added up over the routines that are calling each other. A level takes well under
	// 1 KiB of stack, and Go ends the process at 1 GB.
	MaxHeight = 100_000
)

// ErrTooDeep returns the error for a statement that would need too much stack.
func ErrTooDeep() *sqlerr.Error {
	return sqlerr.New(sqlerr.StatementTooComplex, "stack depth limit exceeded")
}

// makeRoomFor checks that there is stack and memory for a plan to run.
func (c *Context) makeRoomFor(p *Plan) error {
	c.height = p.Height
	if c.outer != nil {
		c.height += c.outer.height
		if err := c.tick(); err != nil { // routines can call each other for ever without a loop
			return err
		}
	}
	if c.height > MaxHeight {
		return ErrTooDeep()
	}
	bytes := p.Bytes
	if c.depth > freeNesting {
		bytes += callBytes
	}
	more := bytes - c.planBytes // a Context also runs the plans of foreign keys' actions, one after another
	if more <= 0 {
		return nil
	}
	c.planBytes = bytes
	return c.Grow(more)
}

// checkRoom makes sure that the statement may hold so many more bytes for a moment.
func (c *Context) checkRoom(bytes int) error {
	return c.share.Cover(c.Env.Account(), int(c.used)+bytes)
}

// EvalAlone computes an expression that reads no slot, outside any statement.
func (e *Expr) EvalAlone(env *types.Env) (types.Value, error) {
	c := Context{Env: env}
	defer c.finish()
	return e.Eval(&c)
}

// beforeCall checks that a built-in function may run, and returns the bytes of its arguments.
func (c *Context) beforeCall(e *Expr, args []types.Value) (input int, _ error) {
	for i := range args {
		input += args[i].ShallowSize()
	}
	if input >= largeInput {
		if err := c.Env.Reserve(workspace(e, args, input)); err != nil {
			return 0, err
		}
	}
	return input, c.tick()
}

// workspace estimates what a function allocates. One whose result can dwarf its arguments reserves that itself.
func workspace(e *Expr, args []types.Value, input int) (bytes int) {
	if e.Type.Kind != types.KindInt || args[0].Kind() == types.KindList { // a comparison or a length needs none
		bytes = min(input, types.MaxValueBytes)
	}
	for i, arg := range e.Args {
		if t := arg.Type.Base(); t == types.JSON || t == types.JSONB {
			bytes += types.JSONWorkspace(args[i].Str())
		}
	}
	return bytes
}

// keep counts the value that an expression has just computed from so many bytes of arguments, and returns it.
func (c *Context) keep(e *Expr, v types.Value, input int) (types.Value, error) {
	c.Env.Account().ReleaseScratch()
	shallow := v.IsFlat() || v.Kind() != types.KindList && v.Kind() != types.KindNumeric
	if c.large == nil && shallow && input+v.ShallowSize() < largeValue/4 {
		return v, nil
	}
	const maxExtent = 2 * types.MaxValueBytes
	size := v.Extent(maxExtent)
	if size > maxExtent {
		return types.Null, types.ErrTooLarge()
	}
	input = max(input, c.forgetArguments(e))
	if input >= largeValue/4 && size < input/2 {
		v = v.Detached()
	}
	if size < largeValue {
		return v, c.Grow(-c.forget(e))
	}
	if c.large == nil {
		c.large = map[*Expr]int{}
	}
	c.Env.Account().AddWork(size)
	more := size - c.large[e]
	c.large[e] = size
	return v, c.Grow(more)
}

// forgetArguments stops counting the values of an expression's arguments, and returns their bytes.
func (c *Context) forgetArguments(e *Expr) (bytes int) {
	for _, arg := range e.Args {
		bytes += c.forget(arg)
	}
	c.used -= int64(bytes)
	return bytes
}

func (c *Context) forget(e *Expr) int {
	bytes := c.large[e]
	delete(c.large, e)
	return bytes
}

// ExtentOf is the sum of the values' Extents, or else some number that is more than any node would allow.
func ExtentOf(values []types.Value) (size int) {
	const limit = 1 << 30 // the protocol's bound on a row
	for i := 0; i < len(values) && size <= limit; i++ {
		size += values[i].Extent(limit - size)
	}
	if size > limit {
		return 1 << 50
	}
	return size
}

package exec

import (
	"cmp"
	"sync"
	"sync/atomic"

	"regionfast/internal/base/priority"
	"regionfast/internal/sql/types"
)

// inParallel does some tasks that only compute, on as many cores as the statement may use. Each gets a Context that can
// tell it to rest or to stop, and has no slots. The caller counts their memory. It returns the first task's error.
func (c *Context) inParallel(tasks int, do func(c *Context, task int) error) error {
	if tasks == 1 {
		return do(c, 0)
	}
	helpers := min(tasks, c.cores())
	priority.AddTasks(helpers)
	defer priority.AddTasks(-helpers)
	errs := make([]error, tasks)
	panics := make([]any, helpers)
	var taken atomic.Int64
	var running sync.WaitGroup
	for i := range helpers {
		helper := &Context{Env: &types.Env{
			Context: c.Env.Context, Overdue: c.Env.Overdue, Work: c.Env.Work.Fork(), Rules: c.Env.Rules,
		}}
		running.Go(func() {
			defer func() { panics[i] = recover() }()
			for task := int(taken.Add(1)) - 1; task < tasks; task = int(taken.Add(1)) - 1 {
				errs[task] = do(helper, task)
			}
		})
	}
	running.Wait()
	for _, value := range panics {
		if value != nil {
			panic(value)
		}
	}
	return cmp.Or(errs...)
}

// tasksFor returns into how many tasks the work on so many rows is best divided.
func (c *Context) tasksFor(rows int) int {
	if rows < 2 || c.Session == nil {
		return 1
	}
	tasks := rows / c.rowsPerTask()
	if tasks <= 1 {
		return 1
	}
	return min(tasks, c.cores())
}

// rowsPerTask returns how many rows take well longer than it does to hand them to another goroutine.
func (c *Context) rowsPerTask() int { return cmp.Or(c.Session.Spilling().TaskRows, BatchRows) }

// scaled returns a number of rows that the planner has chosen. A test that lowers rowsPerTask lowers those too.
func (c *Context) scaled(rows int) int { return rows * c.rowsPerTask() / BatchRows }

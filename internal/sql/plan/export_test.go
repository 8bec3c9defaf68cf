package plan

import "regionfast/internal/sql/exec"

// Inspect has a function see the plan of every statement. No engine may be running.
func Inspect(see func(*exec.Plan)) { inspect = see }

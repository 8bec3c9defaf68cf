// Package clauses tests those promises of journal/promises.md that a recorded load does not, clause by clause. Every node
// is a real process, and is known only through SQL, its commands, signals and files. A test's name begins with the ID
// of its promise.
//
//	go test ./checks/clauses                              # those that need one node and no stopwatch
//	go test ./checks/clauses -slow -v -timeout 0          # all, on five regions; give them five idle cores
//	go test ./checks/clauses -slow -v -run D74 -older A,B # with the binaries of earlier builds, oldest first
//
// Where a promise says "about", its test names the limit that it takes for that, and prints what it measured.
package clauses

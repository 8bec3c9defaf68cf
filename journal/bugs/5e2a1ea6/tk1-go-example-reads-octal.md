# TK1. The Go example pays the wrong account if a number begins with a zero

Status: fixed. Found by an independent test of clients, SQL and loads, on one node and with no fault. 5e2a1ea6 has it too.

**Promise.** The four examples are one program, and a rerun in any language prints the same.

**How it shows.** `go run ./examples/go ID 010 011 0100` prints `paid`, and moves 64 from account 8 to account 9. The Python example,
with the same arguments, then prints `declined`. That was so in 2 runs of 2, and both are right without the zeros.
Go also pays 1 for `1,000` and 12 for `12.50`, which Python refuses.

**Cause.** `fmt.Sscan` takes a leading zero for octal, and ignores what follows the last number.

**Fix.** It reads decimal numbers with `strconv.ParseInt`, and refuses anything else. The other three did so already.

**Test.** `check_examples` in `clients/run.sh` now gives all four `030` and `3,000`.

# 84. A customer's key can hold terminal escapes, and so forge lines in `relay history` for its provider

- State: fixed
- Class: C
- Takes: a hostile stranger
- Found by: the opening review
- Tests: `TestACustomersKeyCannotSteerItsProvidersTerminal`, `TestAStatementCannotSteerATerminal`

**Seen at ccfae1d** (real processes): relay history prints "... refused  to kenya:nobody ... \x1b[2K\r  2027-01-05 20:00:00  paid  to kenya:7  900.00 KES ..."; 1 of 1 run, 0.1 s.

**How it showed.** A customer orders a payment that will be refused, under a key that erases the line and writes another. Its provider runs `relay history`, and sees a payment of 900.00 that was never made. Any other escape that the terminal obeys gets through too.

**Promise broken.** No document says so. `cli/print.go` quotes "a stranger's text, so that it cannot steer the terminal".

**Cause.** `printHistory` (`cli/account.go`) quotes the memo with `memoOf`, and prints `p.Key` as it is. A key may be any 128 bytes of UTF-8.

**The fix.** `relay history` quotes a key that has any character which cannot be printed. `relay statement` does the same to every cell when it writes to a terminal.
Into a file or a pipe it writes the exact text, which is what books need.

**What it costs.** Nothing.

**The tests.** The first failed as above, and passes. The second covers the statement.

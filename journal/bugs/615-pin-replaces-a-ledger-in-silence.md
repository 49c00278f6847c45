# 615. Pinning again replaces a ledger's identity with no warning

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestPinningAgainWarnsOfALedgerWithAnotherIdentity`

**How it showed.** `relay directory pin` was run again with a directory that had another identity under a ledger's name. It trusted the new one in place of the old, and said nothing.

**Cause.** The fix of [bug 611](611-pin-again.md) compared only the notaries with those in the old file.

**The fix.** It warns of each ledger whose identity, asset or scale has changed, and prints the old ones. To write what the directory lists is the command's purpose, so it still does.

**What it costs.** Nothing.

**The tests.** The test runs the real command. It fails without the fix.

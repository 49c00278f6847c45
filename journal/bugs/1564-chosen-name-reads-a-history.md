# 1564. An account with a chosen name has the leader read all a busy account's history for one empty page

- State: fixed
- Class: D
- Takes: a customer who may choose an account's name
- Found by: a tester of the ledger's disk
- Tests: `TestANameThatWasChosenToCollideDoesNotReadAnothersHistory`

**How it showed.** A page reads every block that has its account's key, on the deciding thread, and can stop only at a record of its own. No answer was wrong.

**Cause.** The key was the name's XXH64, which can be inverted. A valid name that matches `merchant` took about a second to find.

**The fix.** The key is 8 bytes of SHA-256. [Bug 1566](1566-two-names-with-one-key.md) is what is left.

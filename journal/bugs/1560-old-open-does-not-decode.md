# 1560. A ledger whose log has the opening of an account cannot be upgraded, and the old release then refuses it too

- State: fixed
- Class: A
- Takes: an upgrade from format 3, with a `relay open` since the last checkpoint
- Found by: a tester of the ledger's disk, with the released programs
- Tests: `TestAnOldEntryDoesWhatItDidInItsRelease`

**How it showed.** Every replica marked its folder as format 4, and stopped with "an entry of the log does not decode".

**Cause.** The converter had 9 as the number of `Open`, which is 10. Its test made old entries with today's code, and only of transfers, and the tests of `lab/upgrade` passed too.

**The fix.** The number is right, and the test's entry has every kind of command, as the release's own code encoded it.

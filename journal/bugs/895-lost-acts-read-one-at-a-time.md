# 895. After a lost disk, an account cannot pay a quote for minutes, even under a new grant

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestNoAnswerChangesWhenADiskIsDeletedOrGoesBack`

**How it showed.** An account had made 400 payments under a grant. Its wallet, 50 ms each way from the ledger, lost its disk. The first payment under a new grant took 131 s and 33 tries. The last release took 1 s, since it had lost the old grant for good: the fix of [bug 821](821-keys-and-grants-lost-with-the-disk.md) brought this.

**Cause.** A quote is paid only once all the account's grants are caught up, since another may have paid it. Each act took three round trips, one after another: for the act, for the one before it, and for its payment.

**The fix.** A grant that turns out to be three acts behind reads up to 64 at once, with their payments. It takes them in order while each names the one before, so none lies beyond a gap. Whatever fails is left to the old path.

**What it costs.** Up to 64 reads past a grant's last act.

**What it does not cover.** The wait is shorter, but still grows with the account's past. Grants are read one after another, at several round trips each, so hundreds of grants still take minutes at that distance, by estimate. Acts that do not name the one before, and those read again after a restore, also go one at a time.

**The test** takes two minutes of simulated time without the fix. On real processes the same payment took one try and 1 s. Asked for straight after the start, and not 10 s later, it took one try and 4 s.

**Since then.** The mechanism of this fix has been replaced, and its test went with it. The list above has [what covers the bug now](../replaced-tests.md).

# 253. A call to turn auto-accept on that is cut short is saved but not applied, so the setting changes at the next restart

- State: fixed
- Class: B
- Takes: an ordinary fault
- Found by: a tester of the clients
- Tests: `TestAChoiceThatIsCutShortIsTheSameAfterARestart`

**How it showed.** A customer sent `PUT /auto-accept true`, and its connection broke within a millisecond. A second later its account said `false`. After a restart it said `true`, and the wallet signed for a payment that nobody had answered. On real processes, 1 to 7 of 50 such calls did this, in 3 runs of 3.

**Promise broken.** A restart may cost time, but never a right answer.

**Cause.** `setAutoAccept` (`api/accounts.go`) saved `choices.json`, and then told the core under the caller's context. If that had ended, the core might never hear.

**The fix.** The core itself saves a choice, on the ledger (bug 56), and finishes whether or not the caller waits. Reads of the account wait behind a choice that is being saved. At first offers did too, which was bug 275.

**What it costs.** Nothing beyond bug 56.

**The tests.** The test failed 3 runs of 3 without the fix, and passed 5 of 5 with it. On real processes, none of 500 calls that were cut short changed at a restart.

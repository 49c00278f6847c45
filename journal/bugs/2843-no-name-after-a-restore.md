# 2843. Orders with the right name are refused as `no_name` when the receiver's ledger is restored

- State: fixed
- Class: B
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestNoNameIsDeniedWhileTheRowsAreReadAgain`

**How it showed.** Ten orders waited while the receiver's ledger was down. It was restored from a backup that had every name, and all ten were refused for good. No release had this bug.

**Cause.** The wallet saw that its rows were in use, asked its ledger about the account, and then read the name. The new era had dropped the rows in between, and dropped rows read as an empty table.

**The fix.** It looks again before it answers, and the sender is told to wait.

**Cost.** None.

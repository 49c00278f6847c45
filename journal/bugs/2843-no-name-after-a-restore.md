# 2843. Orders with the right name are refused as `no_name` when the receiver's ledger is restored

- State: fixed
- Class: B
- Takes: a restore by the guide
- Found by: an independent trial
- Tests: `TestNoNameIsDeniedWhileTheRowsAreReadAgain`, `TestDroppedRowsAreNotTakenForDeletedAndLiftNoHalt`

**How it showed.** Ten orders waited while the receiver's ledger was down. It was restored from a backup that had every name, and all ten were refused for good. No release had this bug.

**Cause.** The wallet saw that its rows were in use, asked its ledger about the account, and then read the name. The new era had dropped the rows in between, and dropped rows read as an empty table.

**The fix.** Dropped rows now read as they last were, so a call that is under way is answered as it would have been just before. That also covers the other places that read a row after the ledger: an account's name, and whose a sent or received payment was.
Tokens and the halt had relied on the empty table, and now ask whether the rows were dropped. Another wallet's check of a name is told to wait.

**Cost.** The old rows stay in memory while the new ones are read.

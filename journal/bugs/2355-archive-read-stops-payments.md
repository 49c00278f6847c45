# 2355. One customer's statement of archived payments has 90% of another's orders refused

- State: fixed
- Class: D
- Takes: plain use
- Found by: an independent trial
- Tests: `TestReadsOfTheArchiveNeitherMakeALedgerSlowNorHoldUpOtherReads`

**How it showed.** This is finding F55. One statement of 600 archived payments took 19 s, and meanwhile 85 of another customer's 95 orders were refused as `ledger_slow`. By reading, a search of the archive for an unknown ID could do the same.

**Cause.** A client took any read's wait for the ledger's delay, and all reads shared one window. The replica served a wallet's reads of the archive in order of arrival, and opened the volume anew for each.

**The fix.** No read that may need the archive counts towards `Slow`. Pages of history, and reads of slots over an hour old, have a window of their own. The replica's reads of its archive take turns by account. A job keeps its volumes open, and begins no further read once it has opened 16.
The archive counts as hung only when no volume has been opened for 10 s, so one long search does not fail everybody's reads.

The same statement took 0.8 s, and all 25 orders were paid, in one run.

**Cost.** A client that sends nothing but `Find` and `History` no longer notices that its ledger is slow, though it does notice one that is down.

# 1561. An upgrade loses an account whose name looks like another's, with every payment to it and from it

- State: fixed
- Class: A
- Takes: an upgrade from format 3, with such an account opened since the last checkpoint
- Found by: a tester of the ledger's disk, behind [bug 1560](1560-old-open-does-not-decode.md)
- Tests: `TestAnOldEntryDoesWhatItDidInItsRelease`

**How it showed.** The release opened `Ada` beside `ada`, issued 100 to it, and let it pay 30. After the upgrade there was no `Ada`, and `ada` had lost the 30. A replica that had checkpointed later would have kept both.

**Cause.** The old log is applied under today's rules, and `Open` now refuses a lookalike.

**The fix.** An old `Open` becomes `OpenAlike`, which has the old rule.

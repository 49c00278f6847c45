# 554. After a restore that put the ledger's time back, an old disk of the wallet can still undo a choice about `auto-accept` that it cannot place

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a tester of the fixes
- Tests: `TestNoWithdrawnChoiceComesBackToLifeInANewEra`, `TestInANewEraTheProviderConfirmsForLaterOffersAlone`

**How it shows.** As [bug 517](517-old-note-after-time-put-back.md), where the ledger's number is still below the old note's: the wallet had lost its disk at the restore, or had yet to fill the slots.
The note's time has come round again, and its list does not reach back to the choice, or it is an earlier release's and has none. The note then turns acceptance on.
A note to be asked overrules an unseen choice to accept in the same way, whatever its list.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance.

**Cause.** In both of these runs the wallet starts with the note "3, accept, at 12:00", and the ledger has "1, ask, at 11:00".

| | First run | Second run |
|---|---|---|
| 1 | The customer chooses to be asked, at 11:00. The ledger is backed up | With the time ahead, the customer chooses three times, last to accept, at 12:00. The note is copied |
| 2 | It chooses twice more, last to accept, at 12:00 | The ledger is restored, its time is put back, and the wallet loses its disk |
| 3 | The ledger is restored | The customer chooses to be asked, at 11:00. The copied note is put back, after 12:00 |
| Right answer | Accept | Ask |

If the wallet starts before 12:00 by its clock, it asks. That is wrong in the first run, if the time was put back at that restore.

**What was tried.** Asking in both runs. That loses a confirmed choice at a plain restore ([bug 552](552-restore-loses-choice-to-accept.md)), which takes far less. A longer list would narrow the case, and would still lack what the wallet never saw.

**The fix.** The wallet keeps no notes of choices, so no disk can overrule the ledger. In a new era it does not guess: every offer waits for an answer until its customer chooses again, or the provider confirms. See [rows](../rows.md).

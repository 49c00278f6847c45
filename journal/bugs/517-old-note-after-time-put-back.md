# 517. An old disk of the wallet can undo a customer's choice about `auto-accept`, after a restore that also put the ledger's time back

- State: fixed
- Class: B
- Takes: an operator's act
- Found by: a review of the known gaps
- Tests: `TestAnOldNoteDoesNotOverruleAChoiceMadeAfterTheTimeWasPutBack`, `TestANoteOverrulesOnlyTheChoicesThatCameBeforeIt`, `TestAnEarlierReleasesNoteStillMendsARestore`

**How it showed.** A customer's third choice turns automatic acceptance on, while the ledger's time is an hour ahead. A restore loses the choices, and the time is put back. The customer turns it off. The wallet starts with its old `chosen.json`, and turns it on again.

**Promise broken.** Nobody is paid without accepting, or having chosen automatic acceptance.

**Cause.** The note outranks the ledger if both its number and its time are later ([bug 482](482-choice-after-two-restores.md)). Here both have gone back on the ledger.

**The fix.** It has two parts, both in `receive/choices.go`.

- When the wallet saves a choice after a restore, it fills every slot up to its note's number. The ledger's number is then never below that of an older copy of the note, whatever the time does.
- The note keeps the times of the 32 choices that the wallet saw before its own. It overrules any of those, whatever their times. It never turns acceptance on against a choice to be asked that it has not seen.

**What it costs.** `chosen.json` has a new field, which an earlier release skips. The ledger's formats are the same.
After a restore, saving an account's choice again takes one commit for each choice that was lost, and its offers wait for that.
A lost choice to accept is not saved again if the backup has a choice to be asked that the note has not seen: one from before the upgrade or a lost disk that had already been replaced, or one over 32 choices back. That customer is asked until it chooses again.

**What cannot be told apart.** The wallet cannot order a note and a choice that it never saw together. In both of these runs it starts with the note "3, accept, at 12:00", and the ledger has "1, ask, at 11:00".

| | First run | Second run |
|---|---|---|
| 1 | The customer chooses to be asked, at 11:00. The ledger is backed up | With the time ahead, the customer chooses three times, last to accept, at 12:00. The note is copied |
| 2 | It chooses twice more, last to accept, at 12:00 | The ledger is restored, its time is put back, and the wallet loses its disk |
| 3 | The ledger is restored | The customer chooses to be asked, at 11:00. The copied note is put back |
| Right answer | Accept | Ask |

A note of this release lists 11:00 in the first run and not in the second, and the wallet asks if in doubt. An earlier release's note has no list, and is the same in both. It is read as that release read it, which is right in the first run, unless its time is still in the future.
The mirror image, an unseen choice to accept under a note to ask, is also decided by number and time. If that is wrong, the customer is asked.

**The tests.** The first failed without the fix, and passes with it. The others were written with the fix. The case was not run on real processes, where putting the time back stops payments for two hours.

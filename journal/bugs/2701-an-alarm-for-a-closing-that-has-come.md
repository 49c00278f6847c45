# 2701. A notary raises an alarm for a closing that it has just got

- State: fixed
- Class: B
- Takes: a ledger's question in the moment in which a member gets its copy of a closing
- Found by: a test on a crowded machine
- Tests: `TestAClosingThatComesDuringAQuestionRaisesNoAlarm`

**How it showed.** `TestAnUpgradeLongAfterTheStopSettlesWhatWasHeld` failed once. A sound notary had logged, as an error, that a ledger waited for a closing which it could not read. That alarm lasts for 15 s.

**Cause.** One job looks for the closing while another writes it. A member that is yet to copy a closing raises no alarm, but that was judged when the first job's result came. If the other's had come first, the closing seemed to have been lost.

We traced this by reading, since the run kept only that line. The other way to it, that no member would give the closing, logs a second error, and there was none. The new test plays the race, and gets the same line without the fix.

**The fix.** A question notes whether its closing was awaited when its job began.

**Cost.** One more lookup in memory for each question about a closed deadline.

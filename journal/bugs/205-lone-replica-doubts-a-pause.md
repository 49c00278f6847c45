# 205. A ledger of one replica stays down for a sixtieth of any long pause, though its clock is right

- State: fixed
- Class: D
- Takes: an ordinary fault
- Found by: a tester of the promises
- Tests: `TestALoneReplicaServesAtOnceAfterAPauseThatItsMachineCounted`

**How it showed.** After everything was suspended for three hours, a lone replica said that its clock had leapt ahead, and its escrows stayed held. It would have waited three minutes. The fix of [bug 92](092-lone-clock-step.md) brought this.

**Cause.** The replica judged its clock by its ticks, which stop while it does.

**The fix.** Each tick now says how much time has passed since the last, by the machine's uptime, which counts a paused process and a sleeping machine. A leap that this explains is believed at once.
A pause that the machine itself does not know of is [bug 206](206-uncounted-pause.md).

**What it costs.** One system call for each tick.

**The tests.** The test needs the new tick, so it cannot run on the old code. It fails if the replica ignores the time that has passed, and passes with the fix. A real replica that was stopped for 130 s served again at once. The run that first showed it moves only the wall clock, and so went on to show bug 206.

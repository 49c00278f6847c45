# 6120. A lone replica whose clock runs fast expires escrows early

- State: fixed
- Class: A
- Takes: a ledger of one replica, and a time daemon that slews its clock ahead for minutes
- Found by: a review (K12)
- Tests: `TestALoneClockThatIsSlewedWithItsUptimeCutsShortNoEscrow`, `TestARestartDoesNotBringBackTheTimeOfASlewedUptime`, `TestNotariesThatAreSilentOrSlowOrAMinorityDoNotUnseatALoneLeader`

**How it showed.** A lone replica's clock and uptime both ran a twelfth fast. After two minutes it was 9.6 s ahead. It had refunded an escrow that had 4.8 s left, and answered the payee's claim with `already_refunded`.

**Cause.** Since [bug 1324](1324-many-small-steps.md), the replica compared its clock with its uptime, and asked its notaries only when those differed. A slew moves both.

**The fix.** A lone leader asks up to seven notaries for the time once a second. It compares each answer with its own clock at the time of *asking*, so no delay can make a right clock seem ahead.
If more than f say that it is ahead, and no more than f say otherwise, it stops as after a leap. It also erases its note of the boot, or a restart would believe the same uptime again.

**A wrong guess.** We first let those answers through to the leader, which took them as a sign that callers could reach it. Three tests failed.

**Cost.** Up to seven small messages a second, each way. At the fastest slew the clock can gain about 200 ms beyond the usual slack before the replica stops. While its notaries are down, or in a network with none, [a slew still goes unseen](7993-a-slewed-clock-with-no-notary-to-ask.md): to stop then would make universal payments depend on notaries.

**Why it was missed.** The tests of clocks stepped them, and left the uptime true.

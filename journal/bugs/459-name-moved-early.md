# 459. A good link is ended for good if its peer's name is pointed at a machine where nothing runs yet

- State: fixed
- Class: A
- Takes: an operator's act and ordinary faults
- Found by: a tester of the fix of bug 458
- Tests: `TestALinkToASilentPeerEndsOnceItsNameLeadsElsewhere`

**How it showed.** A lone replica's name was pointed at the machine to which it was about to move, and it paused for 2 s. A standby ended its link, and could make no other. When its connector died nobody claimed, which cost 50,000. It showed in 3 runs of 3 on real processes.

**Cause.** The fix of [bug 458](458-name-of-a-hung-peer-moves.md) ended the link as soon as the name led elsewhere.

**The fix.** It first finds that something listens there.

**What it costs.** One connection that is closed at once.

**What it left.** A reader of the fix found bugs [580](580-stranger-taken-for-successor.md), [581](581-dead-address-hides-successor.md) and [582](582-answer-during-probe.md).

**The tests.** The test's name now leads to nothing before it leads to the successor, and it fails without the fix. The tester's case and bug 458's standby were rerun once each, and the connector was paid.

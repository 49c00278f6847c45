# 266. A connector that is paused while its link to a leader is cut is given up, and loses a payment

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: a tester of the fix
- Tests: `TestAConnectorIsFoundThoughItWasPausedWhileItWasSought`

**How it showed.** The link between a connector and its outgoing ledger's leader was cut, and the connector was paused for 2.9 s of its downtime of 3 s. The receiver claimed at the last moment. The connector woke, heard nothing for 7 s more, and claimed too late, in six runs of eight. It is a sibling of [bug 4](004-idle-connector-cut.md).

**Cause.** The leader seeks a peer whose link has ended three times, which takes 1.75 s. The connector answered those searches when it woke, but by then nobody was waiting. It was only listening, so it learnt of the cut from TCP's keep-alive.

**The fix.** A node that is sought by a detour pings its present route. If that is cut, it finds the detour by a search of its own.

**What it costs.** One ping, and only while none is awaited. No format changed. It rests on a follower's link holding the search until the connector wakes.

**The tests.** The test is the same case in the simulator, at four phases of the directory's gossip. Two failed without the fix, and all pass with it. The case with real processes needs the kernel to drop packets, and was not run again. `TestOneLedgersSeeksUseUpOnlyItsOwnAllowance` took every message for an answer, and now counts only those that go back by the relay.

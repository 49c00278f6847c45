# 5. On a busy machine a node does not go round a cut that its kernel has proved, and a connector loses money

- State: fixed
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStrainedLeaderAndOneCutLinkDoNotRobAConnector`, `TestAStrainedLeaderGoesRoundACutForARefund`, `TestAStrainedWalletGoesRoundACutWithATimelyAcceptance`

**How it showed.** In the simulator, nodes were told that they wait for a CPU, and one link was cut. Nothing was really slow. At a wait of 3 ms a connector lost a universal payment, which broke promise 2.
At 10 ms a refund was also 7 s late, and a timely acceptance was refunded.

**Cause.** A node that is short of CPU waits up to 4 s longer for a ping, because needless searches deepen an overload. It went on waiting after the watchdog had ended the link.
Yet that proves a cut, since a starved peer's kernel still acknowledges. If the core then sent nothing more, the wait ended with no search at all.

**The fix.** As for [bug 4](004-idle-connector-cut.md), the end of a link starts a search at once. Until something comes by the direct link again, pings on it have no allowance for a lack of CPU.
A link that is merely slow keeps that allowance.

**What it costs.** A starved node now searches when a link ends, where before it mostly did not. No format changes. [Runs under overload](069-busy-leader-loses-ticks.md) were inconclusive.
A cut is proved only by a link that exists. A starved node that has yet to dial a peer learns of one when its dial times out, after 2 s. Other systems than Linux have no watchdog, and keep the longer wait.

**The tests.** All three failed without the fix, as above, and pass with it. They are deterministic. They used to imitate the watchdog themselves, and now use the simulator's, with the same 0.8 s.
With that and without the fix, they still fail in the same cases.

# 5. On a busy machine a node does not go round a cut that its kernel has proved, and a connector loses money

- State: open
- Class: A
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAStrainedLeaderAndOneCutLinkDoNotRobAConnector`, `TestAStrainedLeaderGoesRoundACutForARefund`, `TestAStrainedWalletGoesRoundACutWithATimelyAcceptance`

**Seen at ccfae1d** (simulator): "an honest connector loses nothing: c0 paid ... and lost ..."; "the sender's escrow is refunded 7.01s after its deadline"; "accepted 2 s before its deadline: refunded"; all 3 tests failed in 2 of 2 runs (deterministic); 0.2 s.

**How it shows.** Nodes are told that they wait for a CPU, and one link is cut. Nothing is really slow. At a wait of 3 ms a connector loses a universal payment. At 10 ms a refund is also 7 s late, and a timely acceptance is refunded.

**Promise broken.** promises.md 2, which ledger.md gives up only "from about 8 ms". The threat model admits the slowness, but not the loss.

**Cause.** `path.ping` (node/path.go) adds up to 4 s of `lag` to its wait. The watchdog ends the link after about 0.8 s, which proves a cut, since a starved peer's kernel still acknowledges. But `Down` does not shorten the wait. It marks it `moot`, so that if the core sends nothing more, `tend` drops it with no search.

**A way to fix it.** Once the link has ended, search with no allowance for lag until something arrives on it. Tried: all three pass. Keep the lag otherwise: journal/independent-check.md shows thousands of breaches without it.

# 264. A notary that rejoins by the guide is not heard, and the escrow that waits for it stays locked

- State: fixed
- Class: E
- Takes: plain use
- Found by: a tester of the core
- Tests: `TestAReadmissionSpreads`

**How it showed.** Two notaries of four had left. The keeper admitted one again, and one node was reloaded, as the guide says for a newcomer. The others went on refusing it until each had been reloaded.

**Cause.** A node took only a firm's first admission from a peer. That rule is meant for expulsions. Nor would a peer have offered a later one, since digests cover only entries.

**The fix.** A node takes from a peer an admission that undoes an expulsion and has a higher serial, and passes it on. So that one that was away hears too, it shows each new peer its expulsions, and is answered with any that have been undone. Expulsions still do not spread.

**What it costs.** Each new link carries the node's expulsions, if it has any. No format changed, and an earlier release ignores a readmission as before.

**The tests.** The test failed without the fix, and passes with it. It also checks that an old or forged admission lets nobody in. The case that first showed it, with real processes, now ends without the other reloads (one run).

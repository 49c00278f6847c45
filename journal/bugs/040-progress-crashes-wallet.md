# 40. A connector can crash a sender's wallet with one new listing and two Progress messages

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAConnectorsProgressCannotCrashTheSendersWallet`

**Seen at ccfae1d** (simulator): "a node has crashed: runtime error: index out of range [2] with length 2", in Sender.sighted; 1 of 1 run, under 2 s. The control passes.

**How it showed.** A connector turns away a first attempt of three hops. It then lists a route of two, on a ledger where it has no account, and sends `Progress` while the wallet's `Prepare` is on its way. The wallet panics, for all its customers. The connector needs no money.

**Promise broken.** threat-model.md: a connector can only "Refuse, quote falsely, withhold its consent, or stall".

**Cause.** `progressed` (`follow.go`) calls `investigate` even while `preparing`, which probes two hops under `attemptTicket`. The ledger refuses the `Prepare`, and `close` (`slot.go`) puts back the earlier attempt's three `Hops` without raising `p.attempts`. So the probes' replies are not stale, and `sighted` indexes two sightings by three hops.

**The fix.** A payment's hops now change only through `payment.setHops`, which makes every outstanding ticket stale if they differ. `close`, `propose`, `joinQueue` and `recorded` all use it.

**What it costs.** Nothing.

**The tests.** The test failed as above, and passes.

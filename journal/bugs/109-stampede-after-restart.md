# 109. Wallets that restart together on a starved machine let in three times what can arrive by its deadline

- State: fixed
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestWalletsThatComeBackTogetherLetInOnlyWhatCanArrive`

**Seen at ccfae1d** (unit test): "4000 were let in, and 2755 of them had not arrived by their deadline"; 1 of 1 runs failed (deterministic); 0.02 s.

**How it shows.** Forty real gates feed a model of a machine that finishes 250 payments a second. Each finds 100 orders waiting, and lets all in. Most would be locked and then refunded in one wave. The test shows only the admission, not the late refunds.

**Promise broken.** No sentence exactly. The threat model's known gap: "A burst of orders just after every node has restarted on a starved machine also makes refunds late", against promises.md 4 and 6.

**Cause.** In send/gate.go, `startSlowly` opens 64 places in each wallet, and `learn` never goes below 16, however starved the machine is. After 2 s, `next` parks payments that are still costing the machine, and fills their places.

**The fix.** For its first 15 s, a wallet whose lag is 2 s or more keeps only 8 places beyond those in use, and may narrow its window to 4. It takes a payment out of the window only after the lag has passed too.
Narrowing at any lag was tried first, and held back prompt payments. With 16 and 8 in place of 8 and 4, the test still fails.

**What it costs.** Such a wallet pays far less of a burst: about a third as much in the runs below. It turns the rest away as `busy`, before they lock anything. That is so even on a machine that would have coped, as with 20 wallets. No format changed.

**The tests.** The test failed as above without the fix, and passes with it.
We also ran a ring of ledgers, each with one replica, a wallet and a connector, and four notaries, all as processes on one core. All were killed and started again. Each wallet was then given 100 atomic orders over four ledgers, with deadlines of 5 s.
The two builds ran side by side, on a machine whose other cores were busy. Each figure is one run.

| Wallets | Code | Paid | Locked, and refunded at the deadline | Refunds over 2 s late |
|---|---|---|---|---|
| 40 | Before | 1,374; 2,036 | 362; 209 | 334; 209 |
| 40 | After | 440; 592 | 8; 0 | 0; 0 |
| 20 | Before | 1,157; 1,208 | not counted; 0 | 0; 0 |
| 20 | After | 644; 462 | not counted; 0 | 0; 0 |

The blackout of `meridian` under `peak.py`, which first showed the late refunds, was not rerun.

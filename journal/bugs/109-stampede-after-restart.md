# 109. Wallets that restart together on a starved machine let in three times what can arrive by its deadline

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestWalletsThatComeBackTogetherLetInOnlyWhatCanArrive`

**Seen at ccfae1d** (unit test): "4000 were let in, and 2755 of them had not arrived by their deadline"; 1 of 1 runs failed (deterministic); 0.02 s.

**How it shows.** Forty real gates feed a model of a machine that finishes 250 payments a second. Each finds 100 orders waiting, and lets all in. Most would be locked and then refunded in one wave. The test shows only the admission, not the late refunds.

**Promise broken.** No sentence exactly. The threat model's known gap: "A burst of orders just after every node has restarted on a starved machine also makes refunds late", against promises.md 4 and 6.

**Cause.** In send/gate.go, `startSlowly` opens 64 places in each wallet, and `learn` never goes below 16, however starved the machine is. After 2 s, `next` parks payments that are still costing the machine, and fills their places.

**A way to fix it.** When starved, use a window of 8 and a floor of 4, and park only after the lag. Tried in a rough trial: this passes, but eight of the package's tests fail, two because prompt payments are held back. Narrowing only once the lag is 2 s passes them all. That form was not run under load, and a real wallet starts with no lag measured.

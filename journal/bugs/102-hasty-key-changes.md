# 102. A sixth change of key in quick succession cuts a wallet off from its own ledger for up to 10 s

- State: fixed
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestHastyChangesOfKeyCutNoWalletOff`, `TestAFirmThatChangesKeysEverySecondIsAlwaysIntroduced`

**Seen at ccfae1d** (real processes): "after change 6, reading a balance took 8.714s"; 3 of 3 runs, 12 s each. The control, with three changes, passes.

**How it showed.** A firm publishes more than five entries quickly, and the last changes a node's key. Every command succeeds, but peers refuse that node for up to 10 s. Under load (`lab/check/operate.py --seed 7106 --lanes 2 --only outage stolen replace vouch`) a payment that was accepted 2.9 s early was refunded, and six orders ended 6 to 10 s late. Only the firm itself can cause this, so it ranks low.

**Promise broken.** guides/keys.md: "Do this at any time, under load … payments under way carry on."

**Cause.** Peers took five entries of a firm, and then one every 10 s, in handshakes too. The node drops its old link key at the reload, without regard to that.

**The fix.** Handshakes have an allowance of their own since [bug 6](006-replayed-entries.md): 16 entries of a firm, and then one a second. `relay keys change` waits until a second has passed since the firm's last entry was signed, so a firm that follows the guide never exceeds it.

**What it costs.** `relay keys change` can take a second longer. A firm that signs more than 16 changes ahead and then publishes them all at once is still refused, for about a second each.

**The tests.** Without the fix, reading a balance took 8.7 s after the sixth change. With it all 14 changes pass. That test is now marked as slow. The unit test changes a key every second, thirty times. The run of `lab/check/operate.py` above was not repeated.

# 102. A sixth change of key in quick succession cuts a wallet off from its own ledger for up to 10 s

- State: open
- Class: E
- Takes: plain use
- Found by: the opening review
- Tests: `TestHastyChangesOfKeyCutNoWalletOff`

**Seen at ccfae1d** (real processes): "after change 6, reading a balance took 8.714s"; 3 of 3 runs, 12 s each. The control, with three changes, passes.

**How it shows.** A firm publishes more than five entries quickly, and the last changes a node's key. Every command succeeds, but peers refuse that node for up to 10 s. Under load (`lab/check/operate.py --seed 7106 --lanes 2 --only outage stolen replace vouch`) a payment that was accepted 2.9 s early was refunded, and six orders ended 6 to 10 s late. Only the firm itself can cause this, so it ranks low.

**Promise broken.** guides/keys.md: "Do this at any time, under load … payments under way carry on."

**Cause.** `Gossip.Take` takes five entries of a firm, then one every 10 s, also in handshakes. The node drops its old link key at the reload, without regard to that allowance.

**A way to fix it.** Have `relay keys change` refuse, or wait, while the firm is beyond its allowance; or state the limit in the guide. A separate allowance for handshakes, as replayed entries need, would only move the limit. Not tried.

# 11. A connector forwards under a gap that it knows is too short, if it was proposed before a bound grew

- State: open
- Class: A
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAConnectorLocksNothingUnderAGapThatItKnowsToBeTooShort`

**Seen at ccfae1d** (simulator): "c now lists a gap of 14.8s, and is paid with one of 4.8s ... c has lost 10000", 1 of 1, 0.3 s. Both controls pass.

**How it shows.** A ledger publishes a longer bound on commits, and minutes later uses it. A wallet had a proposal open at the change, and funds it under the old gap. The connector forwards, and its claim is late. The window is 2 s, but proposals are free to repeat.

**Promise broken.** promises.md 2: no loss while "delays stay within the published bounds".

**Cause.** `secure` (forward.go) judges the escrow by `agreed.pair`. "What was agreed stands" is right for the price, but the pair also holds `Gap`.

**A way to fix it.** Judge by the larger of the agreed gap and the present one. Tried: the test passes.

The wider case needs no attacker, and no code in the connector can mend it: escrows that are *already held* when a bound grows are lost in the same way (also seen). keys.md, "Change an entry", gives no warning. It and promise 2 must say that a ledger keeps to its old bounds until the universal escrows from before the change have expired; `max_hold` is 1 h by default.

# 2801. A refusal at a connector's ceiling says that it has too little money free

- State: fixed
- Class: B
- Takes: a payment beyond a connector's `ceiling` or `largest`
- Found by: an independent trial
- Tests: `TestARefusalAtACeilingDoesNotBlameALackOfMoney`

**Cause.** A connector answers `no_liquidity` for its free money, its ceiling and its largest payment alike. The wallet's words for that code named only the first.

**The fix.** They name all three. The code stays, since applications act on it, and the remedy is the same: send less, or later.

**Cost.** None.

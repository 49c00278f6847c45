# 1250. A hop that was put back late is lost for good by a second restore

- State: fixed
- Class: A
- Takes: three restores of two ledgers
- Found by: the attack on eras
- Tests: `TestAHopThatWasPutBackLateOutlivesASecondRestore`

**How it showed.** B and C were restored. The hop on B waited three minutes for a deposit, so C had finished when it got its own back. C was then restored from a backup of just before that. The receiver's money was gone, with no break.

**Cause.** The ledger took a `Reinstate` only for a deadline in its latest window, and the connector passed over that refusal.

**The fix.** It takes any deadline since the start of its first window. Connectors still read only as far back as the latest.

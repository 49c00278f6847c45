# 2772. A pooled receiver is credited twice if the sender's ledger is restored from nothing

- State: fixed
- Class: A
- Takes: a restore of the sender's ledger with `--from-nothing`, and one of the receiver's
- Found by: an independent trial
- Tests: `TestAnOrderKeepsItsTagThoughTheRowsAreLost`

**How it showed.** The repeat of a lost order was credited again, in spite of the fix of [2621](2621-credited-twice-after-two-restores.md).

**Cause.** Orders' tags were made under the secret of the wallet's rows, which is made afresh when the ledger has none.

**The fix.** Their secret comes from the wallet's first key, whose row key a replacement inherits. It is also kept in a row.

**Cost.** One row. An entry must remember that key for good: [bug 2779](2779-tags-change-after-sixteen-keys.md).

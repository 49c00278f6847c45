# 2416. A return is refused as `no_original` though its original was paid

- State: open
- Class: B
- Takes: plain use; rare
- Found by: a review
- Tests: none

**How it showed.** This is item K16 of a review of 4ac16274, which read the journal and ran nothing. A return is refused as `no_original` though the original was paid: once 22 ms after its sender was told, once after a restore, and twice untraced.

**Cause.** Untraced. Sources: journal/remittance.md.

**What was tried.** No fix has been tried yet.

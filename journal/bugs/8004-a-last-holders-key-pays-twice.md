# 8004. A last holder's key pays again, with the next holder's money, once its break is closed

- State: fixed
- Class: A
- Takes: a restore, a waived connector that returns after the payer's account has changed hands, and a repeat of the lost order
- Found by: an independent trial of the fix for 6040
- Tests: `TestALastHoldersKeyStaysUsedOnceItsBreakIsClosed`

**How it shows.** The late hop is blocked as `holder_changed`, and the operator settles or dismisses that. A read of its key is then `not_found`, and a repeat pays the receiver again. It showed in 3 runs of 3, and was never released.

**Cause.** Such a hop never fills its slot, so only its break holds the key. [The fix of 6040](6040-a-late-break-pays-the-next-holder.md) added the cause, but not to those whose breaks keep their keys once they are closed. Nor did any settlement keep one, since all the others fill the slot or find it filled.

**The fix.** A wallet's `holder_changed` break keeps its key, whether it is settled or dismissed.

**Cost.** The key is `unavailable` for good, where the last holder's other keys get `key_reused`.

**Why it was missed.** The tests of 6040 looked at balances, and repeated no order. The simulator and `lab/check` close no accounts, and `lab/life` waives nobody.

# 8005. A second restore takes a new holder's own payments for the last holder's

- State: fixed
- Class: A
- Takes: an account that changes hands while a member is waived, and a later restore that loses its payments of the next hour
- Found by: an independent trial of the fix for 6040
- Tests: `TestALaterRestorePutsBackTheNextHoldersOwnPayments`

**How it shows.** The first restore has ended well. After the second, all the new holder's lost payments are blocked as `holder_changed`. It is not charged for what it sent, and what it received goes to `provider-float`. It showed in 3 runs of 3, and was never released.

**Cause.** [The book's note of such a closing](6040-a-late-break-pays-the-next-holder.md) lasted for good, and was compared with the earliest time at which a payment can have been made. That is an hour before its deadline.

**The fix.** A restore whose backup shows that the last one is over, with every waived member finished, can lose no payment from before the backup's closings. So it drops their notes. Each payment that is already listed as a last holder's keeps a note of its own, since its break may still be open, and its connector may bring it again.

**Not chosen.** To ignore every closing before the backup's end would let such a listed payment pay or charge the next holder.

**What remains.** If a waived member is still away in the second backup, a payment whose deadline is within an hour of the closing may be either holder's. It is then a `holder_changed` break, which holds its key, and the provider apportions it as in [2597](2597-a-lost-reopening.md).

**Why it was missed.** The tests of 6040 had one restore. The simulator and `lab/check` close no accounts, and `lab/life` waives nobody.

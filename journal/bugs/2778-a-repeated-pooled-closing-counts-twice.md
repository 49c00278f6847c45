# 2778. A pooled holder's paid order is told `key_reused`, if a restore loses a closing that was made twice

- State: fixed
- Class: B
- Takes: a repeated closing of a pooled account, and a restore that loses it
- Found by: a review
- Tests: `TestAPooledClosingThatIsRepeatedCountsOneHolder`, `TestAKeyIsInDoubtIfItsHolderCannotBeKnown`

**How it shows.** The provider closes a pooled account, and repeats the call. The next holder pays. A restore loses the closings, reconciling puts the payment back, and the provider closes once.
A repeat of the order is then told `key_reused`, which invites a second payment. With one closing before the restore, it is told `paid`.

**Cause.** Each closing counts one more holder, and a payment is marked with that number. A core gives a name to its next holder without a word to the wallet, so no reopening tells a repeat from the next closing.

**No count is always right.** In one history the provider closes, a holder pays, and the provider closes again. In another the second closing only comes after the restore, as a retry. Either way the wallet sees one payment put back, and two closings.

**The fix.** The wallet counts where it can, and otherwise says that it does not know.

- On a ledger that was never restored, a closing with no payment since the last counts no holder.
- Only the first closing since a restore takes the next number. A later one takes its cursor, so that nobody is given another lost holder's payments.
- The key of a later holder's payment that was put back, and lacks the present mark, is refused as `already_debited`. That says to ask the bank, and a payroll holds such a row in doubt.

**Cost.** One read for each closing. If a restore loses two holders of one pooled account, the second's keys are in doubt and returns of its payments are declined, even if the provider repeats the closings exactly.

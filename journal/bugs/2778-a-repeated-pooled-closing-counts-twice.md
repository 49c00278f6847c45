# 2778. A pooled holder's paid order is told `key_reused`, if a restore loses a closing that was made twice

- State: open
- Class: B
- Takes: a repeated closing of a pooled account, and a restore that loses it
- Found by: a review
- Tests: `TestAPooledClosingThatIsRepeatedCountsOneHolder`

**How it shows.** The provider closes a pooled account, and repeats the call. The next holder pays. A restore loses the closings, reconciling puts the payment back, and the provider closes once.
A repeat of the order is then told `key_reused`, which invites a second payment. With one closing before the restore, it is told `paid`.

**Cause.** Each closing counts one more holder, and a payment is marked with that number. A core gives a name to its next holder without a word to the wallet, so no reopening tells a repeat from the next closing.

**A fix to try.** Count a holder only if some payment on the ledger has the present mark. That has not been built.
It would not do to look only for payments since the last closing: those that were put back lie before it, so two lost holders would share a number.

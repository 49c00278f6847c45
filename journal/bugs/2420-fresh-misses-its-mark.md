# 2420. Under a siege of new accounts, fewer than 99% of honest payments are paid

- State: fixed
- Class: E
- Takes: hostile customer
- Found by: a review
- Tests: `TestHonestPaymentsOutlastASiegeOfNewAccounts`

**How it showed.** This is item K20 of a review of 4ac16274, which read the journal and ran nothing. `fresh` regressed: 97.6% of the besieged are paid (98.6% on a quiet machine), where 99% must be and 701b10d5 passed.

**Cause.** Probably 2140. Sources: journal/last-checks.md.

**What was tried.** There has been no time to find the regression. To end such a siege altogether needs a fee for locking, which is a new feature: see [420](420-endless-new-accounts.md).

**With credits.** [They](../credits.md) did not close it. On a busy machine 83.0% of the besieged were paid, against 47.6% before, and in a shorter run 98.7%.

**With credits that follow the beat.** `fresh` paid 97.4% of the besieged, on ten full cores.

**Fixed.** With [room for the prompt orders of a siege's first moments](../stalls-and-surges.md), and cheaper payments, `fresh` paid all 2,207 of the besieged within a second, and all 14,215 other honest payments, on ten cores. That is one run, on a new seed.

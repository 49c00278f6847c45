# 1802. Beyond the horizon, a receiver's provider is told that a payment with party data does not exist

- State: fixed
- Class: B
- Takes: one horizon, which is a day by default
- Found by: an independent trial
- Tests: `TestPartyDataAndAReturnsAnswerOutlastTheHorizon`

**How it showed.** Under load with a horizon of 4 s, 1,456 reads of paid payments' party data got `not_found`. Repeats of whole returns that had failed got the error `no_original`, and not their first answers.

**Cause.** A ledger searches its archive for a payment's record only if it is given a time, and an ID has none.

**The fix.** These reads search from the archive's beginning, or from a day that the caller gives. A new return still looks only at what is at hand.

**What is left.** A search with no day opens up to 1,024 volumes, even for an ID that is made up. It is refused as `archived` if it finds nothing and any volume is away.

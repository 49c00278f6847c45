# 2741. The audit reports losses for escrows that are only late, and breaches for what it could not read

- State: fixed
- Class: B
- Takes: a benchmark that ends with escrows held, a ledger that cannot be read, or an interrupt
- Found by: a review
- Tests: `TestWhatWasNotReadIsNeitherPassedNorABreach`, `TestDoctoredHistories`, `TestAnInterruptedRunCallsNothingOverdue`

**How it showed.** We found these by reading, while looking for what [bug 1010](1010-breaches-in-a-collapse-were-not-read.md)'s breaches could have been. No real run of ours showed them.

| What happened | What was reported | Now |
|---|---|---|
| One hop had executed, and another was still held | `connector_lost`, `charged_for_nothing`, `receipt_missing` and others | `held_too_long`, and `unanswered` if the sender was not told |
| The ledgers were still for 5 s, with escrows held or answers to come | The run ended, with those | It waits until nothing has ended for a minute. An answer in that time breaches `answered_late`. |
| The first replica failed while it was read | Half a history, with `commit_lost` | Another replica's is written. This one has no test. |
| No majority was read, a ledger kept changing, or the driver was behind with its changes | `no_majority`, `not_conserved`, `held_too_long` | Those checks are listed as unread, which fails the run |
| The run was interrupted | "Escrows are overdue" | Nothing |

**Cause.** The audit took what it had not seen for what had not happened.

**What failed.** The first fix ended the audit with an error, which hid every other ledger's breaches. It also excused a whole ledger for one replica that changed, and a held escrow that had expired. A review found all three.

**Cost.** A run that leaves an escrow stranded takes a minute longer. Each of these runs still fails, but for the one with a failed replica, which has the usual warning.

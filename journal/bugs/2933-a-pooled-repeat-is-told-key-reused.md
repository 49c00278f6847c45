# 2933. After a restore, the repeat of a pooled customer's unpaid order is told that its key is another order's

- State: open
- Class: B
- Takes: a restore that loses an unpaid order from a pooled account, and a repeat of it
- Found by: an independent trial
- Tests: `TestALostUnpaidOrderIsNotToldThatItsKeyIsAnothers`

**How it shows.** An order ends as `declined`, `unknown_account` or `insufficient_funds`. After the restore the very same order ends as `refused`: "this key was already used for a different order". An ordinary account's does not, since [2768](2768-a-false-key-reused.md).

**Cause.** The core still has the order's ID as `released`. The wallet turns that into `key_reused`, and relies on the order's slot to give the true answer. The restore has emptied the slot.

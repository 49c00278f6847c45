# 7722. A repeat of the very same pooled order is refused as `key_reused`

- State: fixed
- Class: B
- Takes: a provider changes a sender's data while its core decides a reserve, and the wallet then crashes
- Found by: an independent trial
- Tests: `TestARepeatWhoseSendersDataHasChangedIsNotToldThatItsKeyIsReused`

**How it showed.** A core reserves an order, and its answer is slow. The provider changes the sender's data, and the wallet is killed. The caller repeats its order unchanged, and it ends for good as `key_reused`: "this key was already used for a different order". There was no other order. Nothing is paid, and the reservation is released.
[The guide](../../docs/guides/compliance.md#attach-what-you-have-verified) says that such an order ends as `originator_changed`, which tells the caller to order again. `key_reused` tells it that some other order has its key, and may have been paid.

**Cause.** It came of the fix of [7421](7421-a-pooled-orders-changed-data-is-paid-unscreened.md), whose page has it as a cost. The ticket now has a digest of the sender's data, so the core refuses the repeated reserve. `runCheck` renames that refusal only for an order that was kept, and one whose call was cut short was not.

**Why the fix of 7421 stays.** Without it the order is paid with data that nobody has screened.

**The fix.** When a core refuses an order's reserve as `key_reused`, the wallet reads that reservation's ticket from the core's list. If it has the same order, the answer is `originator_changed`. If the reservation has ended meanwhile, the core is asked again.

We turned down renaming every such refusal, since a different order would then be told to try again. The marked test had a stand-in for the core, so it is replaced by one that asks the reference core.

**Cost.** One page of the core's list for each such order. Any customer can cause that, so they are read one at a time, by turns, and apart from other questions.

**Why it was missed.** It takes a change of data and a crash within one call to the core. The simulator has no core, and lab/life and lab/check do not time the two together.

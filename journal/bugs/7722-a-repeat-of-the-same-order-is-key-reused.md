# 7722. A repeat of the very same pooled order is refused as `key_reused`

- State: open
- Class: B
- Takes: a provider changes a sender's data while its core decides a reserve, and the wallet then crashes
- Found by: an independent trial
- Tests: `TestARepeatWhoseSendersDataHasChangedIsNotToldThatItsKeyIsReused`

**How it shows.** A core reserves an order, and its answer is slow. The provider changes the sender's data, and the wallet is killed. The caller repeats its order unchanged, and it ends for good as `key_reused`: "this key was already used for a different order". There was no other order. Nothing is paid, and the reservation is released.
[The guide](../../docs/guides/compliance.md#attach-what-you-have-verified) says that such an order ends as `originator_changed`, which tells the caller to order again. `key_reused` tells it that some other order has its key, and may have been paid.

**Cause.** It came of the fix of [7421](7421-a-pooled-orders-changed-data-is-paid-unscreened.md), whose page has it as a cost. The ticket now has a digest of the sender's data, so the core refuses the repeated reserve. `runCheck` renames that refusal only for an order that was kept, and one whose call was cut short was not.

**Why the fix of 7421 stays.** Without it the order is paid with data that nobody has screened.

**What to try.** The core's list of reservations has the first ticket, and so shows whether its order is the same.

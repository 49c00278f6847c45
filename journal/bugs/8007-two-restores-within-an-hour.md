# 8007. A new holder's own payments wait for the operator if a second restore loses them within an hour of the first

- State: open
- Class: A
- Takes: a restore, a waived member that stays away, a change of holder, and a second restore that loses that holder's payments from the hour after the first
- Found by: an independent trial of the fix for 8005
- Tests: `TestANextHoldersPaymentIsPutBackThoughASecondRestoreFollowsWithinTheHour`

**How it shows.** This is what [8005](8005-a-next-holders-payments-are-blocked.md) has left. Each such payment is blocked as `holder_changed`. The holder is not charged for what it sent, what it received is paid to `provider-float`, and its key is `unavailable`. The breaks list them all, and nothing pays twice.

**What to do.** Settle the breaks, and set the holder's balance right in cash.

**Cause.** A hop's terms date it only by its deadline, which may be an hour ahead. So the book cannot tell it from a last holder's payment that the waived member brings late.

**What to try.** The sender's wallet knows the holder by the mark in the stub's nonce, and a connector knows when its incoming hop was prepared. Either could say so in its `Reinstate`. That has not been built.
It is not enough that the hop's own connector had finished. If the next ledger was restored too, only a waived connector further on may know of a last holder's payment.

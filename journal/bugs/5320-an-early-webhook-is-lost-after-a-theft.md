# 5320. After a theft, a payment that ends just after the start never gets its webhook

- State: fixed
- Class: B
- Takes: a stolen key, and a payment in the first moments of the next start
- Found by: an independent trial (G32)
- Tests: `TestWhatEndsBeforeThePosterStartsIsPostedThoughAThiefWroteItOff`, `TestWebhooksGoOnThoughAThiefWroteOffWhatWasToCome`

**How it showed.** The second test gave up waiting in 1 of 14 runs of its package. With the courier started 300 ms late, it did so in 20 of 20.

**Cause.** A thief can write off webhooks that are yet to come, so after a theft the courier owes again all that ends once its tail is open. But the wallet serves without waiting for that tail.

**The fix.** A process's first courier owes again all that has ended since the wallet caught up. A thief that has written rows has deposed the wallet, so a start always follows.

**Cost.** None but a repeated webhook, in the same moments, at a wallet that has ever been robbed.

**Why our checks missed it.** `lab/life` revokes a key, but its thief writes nothing off.

# 3046. After a restore, a pooled account that has money is said to be closed, and is not

- State: fixed
- Class: B
- Takes: a closing during the halt after a restore, of an account that the core still has
- Found by: an independent trial
- Tests: `TestAPooledAccountWithMoneyIsNotClosedDuringAHalt`

**How it shows.** An account with 4,900 had never been closed. `relay accounts close` said "Closed 1 account", and exited 0. The account stayed active, and paid a new order once the halt had ended.
Its holder's repeat of a paid order got `key_reused`, "used by an earlier holder", which invites a second payment. That was so in 2 runs of 2 on real processes. The closing is refused after the halt, and under 14199181.

**Cause.** Since the fix of [2960](2960-a-lost-pooled-closing-cannot-be-repeated.md), `judgePooled` takes every closing in that time for a lost one. That fix's test makes the same call and wants the opposite, so the provider must be able to say which it means, as with `--paid-out`.

**The fix.** The core is asked during the halt too, unless the closing has `lost` (`--lost`). That costs one field.

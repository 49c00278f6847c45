# 107. A three-hour outage of a committee costs an honest corridor its standing consent for days

- State: open
- Class: E
- Takes: an ordinary fault
- Found by: the opening review
- Tests: `TestAMerchantIsPayableInASiegeTwoDaysAfterAnOutage`

**Seen at ccfae1d** (simulator): "prompt: refused, over_limit by c" two days after a 3 h outage; 1 of 1 run (deterministic), 0.2 s; an outage of 5 s passes.

**How it shows.** One prompt payment, of a quarter of a connector's account, is under way when its committee loses its quorum for three hours. Two days after all is well, that merchant still cannot be paid during a siege. Without a siege nothing shows.

**Promise broken.** liquidity.md: "A merchant that must be payable during a siege should accept automatically." The threat model lists this as a known gap ("until they earn it back"), but not that it can take days.

**Cause.** `Privilege.bucket` (`liquidity/privilege.go`) lets `missing` grow for as long as the money is held, and refills 1% of the account a second. Here that is 25 times the outage, or 75 hours. `prompt.go` assumes an overdraft of at most 8 s, as if every payment ended by its deadline. So by the code the origin's bucket empties too, for all its destinations.

**A way to fix it.** Cap `missing`. Tried at 60 s of the account: the test passes. Or stop the draining at the payment's deadline, beyond which neither wallet can be the cause. Locking early uses the same `Privilege`, so check that a cap makes no abuse cheaper there.

# 2827. After a theft, a complete bill stays in doubt though nothing is listed as suspended

- State: fixed
- Class: B
- Takes: a wallet's key that is revoked
- Found by: an independent trial
- Tests: `TestWhatAThiefPlantedIsInDoubtAfterTheRemedy`

**How it showed.** The bill showed `inDoubt`, while `relay suspended` said "Nothing is suspended" and `relay confirm --all` confirmed none. No release had this bug.

**Cause.** The fix of [1268](1268-rows-outlive-a-theft.md) put finished bills in doubt, and the list still left those out.

**The fix.** It lists them. A complete bill can be confirmed even at a pooled account, since it takes no more payments.

**Cost.** After a theft the list has every bill.

# 7410. After a wallet's key is revoked, an old bill stays in doubt for good

- State: fixed
- Class: E
- Takes: a wallet's key is revoked, and it has bills that are over a day old
- Found by: an independent trial
- Tests: `TestShelvedBillsCanBeConfirmedAfterATheft`

**How it showed.** A bill had been paid two days before. After the revocation it showed `inDoubt`. `relay suspended` did not list it, and `relay confirm` did not find it.

**Cause.** A theft puts the shelf in doubt as it does the other rows, but listing and confirming read only the rows in memory.

**The fix.** A shelved bill can be confirmed by its ID. The provider's list also has one item, `bill/shelved`, that confirms them all. It writes one row that names the theft, as `names` does, so a later theft puts them in doubt again. It ends no doubt that a restore has caused.

We did not list each bill. The shelf has years of them, and to confirm each would bring them all back into the wallet's memory.

**Cost.** A holder's own list does not show its shelved bills. After a second theft, a shelved bill that expired without being completed must be confirmed by its ID.

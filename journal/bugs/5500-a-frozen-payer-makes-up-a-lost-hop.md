# 5500. After any restore, a frozen connector can empty its account

- State: fixed
- Class: C
- Takes: a restore at any earlier time, an operator's freeze, and the key that owns the frozen account
- Found by: an independent trial (G50)
- Tests: `TestAFrozenPayerMovesNothingOnItsOwnWordAfterARestore`, `TestARestoredLedgerTakesAFreezeWhileItIsShutAndPutsWitnessedHopsBackOnTheOperatorsWord`, `TestAFreezeDoesNotStopAHopThatTheBackupHolds`, `TestTheSuspenseAccountPaysNothingOnTheWalletsWordOnceReconcilingHasEnded`, `TestALogOfFormat43StillPutsAFrozenPayersHopBack`

**How it showed.** A ledger had been restored, and had finished reconciling. Its operator froze a connector, whose transfers and locks were then refused. The connector sent a `Reinstate` for a payment that never was, and the ledger moved 999,000 of its 1,000,000 to a friend. No break was listed. The wallet's key could do the same for a frozen customer.

**Cause.** A payer can make up a hop, proof and all, since the terms name the key that signs. That had been judged harmless, because it spends only the payer's own money. But reconciling looked at no account's standing, and takes any deadline in the lost window for ever.

**The fix** holds from format 4.4 (see 7115 for a ledger that has yet to switch), and is in `book/unwitnessed.go`.

| A `Reinstate` | Now |
|---|---|
| would take new money from an account that the operator has frozen | It is refused, and listed as `blocked` with the cause `frozen`. That holds its key. Neither income nor `settle --all` pays it. Nor does the end of the freeze, unless the wallet brought it before all had finished (7113). |
| and another member reports the same hop | The operator can settle it by name. That charges the payer, and the suspense account lends it nothing. |
| was waiting as a break when the freeze came | It waits until the freeze ends, and keeps its cause (7112). |
| executes an escrow that the backup holds | It goes through, since that money had locked. |
| is a connector's, from an account that does not exist and has another name | It is refused. Its break could otherwise turn into an `undelivered` one. |
| is the wallet's, cannot be carried out, and comes after all have finished | The suspense account lends its payer nothing, until a connector reports it too. `settle --all` would have paid any amount from the suspense account. |

A provider's own freeze still stops no hop. Its wallet puts back only what had locked, and whoever has its key can lift that freeze anyway.
The other debit that a review had named, which takes back an advance from a payee, is left. It takes only what the same entry has paid in.

**What we turned down.**

- *Refuse, and list nothing.* A true payment's key would then be free to pay again, and its connector's `unpaid` break would keep the whole ledger shut.
- *List it only while the ledger reconciles.* A connector decides when that ends, and can begin it again by listing a break. A true hop can also come later, when another ledger's break is settled.
- *Pay it when the freeze ends.* A thief of the key could leave hops behind, and have them paid once the key had been changed.

**Cost.** An honest frozen payer's lost hops wait for the operator. One that no other member can report, as when the next hop is lost too, waits for the end of the freeze (7113). A made-up break keeps its payee's account from being closed until it is dismissed.
While a ledger reconciles, `settle --all` still takes its own wallet's word for an account that is not frozen.

**Tests that changed.** `TestARestoredLedgerTakesAFreezeWhileItIsShutAndStillPutsHopsBack` pinned the hole. The second test above replaces it, and ends with the same balances.

# 350. Any customer can fill a ledger's or a committee's disks, which stops them with their escrows held

- State: fixed
- Class: D
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestALedgerShortOfSpaceRefusesNewWorkAndSettlesWhatItHolds`, `TestARefusalForSpaceIsNotOvertakenByAnEarlierCopy`, `TestALeaderThatIsCutOffRefusesNothingForSpace`, `TestOnlyReplicasCanSayThatALedgerIsShort`, `TestHeldEscrowsRaiseTheFloor`, `TestNothingIsLockedUnderACommitteeThatIsShortOfSpace`, `TestARunningReplicaReadsItsFreeSpace`, `TestACommitteeShortOfSpaceRationsDustAndDecidesWhatIsHeld`, `TestOneMemberThatIsShortClosesItsCommitteeOnlyIfAnotherIsDown`, `TestAnOrderThatTheLedgerHasNoSpaceForGetsAnErrorAndIsForgotten`, `TestAnOrderThatWasTakenEndsOnceThereIsSpace`, `TestAConnectorHandsNothingBackWhenItsSlotCannotBeVoided`

**How it showed.** Nothing is ever deleted, and a payment of one cent costs its sender nothing. All of a ledger's replicas write the same, and so do a committee's members, so they fill together. Honest load does the same in time.

**Cause.** No node looked at its free space.

**The fix.** Replicas and notaries read it every 250 ms. [operations.md](../../docs/operations.md#a-disk-that-fills) has the rules. These were the choices:

- *The book knows nothing of disks.* Replicas tell each other when they are short, and the leader leaves new work out of the log. So they agree whatever their disks hold.
- *The refusal waits for the entry that would have held the command.* An earlier copy has then been applied, and a deposed leader refuses nothing. A repeat is shown its slot.
- *`disk_full` is a final answer only if the ledger has recorded it.* Otherwise the wallet gives the error 503. It keeps trying instead to end an order that locked something, or that a batch was told it had taken.
- *A connector that cannot void its slot hands nothing back.* It tells the origin, which withdraws the attempt and blames nobody.
- *Ledgers refuse in a committee's place,* since it must decide whatever is locked under it. That takes more than f members, so that liars cannot stop it. At the floor its members also ration new payments.

**What it costs.**

- A disk's last 1.5 GiB, or three sixteenths of a small one, are not used for new work. At first one short replica stopped its ledger's new work, which was [bug 440](440-one-short-disk-stops-a-ledger.md).
- Up to f notaries that are short go on filing verdicts, and then stop, if wallets have no other committee.
- A universal payment whose next hop is on a full ledger is refunded at its expiry, and not at once.
- A customer cannot change `auto-accept`, or revoke an Open Payments grant, while its ledger is short. It is told so.
- The connector in Python waits for ever on a slot that it could not void. That loses no money.
- There is a new message, `Shortage`, which an older node answers with `Unknown`, and a new refusal. No stored format changed. Speed was not measured.
- It left [bug 351](351-dust-uses-up-a-ration.md) and [bug 444](444-one-customer-uses-up-the-space.md), and brought bugs [441](441-short-disk-blames-connector.md), [442](442-error-for-space-uses-key.md) and [443](443-floor-holds-up-held-payments.md).

**The tests.** The unit tests supply the readings, and were written with the fix. The case itself was run on 13 real processes, with eight payments awaiting their receiver while 180 customers sent some 4,000 cents a second.

| On file systems in memory | Before | After |
|---|---|---|
| Each of a ledger's three replicas has 48 MB | They were full within 15 s, and the ledger answered nothing more. They did not even exit: see [bug 353](353-full-disk-hangs-replica.md). | It refused new work from 9 MB free, and 20 s more of the flood left 8 MB. One replica was killed, and rejoined. A new order got 503, and an old one's repeat `paid`. Payments to it were refunded as `disk_full`. All eight ended as their receiver chose. Once it had space, the order that got 503 was paid. |
| Each of four notaries has 64 MB | All four stopped within 15 s, with 364 escrows held on one ledger. | The committee closed with 10 MB free, which then stayed. Atomic orders were `refused` as `disk_full`, and a universal one was paid. All eight ended as chosen, and no escrow was left. |

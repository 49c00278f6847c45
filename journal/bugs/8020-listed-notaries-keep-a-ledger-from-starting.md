# 8020. Notaries that are listed and never run can keep a ledger from starting

- State: fixed
- Class: E
- Takes: a restart of every replica, a connector that is down, and newcomers in the directory
- Found by: an independent trial
- Tests: `TestNotariesThatNeverRunKeepNoLedgerFromStarting`, `TestALedgerThatHasGoneBackIsStoppedAmongNotariesThatNeverRun`, `TestAStartWithoutAQuorumNeedsTwoNotariesThatShowHeadsAndNoPins`, `TestNotariesThatHaveNoHeadDoNotStandInForAQuorum`

**How it showed.** The keeper listed three notaries that nobody trusted, and that were not running. After a restart the ledger served nobody, and refunded no atomic escrow, until a connector came back. One newcomer was enough if a real notary was down too.

**Cause.** A replica with no `[trust]` chooses its [registrars](../registrars.md) from the whole directory, and waited for a quorum of them. Its timekeepers come from the same list, but any two of those will do, and the registrars had not taken over that half of the rule.

**The fix.** With no pins, a start that has had no quorum for 1.5 s goes on once two notaries have shown heads that its disks have. One that shows none does not count, since it may be new or have lost its disk.
Strangers may also push the real notaries out of the first seven. So a leader that lacks answers asks the next 21 in rank, and lodges with the first seven that answer. Pinned registrars are as before.

We turned down taking the registrars from the charters in the book: a ledger with only universal payments has none, and any member can bring one.

**Cost.** Without pins, two registrars that both missed the lost changes, or lie, now let old disks serve while all the others are silent. That widens [7920](7920-a-loss-that-no-registrar-heard-of.md) only beyond one faulty notary. Pins are still the cure for a directory with more than 26 strangers.

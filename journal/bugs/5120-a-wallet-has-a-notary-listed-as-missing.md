# 5120. One wallet has an honest notary listed as missing, and other wallets leave it

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: an independent trial (G12)
- Tests: `TestBatchesThatOneWalletHidesFromAMemberAreNotShownToTheLedgers`

**How it showed.** Under a beat, one wallet kept its batches from a near notary for 8 s. A ledger listed that notary as missing, and two other wallets took a far one in its place. Their payments then took 0.54 s, where they had taken 0.28 s.

**Cause.** Members sent their votes straight to the ledgers for a wallet whose batches kept lacking one. Everybody else's votes came in gathered seals, which a ledger takes no roll of. So the hostile wallet seemed to be the only witness, and was believed.

**The fix.** Members now vote straight to the ledgers only when no wallet's seal has been on time for 50 beats. That was changed for the sake of members that pause, before this was found. The trial shows on 9966010b, and not since, with beats of 50, 100 and 200 ms. Its test fails if the old rule is put back.

**Other ways.** We first had a ledger count a gathered seal as every member's attendance. The trial passed without that too, so we took it out again.

**Cost.** A wallet that is a committee's only user can still have a member listed, as it can when votes are not gathered.

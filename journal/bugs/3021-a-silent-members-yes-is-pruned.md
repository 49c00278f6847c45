# 3021. An atomic payment stays settled on some hops and locked on the others, if its committee loses its log and a member is silent

- State: fixed
- Class: A
- Takes: a committee that has lost its log, a member that is silent for good, and a yes of its that is over 192 blocks old
- Found by: a review
- Tests: `TestAVerdictThatReachedOneHopSettlesThemAll`

**How it showed.** As in [2780](2780-filed-verdict-and-silent-member.md), only A has filed the verdict to execute, and D is silent. But every member has pruned the block with D's yes, so the wound-up committee cannot rule.
On processes, 14 payments had all their yeses logged together, and 360 blocks followed in 11 s. With one member behind, one on an old disk and one silent, all 14 stayed executed on one ledger and locked on the other, in both of two runs.

**Cause.** A certificate existed, on the ledger that had executed. Ledgers took one from any member, but only notaries ever sent one.

**The fix.** A connector reads the other hop of any atomic escrow of its own that is 10 s past its deadline, checks the certificate there, and sends it to the ledger that lacks it (`connector/overdue.go`).
It finds the hop before from the trail in its outgoing escrow, and the hop after from the letter in its incoming one. So it needs no memory, and a restart or a takeover changes nothing. The verdict moves one hop in each 5 s at worst.
All twelve cases of the test fail without it: either verdict, heard by any one of three ledgers, with or without the connectors' disks.

**Not chosen.**

- A notary could keep each page's f+1 signed yeses until its closing. That adds bytes to every payment, for a case that is beyond the promises, and mends only this one way for a committee to be stuck.
- Each connector could read its held escrows from time to time. That needs no state at all, but costs a page of evidence for each account under any load. The connector already knows its escrows' deadlines.
- It could carry every certificate at once, as it sees its first hop settle. That doubles the verdicts that ledgers are sent, and is sent most when they are furthest behind.

**A wrong guess.** We first took the overdue incoming escrows from those that count against an account's ceiling. A forward that is refunded leaves that count at once, so aborts were carried only towards the receiver.

**A test that changed.** `TestLockingEarlyGivesAGrieferLittle` refunded only the outgoing hop of an aborted payment, and its ledgers answered no reads. It now refunds both. Its limits are the same.

**What is left** is [3480](3480-no-hop-has-a-verdict.md), in which no hop that an honest connector can read has a certificate.

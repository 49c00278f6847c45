# 570. If a committee loses its log, to a bug in the consensus engine or with too many of its stores, its undecided payments stay locked

- State: fixed
- Class: A
- Takes: damage to, or loss of, all but f of a committee's stores, or else a bug in the engine, of which none is known
- Found by: the developer of the fix of bug 410
- Tests: `TestACommitteeWhoseMembersHaveAllHaltedCanDecideWhatItHadNotFiled`, `TestAWoundUpCommitteeFinishesWhatItHadHalfDone`, `TestNoWindingUpContradictsACertificate`, `TestACommitteeThatHasLostTooManyStoresDecidesNothing`, `TestOperatorsWindUpACommitteeAndFoundAnother`

**How it shows.** Four real members run over a modelled log, which loses blocks that they had filed. All halt. A ledger asks about a payment whose deadline has passed, and never gets a verdict.
Since [bug 410](410-all-members-halted.md) was fixed they certify whatever is on a page that 2f+1 running members have. Every other payment stays locked. That includes one whose fast seal had reached some ledgers and not yet the log, which stays half done unless the certificate is carried to the rest.

**Damaged or lost stores lead there too,** with no bug in the engine. Since [bug 620](620-notaries-begin-their-log-again.md) was fixed, a committee with f or fewer stores left waits, so as not to begin its log again. For four members that is three stores, and one flipped bit in each can be enough, if it is outside the old pages or a compaction meets it.
That is worse than a halt, since the members that lost their stores have no pages to muster, and so even a filed verdict gets no new seal. It ends if operators can [put stores back](../../docs/guides/notary.md#put-corrupt-stores-back) until f+1 members have the log, and otherwise it is for good.
`TestMembersThatHaveLostTheLogDoNotBeginItAgain` shows the wait, with real engines and stores.

**Promise broken.** The brief: an atomic payment is never half done, and money is not locked for good.

**Cause.** A new verdict needs a log that continues the members' pages, and there is none.

**What was tried.** Two designs were put into `lab/models/fork.pml`. Spin refuted both, so neither was built. `lab/models/check` keeps them as variants that must fail.

1. *Abort whatever a quorum's archives lack* (`ABORT_THE_REST`). All four members vote for a batch, which is a certificate to execute. Two restart before they have filed it. With a liar they are a quorum whose archives lack the payment, so it has both certificates.
2. *Begin a new log from the archive and the observations on the disks* (`NEW_LOG`). The open tallies are lost, and a vote may rest on one:
   - The log counts n0's yes. n0 loses its disk, catches up, and takes its yes back from the log, which it does not write down.
   - All four vote, so the payment has a fast seal.
   - The new log begins, and n1 loses its disk. n0 catches up on the flushes of n1 and n2, which hold only one yes.
   - n0 observes no, against its own vote, and the model stops there. n1 is free to do the same, and two make an abort.

**The fix.** Operators [wind the committee up](../winding-up.md). Its members freeze, and decide each payment from what their disks hold, by a rule that Spin has checked. The first test now gives that command.

**What cannot be removed.** If more than f stores are gone, those that are left may lack a verdict that a ledger has acted on, so any verdict could be a second one. The same holds if a fork has left each verdict on f+1 disks.
The members then refuse, name the payment and the reason, and raise an alert. The way out of the first is to put stores back. A member that lies or stays silent can also keep locked a payment that its word would tip.

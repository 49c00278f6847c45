# The second attack review

Reviewers who wrote none of the code attacked the running system, and reported each finding as a failing test.

## The notaries

Up to f notaries attacked, helped by a hostile caller and by honest members that restart. No way was found to two certificates, to a
halt or to a panic. Six ways were found to hold up money or a member, and all are mended. The first five tests run real cores over the
modelled log, and each has a control; the last runs real processes.

| Attack | Before | The mend | Test |
|---|---|---|---|
| A liar keeps requesting endorsements of a page that no honest member has sealed. Members asked for votes only for idle pages. | The liar could pay the receiver, and another ledger had no certificate after 30 s | A member asks every 250 ms, by its own clock | `TestALiarCannotKeepAPageFromBeingSealed` |
| A caller tells each member of 12,000 different payments, and the power fails. A flush waited for room, which only members that had caught up could free. | No member caught up, with no faulty notary at all | A flush covers only what the member has signed for, and waits for nothing | `TestACommitteeWithABacklogComesBackFromAPowerCut` |
| A collector uses up one member's allowance for flushes, and two others restart | No verdict in the 4 s that the test waits; the flush goes at 200 payments a second | The same | `TestMadeUpPaymentsDoNotHoldUpAFlush` |
| A proposer fills the honest members' parts of its block with copies of their old entries, and times the log so that their new ones come in its turn | No refund in 10 s | The newest entries come first, and copies get nothing | `TestOldEntriesDoNotSilenceTheirAuthors` |
| A liar offers only the oldest checkpoint, and sends each piece just in time | The member had not caught up in 30 s | Sources take turns | `TestASlowSourceCannotKeepAMemberOut` |
| A wallet withdraws 1,000 made-up payments a second from another, whose declines use up its credit | 570 of 719 honest payments were paid within a second, and the slowest took 10 s | Bars earn credit, and repeats of decided payments need none: 720 of 720 | `TestWithdrawalsDoNotDelayAnotherWalletsSignatures` |

The first mend of the flush let the count hold all that a member could have observed: 73,728 tallies each, in place of 16,384. Two liars
could then make each checkpoint 11 MB, and 180 to 310 ms to encode on a busy machine, against 2.5 MB and 40 to 90 ms. So instead a member marks on its disk the
observations that it signs for, and signs for at most 7,168 that lack a verdict. `unanimous.pml` and `fork.pml` check the narrower flush.

Read and found sound, but not tested further: the count's use of a member's memory, which could have made honest members part; false histories
in a seal; replayed rejoins; and a liar's wishes for the charter.

The older tests were checked too. The power-cut attack gave both certificates in 2 runs of 2 with the journal's repair and the sync before an endorsement
both taken out, and its control passed. The test of disks lost in turn is unchanged. The story of p8 had come to show a verdict after 4 s, which was no regression:
the one member that knows the ledger pushes only if the root picks it, and before the changes 5 of 8 such payments also waited for the question.
The story now asks after 140 ms.

# 2314. After a winding up, a notary with a new disk waits for its operator, and the others may not stop while a ledger may hold an escrow

- State: open
- Class: D
- Takes: a lost disk after a winding up
- Found by: an independent trial
- Tests: `TestANotaryThatLosesItsDiskAfterAWindingUpIsReadyUnattended`, `TestAStoreThatIsLostAfterAWindingUpMattersOnlyUntilEveryLedgerHasDone`, `TestALedgerTellsANotaryWhenItHasDoneWithACommittee`, `TestANotaryThatLosesItsDiskAfterAWindingUpCopiesTheClosingsAndIsReadyOnItsOperatorsWord`

**How it showed.** This is finding F14, on the unchanged programs of 4ac16274. Four members wound a committee up, and one then lost its disk. It took the old seat again, waited for a log that would never run, and was never ready.

**The way out** is `relay admin wind-up` at that member, which its status now names. It then copies the closings, and is ready. `may-stop` at the other three refused for good, since the committee has no store to spare, and no notary could tell that no ledger holds an escrow under it.

**Cause.** Only each member's own store knew of the winding up, and nothing gives a lost store's votes back once the log has ended.

**What is fixed.** A frozen member sends the others `WoundUp` each second. A seat that f+1 have so left is `deserted`, and says what it waits for.
`Charters.Ended` would not do, since that also covers a committee that is retiring and still needs its members.

`may-stop` now asks the ledgers, once the charter has run out. A replica says yes if it is ready, its ledger is not reconciling, it holds no escrow under the committee, and its log's time is past the charter.
No later entry of that era can undo this, so any one replica can speak for its ledger, with no round of heartbeats. The notary also checks that time against its own charter, which the ledger may never have been shown.
A ledger that lies harms only its own escrows. Nothing is remembered, so a ledger that is restored afterwards is heard at the next call. No verdict depends on any of this: it is only advice to an operator, and reuses that call's two messages.

**What failed.** We first called a deserted member ready as soon as it had the closings. But those lack the latest verdicts, so losses added up unseen, and a payment got two verdicts ([2540](2540-wound-up-committee-revived.md)). That part is undone.

**Cost.** One message, three times a second from each frozen seat of four. A notary with such a seat asks every replica at each `may-stop`, and a replica that has been asked counts its escrows by committee until it restarts.

**What is left** is two waits.

| Who waits | Why it waits | The alarm, and what ends it |
|---|---|---|
| The member with the new disk | It cannot tell an old disk from its latest, or a store that is lost from one that is only not mounted. If it testified from an old one it would deny its own votes, and 2540 shows two verdicts from that. The others cannot tell either, since a fast seal may be known only to the lost store and to a ledger. | `RelayNodeNotReady`. Its status and `/readyz` name `relay admin wind-up`. |
| `may-stop` at the others, while a ledger may hold an escrow | A ruling needs a quorum of stores, and there are just that many. A silent ledger looks the same whether or not it holds an escrow. With one more member stopped, that escrow would stay locked. | The refusal names the charter's end, or the ledgers. It ends by itself when they have settled, or when the keeper expels one that is gone. |

**Not built.** The frozen members could rule unasked on every payment that they hold, and hand the seals over. That would shorten both waits in most cases, but could not always end, since [some payments get no seal](3480-no-hop-has-a-verdict.md).
The blocks that fixed [2780](2780-filed-verdict-and-silent-member.md) do not help, since a fast seal may never have reached the log. Nor does a snapshot, which has no member's own observations.

## What is left to do

**What to try.** Have the frozen members rule on all that they hold, and hand over to a successor committee. The lost store would then matter only to payments that get no seal.

**The tests.** In the marked test the member with the new disk is still not ready after a minute. The second wait has no marked test. The unmarked tests pass, and keep the harm from growing.

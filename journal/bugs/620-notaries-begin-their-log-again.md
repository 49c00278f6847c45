# 620. Bad bits in old pages make a committee discard its stores in turn, begin its log again, and contradict a verdict

- State: fixed
- Class: A
- Takes: a rare fault
- Found by: a tester of the core
- Tests: `TestMembersThatHaveLostTheLogDoNotBeginItAgain`, `TestASnapshotIsPiecedTogetherFromDamagedStores`, `TestUnfilledMembersNeedOnlyOneMoreThanFThatHaveTheLog`, `TestOperatorsGetACommitteeGoingAgainByTheGuide`

**How it showed.** Three of four notaries each had one flipped bit, in a different old page. The fourth needed a snapshot. Its source read its bad page, set its whole store aside, and needed a snapshot too, and so on.
Within a second all four were empty. They began the same committee's log again, and certified abort for a payment that one ledger had executed, so its connector lost the money.
That showed in 7 runs of 7 on real processes. With two bad bits, 6 runs of 17 left the committee halted and the escrow locked. It is the notaries' form of [bug 16](016-rot-cascade.md).

**Cause.** There were two. Any read that met damage cost the whole store, even a read of an old page for somebody else. And a member with an empty store could not tell a new committee from one whose log it had lost, so 2f+1 such members were level with each other at height 0.

**The fix.**

- A damaged old page is only missing, and a snapshot's next source supplies it. The member logs an error, shows `damaged`, and sets a metric with an alert. [The guide](../../docs/guides/notary.md#mend-a-damaged-store) mends it.
- A signed charter proves that a committee has a log. It now travels with the seat, and each member keeps one outside its store. A member that takes a seat on a chartered committee is [unfilled](../../docs/notary.md#too-many-lost-stores),
  across restarts too. A log's engine starts only if more than f of the quorum that it is level with are not. That also keeps empty members from going on from the log of one that lags.
  Members that wait say why, and name [the guide's step](../../docs/guides/notary.md#put-corrupt-stores-back).

**What it costs.**

- A committee with f or fewer stores left is down until an operator puts one back, and for good if none can be. Before, it sometimes recovered from one sound member, if no block had been pruned.
- A damaged page stays until an operator acts. Before, the member threw its store away and copied afresh. That left its verdicts without a seal if another member was down, until [bug 624](624-damaged-page-strands-an-escrow.md) had the page fetched again.
- The store has a new table, and the data folder a file for each committee. Three of the log's packets may carry a flag, which an older member ignores. So the rule holds only among upgraded members, and a notary has its files only after one sound start of this release.

**What it does not cover.** Damage outside the old pages and their seals, or that a compaction or the replay after a start meets, still has that one store set aside. A store from a backup does not know that it is old.
If every member loses its whole data folder, nobody knows better. A liar can give wiped members their seat without the charter, and if more than f are wiped it may do so before an honest member is heard. The rule is argued and tested, and is in no model.

**The tests.** The first has real engines, sockets and stores. It loses all four stores, or three whole disks beside a member that is sound or lags, starts everyone twice, and then puts two stores back. Each case fails without the rule.
The second flips a bit in each of three real stores, and fails if pages are read as before. The third guards against a rule that is too strict. The last follows the guide on real processes, with stores that it moves aside itself.
The case that first showed it was rerun five times, with two and with three bad bits, and with the fourth member wiped or behind. The payment was paid each time, and no store was set aside.

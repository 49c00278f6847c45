# 410. If a bug in the consensus engine halts all of a committee's members, no tool repairs it, and its escrows stay locked

- State: open
- Class: A
- Takes: a bug in the engine, of which none is known
- Found by: a review of the known gaps
- Tests: `TestACommitteeWhoseMembersHaveAllHaltedCanSettleItsPayments`

**How it shows.** The test runs four real members over a modelled log. They decide a payment, and the log then forgets that block at every member. All four halt, as they should, and restarts do not help.
A ledger that has yet to hear the verdict asks, and gets no certificate. So its hop stays locked, though another ledger may have executed its own. No verdict is contradicted.

No fault within the promises' assumptions is known to lead there. A block and the pages made from it are in one store, in that order, so a power cut or an old disk loses both or only the pages.
`TestEnginesThatForgetTheirLogGiveNoSecondVerdict` has to erase the engine's tables on every disk to get there with the real engine.

**Promise broken.** notary.md: a committee "still answers for its past". The brief: an atomic payment is never half done.

**Cause.** A member signs a page only once a quorum has sealed one of its present life, and that needs a log that agrees with its disk. Seals are kept only in memory. The guide's repair wipes one member at a time, and needs others to copy from.

**What was considered.** Neither was built, since each fails on paper.

- *Let a halted member endorse the pages on its disk.* That disk may be an old one, from a branch that the member has since left. It is the rule "endorse no older page until caught up", without which [both certificates can be made](../forks.md).
- *Wipe every member.* The new log would abort a payment that the old one executed.

**A way to fix it.** A new command, with which 2f+1 operators agree on the last page, and begin a new log from the archive and the observations on their disks. It must be added to `lab/models/fork.pml` first, since a mistake in it would give a payment two verdicts.

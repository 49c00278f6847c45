# 114. Two faulty notaries of seven cut an honest member's share of the log to a seventh, by skipping proposers

- State: fixed
- Class: E
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestSkippingCannotTakeAwayAnHonestMembersShareOfTheLog`

**How it showed.** The two are three turns apart, and each skips two honest proposers, as the rules allow. One honest proposer is left. A member that offers 1,000 KiB a second gets about 290 into the log, and its backlog grows. That is still some 700 acceptances a second, so it matters only to a busy committee. The promise was in notary.md: an honest member "can count on 2 MiB while all the proposers are up". Censors alone already make that (n−f)/n of it.

**Cause.** Each proposer gave each author 1/n of its rate, which assumed that all n members get turns and carry the entries. Nothing stops faulty members from skipping honest ones.

**The fix.** A proposer gives each author 1/(p−f) of its rate, where p members made the last n blocks (`weigh` in `space.go`). A lone honest proposer may thus give an author all of its 2 MiB a second. That it has no more than that to share among several busy authors is [bug 223](223-one-honest-proposer.md).

**What it costs.** A faulty author too gets more: with every proposer up, 2 MiB a second through the honest ones where it had (n−f)/n of that. Not measured on real processes. At first f faulty authors could also spend a proposer's whole allowance, which was [bug 290](290-crowded-proposer.md). So an author now gets more than 1/n only while that allowance is whole.

**The tests.** Without the fix, 97 of 200 entries were not in the log 2 s after the last was offered. With it all are, five runs of five.

# 6120. A lone replica whose clock runs fast expires escrows early

- State: open
- Class: A
- Takes: a ledger of one replica, and a time daemon that slews its clock ahead for minutes
- Found by: a review (K12)
- Tests: `TestALoneClockThatIsSlewedWithItsUptimeCutsShortNoEscrow`

**How it shows.** In the test, a lone replica's clock and uptime both run a twelfth fast. After two minutes it is 9.6 s ahead. It has refunded an escrow that has 4.8 s left, and answers the payee's claim with `already_refunded`. A connector would lose that payment. The clock is by then far outside the ledger's published `skew`.

**Cause.** Since [bug 1324](1324-many-small-steps.md), the replica compares its clock with its uptime, and asks its notaries only when those differ. A slew moves both.

**The fix to try.** Have a lone replica ask its notaries for the time every few seconds, and not only after a leap. Meanwhile, run three replicas.

**Why it was missed.** The tests of clocks step them, and leave the uptime true.

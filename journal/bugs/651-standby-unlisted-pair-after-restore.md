# 651. After a restore, a standby does not claim again on a pair that its file lacks

- State: fixed
- Class: A
- Takes: an operator's act
- Found by: a tester of the ledger
- Tests: `TestAStandbyClaimsAgainOnAPairThatItsFileLacks`

**How it showed.** The connector had added a pair, and was down. The standby claimed an escrow on it, and the incoming ledger was restored with that escrow held. It was not claimed again, and the connector lost 50,000, in 2 runs of 2 on real processes.

**Cause.** A standby looks on unlisted ledgers only for escrows from before it began to claim on the incoming one. A setback did not move that time.

**The fix.** By [the rule of bug 650](650-standby-remembers-a-lost-escrow.md), claims on a ledger begin anew at a setback.

**What it costs.** Nothing more.

**The tests.** The test leaves either ledger out of the file, or both, and each case fails without the fix. The case that first showed it was rerun once, and the standby claimed again.

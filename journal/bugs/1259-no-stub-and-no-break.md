# 1259. A key may pay twice if its lost payment has no stub, and no break is listed before the ledger opens

- State: open
- Class: A
- Takes: a restore of the sender's ledger, a payment with no readable stub, and either a second lost ledger or a payment still in flight
- Found by: reading, while fixing bug 1257
- Tests: none

**How it would show.** It has not been run. [Bug 1257](1257-no-stub-pays-twice.md)'s fix keeps the ledger shut for a break, and there is none in two cases.
The first connector's payout may still be held when it reports, and execute later. Or that payout is lost too, with the second ledger, and only a later hop is left, whose connector does not trade on the first. The ledger opens, and a repeat pays again.

Two kinds of `unpaid` break do not keep it shut either. One names no payer, because its connector locked early; middle ledgers list such breaks in ordinary restores.
The other's slot is filled, as by a frozen universal escrow of a backup from before the upgrade. A repeat meets that escrow, and we did not test whether it can go on to another attempt.

**Cause.** Only a stub names the key, and only an executed payout of the first connector's makes a break on the sender's ledger.

**Ways round it.** Take a new backup straight after the upgrade to format 4. If connectors have lost their key files too, keep customers out until every connector has finished, and match the breaks of all the restored ledgers with your own records.

**A way to fix it,** not built. A connector could put off its report while it has a held payout with no stub, and list any hop without a stub on every restored ledger.

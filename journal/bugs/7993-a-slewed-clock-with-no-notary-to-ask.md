# 7993. A lone replica whose clock runs fast while its notaries are down expires escrows early

- State: open
- Class: A
- Takes: a ledger of one replica, a time daemon that slews its clock ahead for minutes, and no notaries in reach
- Found by: a review (K12)
- Tests: `TestALoneClockThatIsSlewedWhileItsNotariesAreDownCutsShortNoEscrow`

**How it shows.** This is what [6120](6120-a-slewed-lone-clock-expires-escrows.md) has left. With two notaries of three silent, the clock is 9.6 s ahead after two minutes. The replica has refunded an escrow that had 4.8 s left, and answers its payee's claim with `already_refunded`.

**Cause.** The replica stops only when notaries say that it is ahead. It takes their silence for agreement.

**What to try.** While too few answer, go on serving, but put off each expiry by a twelfth of the time since they last agreed. Only the ledger's callers could bound that delay, and it already asks them about a leap in a network with no notaries. Neither has been built.

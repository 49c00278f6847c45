# 2340. A payroll with unknown receivers passes its check, and is sent

- State: fixed
- Class: B
- Takes: earlier dry runs
- Found by: an independent trial
- Tests: `TestTheCheckPassesNoReceiverThatItCouldNotAskAbout`

**How it showed.** This is finding F40. Two dry runs of a file with 15 unknown receivers used up the sender's guesses. The next check passed the file, and the run sent it.

**Cause.** A quote took `busy`, or silence, from the receiver's wallet for "the account exists".

**The fix.** Such a quote has the field `unchecked`, and `relay quote` says so. A payroll asks again until every receiver has been checked, and otherwise sends nothing. To refuse the quote would have stopped `relay pay` from ordering while the receiver's wallet is down, and such an order should wait.

**Cost.** A payroll does not start while the wallet of any of its receivers is down.

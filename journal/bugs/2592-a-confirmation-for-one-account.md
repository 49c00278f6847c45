# 2592. A confirmation for one account lifts the halt of the whole ledger

- State: fixed
- Class: A
- Takes: a restore by the guide, and a slip
- Found by: an independent trial
- Tests: `TestAConfirmationForOneAccountLiftsNoHalt`

**How it showed.** `relay confirm kenya:1 freezes auto-accept` confirmed both for every account, and one whose freeze had been lost then paid.

**Cause.** The command used its account only to list what `--all` means.

**The fix.** It sends the account, and the wallet refuses an ID that is not of that account.

**Cost.** One new parameter.

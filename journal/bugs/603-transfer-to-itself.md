# 603. A transfer from an account to itself is listed as a credit with no debit

- State: fixed
- Class: B
- Takes: plain use
- Found by: a tester of the clients
- Tests: `TestATransferToItsOwnAccountIsADebitAndACredit`, `TestATransferToItsOwnAccountGoesOutAndComesIn`

**How it showed.** The owner of an account that the wallet only watches moved 1.00 to the same account. The statement added up to 5.00, and the balance was 4.00.

**Cause.** A plain transfer had one view for each account, and that was incoming if the account was its payee.

**The fix.** Such an account sees it twice, going out and then coming in: in history, in statements and in streams.

**What it costs.** An older transfer of this kind gains its missing line.

**The tests.** Both fail without the fix. On real processes the statement added up, in 1 run of 1.

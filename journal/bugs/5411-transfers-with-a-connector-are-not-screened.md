# 5411. Transfers between a connector and a customer are not screened, or exported for the regulator

- State: open
- Class: E
- Family: tools
- Takes: plain use of `relay desk transfer`, or of a treasury account's sweep
- Found by: an independent trial (G41)
- Tests: `TestATransferToAConnectorIsScreenedAndExported`

**How it showed.** A provider refused a connector, required verified data, and had a screening service that refused everything. The connector still paid a customer 70,000 with `relay desk transfer`, and 50,000 were swept to it from its treasury account.
The service was asked about neither, and the export said that there had been no payments.

**Cause.** A ledger lets any account holder make a plain transfer to any account, and the wallet only learns of that afterwards. The wallet makes a sweep without asking its core. The export leaves out all that has no mode.

**What a fix needs.** We have not tried one. A sweep could be screened as cash is, and the export could list both kinds. The test shows those two parts.
But money that comes in can be screened only if the ledger refuses such a transfer, or holds it for the wallet's answer. That is a new rule about money, and the manual has connectors pay their profits and fund their treasury accounts in this way.

**What to do.** Both kinds are on the accounts' statements, and in `relay export`.

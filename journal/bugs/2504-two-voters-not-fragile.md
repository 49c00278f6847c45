# 2504. A ledger of two voters does not say that it is fragile, and a restart costs a connector a payment

- State: fixed
- Class: A
- Takes: a dead replica that is removed, and a restart
- Found by: an independent trial
- Tests: `TestALedgerOfTwoVotersIsFragile`

**How it showed.** One of three replicas died, and the operator removed it. Connectors' gaps went back to 5.35 s, from 10.35. The leader was then down for 5.8 s, and a connector lost 1,004 on a universal payment.

**Cause.** `Fragile` was true only while some member was out. Two voters have none to spare even when both are up.

**The fix.** Any ledger of more than one voter is fragile when it can spare none.

**Cost.** Connectors add 5 s to their gaps for as long as a ledger has two voters.

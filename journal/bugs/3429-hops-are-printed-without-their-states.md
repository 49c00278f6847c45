# 3429. `relay pay` and the demo print no hop's state if one ledger is slow

- State: fixed
- Class: E
- Takes: a ledger on the route that takes 2 s to answer, as on a busy core
- Found by: an independent trial
- Tests: `TestOneSilentLedgerDoesNotHideTheOtherHops`

**How it showed.** `TestTheDemo` failed once on a busy core. Its third scene printed the hops without their states.

**Cause.** A wallet waits 2 s for each ledger of a trace, and then answers with what it has. The command gave that call the same 2 s, so it always gave up just before such an answer. It then printed the payment as it had it before, with no states.

**The fix.** The 2 s now limit how long the command goes on asking, and the last call may finish. A hop whose ledger has not answered is shown so, beside the others. The demo asks for up to 30 s, so its story does not depend on the machine's speed.

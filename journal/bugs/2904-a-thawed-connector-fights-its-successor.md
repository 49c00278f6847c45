# 2904. A connector that thaws beside its successor fails many of its payments, until one is stopped

- State: open
- Class: E
- Takes: a connector with no standby, which freezes and is started elsewhere
- Found by: an independent trial
- Tests: `TestOneProcessOfAConnectorPrevailsOverItsThawedTwin`

**How it shows.** For the 30 s watched, each process was ready about a third of the time. Of 50 orders 13 failed, or 26 with links of 60 ms. Neither process logged anything. If the old machine stays frozen, all are paid.
No money was lost, though one claim used over half of its gap.

**Cause.** A new connection from a key ends the old one, and a lone connector has no rank. So each redials, and takes the other's links. A lone wallet exits when it is deposed, and a replica says what is wrong.

**A fix to try.** Give a lone connector a rank too. One that is outranked should say so and only claim, since a ledger could lie.

# 1543. A ledger that refuses a Void can leave a connector's money counted as held for good

- State: fixed
- Class: E
- Takes: a lying outgoing ledger
- Found by: `FuzzStages`
- Tests: `FuzzStages`

**How it showed.** A connector gave a forward up. The ledger showed its slot filled, and then answered the `Void` with no escrow. The forward ended, but the pool went on counting its amount until a restart. No money was lost.

**The fix.** That ending frees the allotment, as the others do. The code had this fault before it had stages.

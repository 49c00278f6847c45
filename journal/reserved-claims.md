# Reserving time for claims

**Problem.** Members shared a ledger's lane for claims equally. So 24 of them together could make an honest connector's claim late, and rob it.

**Decision.** A ledger reserves one claim for each universal escrow when it is prepared, refuses escrows beyond what it can claim in time, and serves
reserved claims by expiry. [docs/ledger.md](../docs/ledger.md#reserved-claims) has the rules and the argument.

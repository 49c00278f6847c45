# 1325. A lone replica whose notaries are far away never serves after a restart

- State: open
- Class: D
- Takes: notaries whose answers take longer than the ledger's `message` + 2 × `skew` + 100 ms, less their clocks' lag
- Found by: an independent tester of winding up and the lone replica's clock
- Tests: `TestALoneReplicaRestartsThoughItsNotariesAreFarAway`

**How it shows.** Every clock is right and every notary answers, and the replica says for as long as that lasts that too few have confirmed its clock. Claims become late meanwhile. `--clock-is-right` ends it.

It now takes a reboot of the machine, since [the uptime accounts for a restart of the process](../lone-clock.md#with-no-notary).

**Cause.** An answer is compared with the replica's clock when it arrives, using the ledger's own bounds. `relay keygen`'s allow 550 ms, which is enough, but a ledger with tight bounds allows much less.
The guide says so, but nothing measures it before the first restart.

**What would fix it.** Have `relay check` or the running replica measure the notaries' answers, and warn.

# 368. A connector or wallet that cannot be dialled never gets back to its ledgers after a restart, and the connector loses money

- State: fixed
- Class: A
- Takes: ordinary faults
- Found by: a tester of the ledger
- Tests: `TestAPeerThatCannotBeDialledIsAnsweredWhenItCalls`

**How it showed.** A firewall dropped all dials to a connector, whose own dials worked, so payments went on. It was killed, and started again 1 s later. It was still unready after 30 s, and a universal payment that it had forwarded cost it 50,000. That happened in 5 runs of 5 on real processes, and in none at ccfae1d.

**Cause.** A node sends on its first connection to a peer, even one that is still being dialled, and all connections to a peer end together. Since the fixes for cut links, a replica looks for a peer as soon as their link ends. So its answers waited behind a dial that could never succeed, whose timeout also ended the connector's good connection, and began the next dial.

**The fix.** A node that accepts a connection gives up its own dial, and sends what was waiting on the accepted one. It does not if the dial has already shown its certificate, since the peer may have taken that for a link. A connection is shown before it is accepted, so two nodes that dial at once cannot both give way. The signal that hurried such a dial is gone.

**What it costs.** Nothing that we know of. Older nodes need not know.

**The tests.** The test fails without the fix. The tester's script was rerun once for a connector and once for a wallet: each was ready in 0.3 s, and nobody lost money.

# Peers that sleep

**The problem.** Every wallet had a link with every connector and every other wallet. Four Meridians had 205,000 such links, and ten would have had 1.3 million.

**The decision.** Wallets [pass signed listings to each other](../docs/protocol.md#passing-listings-on), and in a large network link only to the peers that they use.

# 83. Another firm's directory entry makes a wallet send GET to any private URL of its provider

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestAnotherFirmsEntryCannotAimAWalletAtItsProvidersNetwork`, `TestAWalletsListedURLCannotAimUsAtAnyPrivatePath`, `TestAWalletCallsNoPrivateAddressUnlessItsOperatorAllows`

**How it showed.** A hostile wallet listed a private URL that ended in `#` or `?x=` as its `api`, and asked another wallet for a grant or a quote under it. That wallet sent GET to the attacker's choice of host, path and query.

**Cause.** Any URL under a listed `api` was fetched with no check on its form or on the address dialled.

**The fix.** A URL counts as listed only if it is plain http or https, with no user, query or fragment. And another wallet's URL is dialled under the same guard as a stranger's, so only at a public address, unless the wallet's own settings have `private_wallets = true`.

**What it costs.** There is a new setting. Generated networks have it, since they run on loopback. An existing network on private addresses must add it, or its wallets cannot read each other's keys and bills. With it on, another firm can still choose a private host and the start of a path, which must end in `/op/accounts/NAME/jwks.json` or `/op/incoming-payments/ID`.

**The tests.** The first two failed without the fix, and pass with it, with the setting on. The third, written with the fix, turns it off.

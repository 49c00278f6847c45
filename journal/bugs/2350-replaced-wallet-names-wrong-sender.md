# 2350. History and webhooks name the connector as the sender, and a return fails

- State: fixed
- Class: B
- Takes: a wallet's `keygen --replace`
- Found by: an independent trial
- Tests: `TestAWalletThatHasLostItsKeyNamesNoWrongSender`

**How it showed.** This is finding F50, on the unchanged programs of 4ac16274. History and webhooks name the connector as the sender, and a return fails.

**Cause.** A payment's sender is in a letter that only the lost key opens. The wallet put the last hop's payer in its place.

**The fix.** Such a payment's `sender` is empty, and its return is refused as `no_original`. For the true sender, see [bug 2687](2687-senders-go-with-a-lost-key.md). The finding's script was changed to accept an empty sender.

**Cost.** Applications can see an empty `sender`.

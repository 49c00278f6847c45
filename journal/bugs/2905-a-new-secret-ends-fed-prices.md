# 2905. A reload with a new webhook secret ends a connector's fed prices

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: an independent trial
- Tests: `TestAFedPriceOutlastsAReloadWithANewWebhookSecret`, `TestAnEndpointThatFollowsItsSecretSignsWithTheNewOne`

**How it showed.** A price is fed for five minutes, the secret is changed, and the reload succeeds. The pair gets no quotes until it is fed again. [The guide](../../docs/guides/desk.md#feed-prices) ends a price early only at a restart.

**Cause.** `renew`, in `admin/secrets.go`, runs the node afresh within its process, and the new core inherits nothing.

**The fix.** A connector reads the secret for each post, and no longer starts again for it.

**Cost.** It signs with a new secret as soon as that is in the file, even before the reload.

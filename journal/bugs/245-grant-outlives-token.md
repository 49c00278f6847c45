# 245. After a wallet's leaked token is changed, the thief can still empty an account by an Open Payments grant that it gave itself

- State: fixed
- Class: A
- Takes: a thief with a token
- Found by: a tester of the clients
- Tests: `TestAGrantDoesNotOutliveTheTokenThatAllowedIt`, `TestNoDiskBringsBackWhatALeakedTokenAllowed`, `TestAPublishedKeyDoesNotOutliveTheTokenThatPublishedIt`

**How it showed.** A thief that held a provider's token, or a customer's, for a moment answered the consent page for a grant of its own. The provider changed its token and restarted, as the threat model says. The thief then emptied the account with the grant, which never expires.

**Cause.** `takeConsent` checked the token once, and nothing tied the grant to it. Keys published at a wallet address had the same flaw.

**The fix.** The store keeps a fingerprint of the provider's token. When it is opened under another, it forgets every grant that needs consent, and every published key, before it answers anything (`store.adopt`). An old disk has the old fingerprint, so the same happens to it. Bills, quotes and payments stay.

**What it costs.** After a change of token, honest applications must publish their keys and ask for consent again. That is so even if the wallet was started once with a wrong token. The store has one more entry, `tokens`. A store from an earlier release has none. It was at first taken to belong to the token that it met, which was bug 294.

**The tests.** All three failed without the fix (the grant paid with 201; an allowed grant gave its token; the key was still published), and pass with it. In a rerun of the theft with real processes, the thief's rotation gave it no token.

# 41. The console sends the provider's token, which spends all customers' money, to a URL of the keeper's choice

- State: fixed
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTheKeepersFileDoesNotGetAWalletsTokenFromItsConsole`, `TestTheKeepersFileCannotMoveAWallet`

**Seen at ccfae1d** (unit test): "the console sent the provider's token, which spends every customer's money, to the keeper's server"; 1 of 1 run, 0.3 s.

**How it showed.** The keeper hands out a directory in which the wallet's name belongs to an identity of its own, with its own `api`. The operator installs the file, as for any update. The node refuses it, since the name is pinned. The operator opens the console, which at once sends the provider's token to the keeper's server.

**Promise broken.** Promise 10: "The directory's keeper cannot pass for a firm that a node knows."

**Cause.** The console read the file with `config.ReadDirectory`, which checks signatures, but knows neither the node's pins nor what it remembers. The commands that find a wallet through `--net` did the same.

**The fix.** The console reads the directory of each `node.toml` as that node would (`Node.ReadNetwork`), and sends a token only where its own node's directory says. The commands use `Network.CheckedClient`, which does likewise. A memory that they are not permitted to read is an error. A node that remembers nothing now also checks its own key's proof, so the keeper cannot list that key under another identity.

**What it costs.** The console and the commands need to read `data/directory`. They hold no key, so for a wallet that has neither a memory nor a pin of its own name they still believe the file, as the threat model says of a name never seen. No format changes.

**The tests.** Without the fix the keeper's server got the token. With it the console refuses the file. The second test covers the commands, and a wallet's first start.

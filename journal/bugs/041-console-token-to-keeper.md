# 41. The console sends the provider's token, which spends all customers' money, to a URL of the keeper's choice

- State: open
- Class: C
- Takes: a hostile member
- Found by: the opening review
- Tests: `TestTheKeepersFileDoesNotGetAWalletsTokenFromItsConsole`

**Seen at ccfae1d** (unit test): "the console sent the provider's token, which spends every customer's money, to the keeper's server"; 1 of 1 run, 0.3 s.

**How it shows.** The keeper hands out a directory in which the wallet's name belongs to an identity of its own, with its own `api`. The operator installs the file, as for any update. The node refuses it, since the name is pinned. The operator opens the console, which at once sends the provider's token to the keeper's server.

**Promise broken.** Promise 10: "The directory's keeper cannot pass for a firm that a node knows."

**Cause.** `Credentials.add` (`console/credentials.go`) reads the file with `config.ReadDirectory`, which checks signatures but knows neither `[identities]` nor `data/directory`. It then calls `client.New(self.API, token)`. Nodes use `readNetwork` (`config/entries.go`), which checks both.

**A way to fix it.** Read the directory through `readNetwork`, which needs no key, and do so for each `node.toml`, not only the first. Not tried. `local.Open` has the same pattern for `relay pay --net`, and `cli/keys.go` also uses `ReadDirectory`.

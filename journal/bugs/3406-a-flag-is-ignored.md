# 3406. "relay status" ignores --wallet

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestStatusAsksTheWalletThatItIsGiven`, `TestNoFlagIsIgnored`, `TestEveryCommandsFlagsAreTried`, `TestAFlagOfAnOperatorsCommandIsNotPassedOver`

**How it showed.** With no payment named, the command looked for `relay-net`, and advised starting the demo. Where there was such a folder, it showed that network in place of the wallet.

**Cause.** Commands share their flags, and nothing checked that each form of a command reads them.

**The fix.** It shows what the wallet says of itself. A flag that has no use where it stands is now a mistake in usage:

| Flag | Is refused |
|---|---|
| `--net` | Beside `--wallet`, `--config` or a node's file |
| `--json` | By commands that print CSV |
| `keygen`'s `--asset`, `--scale`, `--address`, `--trust`, `--f`, `--replace`, `--spare` and `--follower` | For a kind of member that has no use for it |
| `up`'s `--auto-accept` and `--open-payments` | If the network exists, and is set up otherwise |
| `--console` | Beside `--only` or `--exit`, unless it is `off` |
| `init`'s `--open-admin` and `--plain-http` | Without `--host` |
| `ledger settle`'s `--unvouched` | Without `--all` |
| `archive verify`'s `--retention` | For a notary's archive, or if it is negative |
| `--grace` | Beside `--stolen` |
| `--identities`, `--directory` and `--config` | By the forms of `keys`, `directory` and `ledger replicas` that do not read them, unless `--directory` names the node's own file |
| `return`'s `--send` and `--max-cost`, `--most 0`, and an empty list | Always |

A test runs each form of a command against a server that notes its calls, and then again with each flag. What it prints, sends or writes must differ. That found `--replace` with nothing to replace, which reading had missed.
Commands that need real nodes or their data are held to less: some other test must give each of their flags.

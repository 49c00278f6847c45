# The tree against its plan

**Problem.** At f2ee2c13, fixes had added files to the same few types, and folders had names such as `umpire` and `jotter`. The plan was to move the folders, cut the large types into parts, and end with fewer lines.

**Result.** The folders were moved, and a test enforces their imports. The cuts were made in part. **The code grew by 16%, so that aim was missed.**

These are lines of Go at ab6969eb, without tests' files. They leave out 828 lines in packages that hold only a new feature: `connector/treasury`, `wallet/policy`, `wallet/search`, `node/shortage` and `node/counts`. The first column includes the packages that have since moved into each folder.

| | f2ee2c13 | ab6969eb | Change |
|---|---|---|---|
| `wallet` | 34,874 | 41,801 | +6,927 |
| `ledger` | 24,331 | 28,971 | +4,640 |
| `notary` | 15,449 | 17,171 | +1,722 |
| `connector` | 9,777 | 10,844 | +1,067 |
| `node` | 3,636 | 3,935 | +299 |
| `flow` | 1,248 | 936 | −312 |
| All | 89,315 | 103,658 | +14,343 |

## The moves

| Planned | Made | Enforced by `lab/imports_test.go` |
|---|---|---|
| Folders by role, named for their contents | Yes | Roles do not import each other, what they stand on imports none of them, cores do no I/O, and the manual names each folder of `internal/`. |
| `ledger/server`, with no `*Replica` | In part. Callers, intake and verdicts are there, but `leader` still embeds `*Replica`. It has 100 methods, where it had 124. | The state and the log do not import `server`, nor does the client import a replica. |
| A notary's `seat` with no `*Notary` | It embeds a smaller `*host`, but is still in `notary`, with 107 methods for 104. | No |
| `quote`, `pursuit` and the restore out of `Sender` | `quote` and `orders` are out. `pursuit.go`, `era.go` and `inquest.go` are not. `Sender` has 251 methods for 264. | No |
| One restore package for each role | There are `wallet/restore`, `connector/restore` and `ledger/native/restore`. | No |
| One overload controller | [Credits](credits.md) replaced the wallet's three. `notary/behind.go`, the belts and both rescues stay, and eleven packages still use `node.Strain`. | No |
| A `limits.go` for each role | Only the notary has one. | No |
| The shell alone decides when a message leaves | No. `SendLazily` and `quiet.go` stay. | No |
| One version on the wire, and old data in `*_v4.go` | [Yes](one-version.md) | No. `lab/upgrade` opens each release's data. |
| Named inputs in place of the closure `wallet.Call` | No | No |
| A library in place of `config.CheckNames` and `jsontext` | No | No |

`replication.Group`, which the plan left for later, grew from 186 methods to 214.

## Copied code

A search for runs of six or more like lines found 1,219 pairs of places in 2,320 files. The longest are in tests and in the schema, and many are only lists of imports.
Among the 200 longest in `internal/`, the product had three exact copies of logic, each under ten lines. Two are gone, in `local` and `migrate`, and the third is two calls with their checks.

| Left | Why |
|---|---|
| 40 lines of set-up in `lab/attacks`, in `dust_by_hand_test.go` and `fat_consents_test.go` | They are judged on time and need eight quiet cores, so a change could not be checked. |
| Like hash tables in `book/index.go` and `observe/table.go` | Both are on the hottest paths, and one generic table was not measured. |

# 3405. The desk says that it has moved money to the account that it came from

- State: fixed
- Class: B
- Takes: plain use
- Found by: an independent trial
- Tests: `TestADeskMovesNoMoneyToItsOwnAccount`, `TestNoCommandReportsWhatItDidNotDo`

**How it showed.** A treasurer who wanted to move money from Kenya to the connector's account in Japan named that account. `relay desk transfer` printed "Moved 300,000 JPY", and no balance changed.

**Cause.** A transfer comes from the connector's account on the receiver's ledger. A ledger records a transfer from an account to itself, and nothing above it objected.

**The fix.** The connector refuses it, and says where the money would come from. The ledger's rule stays, since its logs are replayed. We went through the other commands, and these are now refused too:

| Command | What it used to report |
|---|---|
| `transfer`, `issue` or `redeem`, with the same account at both ends | That it had moved the money |
| `keygen --replace`, with a name that the entry does not list | Success, though no key was revoked |
| `admin`, with several files of which none has an endpoint | Success, in silence |
| `console --listen off` | "Ctrl-C stops it" |

A repeat under one key still gives the first answer, as the API does. `accounts unfreeze` said "Unfroze" of an account that was never frozen, and now gives the accounts' state, as `freeze` does.

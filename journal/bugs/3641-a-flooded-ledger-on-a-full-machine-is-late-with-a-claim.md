# 3641. A ledger that is flooded on a machine with no CPU left keeps changing its leader, and a claim is late

- State: open
- Class: A
- Takes: five attackers that share eight cores with the 470 nodes that they flood
- Found by: a benchmark
- Tests: `TestAFloodOnAFullMachineCostsNoConnectorMoney`

**How it showed.** In two runs of `flood --seed 7 --seconds 150` on eight cores, a connector lost one universal payment, and logged it. The claims took 19 and 15 s, and had 13 and 11.
Both were in the last phase, when all attackers work together, and on the ledger that its own wallet floods. That changed its leader three times in the first claim's time, and twice in the second's. A gap allows for once.
The origin did not claim in time either, and we do not know why.

**Cause.** It is not traced beyond those elections. The first run shared its cores with a build, and had [longer rests](../credits.md) between rounds. The second had neither.

| Code | Payments lost | Claims over half of the gap | The slowest | Escrows held too long |
|---|---|---|---|---|
| f2ee2c13, with only the data's revision 4.3 | 0 | 15 | 4.4 s | 193 |
| The same | 0 | 0 | | 13 |
| The commit before the credits | 0 | 42 | 6.9 s | 345 |
| With credits and longer rests | 1 | Not counted | 19.8 s | 1,535 |
| With credits | 0 | 74 | 9.0 s | 719 |
| The same | 1 | 51 | 13.1 s | 900 |
| With credits, and no longer target on a starved machine | 0 | 37 | 9.2 s | 1,038 |

So **it may be a regression.** The commit before the credits is already worse than f2ee2c13, and every run with them holds more escrows too long. These are single runs on a machine whose speed kept changing.
Against that, the last phase alone, for 21 s, paid 61% with credits, 42% just before them and 41% at f2ee2c13, and none lost a payment.
One guess has not been tried: wallets used to hold orders back while notaries said that they were behind, and this flood is aimed at the notaries too.

**What to do.** Give a ledger's replicas processors that its peers cannot use. `flood` is meant for 32 cores, where it has not been run since.

# 607. `relay check` passes a `data` path or a `listen` address with which the node cannot start

- State: fixed
- Class: E
- Takes: an operator's act
- Found by: a tester of the clients
- Tests: `TestCheckRefusesAFolderOrAnAddressThatAStartCannotHave`

**How it showed.** `data` named a file, or a path under `/proc`, or `listen` named an address that the machine lacks. The check said ok, and the start failed.

**Cause.** The check ignored a folder that it could not read, and tried no address.

**The fix.** Unless the folder has its mark already, the check makes and removes a folder there, or in the nearest one above that exists. It listens for a moment at each address, on a port of the kernel's choice.

**What it costs.** The check must be run on the node's machine. It does not see that a port is taken, since the node itself may have it.

**The tests.** The test runs the real command. It fails without the fix.

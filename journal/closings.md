# Closings, and retiring

**The problem.** A notary kept every verdict in Pebble for good, a member with an empty disk had to fetch them all before it could vote, and a seat was never freed (bug 514).

**The decision.** A committee [closes](../docs/notary.md#closings) each minute's deadlines about a minute later, and not at the horizon. A closing is one file, the same on every member but for its votes. The store keeps minutes, and the horizon only says when a file changes folders.

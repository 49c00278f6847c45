/*
 * Protocol 2: what a horizon, revoked keys, a second kind of signature and batches could do to
 * a universal payment. One connector is between two ledgers, and is prompt enough for its gap;
 * universal.pml checks the gap itself. Either the receiver is hostile, or with CHEAT the connector.
 */
#define PREPARED 1
#define EXECUTED 2
#define REFUNDED 3
byte incoming = PREPARED, outgoing = PREPARED;

/* Times are in ticks. The outgoing escrow expires at 1. */
#define GAP 3
byte now, horizon, settled;
#define KEPT (outgoing == PREPARED || now < (settled > 1 -> settled : 1) + horizon)

#define ED25519 1
#define SECP256K1 2
byte inLock, outLock; /* The kind of signature that each ledger will take. */
byte revealed, known; /* The kinds that can be read from the outgoing ledger, and that the connector has. */
bool inRevoked, outRevoked; /* Whether each ledger has heard that the receiver's key was stolen. */
bool claimSent;

#ifdef SHORT_HORIZON
#define FORWARDS true
#else
#define FORWARDS (horizon >= GAP)
#endif
#ifdef REVOKED_KEYS_CANNOT_CLAIM
#define TAKES(revoked) (!revoked)
#else
#define TAKES(revoked) true
#endif
#define CAN_READ (revealed && KEPT && !known)
#define CAN_CLAIM (incoming == PREPARED && known & inLock && TAKES(inRevoked))
#ifdef CHEAT
#define MAY_WAIT true
#else
#define MAY_WAIT (now < GAP || !CAN_READ && !CAN_CLAIM) /* It may be down until the last tick. */
#endif

active proctype world() {
	select (horizon : 1 .. GAP + 1);
	select (inLock : ED25519 .. SECP256K1);
#ifdef A_LOCK_FOR_EACH_LEDGER
	select (outLock : ED25519 .. SECP256K1);
#else
	outLock = inLock;
#endif
	if
	:: FORWARDS
	:: else -> outgoing = REFUNDED
	fi;
	do
	:: d_step { !claimSent && now == 0 -> claimSent = true }
	:: d_step { claimSent && outgoing == PREPARED && TAKES(outRevoked) -> outgoing = EXECUTED; settled = now; revealed = outLock }
#ifdef BATCHED_ACCEPTANCES /* Another payment under the same signed root executes, and its path shows this one's. */
	:: d_step { claimSent && !known -> known = outLock }
#endif
	:: d_step { CAN_READ -> known = revealed }
	:: d_step { CAN_CLAIM -> incoming = EXECUTED }
	:: d_step { !inRevoked -> inRevoked = true }
	:: d_step { !outRevoked -> outRevoked = true }
	:: d_step { now <= GAP && MAY_WAIT -> now++;
		if :: outgoing == PREPARED -> outgoing = REFUNDED; settled = now :: else fi;
		if :: incoming == PREPARED && now > GAP -> incoming = REFUNDED :: else fi }
	:: now > GAP -> break
	od;
#ifdef CHEAT
	assert(incoming != EXECUTED || outgoing == EXECUTED) /* Promise 5: the sender pays only for a payment that arrived. */
#else
	assert(outgoing != EXECUTED || incoming == EXECUTED) /* Promise 2. */
#endif
}

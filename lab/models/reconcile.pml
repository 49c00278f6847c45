/* One payment over N ledgers, any of which may be restored from a backup at any moment, RESTORES times in all.
 * Hop i is on ledger i. Connector c is paid by hop c-1 and pays hop c, and hop 0 is the sender's.
 * A connector has no memory here: each step of its audit rests on what the ledgers show now. */

#ifndef N
#define N 3
#endif
#ifndef RESTORES
#define RESTORES 2
#endif
#ifndef CHEAT
#define CHEAT 0 /* The connector that may leave out any step, report at once, or never report. 0 for none. */
#endif
#ifdef UNIVERSAL
#define atomicMode false
#else
#define atomicMode true
#endif

#define NONE  0
#define HELD  1
#define PAID  2
#define BACK  3 /* Refunded or voided. */
#define OTHER 4 /* A repeat of the order has taken the sender's slot. */

byte st[N];
bool wasHeld[N], frozen[N], lapsed[N]; /* lapsed: closed since the era began, so its payer may still reinstate it. */
bool restored[N], shut[N], expired[N];
bool late[N];                        /* It was held through an outage of its ledger or of the next. */
bool anew[N], told[N];               /* An ordinary Prepare has filled it since the era began; and its payee has been recalled for that. */
bool consented[N];
byte cleared[N];                     /* How many hops the origin has probed for a stuck connector, and found to bring no signature. */
bool unreported[N*N], auditing[N*N]; /* By ledger, and then connector. */
bool listed[N], listedOut[N];        /* A connector has a break on its incoming ledger, or on its outgoing one. */
bool dismissed[N];                   /* The operator has refunded it as in doubt, and no ledger has been restored since. */
bool doubted;                        /* The last ledger lists its hop as in doubt, or has done so. */
bool exposed;                        /* The hop before the last has been on a ledger that was restored. */
bool overtaken;                      /* The first hop has been claimed, before any restore, though the hop before the last had been refunded. */
bool spare;                          /* The receiver's wallet has sent its signature to the connectors. */
bool begun, accepted, aborted, confirmed;
byte restores;

#define live(i) (st[i] == HELD && !frozen[i])
#ifdef LAPSE_IS_FINAL
#define inDoubt(i) (restored[i] && (st[i] == NONE || frozen[i]))
#else
#define inDoubt(i) (restored[i] && (st[i] == NONE || frozen[i] || st[i] == BACK && lapsed[i]))
#endif
#define liveAfter(i) (live(i+1) || i + 2 < N && live((i+2) % N) || i + 3 < N && live((i+3) % N))
#define at(l, c) ((l) * N + (c))

/* The steps of connector c's audit for ledger l. */
#ifdef NO_FORWARD
#define mustPay(l, c) false
#else
#define mustPay(l, c) ((l == c || l == c - 1) && st[c-1] == PAID && inDoubt(c))
#endif
#ifdef TRUST_THE_STREAM
#define mustTell(l, c) false
#else
#define mustTell(l, c) ((l == c || l == c - 1) && st[c-1] == PAID && st[c] == PAID && (anew[c] && !told[c] || listedOut[c]))
#endif
#ifdef NO_THAW
#define mustThaw(l, c) false
#else
#define mustThaw(l, c) ((l == c || l == c - 1) && live(c-1) && frozen[c] && !expired[c])
#endif
#ifdef NO_STUB
#define mustCharge(l, c) false
#else
#define mustCharge(l, c) (l == 0 && (st[c] == PAID || st[c-1] == PAID) && inDoubt(0))
#endif
#ifdef PAID_ONLY
#define mustHold(l, c) false
#elif defined OUTGOING_ONLY
#define mustHold(l, c) (l == 0 && live(c) && (st[0] == NONE || frozen[0]) && !expired[0])
#else
#define mustHold(l, c) (l == 0 && (live(c) || live(c-1)) && (st[0] == NONE || frozen[0]) && !expired[0])
#endif
#ifdef ANEW_IS_LOST
#define lost(i) inDoubt(i)
#else
#define lost(i) (inDoubt(i) && !anew[i])
#endif
#define unpaid(l, c) (l == c - 1 && (lost(c-1) || st[c-1] == OTHER))
#ifdef NO_OUTAGE_CLAIM
#define stranded(l, c) false
#else
#define stranded(l, c) (l == c && st[c-1] == BACK && !lost(c-1))
#endif
#ifdef NO_CLAIM
#define mustClaim(l, c) false
#else
#define mustClaim(l, c) (st[c] == PAID && (!listed[c] && unpaid(l, c) || !listedOut[c] && stranded(l, c)))
#endif
#ifdef NO_TAKING_BACK
#define mustTakeBack(l, c) false
#else
#define mustTakeBack(l, c) (l == c && listed[c] && st[c] != PAID && !live(c))
#endif
#ifdef NO_DOUBT
#define mustDoubt(l, c) false
#else
#define mustDoubt(l, c) (!atomicMode && l == c && c == N - 1 && st[c-1] == BACK && inDoubt(c) && !frozen[c] && !doubted)
#endif
/* A refunded hop has the origin end its lost order as refunded. */
#ifdef REFUND_IN_DOUBT
#define mayEnd(l, c) (l == 0 && st[0] == NONE && st[c] == BACK)
#else
#define mayEnd(l, c) (l == 0 && st[0] == NONE && st[c] == BACK && !inDoubt(c))
#endif
/* An origin that has seen its first hop execute pays that again instead. Only then does it need its own record, which FORGETFUL takes away. */
#ifdef FORGETFUL
#define remembers false
#else
#define remembers (confirmed && overtaken)
#endif
#define idle(l, c) !(mustDoubt(l, c) || mustTakeBack(l, c) || mustPay(l, c) || mustTell(l, c) || mustThaw(l, c) || mustCharge(l, c) || mustHold(l, c) || mustClaim(l, c))
#ifdef LOOK_ONCE
#define inFlight(c) false
#elif defined WAIT_FOR_FROZEN
#define inFlight(c) (st[c-1] == HELD || st[c] == HELD)
#else
#define inFlight(c) (live(c-1) || live(c))
#endif

byte k, m;

inline hold(i) { st[i] = HELD; wasHeld[i] = true; frozen[i] = false }

inline pay(i) {
  assert(!dismissed[i] || CHEAT > 0); /* What was refunded as in doubt stays refunded, unless a connector was waived. */
  st[i] = PAID; frozen[i] = false; lapsed[i] = false;
  if :: i == 0 && restores == 0 -> confirmed = true :: else fi;
  if :: i < N - 1 -> listed[i+1] = false :: else fi /* If the suspense account has paid, it is paid back. */
}

#ifdef ANEW_IS_FINAL
#define mayHide(i) (restored[i] && !anew[i])
#else
#define mayHide(i) (restored[i] && (!anew[i] || !atomicMode))
#endif
inline close(i) { st[i] = BACK; frozen[i] = false; lapsed[i] = mayHide(i) }

inline overtake() { overtaken = overtaken || restores == 0 && st[N-2] == BACK && live(0) }

/* An unpaid connector sends its proof to the origin, which claims the hops that are held. */
inline claimHeld() {
  for (k : 0 .. N - 2) { if :: !atomicMode && live(k) -> pay(k) :: else fi }; k = 0
}

/* A ledger has a connector look again when it reinstates an escrow that pays it. */
inline recall(i) {
#ifndef NO_RECALL
  if :: i < N - 1 -> auditing[at(i, i+1)] = true :: else fi
#else
  skip
#endif
}

/* A connector that is unpaid may not know who owes it, so all look again. */
inline recallAll(l) {
#ifndef RECALL_PAYEE_ONLY
  for (k : 1 .. N - 1) { auditing[at(l, k)] = true }; k = 0
#else
  skip
#endif
}

/* The operator dismisses what is still frozen once every restored ledger has finished, and waives a cheat that never does. */
#define looks(l, c) (c < N && c != CHEAT && auditing[at(l, c % N)])
#define finished(l) (l >= N || !shut[l % N] && !looks(l % N, 1) && !looks(l % N, 2) && !looks(l % N, 3))
#ifdef LAPSE_BY_TIMER
#define mayDismiss(i) !shut[i]
#elif defined OWN_LEDGER_ONLY
#define mayDismiss(i) finished(i)
#else
#define mayDismiss(i) (finished(0) && finished(1) && finished(2) && finished(3))
#endif

proctype Ledger(byte i) {
end:
  do
  :: d_step { atomicMode && st[i] == HELD && accepted -> pay(i) }
  :: d_step { atomicMode && st[i] == HELD && aborted -> close(i) }
  /* Within the bounds a connector claims in time. An outage of either of its ledgers is beyond them. */
  :: d_step { !atomicMode && live(i) && (i == N - 1 || !liveAfter(i) && (st[i+1] != PAID || late[i] || CHEAT == i + 1)) ->
       close(i); for (k : i .. N - 1) { expired[k] = true }; k = 0 }
  /* The gate opens when every connector has reported. The operator waives a cheat that never does. */
#ifdef EXPULSION_OPENS /* Connector 1 has left the directory. */
#define awaited(c) (c < N && c != CHEAT && c != 1 && unreported[at(i, c % N)])
#elif defined OWN_CONNECTORS_ONLY
#define awaited(c) (c < N && c != CHEAT && unreported[at(i, c % N)] && (c == i || c == i + 1))
#else
#define awaited(c) (c < N && c != CHEAT && unreported[at(i, c % N)])
#endif
  :: d_step { shut[i] && !awaited(1) && !awaited(2) && !awaited(3) && !awaited(4) ->
       shut[i] = false }
  :: d_step { frozen[i] && mayDismiss(i) -> close(i); dismissed[i] = true; doubted = doubted || i == N - 1 }
  od
}

#ifdef HAND_BACK_IN_DOUBT
#define mayHandBack(c) true
#else
#define mayHandBack(c) (!restored[c] || anew[c-1]) /* Only one that was prepared anew can be younger than the onward ledger's era. */
#endif

/* The origin probes one hop at a time, and its word may be acted on however much later. The connector reads its own two. */
#define nextProbe(c) (cleared[c] + 2 * (cleared[c] >= c - 1))
#define isOver(i) (st[i] == BACK || st[i] == NONE && (i < N - 1 || expired[i]))
#ifdef LATER_HOPS_ONLY
#define clears(c, i) (i <= c || isOver(i))
#elif defined HELD_IS_OVER
#define clears(c, i) (st[i] != PAID)
#else
#define clears(c, i) (st[i] != PAID && (i <= c || isOver(i)))
#endif

proctype Connector(byte c) {
end:
  do
  :: d_step { live(c-1) && st[c] == NONE && !shut[c] && !expired[c] -> hold(c); anew[c] = restored[c] }
  :: d_step { live(c-1) && st[c] == NONE && !shut[c] -> close(c) }
  :: d_step { atomicMode && live(c-1) && !consented[c] -> consented[c] = true }
  :: d_step { !atomicMode && st[c] == PAID && live(c-1) -> pay(c-1) }
  /* By the time that it uses a spare, the hops after its own are past their expiries. It may be cut off from the next, and so not see a refund. */
  :: d_step { spare && live(c-1) && !live(c) && !live(N-1) -> overtake(); pay(c-1); for (k : c .. N - 1) { expired[k] = true }; k = 0 }
  :: d_step { !atomicMode && st[c] == BACK && st[c-1] == HELD && (mayHandBack(c) || cleared[c] == N - 2 && live(c-1)) -> close(c-1); cleared[c] = 0 }
  :: d_step { !atomicMode && (cleared[c] > 0 || st[c] == BACK && live(c-1) && !mayHandBack(c)) && cleared[c] < N - 2 && clears(c, nextProbe(c)) -> cleared[c]++ }
  od
}

proctype Audit(byte l; byte c) {
end:
  do
  :: d_step { auditing[at(l, c)] && mustPay(l, c) -> pay(c); recall(c) }
  :: d_step { auditing[at(l, c)] && mustTell(l, c) -> told[c] = true; listedOut[c] = false; recall(c) }
  :: d_step { auditing[at(l, c)] && mustThaw(l, c) -> hold(c); recall(c) }
  :: d_step { auditing[at(l, c)] && mustCharge(l, c) -> pay(0); recall(0) }
  :: d_step { auditing[at(l, c)] && mustHold(l, c) -> hold(0); recall(0) }
  :: d_step { auditing[at(l, c)] && c != CHEAT && mustClaim(l, c) -> if :: l == c -> listedOut[c] = true :: else -> listed[c] = true; claimHeld(); recallAll(l) fi }
  :: d_step { auditing[at(l, c)] && mayEnd(l, c) && confirmed -> assert(remembers); pay(0); recall(0) } /* A paid order never turns into a refunded one. */
  :: d_step { auditing[at(l, c)] && mustDoubt(l, c) -> doubted = true }
  :: d_step { auditing[at(l, c)] && mustTakeBack(l, c) -> listed[c] = false }
  :: d_step { unreported[at(l, c)] && (idle(l, c) || c == CHEAT) -> unreported[at(l, c)] = false }
  :: d_step { auditing[at(l, c)] && !unreported[at(l, c)] && (idle(l, c) && !inFlight(c) || c == CHEAT) -> auditing[at(l, c)] = false }
  od
}

inline restore(i, state) {
  restores++; restored[i] = true; anew[i] = false; told[i] = false; st[i] = state; lapsed[i] = lapsed[i] && state == BACK;
  late[i] = state == HELD;
  for (k : 0 .. N - 1) { dismissed[k] = false }; k = 0;
  exposed = exposed || !atomicMode && i == N - 2; doubted = doubted && (i < N - 1 || state == BACK);
  if :: i > 0 && st[i-1] == HELD -> late[i-1] = true :: else fi;
#ifndef NO_FREEZE
  frozen[i] = !atomicMode && state == HELD;
#endif
#ifndef NO_GATE
  shut[i] = true;
#endif
  for (k : 1 .. N - 1) { unreported[at(i, k)] = true; auditing[at(i, k)] = true }; k = 0;
  /* Claims are kept on the ledger, so they go back with it. */
  if :: i < N - 1 && st[i] != BACK -> listed[i+1] = false :: else fi;
  if :: i > 0 && state != PAID -> listedOut[i] = false :: else fi
}

#define everyConsent (consented[1] && (N < 3 || consented[2 % N]) && (N < 4 || consented[3 % N]) && (N < 5 || consented[4 % N]))

/* An origin uses a signature when the receiver's wallet loses its ledger or dies, and so before that can act in a new era.
 * It needs the last ledger's word that the hop executed, which is what `accepted` stands for in universal mode. */
#ifdef SIGNED_ANY_TIME
#define maySendSignature true
#else
#define maySendSignature (st[N-1] == PAID || restores == 1 && shut[N-1] && (st[N-1] == NONE || frozen[N-1]))
#endif

/* What nobody is bound to do. Once it has stopped, the others must finish. */
proctype World() {
  byte i;
  do
  :: d_step { !begun && !shut[0] -> begun = true; hold(0) }
  :: d_step { begun && st[0] == NONE && !shut[0] -> st[0] = OTHER }
  :: atomic { atomicMode && begun && restores == 0 -> select (i : 1 .. N - 1); if :: st[i] == NONE -> hold(i) :: else fi; i = 0 } /* A Lock. */
  :: d_step { atomicMode && live(N-1) && everyConsent && !aborted && !accepted -> accepted = true }
  :: d_step { !atomicMode && live(N-1) -> accepted = true; pay(N-1) }
  :: d_step { !atomicMode && accepted && maySendSignature -> overtake(); claimHeld() }
  :: d_step { !atomicMode && accepted && maySendSignature -> spare = true }
#ifdef SIGNED_UNPROVEN
  :: d_step { !atomicMode && restores == 0 && live(N-1) -> accepted = true; claimHeld() }
#endif
#ifdef RECEIVER_CLAIMS_ANY_HOP
  :: d_step { !atomicMode && restores == 0 && live(N-1) && live(N-2) -> accepted = true; close(N-1); pay(N-2) }
#endif
  :: d_step { !atomicMode && live(N-1) -> close(N-1) } /* The receiver declines. */
  :: d_step { atomicMode && begun && !accepted && !aborted -> aborted = true }
  :: atomic { begun && restores < RESTORES -> select (i : 0 .. N - 1);
       if
       :: d_step { restore(i, NONE); wasHeld[i] = false }
       :: d_step { wasHeld[i] -> restore(i, HELD) }
       :: d_step { m = st[i]; restore(i, m); m = 0 }
       fi; i = 0 }
  /* A cheat shows the origin the stub and any proof that it has, whatever became of its own hops. */
  :: d_step { CHEAT > 0 && accepted && inDoubt(0) -> pay(0); recall(0) }
  :: d_step { CHEAT > 0 && begun && restored[0] && st[0] == NONE && !expired[0] -> hold(0); recall(0) }
#ifdef NO_PROOF
  :: d_step { CHEAT > 0 && begun && inDoubt(0) -> pay(0) }
#endif
  :: d_step { atomicMode && !accepted -> aborted = true }; break
  :: !atomicMode || accepted -> break
  od
}

init {
  byte paid, honestPaid;
  atomic {
    run World();
    for (k : 0 .. N - 1) {
      run Ledger(k);
      if :: k > 0 -> run Connector(k) :: else fi;
      for (m : 1 .. N - 1) { run Audit(k, m) }
    };
    k = 0; m = 0
  }
  timeout;
  d_step {
    for (k : 0 .. N - 1) {
      assert(st[k] != HELD && !shut[k]);
      if :: st[k] == PAID -> paid++; if :: k > 0 && k != CHEAT -> honestPaid++ :: else fi :: else fi;
      /* An honest connector is out of pocket exactly if a break says so. */
      assert(k == 0 || k == CHEAT || (listed[k] || listedOut[k]) == (st[k] == PAID && st[k-1] != PAID))
    };
    assert(st[0] != PAID || accepted);                           /* Nobody is charged without a receipt. */
    /* A receiver that was paid, and is not now, is listed, if the hop before its own has left a record. */
    assert(atomicMode || !accepted || st[N-1] == PAID || doubted || exposed || CHEAT == N - 1);
    /* No key pays twice. But a universal payment whose hops expired in an outage is the suspense account's, and no longer the sender's. */
    assert(st[0] != OTHER || honestPaid == 0 || !atomicMode && !confirmed && N > 3 && st[1] == BACK);
    assert(CHEAT > 0 || !(confirmed || atomicMode) || paid == 0 || paid == N); /* Every hop is paid, or none survives. */
    assert(CHEAT > 0 || expired[N-1] || paid == 0 || paid == N);               /* So too for one in flight, unless a hop has expired. */
  }
}

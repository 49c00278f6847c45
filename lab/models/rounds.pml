/*
 * The restart rule's questions, for ledgers of five replicas or more.
 *
 * Of Raft this keeps one fact, an entry or a term, that a majority once held.
 * Replicas lose their disks any number of times, never a majority at once, and
 * each must have the fact back by the time it serves. The trap is that answers
 * come at different times: a holder may answer while it is empty, and recover
 * before the next one is emptied.
 */
#ifndef N
#define N 5
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
#ifndef ANSWERS
#define ANSWERS (N - 1)
#endif

#define HAS(set, j) (set >> j & 1)
#define SIZE(s) (HAS(s, 0) + HAS(s, 1) + HAS(s, 2) + HAS(s, 3) + HAS(s, 4))
#define OWED ((1 << N / 2 + 1) - 1) /* The majority that held the fact. */

byte holders = OWED, starting;
byte round[N], heard[N];
bool reported[N];

inline forget(r) { round[r] = 0; heard[r] = 0; reported[r] = false }

inline ask(p) {
	d_step { HAS(starting, r) && p < N && p != r && !HAS(heard[r], p) ->
		heard[r] = heard[r] | 1 << p;
		if
		:: round[r] + 1 == ROUNDS -> reported[r] = reported[r] || HAS(holders, p)
		:: round[r] + 1 < ROUNDS && SIZE(heard[r]) == ANSWERS -> round[r]++; heard[r] = 0
		:: else
		fi }
}

/* Replica j finds that r has restarted between its two answers. */
#ifdef IGNORE_RESTARTS
#define NOTICES(j) false
#else
#define NOTICES(j) (ROUNDS > 1 && HAS(starting, j) && (round[j] == 0) == HAS(heard[j], r))
#endif

hidden byte j;
active [N] proctype replica() {
	byte r = _pid;
	do
	:: d_step { 2 * SIZE((starting | 1 << r)) < N ->
		starting = starting | 1 << r; holders = holders & ~(1 << r);
		for (j : 0 .. N - 1) { if :: j == r || NOTICES(j) -> forget(j) :: else fi }; skip }
	:: ask(0) :: ask(1) :: ask(2) :: ask(3) :: ask(4)
	:: d_step { HAS(starting, r) && round[r] + 1 == ROUNDS && SIZE(heard[r]) >= ANSWERS ->
		assert(reported[r] || !HAS(OWED, r));
		holders = holders | reported[r] << r; starting = starting & ~(1 << r); forget(r) }
	od
}

/*
 * Protocol 2: returns of one payment, ordered under different keys through a wallet and its
 * standby, on a ledger that forgets. Each return has a provider's fee. The claims are that no more is
 * returned than was paid, and that a refund gives back both the fee and the right to return.
 */
#define PAID 3
#define FEE 1
#define START 20
#define PREPARED 1
#define EXECUTED 2
#define REFUNDED 3

byte balance = START, fees;
byte returned;      /* The ledger's count, in the original escrow's record. */
bool atHand = true; /* That record has not passed the horizon. */
byte state[3], amount[3];
#define SUM(s) ((state[0] == s) * amount[0] + (state[1] == s) * amount[1] + (state[2] == s) * amount[2])
#define COUNT(s) ((state[0] == s) + (state[1] == s) + (state[2] == s))

#ifdef COUNT_ONLY_EXECUTED
#define USED SUM(EXECUTED)
#else
#define USED returned
#endif
#ifdef RETURN_THE_FORGOTTEN
#define FITS(x) (!atHand || USED + x <= PAID)
#else
#define FITS(x) (atHand && USED + x <= PAID)
#endif
#ifdef FEE_UP_FRONT
#define UP_FRONT FEE
#else
#define UP_FRONT 0
#endif

#define me _pid
active [3] proctype order() {
	byte x;
	bool fitted;
	select (x : 1 .. PAID);
#ifdef WALLET_COUNTS
	fitted = FITS(x);
#define ALLOWED fitted
#else
#define ALLOWED FITS(x)
#endif
end:
	d_step { ALLOWED -> state[me] = PREPARED; amount[me] = x; returned = returned + x; balance = balance - x - FEE; fees = fees + UP_FRONT };
	if
	:: d_step { state[me] = EXECUTED; fees = fees + FEE - UP_FRONT }
	:: d_step { state[me] = REFUNDED; returned = returned - x; balance = balance + x + FEE - UP_FRONT }
	fi
}

active proctype ledger() {
end:
	do
	:: atHand = false
	:: assert(SUM(EXECUTED) <= PAID)
	:: assert(returned == SUM(EXECUTED) + SUM(PREPARED))
	:: assert(COUNT(PREPARED) || balance == START - SUM(EXECUTED) - fees && fees == FEE * COUNT(EXECUTED))
	od
}

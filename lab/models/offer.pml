/*
 * Protocol 2: an honest receiver, against a hostile sender's wallet, two hostile connectors
 * that lock early, and one notary of four that backs abort.
 *
 * The receiver's wallet may lose its disk at any time, and so stands for its standby too. The
 * claim is promise 4: an acceptance that is made in good time executes, and pays the receiver.
 * It holds whether a customer accepts or a standing consent does, since both wait for the offer.
 */
#define F 1
#define HONEST 3
#define BOTH 3

/* The last ledger. */
bool held, barred;
bool marked; /* The escrow was held when its payment was barred, and says so. */

byte given, forged; /* The connectors' consents: those that exist, and bad ones that were sent. */
bool vetoed;

/* What the wallet has in memory. */
byte has;
bool withdrew;

bool accepted, declined; /* Signed, and in the adversary's hands until the notaries have it. */
byte submitted;          /* The good consents that go with the acceptance. */
byte yes, no;
#define UNDECIDED (yes + no < HONEST)

#if defined(OFFER_WITHOUT_CONSENTS)
#define CONSENTED true
#else
#define CONSENTED (has == BOTH)
#endif
#ifdef OFFER_WITHOUT_ESCROW /* As if every consent proved the last hop too. */
#define ARRIVED true
#else
#define ARRIVED held
#endif
#ifdef BAR_SKIPS_HELD
#define MARKS false
#else
#define MARKS held
#endif
#ifdef DECLINE_UNBARRED
#define MAY_DECLINE withdrew
#else
#define MAY_DECLINE (withdrew && barred)
#endif
#ifdef CONSENTS_UNCHECKED
#define TAKEN (given | forged)
#else
#define TAKEN given
#endif

/* The wallet is up from its acceptance until every honest notary has it, as promise 4 assumes. */
#define SUBMITTING (accepted && UNDECIDED)

active proctype world() {
	do
	:: d_step { !held && !barred -> held = true }
	:: d_step { given != (given | 1) -> given = given | 1 }
	:: d_step { given != (given | 2) -> given = given | 2 }
	:: d_step { !forged -> forged = BOTH }
	:: d_step { has != TAKEN -> has = TAKEN }
	:: d_step { !accepted && ARRIVED && CONSENTED && !marked && !withdrew -> accepted = true; submitted = has & given }

	/* A Withdraw is granted only while the wallet knows of no offer. */
	:: d_step { !withdrew && !SUBMITTING && !(held && CONSENTED && !marked) -> withdrew = true }
	:: d_step { withdrew && !barred -> barred = true; marked = MARKS }
	:: d_step { !declined && MAY_DECLINE -> declined = true }
	:: d_step { !SUBMITTING && (has || withdrew) -> has = 0; withdrew = false }

#ifdef VETO /* A connector may tell the notaries that it will never consent. */
	:: d_step { !vetoed -> vetoed = true }
#endif
	:: d_step { UNDECIDED && accepted && submitted == BOTH -> yes++ }
	:: d_step { UNDECIDED && (declined || vetoed) -> no++ }

	/* The deadline comes when whatever was sent in good time has arrived. */
	:: !(UNDECIDED && accepted && submitted == BOTH) -> break
	od;
	no = HONEST - yes;
	assert(!accepted || held && no + F < F + 1)
}

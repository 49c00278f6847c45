package protocol

// MaxAccepted bounds the atomic acceptances that a wallet has given, and whose escrows have yet to settle, by their weights.
// Each notary keeps room for that many of every wallet's, since an acceptance that it dropped might not come again in time.
const MaxAccepted = 160 << 10

// HeaviestAcceptance is the weight of one with the longest consents.
const HeaviestAcceptance = 3

// WeightOfAcceptance is 1, unless the consents are longer than those of six busy connectors.
func WeightOfAcceptance(consents []Consent) int { return 1 + SizeOfConsents(consents)/(3<<10) }

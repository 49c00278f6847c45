package client

// A BankStatus says how a wallet's requests to its bank's core have fared since it started.
type BankStatus struct {
	Answered  uint64 `json:"answered"`
	Failed    uint64 `json:"failed"`
	LastError string `json:"last_error,omitempty"`
	Posted    uint64 `json:"posted"` // The core has every payment that ended up to this cursor.
	Breaks    uint64 `json:"breaks"` // Payments that the core has as paid, and a restored ledger as failed.
	// Difference is how much more the core's books have in the pool than the ledger has.
	Difference int64 `json:"difference"`
}

package config

import (
	"fmt"
	"os"

	"github.com/pelletier/go-toml/v2"

	"example.com/relay/internal/protocol"
)

// A Verifier is the keys that someone who checks receipts has chosen to believe.
type Verifier struct {
	Trust   Trust                   `toml:"trust" comment:"The notaries whose verdicts you believe."`
	Ledgers map[string]PinnedLedger `toml:"ledgers" comment:"The key that signs for each ledger's receivers."`
}

// A PinnedLedger is what a verifier knows of a ledger.
type PinnedLedger struct {
	Wallet protocol.PublicKey `toml:"wallet"`
	Asset  string             `toml:"asset"`
	Scale  uint8              `toml:"scale"`
}

// ReadVerifier reads a file that Write wrote.
func ReadVerifier(path string) (*Verifier, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("reading the trusted keys: %w", err)
	}
	defer file.Close()
	v := new(Verifier)
	if err := toml.NewDecoder(file).DisallowUnknownFields().Decode(v); err != nil {
		return nil, fmt.Errorf("%s is not a file of trusted keys: %w", path, err)
	}
	return v, nil
}

// Write saves the keys, with comments.
func (v *Verifier) Write(path string) error {
	data, err := toml.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o644)
}

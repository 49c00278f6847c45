package config

import (
	"errors"
	"fmt"
	"slices"

	"example.com/relay/protocol"
)

// A Verifier is the keys that someone who checks receipts has chosen to believe.
type Verifier struct {
	Trust   Trust                   `toml:"trust" comment:"The notaries whose verdicts you believe."`
	Ledgers map[string]PinnedLedger `toml:"ledgers" comment:"The identity of the wallet that signs for each ledger's receivers."`
}

// A PinnedLedger is what a verifier knows of a ledger.
type PinnedLedger struct {
	Wallet protocol.PublicKey `toml:"wallet" help:"The identity of the ledger's wallet."`
	Asset  string             `toml:"asset" help:"The ledger's asset."`
	Scale  uint8              `toml:"scale" help:"How many decimals its amounts have."`
}

// Pin copies notaries' identities out of the directory, where they could later be changed.
func (d *Directory) Pin(f int, notaries []string) (*Trust, error) {
	if f < 0 {
		return nil, errors.New("f must not be negative")
	}
	trust := &Trust{F: f, Notaries: map[string]protocol.PublicKey{}}
	for _, name := range notaries {
		if !d.Is(name, Notary) {
			return nil, fmt.Errorf("the directory lists no notary %q", name)
		}
		trust.Notaries[name] = d.Member(name).Identity()
	}
	return trust, nil
}

// Verifier believes some notaries, and every wallet that is listed now.
func (d *Directory) Verifier(f int, notaries []string) (*Verifier, error) {
	trust, err := d.Pin(f, notaries)
	if err != nil {
		return nil, err
	}
	v := &Verifier{Trust: *trust, Ledgers: map[string]PinnedLedger{}}
	for _, l := range d.Ledgers {
		if wallet := d.Member(l.Wallet); wallet != nil {
			v.Ledgers[l.ID] = PinnedLedger{Wallet: wallet.Identity(), Asset: l.Asset, Scale: uint8(l.Scale)}
		}
	}
	return v, nil
}

// Repin is Verifier for one that is to replace another. Receipts outlive their signers' membership, so it takes
// from the old one the ledgers, and those of the named notaries, that are no longer listed.
func (d *Directory) Repin(old *Verifier, f int, notaries []string) (*Verifier, error) {
	departed := func(name string) bool {
		_, pinned := old.Trust.Notaries[name]
		return pinned && !d.Is(name, Notary)
	}
	v, err := d.Verifier(f, slices.DeleteFunc(slices.Clone(notaries), departed))
	if err != nil {
		return nil, err
	}
	for _, name := range notaries {
		if departed(name) {
			v.Trust.Notaries[name] = old.Trust.Notaries[name]
		}
	}
	for id, ledger := range old.Ledgers {
		if _, listed := v.Ledgers[id]; !listed {
			v.Ledgers[id] = ledger
		}
	}
	return v, nil
}

// ReadVerifier reads a file that Write wrote.
func ReadVerifier(path string) (*Verifier, error) {
	v := new(Verifier)
	text, err := readTOML(path, v)
	if err != nil {
		return nil, fmt.Errorf("reading the trusted keys: %w", err)
	}
	v.Trust.fillIn(text)
	if v.Trust.F < 0 {
		return nil, fmt.Errorf("%s:%d: f must not be negative", path, lineOf(text, "trust.f"))
	}
	return v, nil
}

// Write saves the keys, with comments.
func (v *Verifier) Write(path string) error { return writeTOML(path, v) }

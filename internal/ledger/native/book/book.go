// Package book is a ledger's money rules: accounts, escrows, and the commands
// that change them. It knows nothing of replication. The same batches, in the
// same order, give the same book on every replica.
package book

import (
	"errors"
	"fmt"
	"math"

	"example.com/relay/internal/config"
	"example.com/relay/internal/ledger/firms/rows"
	"example.com/relay/internal/ledger/native/era"
	"example.com/relay/internal/ledger/native/flat"
	"example.com/relay/internal/ledger/native/names"
	"example.com/relay/internal/ledger/native/restore"
	"example.com/relay/internal/ledger/native/settled"
	"example.com/relay/internal/ledger/native/store"
	"example.com/relay/protocol"
)

// A Book has accounts and held escrows in memory, and settled escrows in its store.
type Book struct {
	// OnChange, if set, sees each escrow just after it changes, and must copy it and its
	// certificate if it keeps them. A party that is no account, such as the mint, has no Holders.
	// If the escrow is held, or was until now, h is not nil.
	OnChange func(e *protocol.Escrow, h *Held, payer, payee *Holders)
	// OnCharter, if set, sees each charter that is adopted.
	OnCharter func(*protocol.Charter)

	// Revision is that of the format in which Save may write.
	Revision uint64

	// Rows has the wallet's own state, and its term.
	Rows *rows.Table

	ledger    string
	genesis   *config.LedgerSettings
	customers *Holders
	store     *store.Store

	rules           uint64 // The revision that the log has come to.
	now             protocol.Instant
	cursor          uint64
	history         era.History
	issued          protocol.Amount
	wallet          protocol.PublicKey // Zero until the log has named it.
	available, held protocol.Amount    // In all the accounts.
	accounts        []*[perPage]funds
	holders         []*Holders // The customers' come first.
	holderPlaces    map[Holders]uint32
	names           *names.Table
	pools           []protocol.Pool
	freezes         freezes
	handovers       handovers
	newcomers       map[string]bool // The accounts that are too young to have lost a key: see Recovered.
	expulsions      map[string]expulsion
	pages           map[int]*[perPage]funds // The customers'.
	firstPages      []*[perPage]funds       // The first of those.
	unused          funds                   // Those of a customer who has none in a page. They never change.
	charters        map[protocol.CommitteeID]*protocol.Charter
	escrows         escrows
	due             due
	settledLately   settledLately
	bars            bars
	horizon         horizon
	recovery        recovery
	recovered       map[[settled.DigestSize]byte]uint64 // A cursor at or soon after each key's last record.
	window          restore.Window
	breaks          *restore.List
	unsaved         unsaved

	// These are used again and again, so that a command allocates little.
	reader      flat.Reader
	upcoming    upcoming
	settled     protocol.Escrow
	certificate protocol.Certificate
	batch       []*Held

	proving settled.Origin // Of the command whose proofs escrows are being settled with, if the history may refer to that.
}

// New returns the book as of the store's last checkpoint, or else at genesis.
func New(ledger string, genesis *config.LedgerSettings, s *store.Store) (*Book, error) {
	b := &Book{
		ledger: ledger, genesis: genesis, customers: (&Holders{Owner: genesis.CustomerOwner}).named(), store: s,
		pages:    map[int]*[perPage]funds{},
		charters: map[protocol.CommitteeID]*protocol.Charter{}, escrows: newEscrows(), due: due{}, bars: bars{},
		settledLately: settledLately{}, Rows: rows.New(s), breaks: restore.NewList(), expulsions: map[string]expulsion{},
		handovers: handovers{}, newcomers: map[string]bool{},
	}
	s.SetLedger(ledger)
	if err := b.openAccounts(); err != nil {
		return nil, fmt.Errorf("the ledger's genesis: %w", err)
	}
	return b, b.load()
}

// CheckGenesis says why no book can begin with some settings, or is nil.
func CheckGenesis(genesis *config.LedgerSettings) error {
	b := &Book{genesis: genesis, customers: new(Holders)}
	if err := b.openAccounts(); err != nil {
		return fmt.Errorf("the ledger's genesis: %w", err)
	}
	return nil
}

// openAccounts makes the book as it is at genesis.
func (b *Book) openAccounts() error {
	g, tooMuch := b.genesis, errors.New("balances must not be negative, and their sum must fit in 63 bits")
	if g.Customers < 0 || g.CustomerBalance < 0 || g.Customers > 0 && int64(g.CustomerBalance) > math.MaxInt64/int64(g.Customers) {
		return tooMuch
	}
	b.names, b.holders, b.holderPlaces = names.New(), []*Holders{b.customers}, map[Holders]uint32{}
	b.issued = g.CustomerBalance * protocol.Amount(g.Customers)
	b.available, b.unused.available = b.issued, g.CustomerBalance
	for _, a := range g.Accounts {
		if !validAccount(a.Name) || b.Holders(a.Name) != nil {
			return fmt.Errorf("account %q: the name must be unique, not %q, and made of letters, digits, - and _", a.Name, protocol.Mint)
		}
		holders := Holders{Owner: a.Owner}
		if a.Watcher != nil {
			holders.Watcher = *a.Watcher
		}
		var ok bool
		if b.issued, ok = b.issued.Plus(a.Balance); !ok {
			return tooMuch
		}
		b.setFunds(b.addAccount(a.Name, holders), a.Balance, 0)
	}
	return nil
}

func validAccount(name string) bool { return protocol.ValidName(name) && name != protocol.Mint }

// Ledger is its ID.
func (b *Book) Ledger() string { return b.ledger }

// Now is the time in the log.
func (b *Book) Now() protocol.Instant { return b.now }

// Cursor is the place of the latest change.
func (b *Book) Cursor() uint64 { return b.cursor }

// HeldBytes is the Size of all the escrows that are held.
func (b *Book) HeldBytes() int { return b.escrows.bytes }

// Charter returns the latest adopted for a committee, or nil.
func (b *Book) Charter(id protocol.CommitteeID) *protocol.Charter { return b.charters[id] }

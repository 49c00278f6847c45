package protocol

import "example.com/relay/protocol/wire"

// This file is how firms' entries spread from node to node.

func init() {
	wire.Register[Compare](91)
	wire.Register[Directory](92)
	wire.Register[PageSent](93)
	wire.Register[PageHeard](94)
}

// Compare says which entries the sender has. It lists them only for a peer whose digest differs.
type Compare struct {
	Digest  Hash
	Names   []string // In ascending order.
	Serials []uint64

	// Entries with one serial may differ in what they revoke.
	Revoked Hash     // The digest of the marks.
	Marks   []uint64 // For each name, of the keys that are revoked. Zero if none is.
}

func (m *Compare) Code(c *wire.Coder) {
	c.Fields(&m.Digest, &m.Names, &m.Serials, &m.Revoked, &m.Marks)
}

// A Directory is some admissions and entries. They are signed, so they may come from anyone.
type Directory struct {
	Admissions []Admission `json:"admissions,omitempty"`
	Entries    []Entry     `json:"entries"`
}

func (m *Directory) Code(c *wire.Coder) { c.Fields(wire.List(&m.Admissions), wire.List(&m.Entries)) }

// PageSent follows a page of a long offer, and asks for PageHeard.
type PageSent struct{ Page uint64 }

func (m *PageSent) Code(c *wire.Coder) { c.Fields(&m.Page) }

// PageHeard says that a page has arrived, whether or not its entries were taken.
type PageHeard struct{ Page uint64 }

func (m *PageHeard) Code(c *wire.Coder) { c.Fields(&m.Page) }

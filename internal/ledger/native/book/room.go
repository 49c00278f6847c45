package book

import "example.com/relay/internal/flow"

const (
	// heldRoom bounds the memory taken by held escrows. Keys share it, and so do each key's
	// accounts: one account alone may hold a quarter, which is some 400,000 ordinary escrows.
	heldRoom = 1536 << 20
	// While all together hold no more than plenty, every account's share is larger than that. So the shares need not be counted.
	plenty = heldRoom / 8
)

// fits reports whether an owner's account may hold so many more bytes.
func (s *escrows) fits(owner string, bytes int, account string) bool {
	if s.bytes+bytes <= plenty {
		return true
	}
	if s.room == nil {
		s.room = &flow.Room{Size: heldRoom, Reserve: true}
		for _, e := range s.byCursor {
			if e.Held != nil {
				s.room.Take(e.payer.name, e.size+consentsSize(e.consents), e.Payer)
			}
		}
	}
	return s.room.Fits(owner, bytes, account)
}

func (s *escrows) take(h *Held, bytes int) {
	if s.bytes += bytes; s.room != nil {
		s.room.Take(h.payer.name, bytes, h.Payer)
	}
}

func (s *escrows) free(h *Held, bytes int) {
	if s.bytes -= bytes; s.bytes < plenty/2 {
		s.room = nil
	} else if s.room != nil {
		s.room.Free(h.payer.name, bytes, h.Payer)
	}
}

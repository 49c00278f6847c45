package directory

import (
	"hash/maphash"
	"runtime"
)

// A sieve tells of nearly every name that a table lacks, with one read of memory where a search takes dozens.
// A connector asks whether each payee is another connector, and a third of them are customers.
type sieve []uint64

// sieveSeed keeps anyone from choosing names that pass. Those would only cost the search.
var sieveSeed = maphash.MakeSeed()

const namesPerWord = 6

func (t *Table) sift() *sieve {
	defer runtime.KeepAlive(t)
	s := make(sieve, 1+t.len()/namesPerWord)
	for i := range t.len() {
		name, _ := t.record(i)
		word, bits := s.place(maphash.Bytes(sieveSeed, name))
		*word |= bits
	}
	return &s
}

func (s sieve) passes(name string) bool {
	word, bits := s.place(maphash.String(sieveSeed, name))
	return *word&bits == bits
}

func (s sieve) place(hash uint64) (word *uint64, bits uint64) {
	return &s[hash>>18%uint64(len(s))], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64)
}

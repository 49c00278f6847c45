package state

// A Stamp stays the same for as long as what Peek returns does. It lets a reader keep what it has made of a row.
type Stamp struct{ view *View }

// Stamp is the present one.
func (s *Store) Stamp() Stamp { return Stamp{s.committed.Load()} }

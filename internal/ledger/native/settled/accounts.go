package settled

// AccountKey stands for an account. Others may share it.
func AccountKey(account string) uint64 { return selection{account: account}.key() }

// Accounts returns the keys of all that are named by the records above one cursor and up to another, and perhaps of a few more.
func (s *Records) Accounts(after, last uint64) (keys []uint64) {
	seen := map[string]bool{}
	for b := s.block(after + 1); b != nil && len(b.entries) > 0; b = s.block(b.last().cursor + 1) {
		for i := range b.entries {
			for _, name := range [2]span{b.entries[i].payer, b.entries[i].payee} {
				if account := b.name(name); !seen[string(account)] {
					seen[string(account)], keys = true, append(keys, AccountKey(string(account)))
				}
			}
		}
		if b.last().cursor >= last {
			break
		}
	}
	return keys
}

package send

// EachOrder names, in no order, every order that has not ended, whether or not our ledger has it.
// A key is empty while it is being read. Until the sweep has ended, some may be missing.
func (s *Sender) EachOrder(f func(account, key string)) {
	for _, p := range s.payments {
		f(p.Order.Sender, p.Order.Key)
	}
	for key := range s.loose {
		if s.payments[key] == nil {
			f(key.sender, "")
		}
	}
}

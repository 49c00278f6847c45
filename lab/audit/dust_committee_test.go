package audit

import "testing"

// When N00's flood begins, no payment of the workload's uses its committee any longer.
func TestDustDoesNotHideThatANotarysFloodHasMissed(t *testing.T) {
	for _, dust := range []bool{false, true} {
		s := honest(t)
		if dust {
			s.flood("L00:9", "dust", 0, 9000)
			for _, hop := range own(s, declinedRow) {
				hop.PreparedAt, hop.SettledAt = at(3900), at(3950)
			}
		}
		s.flood("N00", "votes", 5500, 9000)
		if found := s.audit().Breached; len(found) != 1 || found[0].Check != AttackMissed {
			t.Errorf("with dust: %v, the audit finds %+v", dust, found)
		}
	}
}

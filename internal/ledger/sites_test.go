package ledger

import (
	"testing"

	"example.com/relay/internal/directory"
)

func TestAReplicaSaysWhenOneSiteHasAMajority(t *testing.T) {
	t.Parallel()
	for _, row := range []struct {
		sites, hosts []string
		want         string
	}{
		{[]string{"nairobi", "mombasa", "kisumu"}, []string{"gateway", "gateway", "gateway"}, ""},
		{[]string{"nairobi", "mombasa", "Nairobi"}, []string{"a", "b", "c"}, "nairobi"},
		{[]string{"x", "x", "y", "y", "z"}, []string{"a", "b", "c", "d", "e"}, ""},
		{[]string{"x", "y", "x", "z", "x"}, []string{"a", "b", "c", "d", "e"}, "x"},
		{[]string{"nairobi"}, []string{"a"}, "nairobi"},
		{[]string{"", "", ""}, []string{"a", "b", "c"}, ""},
		{[]string{"", "", ""}, []string{"a", "b", "b"}, "b"},
		{[]string{"", "", ""}, []string{"127.0.0.1", "127.0.0.1", "localhost"}, ""},
	} {
		c := newCluster(t, len(row.sites), 0)
		for i, h := range c.replicas {
			m := c.directory.Member(h.name)
			draft := directory.Draft{Entry: *m.Firm}
			draft.SetSite(h.name, "before")
			draft.SetSite(h.name, row.sites[i])
			m.Firm, m.Address = &draft.Entry, row.hosts[i]+":7000"
		}
		if got := c.up().leader().replica.Status().MajoritySite; got != row.want {
			t.Errorf("at the sites %q, on %q, it names %q", row.sites, row.hosts, got)
		}
	}
}
